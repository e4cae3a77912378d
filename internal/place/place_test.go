package place_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/mono"
	"laneway/internal/place"
)

// flow sends so many packets of one size each millisecond.
type flow struct {
	place.Flow
	packets, size int
	lane          int
	calls         bool
	// unrepaired and mixed are as in CountUnrepaired.
	unrepaired, mixed bool
}

func bulk() *flow   { return &flow{packets: 100, size: 1400} }
func chatty() *flow { return &flow{packets: 20, size: 60} }
func light() *flow  { return &flow{packets: 1, size: 100} }

type tunnel struct {
	place.Placer
	now   mono.Time
	flows []*flow
}

func usable(n int) []place.Lane { return slices.Repeat([]place.Lane{{Usable: true}}, 1+n) }

func newTunnel(lanes []place.Lane, flows ...*flow) *tunnel {
	t := &tunnel{now: mono.Start, flows: flows}
	t.SetLanes(lanes)
	return t
}

// run returns how often flows moved.
func (t *tunnel) run(d time.Duration) (moves int) {
	for end := t.now.Add(d); t.now < end; t.now = t.now.Add(time.Millisecond) {
		for _, f := range t.flows {
			if f.unrepaired {
				f.CountUnrepaired(f.mixed)
			}
			if f.packets > 0 && t.Due(&f.Flow, t.now) {
				if lane, _ := t.Place(&f.Flow, t.now); lane != f.lane {
					f.lane = lane
					moves++
				}
			}
			if f.Count(f.packets*f.size, f.packets); f.calls {
				f.CountCall(f.packets * f.size)
			}
		}
	}
	return moves
}

// spread returns how many sending flows each lane has, the base first.
func (t *tunnel) spread(lanes int) []int {
	counts := make([]int, 1+lanes)
	for _, f := range t.flows {
		counts[f.lane] += min(1, f.packets)
	}
	return counts
}

func (t *tunnel) even(lanes int) bool {
	counts := t.spread(lanes)
	return counts[place.Base] == 0 && slices.Max(counts[1:])-slices.Min(counts[1:]) <= 1
}

func TestTransfersSpreadEvenlyAndSettle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lanes := rapid.IntRange(1, 16).Draw(t, "lanes")
		tn := newTunnel(usable(lanes))
		for range rapid.IntRange(1, 4).Draw(t, "rounds") {
			for _, f := range tn.flows {
				if rapid.Bool().Draw(t, "ends") {
					f.packets = 0
				}
			}
			for range rapid.IntRange(0, 20).Draw(t, "new") {
				tn.flows = append(tn.flows, bulk())
			}
			if tn.run(300 * time.Millisecond); !tn.even(lanes) {
				t.Fatalf("spread is %v", tn.spread(lanes))
			}
			if moves := tn.run(time.Second); moves != 0 {
				t.Fatalf("%d moves after settling", moves)
			}
		}
	})
}

func TestTransfersFollowLanesAsTheyComeAndGo(t *testing.T) {
	tn := newTunnel(nil, bulk(), bulk(), bulk(), bulk())
	fewer := usable(4)
	fewer[2].Usable, fewer[3].Usable = false, false
	for _, step := range []struct {
		lanes []place.Lane
		want  []int
	}{
		{nil, []int{4, 0, 0, 0, 0}},
		{usable(4), []int{0, 1, 1, 1, 1}},
		{fewer, []int{0, 2, 0, 0, 2}},
		{usable(4), []int{0, 1, 1, 1, 1}},
		{nil, []int{4, 0, 0, 0, 0}},
	} {
		tn.SetLanes(step.lanes)
		if tn.run(2 * time.Millisecond); !slices.Equal(tn.spread(4), step.want) {
			t.Fatalf("spread is %v, want %v", tn.spread(4), step.want)
		}
	}
}

func TestLightFlowsKeepToTheBase(t *testing.T) {
	always, fading := light(), bulk()
	tn := newTunnel(usable(4), always, fading)
	if tn.run(time.Second); always.lane != place.Base || fading.lane == place.Base {
		t.Fatalf("the light flow is on lane %d, and the transfer on %d", always.lane, fading.lane)
	}
	for range 20 {
		fading.packets, fading.size = 1, 100
		tn.run(time.Millisecond)
		fading.packets = 0
		tn.run(99 * time.Millisecond)
	}
	if fading.lane != place.Base {
		t.Errorf("a transfer that became a trickle is on lane %d", fading.lane)
	}
	if loads := tn.Loads(nil, tn.now); slices.ContainsFunc(loads, func(l place.Load) bool { return l != place.Load{} }) {
		t.Errorf("loads are %v", loads)
	}
}

func TestSmallPacketsAvoidSlowAndFullLanes(t *testing.T) {
	lanes := usable(3)
	lanes[1].Slow, lanes[2].Full = true, true
	tn := newTunnel(lanes, chatty(), chatty(), chatty(), chatty())
	if tn.run(time.Second); !slices.Equal(tn.spread(3), []int{2, 0, 0, 2}) {
		t.Errorf("spread is %v", tn.spread(3))
	}
}

