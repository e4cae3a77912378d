package night

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/lab/night/plan"
	"laneway/internal/qos"
	"laneway/internal/sim"
	"laneway/internal/sim/bench"
)

// Guests are people who use the first filer's trunk beside the night's jobs. Each has a host of its own in one site.
type Guests struct {
	// Artist exchanges plan.ArtistRate of UDP with the filer, each way. Rush moves one endless file in the jobs' direction, from a second into each phase.
	Artist, Rush bool
	// Jobs, if set, is the class that the filers' rules give the jobs. The artist is then interactive, and the rush urgent.
	Jobs qos.Class
}

// GuestOutcome is how they fared.
type GuestOutcome struct {
	// ArtistLoss is a share, and ArtistWait the 99th percentile of the delay beyond the least. Both are of the worse direction.
	ArtistLoss float64
	ArtistWait time.Duration
	// RushRate is its goodput in bit/s, until Half.
	RushRate float64
}

const rushFrom = time.Second

// guests is their state. artist and rush are nil unless wanted.
type guests struct {
	filer, artist, rush *sim.Host
	screens             []*sim.Flow
	file                *sim.Transfer
	// shown is how much of it the Timeline has had.
	shown int64
}

// addGuests precedes the hosts' start.
func (f *farm) addGuests() {
	site := cmp.Or(f.Only, f.Sites-1)
	g := &f.guests
	g.filer = f.host(f.Host(0, plan.Filer, 0))
	add := func(name string, number byte) *sim.Host {
		h := f.AddHost(name)
		h.Move(netip.AddrFrom4([4]byte{198, 19, byte(site*16 + 15), number}))
		h.Site, h.Coalesce, h.Config.Tun.MTU = f.sites[site], coalesce, tunnelMTU
		h.Knows(g.filer)
		f.soon(time.Second, func() { f.AddFlow(h, g.filer, time.Hour, 0).Route = f.route() })
		return h
	}
	if f.Guests.Artist {
		g.artist = add("artist", 1)
	}
	if f.Guests.Rush {
		g.rush = add("rush", 2)
	}
	if f.Guests.Jobs == qos.Unmatched {
		return
	}
	if g.rush != nil { // as a boost would
		g.rush.Config.Traffic.Classes = []config.ClassRule{{Class: qos.Urgent}}
	}
	for _, h := range f.filers {
		h.Config.Traffic.Classes = []config.ClassRule{
			{Rule: config.Rule{Host: "artist"}, Class: qos.Interactive}, {Rule: config.Rule{Host: "rush"}, Class: qos.Urgent}, {Class: f.Guests.Jobs},
		}
	}
}

// startArtist is called a pause before the jobs begin.
func (p *phase) startArtist() {
	g := &p.guests
	if g.screens = nil; g.artist == nil {
		return
	}
	const gap = time.Second * 8 * plan.ArtistPacket / plan.ArtistRate
	for _, ends := range [][2]*sim.Host{{g.filer, g.artist}, {g.artist, g.filer}} {
		screen := p.AddFlow(ends[0], ends[1], gap, plan.ArtistPacket)
		screen.Route, screen.Timed = p.route(), true
		g.screens = append(g.screens, screen)
	}
}

func (p *phase) startRush() {
	g := &p.guests
	if g.file, g.shown = nil, 0; g.rush == nil {
		return
	}
	from, to := g.filer, g.rush
	if p.Phase == plan.Frames {
		from, to = to, from
	}
	p.After(rushFrom, func() { g.file = p.AddTransfer(from, to, sim.TransferOptions{Route: p.route()}) })
}

// showRush adds to a line of the Timeline.
func (p *phase) showRush() {
	g := &p.guests
	if g.file == nil {
		return
	}
	link, _ := g.file.Links()
	fmt.Fprintf(p.Timeline, "; the rush has %.0f Mbit/s of path %d", 8e-6*float64(g.file.Receiver.Read()-g.shown)/timelineStep.Seconds(), link)
	g.shown = g.file.Receiver.Read()
}

// endRush is called some time into the phase.
func (p *phase) endRush(at time.Duration) {
	if file := p.guests.file; file != nil {
		p.RushRate = 8 * float64(file.Receiver.Read()) / (at - rushFrom).Seconds()
		file.Sender.Close()
	}
}

func (p *phase) endArtist() {
	for _, screen := range p.guests.screens {
		screen.Stop()
		p.ArtistLoss = max(p.ArtistLoss, float64(screen.Skipped())/float64(screen.Sent))
		p.ArtistWait = max(p.ArtistWait, bench.Quantile(screen.Delays, 0.99)-slices.Min(screen.Delays))
	}
}
