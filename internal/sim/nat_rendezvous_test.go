package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestCallIntoANATDoesNotWaitForPunchyDelay(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.behindNATs(sim.NoNAT, sim.PreservingNAT)
		s.meet(a, b, 400*ms)
	})
}

// eachMixedPair runs a scenario with a host behind a NAT that keeps ports and one behind a kind that does not, in both orders.
func eachMixedPair(t *testing.T, hard sim.NATKind, scenario func(s scene, caller, callee, hub *sim.Host)) {
	for _, kinds := range [][2]sim.NATKind{{sim.PreservingNAT, hard}, {hard, sim.PreservingNAT}} {
		t.Run(fmt.Sprint(kinds), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.behindNATs(kinds[0], kinds[1])
				scenario(s, a, b, hub)
			})
		})
	}
}

func TestNATWithAdjacentPortsGetsADirectPathAndLanes(t *testing.T) {
	for _, relay := range []bool{false, true} {
		t.Run(fmt.Sprint("relay=", relay), func(t *testing.T) {
			eachMixedPair(t, sim.SymmetricNAT, func(s scene, a, b, hub *sim.Host) {
				if relay {
					a.UseRelay(hub)
					b.UseRelay(hub)
				}
				s.startAll()
				s.run(10 * second)
				s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 100*ms, 100)})
				s.run(45 * second) // by when the first scan's sessions have lapsed
				s.want(a.Peer(b).Remote.Addr() == b.Public, "the tunnel is not direct")
				for range 4 {
					s.AddFlow(a, b, ms, 1200)
				}
				s.run(second)
				s.want(a.LanesUp(b) >= 4, "%d lanes are up", a.LanesUp(b))
			})
		})
	}
}

// One scan succeeds 97 times in 100, so more than 6 misses come once in 5,000 draws.
func TestRandomPortsAreFoundWhenThereIsNoRelay(t *testing.T) {
	t.Parallel()
	const runs, mostMisses = 40, 6
	misses := 0
	for seed := range uint64(runs) {
		s := newScene(t, seed)
		keeps, random, _ := s.behindNATs(sim.PreservingNAT, sim.RandomNAT)
		s.startAll()
		s.run(second)
		hosts := []*sim.Host{keeps, random}
		flow := s.AddFlow(hosts[seed%2], hosts[1-seed%2], 100*ms, 100)
		s.run(promise)
		if flow.Received == 0 {
			misses++
		}
		s.want(keeps.NATSessions() <= 2048 && random.NATSessions() <= 140, "the NATs hold %d and %d sessions", keeps.NATSessions(), random.NATSessions())
	}
	if t.Log(misses, "misses"); misses > mostMisses {
		t.Errorf("%d pairs of %d had no tunnel", misses, runs)
	}
}

func TestRandomPortsAreNotScannedBesideARelay(t *testing.T) {
	eachMixedPair(t, sim.RandomNAT, func(s scene, a, b, hub *sim.Host) {
		a.UseRelay(hub)
		b.UseRelay(hub)
		s.meet(a, b, second)
		for range 4 {
			s.run(20 * second)
			s.want(max(a.NATSessions(), b.NATSessions()) <= 16, "the NATs hold %d and %d sessions", a.NATSessions(), b.NATSessions())
		}
	})
}

func TestScansThatFailBecomeRare(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.behindNATs(sim.PreservingNAT, sim.RandomNAT)
		s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, a, b) }
		s.startAll()
		s.AddFlow(a, b, second, 100)
		full := 0
		for range 120 {
			s.run(10 * second)
			s.want(a.NATSessions() <= 2048+200, "the NAT holds %d sessions", a.NATSessions())
			if a.NATSessions() > 1000 {
				full++
			}
		}
		s.want(full > 0 && full <= 20, "wide scans held their sessions for %v of 20 minutes", time.Duration(full)*10*second)
	})
}

func TestCallerLearnsWhyItIsNotAnswered(t *testing.T) {
	answer := func(s scene, a, b *sim.Host) wire.Rendezvous {
		s.introduce(a, b)
		var pending []mesh.PendingStatus
		a.Do(func(m *mesh.Mesh, _ mono.Time) { pending = m.Pending() })
		if len(pending) != 1 || pending[0].Answer == nil {
			s.Fatalf("the dials are %+v", pending)
		}
		return *pending[0].Answer
	}
	t.Run("hard NATs", func(t *testing.T) {
		eachSeed(t, func(s scene) {
			a, b, _ := s.behindNATs(sim.RandomNAT, sim.RandomNAT)
			got := answer(s, a, b)
			s.want(got.Step == wire.StepAnswer && got.NAT == wire.ChangesPorts, "the answer is %+v", got)
		})
	})
	t.Run("certificate", func(t *testing.T) {
		eachSeed(t, func(s scene) {
			a, b, _ := s.behindNATs(sim.RandomNAT, sim.NoNAT)
			b.Material.Blocklist = []string{pkitest.Identity(a.Material).Initiating().Fingerprint}
			got := answer(s, a, b)
			s.want(got.Step == wire.StepRefusal, "the answer is %+v", got)
		})
	})
}
