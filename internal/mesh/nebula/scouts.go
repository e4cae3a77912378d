package nebula

import (
	"encoding/binary"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// A Nebula that answers no probe is tested all the same after firstBlindGap, in case it sends no recv_errors. Each test that
// costs a tunnel doubles that, up to lastBlindGap. A relayed one is not, since only a new tunnel could bring it back
// from a path that works one way. It tests our addresses itself after every 1,000 packets, and our probes have opened the way for that.
const (
	firstBlindGap = time.Minute
	lastBlindGap  = time.Hour
)

// scouting is what scouts keeps for each tunnel.
type scouting struct {
	// indexes are those of the probes that await an answer.
	indexes []wire.Index
	// blind is when routes were last tested with no probe answered, or 0. The next such test is gap after that, or after the tunnel was made.
	blind mono.Time
	gap   time.Duration
}

func scoutingOf(t *hostmap.Tunnel) *scouting { return hostmap.StateOf[scouting](t) }

type scout struct {
	tunnel *hostmap.Tunnel
	route  plane.Path
}

// Scouts tries routes that would be better than a tunnel's own. Nebula follows any test that reaches it, though its way back may be
// dead, and never returns to a relay. So it is first sent a probe, whose recv_error proves both directions and moves nothing.
type Scouts struct {
	hostmap.Env
	byIndex map[wire.Index]scout
}

// NewScouts returns one that awaits no probe.
func NewScouts(env hostmap.Env) *Scouts { return &Scouts{Env: env, byIndex: map[wire.Index]scout{}} }

// Adopt takes a new primary. If a test with no probe before it has just cost the last one, the next is put off for longer.
func (s *Scouts) Adopt(t *hostmap.Tunnel, now mono.Time) {
	gap := firstBlindGap
	for _, other := range t.Peer.Tunnels() {
		if last := scoutingOf(other); other != t && last.blind != 0 && now.Sub(last.blind) < s.Self.Config.Timers.PendingDeletion {
			gap = max(gap, 2*last.gap)
		}
	}
	scoutingOf(t).gap = min(gap, lastBlindGap)
}

func (s *Scouts) Forget(t *hostmap.Tunnel) {
	for _, index := range scoutingOf(t).indexes {
		delete(s.byIndex, index)
	}
	scoutingOf(t).indexes = nil
}

// Try begins a round. The probes of the last few stay awaited, as a round trip may outlast several.
func (s *Scouts) Try(t *hostmap.Tunnel, routes []plane.Path, now mono.Time) {
	c := scoutingOf(t)
	blind := !t.Relayed() && now.Sub(max(t.Created, c.blind)) >= c.gap && (pathStateOf(t).monitor == nil || !pathStateOf(t).monitor.AnswersProbes())
	if blind {
		c.blind = now
	}
	for len(c.indexes) > hostmap.QuickTests*len(routes) {
		delete(s.byIndex, c.indexes[0])
		c.indexes = c.indexes[1:]
	}
	for _, route := range routes {
		if !t.Quirks().RoamsOnAnyPacket || blind {
			s.Out.TestOn(t, route, now)
			continue
		}
		index := hostmap.FreeIndex(s.Rand, func(i wire.Index) bool { return s.byIndex[i].tunnel == nil && i != t.RemoteIndex() })
		s.byIndex[index], c.indexes = scout{t, route}, append(c.indexes, index)
		sendProbe(s.Env, route, index, wire.Overhead, now)
	}
}

// Answered takes a recv_error, which may answer a probe.
func (s *Scouts) Answered(index wire.Index, now mono.Time) {
	if found := s.byIndex[index]; found.tunnel != nil {
		s.byIndex[index] = scout{}
		s.Out.TestOn(found.tunnel, found.route, now)
	}
}

// sendProbe sends what looks like a sealed message for a tunnel that the peer has lost. Of
// the types that may be long, lighthouse messages are the ones that no release acts on unread.
func sendProbe(env hostmap.Env, route plane.Path, index wire.Index, size int, now mono.Time) {
	datagram := wire.Header{Type: wire.TypeLighthouse, Index: index, Counter: wire.FirstCounter}.Append(make([]byte, 0, size+8))
	for len(datagram) < size {
		datagram = binary.BigEndian.AppendUint64(datagram, env.Rand.Uint64())
	}
	env.Plane.SendRaw(route, datagram[:size], now)
}
