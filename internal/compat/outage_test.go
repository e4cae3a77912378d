package compat_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// talk has both ends send a datagram every 10 ms, and returns how long either's could not get through.
func (r *rig) talk(d time.Duration, size int) (outage time.Duration) {
	for range d / (10 * ms) {
		r.send(size, false)
		r.receive(size)
		if r.run(10 * ms); r.out[r.port].loss == 1 || r.back[r.remote].loss == 1 {
			outage += 10 * ms
		}
	}
	return outage
}

// outages hashes each port and direction onto one of 8 paths, kills some with the listen port's among them, and returns the outages in order.
func outages(seeds uint64, rtt time.Duration, queues []time.Duration, deadOut, deadBack int, deaf bool) (all []time.Duration) {
	for seed := range seeds {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(rtt)
		var paths [8]way
		for i := range paths {
			paths[i].queue = queues[rng.IntN(len(queues))]
		}
		r.deaf, r.out[0] = deaf, paths[0]
		r.talk(time.Second+time.Duration(rng.IntN(30))*10*ms, 100)
		for port := range ports {
			out, back := rng.IntN(len(paths))*min(port, 1), rng.IntN(len(paths))*min(port, 1)
			r.out[port] = paths[out]
			if out < deadOut {
				r.out[port] = way{loss: 1}
			}
			if back < deadBack {
				r.back[port] = way{loss: 1}
			}
		}
		all = append(all, r.talk(3100*ms, 100))
	}
	slices.Sort(all)
	return all
}

func TestOutage(t *testing.T) {
	const promise = 3 * time.Second
	for _, c := range []struct {
		rtt       time.Duration
		out, back int
		limit     time.Duration
	}{
		{2 * ms, 1, 1, 1200 * ms},
		{2 * ms, 1, 0, 1400 * ms},
		{2 * ms, 0, 1, 1200 * ms},
		{2 * ms, 4, 4, promise},
		{2 * ms, 7, 0, promise},
		{2 * ms, 0, 7, promise},
		{150 * ms, 1, 1, promise},
	} {
		for _, deaf := range []bool{false, true} {
			all := outages(100, c.rtt, []time.Duration{0}, c.out, c.back, deaf)
			t.Logf("%d paths out and %d back are dead, round trip %v, deaf %t: median %v, worst %v", c.out, c.back, c.rtt, deaf, all[50], all[99])
			if all[99] > c.limit {
				t.Errorf("the worst outage is over %v", c.limit)
			}
		}
	}
}

func TestOutageOverUnequalPaths(t *testing.T) {
	all := outages(1000, 2*ms, []time.Duration{0, 0, 5 * ms, 15 * ms, 40 * ms}, 0, 2, false)
	if t.Logf("median %v, 99th percentile %v", all[500], all[990]); all[990] > 600*ms {
		t.Errorf("the 99th percentile is %v, and TCP's second retry is at 0.6 s", all[990])
	}
}

func TestMovesThatDoNotHelpDieDown(t *testing.T) {
	for name, others := range map[string]way{"every path is as narrow": {maxSize: 1000}, "the peer is behind a NAT": {loss: 1}} {
		r := newRig(2 * ms)
		for port := range ports {
			r.out[port], r.back[port] = others, others
		}
		r.out[0], r.back[0] = way{maxSize: 1000}, way{maxSize: 1000}
		if outage := r.talk(5*time.Minute, 1200); r.moves > 20 || outage > 0 {
			t.Errorf("%s: %d moves in 5 minutes, and an outage of %v", name, r.moves, outage)
		}
	}
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	r := newRig(2 * ms)
	r.talk(time.Second, 100)
	r.watch.Need()
	r.act()
	r.now, r.lines = r.now.Add(time.Minute), nil
	r.act() // before the reply is read
	if r.run(time.Second); r.transcript(mono.Start, "probe") != "" || r.port != 0 {
		t.Errorf("a search began, and ended on port %d", r.port)
	}
}

func TestLossIsNoReasonToMove(t *testing.T) {
	r := newRig(2 * ms)
	for port := range ports {
		r.out[port], r.back[port] = way{loss: 0.3}, way{loss: 0.3}
	}
	if r.talk(5*time.Minute, 100); r.moves != 0 {
		t.Errorf("%d moves", r.moves)
	}
}

func TestPeerThatKeepsRoamingLeavesFewRecords(t *testing.T) {
	r := newRig(2 * ms)
	for port := range uint16(5000) {
		r.watch.Roamed(plane.Path{Addr: netip.AddrPortFrom(remote.Addr(), port)})
	}
	if n := r.watch.Paths(); n > 512 {
		t.Errorf("%d records", n)
	}
}

// With no recv_errors a search sends tests, and each draws the peer to its port.
func TestSearchThatEndsWithThePathInUseBringsThePeerBack(t *testing.T) {
	for _, rtt := range []time.Duration{2 * ms, 30 * ms, 150 * ms} {
		for gap := 100 * ms; gap < 2*time.Second; gap += 50 * ms {
			r := newRig(rtt)
			r.view.AcceptsRecvErrors = false
			r.talk(time.Second, 100)
			r.run(time.Minute)
			r.overflow = 1
			r.watch.Need()
			r.act()
			r.run(gap)
			r.overflow = 0
			if r.run(time.Minute); r.remote != r.port || r.timers.Deadline() != mono.Never {
				t.Errorf("round trip %v, gap %v: we send from port %d and Nebula to %d, or are not at rest", rtt, gap, r.port, r.remote)
			}
		}
	}
}

