package failover_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"laneway/internal/mesh/failover"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
)

const ports = 129

// rig joins a Watch to a model of Nebula's roaming, with data flowing both ways.
type rig struct {
	watch  failover.Watch
	timers timer.Queue
	step   *timer.Timer
	now    mono.Time
	rtt    time.Duration
	// out and back say whether a packet from or to a port slot gets through.
	out, back func(slot int) bool
	// queue is what each port slot's way out adds to the round trip.
	queue [ports]time.Duration

	signs failover.Signs
	// deaf is a peer that answers no knock.
	deaf bool

	port, moves, lost int
	// The peer's idea of our port, the one before it, and when that changed.
	remote, previous int
	roamed, heard    mono.Time
}

func newRig(rtt time.Duration) *rig {
	open := func(int) bool { return true }
	r := &rig{now: mono.Start, rtt: rtt, out: open, back: open}
	r.step = r.timers.New(func(now mono.Time) { r.follow(r.watch.Step(now, r.view())) })
	r.step.Set(r.now)
	return r
}

func (r *rig) view() failover.View {
	hearing := r.now.Sub(r.heard) < 100*time.Millisecond
	return failover.View{Port: r.port, Ports: ports, Flowing: true, Hearing: hearing, RTT: r.rtt + r.queue[r.port], Signs: r.signs}
}

func (r *rig) follow(plan failover.Plan) {
	for _, slot := range plan.Tests {
		r.send(slot, true)
	}
	for _, slot := range plan.Knocks {
		r.knock(slot)
	}
	if plan.Port != r.port {
		r.moves++
	}
	if plan.Lost {
		r.lost++
	}
	r.port = plan.Port
	r.step.Set(plan.Next)
}

func (r *rig) travel(queue time.Duration, then func(mono.Time)) {
	r.timers.New(then).Set(r.now.Add(r.rtt/2 + queue))
}

func (r *rig) knock(slot int) {
	if r.deaf || !r.out(slot) || !r.back(slot) {
		return
	}
	r.travel(r.queue[slot]+r.rtt/2, func(now mono.Time) {
		if plan, ok := r.watch.Knocked(now, slot, r.view()); ok {
			r.follow(plan)
		}
	})
}

func (r *rig) send(slot int, test bool) {
	if !r.out(slot) {
		return
	}
	r.travel(r.queue[slot], func(now mono.Time) {
		if slot != r.remote && (slot != r.previous || now.Sub(r.roamed) >= 2*time.Second) {
			r.remote, r.previous, r.roamed = slot, r.remote, now
		}
		if to := r.remote; test && r.back(to) {
			r.travel(0, func(now mono.Time) {
				if plan, ok := r.watch.Reply(now, to, r.view()); ok {
					r.follow(plan)
				}
			})
		}
	})
}

// run returns how long it took until both directions worked for good.
func (r *rig) run(d time.Duration) (outage time.Duration) {
	for start := r.now; r.now.Sub(start) < d; r.now = r.now.Add(time.Millisecond) {
		r.send(r.port, false)
		r.timers.Run(r.now)
		back := r.back(r.remote)
		if back {
			r.heard = r.now
		}
		if !back || !r.out(r.port) {
			outage = r.now.Sub(start)
		}
	}
	return outage
}

// fabric kills the listen port's path and some others, out of 8.
func fabric(rng *rand.Rand, dead int) func(int) bool {
	var path [ports]int
	for slot := 1; slot < ports; slot++ {
		path[slot] = rng.IntN(8)
	}
	return func(slot int) bool { return path[slot] >= dead }
}

func TestOutage(t *testing.T) {
	for _, c := range []struct {
		out, back  int
		rtt, limit time.Duration
	}{
		{1, 1, 2 * time.Millisecond, 1200 * time.Millisecond},
		{1, 0, 2 * time.Millisecond, 1400 * time.Millisecond},
		{0, 1, 2 * time.Millisecond, 1200 * time.Millisecond},
		{4, 4, 2 * time.Millisecond, 3 * time.Second},
		{7, 0, 2 * time.Millisecond, 3 * time.Second},
		{0, 7, 2 * time.Millisecond, 3 * time.Second},
		{1, 1, 150 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d out and %d back are dead, %v", c.out, c.back, c.rtt), func(t *testing.T) {
			t.Parallel()
			for _, deaf := range []bool{false, true} {
				var outages []time.Duration
				for seed := range uint64(100) {
					rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(c.rtt)
					r.deaf = deaf
					r.run(time.Duration(500+rng.IntN(250)) * time.Millisecond)
					r.out, r.back = fabric(rng, c.out), fabric(rng, c.back)
					outages = append(outages, r.run(4*time.Second))
				}
				slices.Sort(outages)
				t.Logf("deaf to knocks: %v, median %v, worst %v", deaf, outages[50], outages[99])
				if outages[99] > c.limit {
					t.Errorf("the worst outage was %v, want at most %v", outages[99], c.limit)
				}
			}
		})
	}
}