func TestCrowdOfLightFlowsIsDealtOutAndStaysPut(t *testing.T) {
	lanes := usable(4)
	for i := range lanes {
		lanes[i].Light = true
	}
	tn := newTunnel(lanes)
	for range 40 {
		tn.flows = append(tn.flows, light())
	}
	if tn.run(200 * time.Millisecond); !tn.even(4) || tn.run(time.Second) != 0 {
		t.Fatalf("spread is %v, or flows moved again", tn.spread(4))
	}
	lanes[2].Usable = false
	tn.SetLanes(lanes)
	if moves := tn.run(200 * time.Millisecond); moves != 10 || tn.spread(4)[2] != 0 {
		t.Errorf("losing one lane moved %d flows, and left %v", moves, tn.spread(4))
	}
}

// 400 KB/s is light on an empty path, but may be all that a transfer gets of a full one.
func TestSlowTransfersLeaveABaseThatHoldsThemBack(t *testing.T) {
	for _, held := range []bool{false, true} {
		slow, calls := &flow{packets: 1, size: 400}, &flow{packets: 1, size: 10}
		tn := newTunnel(usable(4), slow, calls)
		tn.SetHeldBack(held)
		if tn.run(2 * time.Second); (slow.lane != place.Base) != held || calls.lane != place.Base {
			t.Errorf("held back is %v, and the transfer is on lane %d and the calls on %d", held, slow.lane, calls.lane)
		}
	}
}

func TestLargeCallsKeepOutOfFullLanes(t *testing.T) {
	lanes := usable(2)
	lanes[1].Full, lanes[2].Full = true, true
	calls := &flow{packets: 1, size: 1000, calls: true}
	tn := newTunnel(lanes, bulk(), bulk(), calls)
	if tn.run(time.Second); !calls.Heavy() || calls.lane != place.Base {
		t.Errorf("the calls are on lane %d, and heavy is %t", calls.lane, calls.Heavy())
	}
}

func TestOnlyUnrepairedFlowsThatMayBeSlowTakeNoRisk(t *testing.T) {
	for name, c := range map[string]struct {
		flow *flow
		lane int
	}{
		"slow TCP":                     {&flow{packets: 1, size: 400}, 1},
		"slow UDP":                     {&flow{packets: 1, size: 400, unrepaired: true}, place.Base},
		"fast UDP":                     {&flow{packets: 100, size: 1400, unrepaired: true}, 1},
		"a relayed pair's light flows": {&flow{packets: 100, size: 1400, unrepaired: true, mixed: true}, place.Base},
	} {
		tn := newTunnel(usable(0), c.flow)
		tn.SetHeldBack(true)
		tn.run(time.Second)
		tn.SetLanes([]place.Lane{{}, {Usable: true, Unproved: true, WorthTheRisk: true}})
		if tn.run(time.Second); c.flow.lane != c.lane {
			t.Errorf("%s: on lane %d, want %d", name, c.flow.lane, c.lane)
		}
	}
}

func TestSlowFlowWhoseLaneHasGoneWaitsOnTheBase(t *testing.T) {
	// The unproved lane is another, or its own with a new path.
	for _, unproved := range [][]place.Lane{{{}, {}, {Usable: true, Unproved: true}}, {{}, {Usable: true, Unproved: true}}} {
		f := bulk()
		tn := newTunnel(usable(1), f)
		tn.SetHeldBack(true)
		tn.run(time.Second)
		f.packets, f.size = 1, 400
		tn.run(2 * time.Second)
		if unproved[1].Usable {
			tn.SetLanes([]place.Lane{{}, {}})
		}
		for want, lanes := range [][]place.Lane{unproved, {{}, {Usable: true}}} {
			tn.SetLanes(lanes)
			if tn.run(50 * time.Millisecond); f.lane != want {
				t.Errorf("with lanes %+v the flow is on %d", lanes, f.lane)
			}
		}
	}
}

func TestOnlyARushOnALongPathTurnsHeavyAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		connections            int
		long, sharedOut, heavy bool
	}{
		"a rush":                  {connections: 4, long: true, heavy: true},
		"too few":                 {connections: 3, long: true},
		"a short path":            {connections: 4},
		"a gateway's connections": {connections: 4, long: true, sharedOut: true},
	} {
		tun := newTunnel(slices.Repeat([]place.Lane{{Usable: true, Light: c.sharedOut}}, 9))
		tun.SetHeldBack(c.long)
		flows := make([]place.Flow, c.connections)
		for i := range flows {
			flows[i].Opens()
			tun.Place(&flows[i], tun.now)
		}
		first, answered := &flows[0], tun.now.Add(50*time.Millisecond)
		tun.Foresee(first, answered)
		if tun.Place(first, answered); first.Heavy() != c.heavy {
			t.Errorf("%s: heavy is %t", name, first.Heavy())
		}
	}
}

func TestEveryKindOfSlowUnrepairedFlowMakesItsLaneCareful(t *testing.T) {
	for name, f := range map[string]flow{"light": {packets: 1, size: 20}, "chatty": {packets: 3, size: 60}, "heavy": {packets: 1, size: 400}} {
		for _, f.unrepaired = range []bool{false, true} {
			f := f
			tn := newTunnel(usable(1), &f)
			tn.SetHeldBack(true)
			tn.run(time.Second)
			if got := tn.Loads(nil, tn.now)[f.lane].Careful; got != f.unrepaired {
				t.Errorf("%s, unrepaired %t: careful is %t", name, f.unrepaired, got)
			}
		}
	}
}
