package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// Two hosts of the last site are people's workstations too, and run on the servers' cores. An artist exchanges UDP with the
// first filer until the burst's limit. The other has a rush: one more connection to that filer, in the jobs' direction.
const (
	artistRank, rushRank           = 0, 1
	artistPort, rushPort, twinPort = 4172, 4173, 4174
	// The rush begins at rushFrom, and lasts for a third of Farm.Length.
	rushFrom = time.Second
)

// Guests is how they fared in a burst, and with the trunk to themselves. The artist's figures are of the worse direction.
type Guests struct {
	ArtistLoss float64 `json:"artist_loss"`
	// ArtistWait is by how much the 99th percentile of its delay has risen.
	ArtistWait time.Duration `json:"artist_wait_ns"`
	// BareLoss and BareWait are the same for its twin outside the tunnel, which meets only the trunk's queues and the lab's own lateness.
	BareLoss  float64       `json:"bare_loss"`
	BareWait  time.Duration `json:"bare_wait_ns"`
	RushMbit  float64       `json:"rush_mbit"`
	AloneMbit float64       `json:"alone_mbit"`
	TrunkUse  float64       `json:"trunk_use"`
}

// visit is one measurement of the guests.
type visit struct {
	artist, bare [2]traffic.TimedResult
	rushMbit     float64
}

func (o Options) checkGuests() error {
	switch {
	case o.Guests == "":
	case !slices.Contains([]string{"none", "normal", "bulk"}, o.Guests):
		return fmt.Errorf("beside guests the jobs' class is none, normal or bulk, not %q", o.Guests)
	case !o.layout().alone() || o.Farm.Hosts/o.Farm.Sites-1-o.Farm.Filers <= rushRank:
		return errors.New("guests need one machine, and two render hosts in a site")
	}
	return nil
}

func (f *farm) guest(rank int) *node {
	return f.nodes[f.Farm.Host(f.Farm.Sites-1, plan.Render, rank).Index]
}

func (f *farm) isGuest(n *node) bool {
	return f.Guests != "" && (n == f.guest(artistRank) || n == f.guest(rushRank))
}

// classRules are the same on every host, as the shared rules would make them.
func (f *farm) classRules() lab.Settings {
	if f.Guests == "" || f.Guests == "none" {
		return nil
	}
	return lab.Settings{"traffic.classes": []lab.Settings{
		{"proto": "udp", "port": artistPort, "class": "interactive"}, {"proto": "tcp", "port": rushPort, "class": "urgent"}, {"class": f.Guests},
	}}
}

func (f *farm) visitArtist(ctx context.Context, v *visit, span time.Duration) error {
	const gap = time.Second * 8 * plan.ArtistPacket / plan.ArtistRate
	ends := [2]*node{f.first(0, plan.Filer), f.guest(artistRank)}
	var both errgroup.Group
	for i := range ends {
		both.Go(func() (err error) {
			v.artist[i], err = traffic.TimedUDP(ctx, ends[i].end(), ends[1-i].end(), artistPort, plan.ArtistPacket, gap, span)
			return err
		})
		both.Go(func() (err error) {
			v.bare[i], err = traffic.TimedUDP(ctx, ends[i].machine.Bare(), ends[1-i].machine.Bare(), twinPort, plan.ArtistPacket, 2*gap, span)
			return err
		})
	}
	return both.Wait()
}

func (f *farm) visitRush(ctx context.Context, v *visit, b Burst) error {
	r, err := traffic.Bulk(ctx, f.guest(rushRank).end(), f.first(0, plan.Filer).end(), traffic.BulkOptions{
		Duration: f.Farm.Length / 3, Reverse: b[0] != plan.Frames, Port: rushPort, Congestion: f.lab.Options.Congestion, Grace: f.Patience,
	})
	if err != nil {
		return err
	}
	v.rushMbit = 1e3 * r.Gbit
	return r.Err()
}

// visitAlone precedes the bursts.
func (f *farm) visitAlone(ctx context.Context) error {
	if f.Guests == "" {
		return nil
	}
	f.Progress("the guests, alone")
	return cmp.Or(f.visitArtist(ctx, &f.alone, f.Farm.Length/4), f.visitRush(ctx, &f.alone, f.Bursts[0]))
}

// hostGuests is the event in which they work.
func (f *farm) hostGuests(ctx context.Context, r *record) error {
	if f.Guests == "" || r.burst[0] == plan.Start {
		return nil
	}
	var v visit
	var both errgroup.Group
	limit, _ := f.Farm.Limit(f.jobs(r.burst), r.outage)
	both.Go(func() error { return f.visitArtist(ctx, &v, limit) })
	both.Go(func() error {
		traffic.Sleep(ctx, rushFrom)
		return f.visitRush(ctx, &v, r.burst)
	})
	err := both.Wait()
	g := &Guests{RushMbit: v.rushMbit, AloneMbit: f.alone.rushMbit}
	g.ArtistLoss, g.ArtistWait = worseWay(v.artist, f.alone.artist)
	g.BareLoss, g.BareWait = worseWay(v.bare, f.alone.bare)
	r.Guests = g
	return err
}

func worseWay(busy, alone [2]traffic.TimedResult) (loss float64, wait time.Duration) {
	for i, r := range busy {
		loss, wait = max(loss, ratio(int64(r.Lost), int64(r.Sent))), max(wait, r.Delay.P99-alone[i].Delay.P99)
	}
	return loss, wait
}

func guestRows() []row {
	return []row{
		{"Artist: lost, %; p99, +ms", false, func(p Phase) string {
			return fmt.Sprintf("%.2f; %.1f", 100*p.Guests.ArtistLoss, 1e3*p.Guests.ArtistWait.Seconds())
		}},
		{"Its twin with no tunnel", false, func(p Phase) string {
			return fmt.Sprintf("%.2f; %.1f", 100*p.Guests.BareLoss, 1e3*p.Guests.BareWait.Seconds())
		}},
		{"Rush/alone, Mbit/s", false, func(p Phase) string { return fmt.Sprintf("%.0f/%.0f", p.Guests.RushMbit, p.Guests.AloneMbit) }},
		{"Their trunk's use, %", false, func(p Phase) string { return fmt.Sprintf("%.0f", 100*p.Guests.TrunkUse) }},
	}
}

// guestsOf adds the use of their trunk, while the rush lasted.
func (f *farm) guestsOf(r *record, uses map[plan.Trunk]Series) *Guests {
	if r.Guests == nil {
		return nil
	}
	trunk := plan.Trunk{From: 0, To: f.Farm.Sites - 1}
	if r.burst[0] == plan.Frames {
		trunk = plan.Trunk{From: trunk.To, To: 0}
	}
	r.Guests.TrunkUse = uses[trunk].mean(rushFrom, rushFrom+f.Farm.Length/3)
	return r.Guests
}

// mean returns the use between two times, of which all that lies outside the samples counts as none.
func (s Series) mean(from, to time.Duration) (use float64) {
	var last float64
	for i, at := range s.At {
		use, last = use+s.Use[i]*max(0, min(at, to.Seconds())-max(last, from.Seconds())), at
	}
	return use / (to - from).Seconds()
}
