package place_test

import (
	"testing"
	"time"
)

func (t *tunnel) end(f *flow) {
	t.End(&f.Flow, t.now)
	f.packets = 0
}

func TestNextTransferTakesTheShortestQueueEvenIfOneJustEndedThere(t *testing.T) {
	for quickest := 1; quickest <= 4; quickest++ {
		lanes, first, next := usable(4), bulk(), bulk()
		for i := range lanes {
			lanes[i].Behind = 3 * time.Millisecond
		}
		lanes[quickest].Behind = 0
		tun := newTunnel(lanes, first)
		tun.run(20 * time.Millisecond)
		tun.end(first)
		tun.flows = append(tun.flows, next)
		if tun.run(time.Millisecond); !tun.Expecting(tun.now) {
			t.Error("a new flow asked for no glance")
		}
		if tun.run(time.Millisecond); next.lane != quickest || tun.Expecting(tun.now) {
			t.Errorf("the transfer took lane %d, want %d; still expecting: %v", next.lane, quickest, tun.Expecting(tun.now))
		}
	}
}

func TestLongTransfersLastAmongShortOnes(t *testing.T) {
	long, short := bulk(), bulk()
	tun := newTunnel(usable(2), long)
	tun.run(300 * time.Millisecond)
	tun.flows = append(tun.flows, short)
	tun.run(50 * time.Millisecond)
	if loads := tun.Loads(nil, tun.now); loads[long.lane].Lasting != 1 || loads[short.lane].Lasting != 0 {
		t.Errorf("loads are %+v, with the long transfer on lane %d", loads, long.lane)
	}
}

func TestFlowThatOutlivesItsEndCountsAgain(t *testing.T) {
	f := bulk()
	tun := newTunnel(usable(2), f)
	tun.run(20 * time.Millisecond)
	if tun.End(&f.Flow, tun.now); tun.Loads(nil, tun.now)[f.lane].Bulk != 0 {
		t.Error("an ended transfer still loads its lane")
	}
	if moves := tun.run(2 * time.Second); moves != 0 || tun.Loads(nil, tun.now)[f.lane].Bulk != 1 || tun.Brisk(tun.now) {
		t.Errorf("after %d moves the loads are %+v", moves, tun.Loads(nil, tun.now))
	}
}
