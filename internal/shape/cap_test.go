package shape_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/shape"
)

// sink takes batches that are their own sizes.
type sink struct {
	signal func(bytes int) (rest, dropped int)
	order  func(bytes int)
}

func (s sink) Signal(bytes int) (rest, dropped int) { return s.signal(bytes) }
func (s sink) Order(bytes int, _ mono.Time)         { s.order(bytes) }
func (sink) Stamp()                                 {}
func (sink) Drop(int)                               {}
func (sink) Send(mono.Time)                         {}

// A fast flow can keep the thread that releases it behind, so that its backlog never empties by itself.
func TestAFlowSoonStopsQueueingAtACapThatIsGone(t *testing.T) {
	var waiting shape.Waiting[int]
	var backlog *shape.Backlog[int]
	old, now := shape.Caps[int]{}.Update([]config.RateCap{{Rate: 1e9}})[0], mono.Start
	shape.Join(&backlog, old, now)
	waiting.Push(backlog, netip.Addr{}, qos.Normal, 0, 1000, mono.Never, now)
	if !shape.Join(&backlog, nil, now) || backlog.Cap() != old {
		t.Error("the flow does not stay behind its backlog")
	}
	if shape.Join(&backlog, nil, now.Add(shape.Grace)) {
		t.Error("the flow goes on filling the old queue")
	}
}

// On a busy host, the thread that releases the queue waits for a core.
func TestAHalfUsedCapDropsNothingWhenItsAlarmIsLate(t *testing.T) {
	for _, gap := range []time.Duration{4 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond} {
		if n := signalsAtHalfTheRate(gap); n > 0 {
			t.Errorf("with an alarm every %v, %d packets were dropped", gap, n)
		}
	}
}

func TestACapMakesUpOnlyForTimeInWhichPacketsWaited(t *testing.T) {
	const size = 1250 // a millisecond
	for late, want := range map[time.Duration]int{0: 5, 20 * time.Millisecond: 21, time.Second: 51} {
		var waiting shape.Waiting[int]
		var backlog *shape.Backlog[int]
		c, now := shape.Caps[int]{}.Update([]config.RateCap{{Rate: 10e6}})[0], mono.Start.Add(time.Minute)
		shape.Join(&backlog, c, now)
		for range 200 {
			waiting.Push(backlog, netip.Addr{}, qos.Normal, size, size, mono.Never, now)
		}
		now, sent := now.Add(late), 0
		waiting.Release(sink{order: func(bytes int) { backlog.Leave(c, bytes, now); sent++ }}, now)
		if sent != want {
			t.Errorf("after an idle minute and an alarm %v late, %d packets left at once, want %d", late, sent, want)
		}
	}
}

// signalsAtHalfTheRate returns how often a flow of 1,000 packets is told to slow down, if its cap is served once in each gap.
func signalsAtHalfTheRate(gap time.Duration) (signals int) {
	const size, apart = 1250, 2 * time.Millisecond
	var waiting shape.Waiting[int]
	var backlog *shape.Backlog[int]
	c := shape.Caps[int]{}.Update([]config.RateCap{{Rate: 10e6}})[0]
	shape.Join(&backlog, c, mono.Start)
	drop := func(bytes int) (rest, dropped int) {
		signals++
		return 0, bytes
	}
	for elapsed := apart; elapsed <= 1000*apart; elapsed += apart {
		now := mono.Start.Add(elapsed)
		waiting.Push(backlog, netip.Addr{}, qos.Normal, size, size, mono.Never, now)
		if elapsed%gap == 0 {
			waiting.Release(sink{drop, func(bytes int) { backlog.Leave(c, bytes, now) }}, now)
		}
	}
	return signals
}

func TestAThreadWithAnOldTimeStillFindsTheCapsRoom(t *testing.T) {
	c, now := shape.Caps[int]{}.Update([]config.RateCap{{Rate: 1e9}})[0], mono.Start.Add(time.Minute)
	c.Charge(1000, now)
	var preempted shape.Thread[int]
	if !preempted.Passes(nil, c, 1000, now.Add(-10*time.Millisecond)) {
		t.Error("its packet must wait at an idle cap")
	}
}

func TestASitesCapSendsTrainsAndLetsAShortMessagePassThem(t *testing.T) {
	const size, short, peers = 1000, 100, 10
	var waiting shape.Waiting[int]
	_, sites := shape.Caps[int]{}.UpdateSites([]shape.Site{{From: "a", To: "b"}}, func() {})
	c, now := sites[0], mono.Start.Add(time.Minute)
	c.SetRate(8e6, now)
	push := func(peer byte, sizes ...int) {
		var backlog *shape.Backlog[int]
		shape.Join(&backlog, c, now)
		for _, size := range sizes {
			waiting.Push(backlog, netip.AddrFrom4([4]byte{10, 0, 0, peer}), qos.Normal, size, size, mono.Never, now)
		}
	}
	for peer := range byte(peers) {
		push(peer, slices.Repeat([]int{size}, 100)...)
	}
	var sent []int
	release := func() {
		sent, now = nil, max(now, c.Due())
		waiting.Release(sink{order: func(bytes int) { c.Pace(bytes, now); sent = append(sent, bytes) }}, now)
	}
	if release(); len(sent) < 16 {
		t.Errorf("%d packets left together", len(sent))
	}
	before := now
	push(0, short)
	if release(); !slices.Equal(sent, []int{short}) || now.Sub(before) > time.Millisecond {
		t.Errorf("after %v, %v left", now.Sub(before), sent)
	}
}
