package nebula

import (
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// A Nebula that answers no probe is tested all the same after firstUnprobedGap, in case it sends no recv_errors. Each test that
// costs a tunnel doubles that, up to lastUnprobedGap. A relayed one is not, since only a new tunnel could bring it back
// from a path that works one way. It tests our addresses itself after every 1,000 packets, and our probes have opened the way for that.
const (
	firstUnprobedGap = time.Minute
	lastUnprobedGap  = time.Hour
)

// probing is what the Prober keeps for each tunnel.
type probing struct {
	// indexes are those of the probes that await an answer.
	indexes []wire.Index
	// unprobed is when routes were last tested with no probe answered, or 0. The next such test is gap after that, or after the tunnel was made.
	unprobed mono.Time
	gap      time.Duration
	watch    watch
}

func probingOf(t *hostmap.Tunnel) *probing { return hostmap.StateOf[probing](t) }

type pathProbe struct {
	tunnel *hostmap.Tunnel
	// answered is called if the peer answers.
	answered func(mono.Time)
}

// Prober tries routes that would be better than a tunnel's own. Nebula follows any test that reaches it, though its way back may be
// dead, and never returns to a relay. So it is first sent a probe, whose recv_error proves both directions and moves nothing.
type Prober struct {
	hostmap.Env
	byIndex map[wire.Index]pathProbe
	pool    path.Pool
	// watched counts the tunnels that have a watch.
	watched int
}

// NewProber returns one that awaits no probe.
func NewProber(env hostmap.Env) *Prober {
	return &Prober{Env: env, byIndex: map[wire.Index]pathProbe{}}
}

// Adopt takes a new primary. If a test with no probe before it has just cost the last one, the next is put off for longer.
func (p *Prober) Adopt(t *hostmap.Tunnel, now mono.Time) {
	gap := firstUnprobedGap
	for _, other := range t.Peer.Tunnels() {
		if last := probingOf(other); other != t && last.unprobed != 0 && now.Sub(last.unprobed) < p.Self.Config.Timers.PendingDeletion {
			gap = max(gap, 2*last.gap)
		}
	}
	probingOf(t).gap = min(gap, lastUnprobedGap)
	p.startWatch(t, now)
}

// Forget takes a tunnel that is no longer primary.
func (p *Prober) Forget(t *hostmap.Tunnel) {
	for _, index := range probingOf(t).indexes {
		delete(p.byIndex, index)
	}
	probingOf(t).indexes = nil
	p.stopWatch(t)
}

// Try begins a round. The probes of the last few stay awaited, as a round trip may outlast several.
func (p *Prober) Try(t *hostmap.Tunnel, routes []plane.Path, now mono.Time) {
	c := probingOf(t)
	unprobed := !t.Relayed() && now.Sub(max(t.Created, c.unprobed)) >= c.gap && (pathStateOf(t).monitor == nil || !pathStateOf(t).monitor.AnswersProbes())
	if unprobed {
		c.unprobed = now
	}
	p.trim(t, len(routes))
	for _, route := range routes {
		if !t.Quirks().RoamsOnAnyPacket || unprobed {
			p.Out.TestOn(t, route, now)
			continue
		}
		p.ask(t, route, func(now mono.Time) { p.Out.TestOn(t, route, now) }, now)
	}
}

// ask sends one probe, and calls answered if the peer answers it.
func (p *Prober) ask(t *hostmap.Tunnel, route plane.Path, answered func(mono.Time), now mono.Time) {
	c, index := probingOf(t), hostmap.FreeIndex(p.Rand, func(i wire.Index) bool { return p.byIndex[i].tunnel == nil && i != t.RemoteIndex() })
	p.byIndex[index], c.indexes = pathProbe{t, answered}, append(c.indexes, index)
	p.SendProbe(route, index, wire.Overhead, now)
}

// Ask is ask, for a caller that probes one route at a time.
func (p *Prober) Ask(t *hostmap.Tunnel, route plane.Path, answered func(mono.Time), now mono.Time) {
	p.trim(t, 1)
	p.ask(t, route, answered, now)
}

// AskElsewhere is Ask on the tunnel's path from the pool's next port. An answer shows that a silent peer is running.
func (p *Prober) AskElsewhere(t *hostmap.Tunnel, answered func(mono.Time), now mono.Time) {
	p.Ask(t, p.elsewhere(t), answered, now)
}

func (p *Prober) elsewhere(t *hostmap.Tunnel) plane.Path {
	route := t.Path()
	route.Port = p.pool.NextPooled(len(p.Self.Ports))
	return route
}

// trim forgets all but a few rounds of probes on so many routes.
func (p *Prober) trim(t *hostmap.Tunnel, routes int) {
	for c := probingOf(t); len(c.indexes) > hostmap.QuickTests*routes; c.indexes = c.indexes[1:] {
		delete(p.byIndex, c.indexes[0])
	}
}

// Answered takes a recv_error, which may answer a probe.
func (p *Prober) Answered(index wire.Index, now mono.Time) {
	if found := p.byIndex[index]; found.tunnel != nil {
		p.byIndex[index] = pathProbe{}
		found.answered(now)
	}
}
