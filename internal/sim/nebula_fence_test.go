package sim_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// A flow takes a relay, which stalls. Some time later the direct path opens, and loses the first few messages for the old tunnel.
// The simulation's Nebula keeps order by itself, so this reads on the wire what a real one would still admit.
func TestNebulaRefusesAStalledRelaysBacklogBeforeItGetsNewData(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		end   func(*mesh.Mesh, *sim.Host, mono.Time) error
	}{
		"replaced at once":    {after: second},
		"replaced after long": {after: 8 * second},
		"given up":            {after: 60 * second},
		"closed":              {after: second, end: func(m *mesh.Mesh, b *sim.Host, now mono.Time) error { return m.ClosePeer(b.Addr, now) }},
		"forgotten":           {after: second, end: func(m *mesh.Mesh, b *sim.Host, now mono.Time) error { return m.ForgetPeer(b.Addr, now) }},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.relayToNebula()
				a.Knows(b)
				s.apart(hub, nil)
				s.startAll()
				flows := []*sim.Flow{s.AddFlow(a, b, 10*ms, 100)}
				s.run(5 * second)
				old := a.Peer(b).RemoteIndex
				s.Net.Tap = func(sim.Datagram) bool { return false }
				s.run(100 * ms)
				if flows[0].Stop(); c.end != nil {
					a.Do(func(m *mesh.Mesh, now mono.Time) { s.check(c.end(m, b, now)) })
				}
				s.run(c.after)

				const window = 8192
				toLose, refuses, early := 5, false, 0
				s.Net.Tap = func(d sim.Datagram) bool {
					h, _ := wire.ParseHeader(d.Data)
					switch {
					case d.From.Addr() != a.Public || d.To.Addr() != b.Public:
					case h.Index == old && h.Type != wire.TypeData && toLose > 0:
						toLose--
						return false
					case h.Index == old && (h.Type == wire.TypeClose || h.Counter > window):
						refuses = true
						s.want(h.Counter < 1<<20, "Nebula counts %d packets as lost", h.Counter)
					case h.Type == wire.TypeData && !refuses:
						early++
					}
					return d.From.Addr() != hub.Public && d.To.Addr() != hub.Public
				}
				s.resume(10*second, []*sim.Flow{s.AddFlow(a, b, 10*ms, 100)})
				s.want(early == 0, "%d datagrams reached Nebula while it admitted the old tunnel's", early)
			})
		})
	}
}

func TestTheCloseThatAFenceWillNeedOutlastsAnUpgrade(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.talk(a, b)
		old := a.Peer(b).RemoteIndex
		s.Net.Tap = func(sim.Datagram) bool { return false }
		a.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.ClosePeer(b.Addr, now)) })
		s.upgrade(a)
		closes := s.record(wire.TypeClose)
		s.run(promise)
		s.want(slices.ContainsFunc(*closes, func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			return d.To.Addr() == b.Public && h.Index == old
		}), "the old tunnel was not closed")
	})
}
