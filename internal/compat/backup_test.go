package compat_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/compat"
	"laneway/internal/knownbug"
	"laneway/internal/plane"
)

func backupPairs(costly bool) []plane.Path {
	if costly {
		return []plane.Path{{Addr: remote, Local: backup}}
	}
	return nil
}

func newRigWithBackup() *rig {
	r := newRig(2 * ms)
	r.view.Pairs = backupPairs
	r.exchange(2 * time.Second)
	return r
}

func (r *rig) setFirstLink(w way) { r.setLink(0, w) }

func (r *rig) setLink(link int, w way) {
	for port := range ports {
		r.out[link*ports+port] = w
	}
}

// exchange sends data for a while, and reports whether any took the backup.
func (r *rig) exchange(d time.Duration) (byBackup bool) {
	for range d / (5 * ms) {
		r.send(1200, true)
		r.run(5 * ms)
		byBackup = byBackup || r.port >= ports
	}
	return byBackup
}

func TestALossyLinkIsLeftForABackupUnlessItIsFull(t *testing.T) {
	for queue, want := range map[time.Duration]bool{0: true, 30 * ms: false} {
		r := newRigWithBackup()
		r.setFirstLink(way{loss: 0.12, queue: queue})
		if got := r.exchange(20 * time.Second); got != want {
			t.Errorf("with a queue of %v, the backup is taken: %t\n%s", queue, got, r.transcript(0, "MOVED"))
		}
	}
}

func TestOneDelayedProbeDoesNotSlowTheReturn(t *testing.T) {
	r := newRigWithBackup()
	r.setFirstLink(way{loss: 1})
	r.exchange(time.Second)
	r.setFirstLink(way{queue: 800 * ms})
	for r.transcript(0, ""); r.transcript(0, "bytes from port 0") == ""; {
		r.exchange(5 * ms)
	}
	r.setFirstLink(way{loss: 1})
	r.exchange(time.Second)
	r.setFirstLink(way{})
	if r.exchange(8 * time.Second); r.port != 0 {
		t.Errorf("the tunnel is still on port %d", r.port)
	}
}

// A search draws the peer to the backup, where its counter shows all that the dead link has lost.
func TestADeadLinkIsNotHeldDownAsNarrow(t *testing.T) {
	for _, rtt := range []time.Duration{2 * ms, 20 * ms, 60 * ms} {
		for phase := time.Duration(0); phase < compat.Interval; phase += 10 * ms {
			r := newRig(rtt)
			r.view.Pairs = backupPairs
			// The peer has a stream of short datagrams, and a transfer that an outage stalls.
			receive := func(d time.Duration, transfer bool) {
				for range d / (5 * ms) {
					r.send(1200, false)
					if r.receive(200); transfer {
						r.answer(1300, func(plane.Path) { r.view.LongCame, r.view.FullCame = r.view.LongCame+1, r.view.FullCame+1 })
					}
					r.run(5 * ms)
				}
			}
			setBothWays := func(w way) {
				for port := range ports {
					r.out[port], r.back[port] = w, w
				}
			}
			receive(2*time.Second+phase, true)
			r.counter++ // one is lost by chance
			receive(20*ms, true)
			setBothWays(way{loss: 1})
			if receive(2*time.Second, false); r.port < ports {
				t.Fatalf("round trip %v, phase %v: the backup is not taken", rtt, phase)
			}
			setBothWays(way{})
			if receive(10*time.Second, true); r.port != 0 {
				t.Errorf("round trip %v, phase %v: on port %d, and held down for %v", rtt, phase, r.port, r.watch.HeldDown(r.now))
			}
		}
	}
}

func TestABackupThatIsAsLossyIsNotTaken(t *testing.T) {
	for seed := range uint64(10) {
		r := newRigWithBackup()
		r.rand = rand.New(rand.NewPCG(seed, 1))
		for port := range 2 * ports {
			r.out[port] = way{loss: 0.1}
		}
		if r.exchange(time.Minute) {
			t.Errorf("seed %d takes the backup\n%s", seed, r.transcript(0, "OVE"))
		}
	}
}

