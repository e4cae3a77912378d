package crowd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
	"laneway/internal/mono"
)

// Event is one thing that happens to a crowd.
type Event string

// Every run begins with Arrive. The others may follow in any order, but for Leave.
const (
	Arrive    Event = "arrive"
	Pinged    Event = "pinged"
	Idle      Event = "idle"
	Status    Event = "status"
	OnePeer   Event = "peer"
	Top       Event = "top"
	Scrape    Event = "scrape"
	Route     Event = "route"
	Reload    Event = "reload"
	PathDeath Event = "path"
	Upgrade   Event = "upgrade"
	Crash     Event = "crash"
	Join      Event = "join"
	Churn     Event = "churn"
	Leave     Event = "leave"
)

// Events lists what may follow Arrive.
func Events() []Event {
	return []Event{Pinged, Idle, Status, OnePeer, Top, Scrape, Route, Reload, PathDeath, Upgrade, Crash, Join, Churn, Leave}
}

// NeedsLaneway reports whether the event uses the hub's API.
func (e Event) NeedsLaneway() bool {
	return slices.Contains([]Event{Status, OnePeer, Top, Reload, Upgrade, Leave}, e)
}

const (
	// quietAfter outlasts the liveness test that follows a tunnel's last packet.
	quietAfter = 12 * time.Second
	// In churn, a hundredth of the crowd is replaced this often, which is a tenth a minute.
	churnGap = 6 * time.Second
)

func (r *run) happen(ctx context.Context, e Event) error {
	return map[Event]func(context.Context) error{
		Arrive: r.arrive, Pinged: r.steady, Idle: r.idle, PathDeath: r.pathDeath, Crash: r.crash, Join: r.join, Churn: r.churn, Leave: r.leave,
		Status: r.command(r.cli("status")), OnePeer: r.command(r.onePeer), Top: r.command(r.cli("top", "-c", "3")),
		Scrape: r.command(r.scrape), Route: r.command(r.addRoute), Reload: r.command(r.reload), Upgrade: r.command(r.upgrade),
	}[e](ctx)
}

func (r *run) arrive(ctx context.Context) (err error) {
	if r.peers, err = r.recruit(ctx, r.Peers); err != nil {
		return err
	}
	runtime.GC() // the next is then not due until this process has made gigabytes of garbage
	return r.measureWitnessed(ctx, func() error {
		schedule(r.peers, 0, (*peer).start)
		r.awaitCrowd(ctx)
		return nil
	})
}

// steady has no witness, whose transfer would be most of the hub's work.
func (r *run) steady(ctx context.Context) error {
	return r.measure(ctx, r.unbroken(func() error { traffic.Sleep(ctx, r.Watch); return nil }))
}

func (r *run) idle(ctx context.Context) error {
	each(r.peers, func(p *peer) { p.app.pinger.Stop() })
	traffic.Sleep(ctx, quietAfter)
	err := r.measure(ctx, func() error { traffic.Sleep(ctx, r.Watch); return nil })
	each(r.peers, func(p *peer) { p.app.keepPinging(mono.Now()) })
	r.settle(ctx)
	return err
}

// command times something that an operator does, and watches what follows.
func (r *run) command(do func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		defer r.settle(ctx)
		return r.measureWitnessed(ctx, r.unbroken(func() error {
			start := time.Now()
			err := do(ctx)
			r.result.add("s to run", time.Since(start).Seconds())
			traffic.Sleep(ctx, r.Watch/2)
			return err
		}))
	}
}

// cli returns what runs one of the hub's own commands.
func (r *run) cli(args ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := r.hub.Host.Run(ctx, r.Binary, append(args, "--socket", r.hub.Socket(), "--timeout", hubTimeout.String())...)
		return err
	}
}

func (r *run) onePeer(ctx context.Context) error {
	return r.cli("status", r.peers[0].app.addr.String())(ctx)
}

func (r *run) scrape(ctx context.Context) error {
	client := http.Client{Timeout: hubTimeout, Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return r.hub.Host.Dial(ctx, netip.MustParseAddrPort(metricsAddr))
	}}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+metricsAddr+"/metrics", nil)
	if err != nil {
		return err
	}
	reply, err := client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the hub answered %s", reply.Status)
	}
	_, err = io.Copy(io.Discard, reply.Body)
	return err
}

// addRoute adds one that concerns no peer.
func (r *run) addRoute(context.Context) error {
	return r.hub.Host.AddRoute(netip.PrefixFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(r.random.Uint32())}), 32))
}