// A request that a slow path delays can draw the peer away from the port that has just answered.
func TestOutageOverUnequalPaths(t *testing.T) {
	var outages []time.Duration
	for seed := range uint64(1000) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(2*time.Millisecond)
		for slot := range r.queue {
			r.queue[slot] = [...]time.Duration{0, 0, 5, 15, 40}[rng.IntN(5)] * time.Millisecond
		}
		r.run(time.Duration(500+rng.IntN(250)) * time.Millisecond)
		r.back = fabric(rng, 2)
		outages = append(outages, r.run(3*time.Second))
	}
	slices.Sort(outages)
	t.Logf("median %v, 90th %v, 99th %v, worst %v", outages[500], outages[900], outages[990], outages[999])
	if secondRetry := 600 * time.Millisecond; outages[990] > secondRetry {
		t.Errorf("1 outage in 100 was over %v, and TCP's second retry is at %v", outages[990], secondRetry)
	}
}

func TestLossIsNoReasonToMove(t *testing.T) {
	rng, r := rand.New(rand.NewPCG(1, 0)), newRig(2*time.Millisecond)
	r.out = func(int) bool { return rng.Float64() > 0.3 }
	r.back = r.out
	if r.run(5 * time.Minute); r.moves != 0 {
		t.Errorf("%d moves", r.moves)
	}
}

func TestSilentPeerIsReportedAndThePortKept(t *testing.T) {
	r := newRig(2 * time.Millisecond)
	r.out = func(int) bool { return false }
	if r.run(2 * time.Second); r.lost == 0 || r.port != 0 {
		t.Errorf("reported %d times, and on port slot %d", r.lost, r.port)
	}
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	var w failover.Watch
	view := failover.View{Ports: ports, Flowing: true}
	w.Step(mono.Start, view)
	if plan := w.Step(mono.Start.Add(time.Minute), view); plan.Port != 0 || plan.Lost {
		t.Errorf("got %+v", plan)
	}
}

// carry has the peer send so many datagrams each 10 ms, of which a share is lost while the peer sends to the listen port.
func (r *rig) carry(rng *rand.Rand, d time.Duration, each int, loss float64) (outage time.Duration) {
	for range d / (10 * time.Millisecond) {
		for range each {
			if r.remote == 0 && rng.Float64() < loss {
				r.signs.Lost++
			} else {
				r.signs.Came++
				r.signs.Long++
			}
		}
		outage += r.run(10 * time.Millisecond)
	}
	return outage
}

func TestLossyPathIsLeftOnlyIfThatMayHelp(t *testing.T) {
	for name, c := range map[string]struct {
		each       int
		loss       float64
		lasts      time.Duration
		nat, moves bool
	}{
		"others fill it":            {each: 3, loss: 0.15, lasts: time.Second, moves: true},
		"the peer itself fills it":  {each: 40, loss: 0.15, lasts: time.Minute},
		"it loses 1%":               {each: 3, loss: 0.01, lasts: time.Minute},
		"it loses all for a moment": {each: 3, loss: 1, lasts: 80 * time.Millisecond},
		"no other port is admitted": {each: 3, loss: 0.15, lasts: time.Minute, nat: true},
	} {
		for seed := range uint64(10) {
			rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(2*time.Millisecond)
			r.out = func(slot int) bool { return slot == 0 || !c.nat }
			r.carry(rng, time.Second, 40, 0)
			outage := r.carry(rng, c.lasts, c.each, c.loss) + r.carry(rng, time.Second, c.each, 0)
			if moved := r.moves > 0; moved != c.moves || r.moves > 1 || r.remote != r.port || outage > 0 || r.lost > 0 {
				t.Errorf("%s, seed %d: %d moves, %v of outage, and the ends are on ports %d and %d", name, seed, r.moves, outage, r.port, r.remote)
			}
		}
	}
}