// newRigOnThirdLink has links of the given costs, of which the first two have died.
func newRigOnThirdLink(t *testing.T, rtt time.Duration, deaf bool, costs ...int) *rig {
	r := newRig(rtt)
	r.deaf = deaf
	r.view.Cost = func(route plane.Path) int { return costs[linkOf(route)] }
	r.view.Pairs = func(costly bool) (pairs []plane.Path) {
		for link := 1; link < len(links); link++ {
			if costly || costs[link] == 0 {
				pairs = append(pairs, plane.Path{Addr: remote, Local: links[link]})
			}
		}
		return pairs
	}
	r.exchange(2 * time.Second)
	r.setLink(0, way{loss: 1})
	r.setLink(1, way{loss: 1})
	if err := r.settlesOn(2); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *rig) settlesOn(link int) error {
	if r.exchange(time.Minute); r.port/ports != link {
		return fmt.Errorf("the tunnel is on link %d, want %d", r.port/ports, link)
	}
	return nil
}

func TestABetterBackupIsTakenOnlyOnceItsLossEnds(t *testing.T) {
	r := newRigOnThirdLink(t, 2*ms, false, 0, 1, 2)
	r.setLink(1, way{loss: 0.08})
	r.transcript(0, "")
	r.exchange(5 * time.Minute)
	if moves := r.transcript(0, "MOVE to"); moves != "" {
		t.Errorf("the sound link is left\n%s", moves)
	}
	r.setLink(1, way{})
	if err := r.settlesOn(1); err != nil {
		t.Error(err)
	}
}

func TestABackupIsLeftForTheFirstLinksEqual(t *testing.T) {
	r := newRigOnThirdLink(t, 2*ms, false, 0, 0, 1)
	r.setLink(1, way{})
	if err := r.settlesOn(1); err != nil {
		t.Error(err)
	}
}

func TestABetterBackupIsTakenThoughNoProbeIsAnswered(t *testing.T) {
	r := newRigOnThirdLink(t, 2*ms, true, 0, 1, 2)
	r.setLink(1, way{})
	knownbug.Always(t, "quiet-nebula-keeps-the-worse-backup", r.settlesOn(1))
}

func TestABackupsProofDoesNotHoldUpTheReturnOnALongPath(t *testing.T) {
	r := newRigOnThirdLink(t, 300*ms, false, 0, 1, 2)
	r.setLink(1, way{})
	r.exchange(6 * time.Second)
	r.setFirstLink(way{})
	if r.exchange(20 * time.Second); r.port != 0 {
		t.Errorf("the tunnel is still on link %d", r.port/ports)
	}
}

func TestABackupIsFoundWhereOnlyTheListenPortPasses(t *testing.T) {
	r := newRigWithBackup()
	r.setLink(0, way{loss: 1})
	r.setLink(1, way{loss: 1})
	r.out[ports] = way{}
	if !r.exchange(time.Second) {
		t.Errorf("the backup is not taken\n%s", r.transcript(0, ""))
	}
}

func TestALossyFirstLinkIsTakenAgainOnlyOnceItsLossEnds(t *testing.T) {
	r := newRigWithBackup()
	r.setFirstLink(way{loss: 0.1})
	r.exchange(30 * time.Second)
	r.transcript(0, "")
	r.exchange(4 * time.Minute)
	if moves := r.transcript(0, "MOVE to"); moves != "" || r.port < ports {
		t.Errorf("the tunnel does not stay on the sound link\n%s", moves)
	}
	r.setFirstLink(way{})
	if err := r.settlesOn(0); err != nil {
		t.Error(err)
	}
}

func TestLossThatEveryLinkSharesDoesNotKeepATunnelOnTheBackup(t *testing.T) {
	for seed := range uint64(10) {
		r := newRigWithBackup()
		r.rand = rand.New(rand.NewPCG(seed, 1))
		r.setFirstLink(way{loss: 0.12})
		if err := r.settlesOn(1); err != nil {
			t.Fatal(err)
		}
		r.setLink(0, way{loss: 0.03})
		r.setLink(1, way{loss: 0.03})
		if r.exchange(30 * time.Second); r.port >= ports {
			t.Errorf("seed %d is still on the backup", seed)
		}
	}
}

