package sim_test

import (
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

func TestAHostShowsItsNewCertificateOnceALighthouseBlocksTheOld(t *testing.T) {
	eachSeed(t, func(s scene) {
		lighthouse, host := s.AddHost("lighthouse"), s.AddHost("host")
		host.UseLighthouse(lighthouse)
		s.startAll()
		s.run(12 * second)
		lighthouse.Material.Blocklist = []string{pkitest.Identity(host.Material).Initiating().Fingerprint}
		host.Reissue(func(*pkitest.Host) {})
		host.Reload()
		s.run(50 * ms)
		lighthouse.Reload()
		s.run(100 * ms)
		s.want(lighthouse.Peer(host).Peer != nil, "the lighthouse does not know the host")
	})
}

func TestAPingOfABusyNebulaTakesAWholeRoundTrip(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 50 * ms})
		s.startAll()
		s.AddFlow(a, b, 5*ms, 1200)
		s.run(3 * second)
		var got []lanes.PingResult
		for _, gap := range []time.Duration{270 * ms, 30 * ms} {
			for range 25 {
				a.Do(func(m *mesh.Mesh, now mono.Time) {
					m.Ping(b.Addr, now, func(r []lanes.PingResult, _ error) { got = append(got, r...) })
				})
				s.run(gap)
			}
		}
		s.run(second)
		s.want(len(got) == 50, "%d of 50 pings have ended", len(got))
		for i, r := range got {
			s.want(!r.Lost && r.RTT >= 100*ms && r.RTT < 110*ms, "ping %d: %+v", i, r)
		}
	})
}

func TestRelayedLossCountsOnceOnEitherHop(t *testing.T) {
	eachSeed(t, func(s scene) {
		relay, a, b := s.AddHost("relay"), s.AddHost("a"), s.AddHost("b")
		a.UseLighthouse(relay)
		b.UseLighthouse(relay)
		b.UseRelay(relay)
		const size = 400
		lossy, seen := false, 0
		s.Net.Tap = func(d sim.Datagram) bool {
			touches := func(h *sim.Host) bool { return d.From.Addr() == h.Public || d.To.Addr() == h.Public }
			if lossy && touches(a) && len(d.Data) > size && len(d.Data) < size+200 {
				if seen++; seen%49 == 0 {
					return false
				}
			}
			return touches(relay)
		}
		s.startAll()
		s.run(second)
		out := s.AddFlow(a, b, 2*ms, size)
		s.run(3 * second)
		back := s.AddFlow(b, a, 2*ms, size)
		s.run(second)
		before := [2]int{out.Skipped(), back.Skipped()}
		lossy = true
		s.run(4 * second)
		lossy = false
		s.run(3 * second)
		for i, f := range []*sim.Flow{out, back} {
			lost, tx, rx := uint64(f.Skipped()-before[i]), f.From.Stats().Lanes.TxLost, f.To.Stats().Lanes.RxLost
			s.want(lost > 0 && tx == lost && rx == lost, "%s lost %d; it counts %d, and its peer %d", f.From.Name, lost, tx, rx)
		}
	})
}