// Indexes count up, so whoever is sent a probe knows those of the tests that follow it.
func TestRecvErrorsDoNotProveAnotherAddress(t *testing.T) {
	r, other := newRig(2*ms), netip.MustParseAddrPort("192.0.2.2:4242")
	r.view.Pairs = func(bool) []plane.Path { return []plane.Path{{Addr: other}} }
	var tested bool
	var last wire.Index
	for range 3000 {
		r.now, r.view.DataSpoke, r.view.Datagrams = r.now.Add(ms), r.now, r.view.Datagrams+1
		for _, a := range r.watch.Step(r.view, r.now).Actions {
			switch a.Kind {
			case compat.Probe:
				last = a.Index
			case compat.Test:
				last, tested = last+1, tested || a.Route.Addr == other
			case compat.FailOver:
				t.Fatalf("the data goes to %v", a.Route.Addr)
			default:
				continue
			}
			if a.Route.Addr == other {
				r.watch.ProbeAnswered(last, r.view.Budget, r.now)
			}
		}
	}
	if !tested {
		t.Error("the other address was sent no test")
	}
}

// A test cannot be long, and once it has drawn the peer the data must follow.
func TestAnotherAddressIsTestedOnlyOnAPathThatIsFit(t *testing.T) {
	for name, unfit := range map[string]way{"narrow": {maxSize: 600}, "lossy": {loss: 0.3}} {
		r, other := newRig(2*ms), netip.MustParseAddrPort("192.0.2.2:4242")
		r.view.Pairs = func(bool) []plane.Path { return []plane.Path{{Addr: other}} }
		r.talk(3*time.Second, 1200)
		r.out[0], r.out[1] = way{loss: 1}, unfit
		r.talk(time.Second, 1200)
		if roams := r.transcript(mono.Start, "roams"); roams == "" || strings.Contains(roams, "port 1\n") {
			t.Errorf("Nebula should be drawn to another port than the %s 1:\n%s", name, roams)
		}
	}
}

func TestTunnelDoesNotReturnToANarrowListenPort(t *testing.T) {
	r := newRig(2 * ms)
	r.talk(3*time.Second, 1200)
	r.out[0] = way{loss: 1}
	r.talk(time.Second, 1200)
	r.out[0] = way{maxSize: 600}
	if r.talk(20*time.Second, 1200); r.moves != 1 {
		t.Errorf("%d moves for one fault", r.moves)
	}
	r.out[0] = way{}
	if r.talk(40*time.Second, 1200); r.port != 0 {
		t.Errorf("the tunnel is still on port %d", r.port)
	}
}

func TestLateAnswersDoNotPutOffTheReturnToTheListenPort(t *testing.T) {
	r := newRig(2 * ms)
	r.talk(3*time.Second, 1200)
	r.out[0] = way{loss: 1}
	r.talk(time.Second, 1200)
	for i := range time.Duration(16) {
		r.after(i*500*ms, func() { r.out[0] = way{} })
		r.after(i*500*ms+400*ms, func() { r.out[0] = way{queue: 110 * ms} })
	}
	if r.talk(8*time.Second, 1200); r.failovers != 1 || r.port != 0 {
		t.Errorf("the tunnel is on port %d after %d failovers", r.port, r.failovers)
	}
}

// A search makes a record of the path in use under its other name, with the local address given.
func TestRepliesAreRecognisedAfterASearchHasNamedTheirAddress(t *testing.T) {
	r := newRig(2 * ms)
	r.local = netip.MustParseAddr("198.51.100.1")
	r.view.Pairs = func(bool) []plane.Path { return []plane.Path{{Addr: remote}, {Local: r.local, Addr: remote}} }
	r.talk(2*time.Second, 100)
	r.out[0] = way{loss: 1}
	if r.talk(5*time.Second, 100); r.watch.Silent() || r.failovers != 1 {
		t.Errorf("%d failovers for one dead path", r.failovers)
	}
	r.out[r.port] = way{loss: 1}
	if outage := r.talk(4*time.Second, 100); outage > time.Second {
		t.Errorf("an outage of %v", outage)
	}
}

func TestReturnsToAFlappingLinkGrowRare(t *testing.T) {
	for name, firstPort := range map[string]int{"by the listen port": 0, "by the pool": 1} {
		r := newRig(2 * ms)
		r.view.Pairs = func(costly bool) []plane.Path {
			if costly {
				return []plane.Path{{Addr: remote}, {Addr: remote, Local: backup}}
			}
			return nil
		}
		r.talk(3*time.Second, 1200)
		r.out[0] = way{loss: 1}
		lose := func(loss float64, d time.Duration) {
			for port := firstPort; port < ports; port++ {
				r.out[port] = way{loss: loss}
			}
			r.talk(d, 1200)
		}
		const flaps = 20
		for range flaps {
			lose(1, 2*time.Second)
			lose(0, 4*time.Second)
		}
		if lose(0, 35*time.Second); r.failovers < 2 || r.failovers > flaps/2 || r.port >= ports {
			t.Errorf("%s: %d failovers in %d flaps, ending on port %d", name, r.failovers, flaps, r.port)
		}
	}
}