func TestALinkThatLosesInBurstsIsNotTakenAgain(t *testing.T) {
	for _, burst := range []time.Duration{20 * ms, 50 * ms, 100 * ms} {
		r := newRigWithBackup()
		r.setFirstLink(way{loss: 0.12})
		if err := r.settlesOn(1); err != nil {
			t.Fatal(err)
		}
		r.transcript(0, "")
		for range time.Minute / (10 * burst) {
			r.setFirstLink(way{loss: 1})
			r.exchange(burst)
			r.setFirstLink(way{})
			r.exchange(9 * burst)
		}
		if moves := r.transcript(0, "MOVE to"); moves != "" {
			t.Errorf("with bursts of %v, the sound link is left\n%s", burst, moves)
		}
	}
}

func TestTheNextMonitorStaysOffALossyFirstLink(t *testing.T) {
	r := newRigWithBackup()
	r.setFirstLink(way{loss: 0.12})
	if err := r.settlesOn(1); err != nil {
		t.Fatal(err)
	}
	former := r.watch
	r.view.Cheaper = func(plane.Path) plane.Path { return former.Preferred() }
	r.watch = compat.NewMonitor(&r.record, plane.Path{Addr: remote, Local: backup, Port: r.port % ports}, r.rtt, 2<<20, r.rand)
	r.transcript(0, "")
	r.exchange(time.Minute)
	if moves := r.transcript(0, "MOVE to"); moves != "" {
		t.Errorf("the sound link is left\n%s", moves)
	}
	r.setFirstLink(way{})
	if err := r.settlesOn(0); err != nil {
		t.Error(err)
	}
}

func TestOnlyIPv4ReturnsToTheKernelsChoiceOfANextHop(t *testing.T) {
	for to, want := range map[netip.AddrPort]bool{remote: false, netip.MustParseAddrPort("[2001:db8::1]:4242"): true} {
		r := newRig(2 * ms)
		r.source, r.watch = to, compat.NewMonitor(&r.record, plane.Path{Addr: to}, r.rtt, 1<<20, r.rand)
		r.view.Hops = func(plane.Path, bool) []int { return []int{10, 11} }
		r.exchange(2 * time.Second)
		r.out[0] = way{loss: 1}
		r.exchange(2 * time.Second)
		if held := r.watch.Preferred().Link != 0; held != want || r.port == 0 {
			t.Errorf("to %v, the tunnel is on port %d, and returns to a held path: %t", to, r.port, held)
		}
	}
}

// newRigOffTwoHops has left both IPv6 hops of a route for a backup. Its peer answers no probes.
func newRigOffTwoHops(t *testing.T) *rig {
	r, to := newRig(2*ms), netip.MustParseAddrPort("[2001:db8::1]:4242")
	r.deaf, r.source, r.watch = true, to, compat.NewMonitor(&r.record, plane.Path{Addr: to}, r.rtt, 1<<20, r.rand)
	r.view.Pairs = func(bool) []plane.Path { return []plane.Path{{Addr: to, Local: backup}} }
	r.view.Hops = func(route plane.Path, _ bool) []int { return [][]int{{10, 11}, nil}[linkOf(route)] }
	r.exchange(2 * time.Second)
	r.setFirstLink(way{loss: 1})
	if err := r.settlesOn(1); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEachHeldHopIsTriedFromABackupThoughNoProbeIsAnswered(t *testing.T) {
	r, tried := newRigOffTwoHops(t), map[int]bool{}
	for range 70 {
		r.exchange(time.Second)
		tried[r.watch.Preferred().Link] = true
	}
	if !tried[10] || !tried[11] {
		t.Errorf("the hops that are tried: %v", tried)
	}
}

func TestEachHeldHopIsTriedAsOftenAsASingleLink(t *testing.T) {
	r := newRigOffTwoHops(t)
	r.exchange(2 * time.Minute)
	turns := 0
	for range 240 {
		before := r.watch.Preferred().Link
		if r.exchange(time.Second); before == 10 && r.watch.Preferred().Link != before {
			turns++
		}
	}
	if turns < 7 {
		t.Errorf("the first hop is tried %d times in four minutes", turns)
	}
}