func (r *run) reload(ctx context.Context) error {
	_, err := r.api().Reload(ctx)
	return err
}

func (r *run) upgrade(ctx context.Context) error {
	_, err := r.hub.Upgrade(ctx)
	return err
}

func (r *run) pathDeath(ctx context.Context) error {
	defer r.settle(ctx)
	path := r.random.IntN(r.lab.Options.Paths)
	return r.measureWitnessed(ctx, r.unbroken(func() error {
		err := r.lab.Blackhole(path, lab.Both, true)
		traffic.Sleep(ctx, r.Watch)
		return cmp.Or(err, r.lab.Blackhole(path, lab.Both, false))
	}))
}

// crash counts from when the new hub is ready.
func (r *run) crash(ctx context.Context) error {
	if err := r.hub.Restart(); err != nil {
		return err
	}
	err := r.measure(ctx, func() error { r.awaitCrowd(ctx); return nil })
	return cmp.Or(err, r.meetWitness(ctx))
}

// join has a tenth more arrive at once, each of which pulls a file.
func (r *run) join(ctx context.Context) error {
	joiners, err := r.recruit(ctx, max(r.Peers/10, 1))
	if err != nil {
		return err
	}
	defer r.settle(ctx)
	return r.measureWitnessed(ctx, r.unbroken(func() error {
		start := mono.Now()
		each(joiners, func(p *peer) { p.app.pull.from = r.target })
		r.recordAnswers(r.admit(ctx, joiners))
		if left := r.await(ctx, joiners, func(p *peer) bool { return p.app.pull.pending() }); left > 0 {
			r.result.violate("%d pulls had not ended in %v", left, r.Patience)
			return nil
		}
		last := start
		each(joiners, func(p *peer) { last = max(last, p.app.pull.ended) })
		r.result.add("s to pull", last.Sub(start).Seconds())
		return nil
	}))
}

// admit starts new peers, and returns how long each of their flows waited for its first answer.
func (r *run) admit(ctx context.Context, peers []*peer) []time.Duration {
	r.peers = append(r.peers, peers...)
	watch(peers)
	schedule(peers, 0, (*peer).start)
	return r.awaitAnswers(ctx, peers)
}

// churn has the oldest peers vanish, and others come. In each round, one pair of those takes the addresses of one that has just gone.
func (r *run) churn(ctx context.Context) error {
	return r.measure(ctx, r.unbroken(func() error {
		var fresh, reused []time.Duration
		for start := time.Now(); time.Since(start) < r.ChurnFor && ctx.Err() == nil; {
			next, gone := time.Now().Add(min(churnGap, r.ChurnFor)), r.peers[:2*max(r.Peers/200, 1)]
			r.judgeDeliveries(gone)
			each(gone, (*peer).vanish)
			r.peers, r.free = slices.Clone(r.peers[len(gone):]), slices.Insert(r.free, 0, gone[0].number, gone[1].number)
			for _, p := range gone[2:] {
				r.free = append(r.free, p.number)
			}
			peers, err := r.recruit(ctx, len(gone))
			if err != nil {
				return err
			}
			r.admit(ctx, peers)
			reused, fresh = append(reused, firstAnswers(peers[:2])...), append(fresh, firstAnswers(peers[2:])...)
			traffic.Sleep(ctx, time.Until(next))
			memory, err := r.hubMegabytes()
			if err != nil {
				return err
			}
			r.result.Megabytes = append(r.result.Megabytes, memory)
		}
		r.recordAnswers(fresh)
		r.result.add("s for a reused address", traffic.Summarise(reused).Max.Seconds())
		if series := r.result.Megabytes; len(series) > 0 {
			r.result.add("MB halfway", series[len(series)/2])
		}
		return nil
	}))
}

// leave has every peer close its tunnels. The hub is told to close any that it still has, such as those of peers that vanished.
func (r *run) leave(ctx context.Context) error {
	schedule(r.peers, r.Watch/4, (*peer).leave)
	traffic.Sleep(ctx, r.Watch/2)
	if err := r.witness.Stop(); err != nil {
		return err
	}
	status, err := r.api().Query(ctx, api.Query{})
	if err != nil {
		return err
	}
	r.result.add("peers still listed", float64(len(status.Peers)))
	for _, p := range status.Peers {
		_, _ = r.api().ClosePeer(ctx, p.Addrs[0].String()) // it may have gone meanwhile, and shows below if not
	}
	r.result.Violations = chaos.AwaitEmpty(ctx, r.hub).Violations()
	return nil
}
