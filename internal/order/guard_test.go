package order_test

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

const wait = 64 * ms

// receiver is a Guard with one sender, its timer and its device.
type receiver struct {
	*order.Guard
	sender     order.Sender
	now, alarm mono.Time
	got        map[uint16][]uint32
	dropped    int
	unread     order.Unread
}

func newReceiver() *receiver {
	r := &receiver{now: mono.Start, alarm: mono.Never, got: map[uint16][]uint32{}}
	r.Guard = order.NewGuard(func(at mono.Time) { r.alarm = min(r.alarm, at) }, new(bound.Counts))
	return r
}

func (r *receiver) Deliver(parts [][]byte) {
	flow := binary.BigEndian.Uint16(parts[0])
	r.got[flow] = append(r.got[flow], binary.BigEndian.Uint32(parts[0][2:]))
}

func (r *receiver) Straggler() { r.dropped++ }

func (r *receiver) pass(d time.Duration) {
	end := r.now.Add(d)
	for r.alarm <= end {
		r.now = max(r.now, r.alarm)
		r.alarm = r.Expire(r, r.unread, r.now)
	}
	r.now = end
}

// item is a packet or a marker.
type item struct {
	flow uint16
	run  order.Run
}

func data(flow uint16, number uint32, generation, seq uint64, wait time.Duration) item {
	s := order.Stamp{Rank: 1, Counter: generation<<wire.SequenceBits | seq}
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, flow), number)
	return item{flow, order.Run{First: s, Last: s, Wait: wait, Parts: [][]byte{body}}}
}

func (r *receiver) offer(items ...item) {
	for _, it := range items {
		if !r.Offer(&r.sender, &packet.Flow{SrcPort: it.flow}, &it.run, r, r.now) {
			r.dropped++
		}
	}
}

// drawLegs models a sender of three flows that move between three legs, and
// returns what it put on each leg and how many packets each flow has.
func drawLegs(t *rapid.T, forced bool) (legs [3][]item, sent [3]uint32) {
	var flows [3]struct {
		leg        int
		generation uint64
		wait       time.Duration
	}
	var generation uint64
	for range rapid.IntRange(1, 100).Draw(t, "packets") {
		id := rapid.Uint16Range(0, 2).Draw(t, "flow")
		f := &flows[id]
		put := func(opens uint64) {
			it := data(id, sent[id], f.generation, uint64(len(legs[f.leg])), f.wait)
			it.run.Opens = opens
			legs[f.leg] = append(legs[f.leg], it)
		}
		if to := rapid.IntRange(0, 8).Draw(t, "leg"); to < len(legs) && to != f.leg {
			generation++
			if forced && rapid.Bool().Draw(t, "forced") {
				f.wait = 0
			} else {
				put(generation)
				f.wait = wait
			}
			f.leg, f.generation = to, generation
		}
		put(0)
		sent[id]++
	}
	return legs, sent
}

// interleave takes from the legs in any order, but each leg in its own.
func interleave(t *rapid.T, legs [3][]item, each func(item)) {
	for rest := legs[:]; ; {
		if rest = slices.DeleteFunc(rest, func(l []item) bool { return len(l) == 0 }); len(rest) == 0 {
			return
		}
		l := &rest[rapid.IntRange(0, len(rest)-1).Draw(t, "next")]
		each((*l)[0])
		*l = (*l)[1:]
	}
}

func rising(numbers []uint32) bool {
	return slices.IsSorted(numbers) && len(slices.Compact(slices.Clone(numbers))) == len(numbers)
}

func TestMovesWithMarkersLoseNothingHoweverLegsOvertake(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newReceiver()
		legs, sent := drawLegs(t, false)
		interleave(t, legs, func(it item) { r.offer(it) })
		for flow, n := range sent {
			if got := r.got[uint16(flow)]; len(got) != int(n) || !rising(got) {
				t.Fatalf("flow %d sent %d packets, and got %v", flow, n, got)
			}
		}
	})
}

func TestNoLossDelayOrForgettingBreaksOrder(t *testing.T) {
	pauses := rapid.SampledFrom([]time.Duration{0, 0, 0, 0, 0, wait / 2, wait, 2 * order.FlowIdle})
	rapid.Check(t, func(t *rapid.T) {
		r := newReceiver()
		legs, _ := drawLegs(t, true)
		var late []item
		interleave(t, legs, func(it item) {
			if rapid.IntRange(0, 5).Draw(t, "luck") == 5 {
				it.run.Late = true
				late = append(late, it)
			} else {
				r.offer(it)
			}
			r.pass(pauses.Draw(t, "pause"))
			r.Sweep(r.now)
			if len(late) > 0 && rapid.Bool().Draw(t, "straggles") {
				r.offer(late[0])
				late = late[1:]
			}
		})
		r.pass(2 * order.FlowIdle)
		r.Sweep(r.now)
		for flow, got := range r.got {
			if !rising(got) {
				t.Fatalf("flow %d got %v", flow, got)
			}
		}
		if flows, held := r.Size(); flows+held != 0 {
			t.Fatalf("%d flows and %d bytes remain", flows, held)
		}
	})
}

func (r *receiver) expect(t *testing.T, flow uint16, want ...uint32) {
	t.Helper()
	if !slices.Equal(r.got[flow], want) {
		t.Fatalf("flow %d got %v, want %v", flow, r.got[flow], want)
	}
}

func TestLostMarkerCostsOnlyItsWait(t *testing.T) {
	r := newReceiver()
	r.offer(data(0, 0, 1, 0, 0), data(0, 2, 2, 0, wait), data(1, 0, 1, 1, 0))
	r.pass(wait - 1)
	r.expect(t, 0, 0)
	r.expect(t, 1, 0)
	r.pass(1)
	r.offer(data(0, 1, 1, 2, 0), data(0, 3, 2, 1, wait))
	r.expect(t, 0, 0, 2, 3)
}

func TestFloorStopsStragglersButNotNewFlows(t *testing.T) {
	r := newReceiver()
	r.offer(data(0, 1, 5, 900, 0))
	r.Sweep(r.now.Add(2 * order.FlowIdle))
	r.offer(data(0, 0, 4, 7, 0), data(1, 0, 5, 3, 0))
	r.expect(t, 0, 1)
	r.expect(t, 1, 0)
}

func TestEndedSenderDeliversNothingMore(t *testing.T) {
	r := newReceiver()
	r.offer(data(0, 0, 1, 0, wait))
	r.sender.End()
	r.offer(data(1, 0, 1, 1, 0))
	r.pass(wait)
	if _, held := r.Size(); len(r.got) != 0 || held != 0 {
		t.Errorf("delivered %v, and holds %d bytes", r.got, held)
	}
}

func TestHeldBytesAreBounded(t *testing.T) {
	r := newReceiver()
	padding := make([]byte, 1<<16)
	const n = order.MaxHeldBytes>>16 + 10
	for i := range uint32(n) {
		it := data(0, i, 1, uint64(i), wait)
		it.run.Parts = append(it.run.Parts, padding)
		r.offer(it)
		if _, held := r.Size(); held > order.MaxHeldBytes {
			t.Fatalf("holds %d bytes", held)
		}
	}
	if got := r.got[0]; len(got) != n || !rising(got) {
		t.Errorf("delivered %d of %d", len(got), n)
	}
}

type discard struct{}

func (discard) Deliver([][]byte) {}
func (discard) Straggler()       {}

func TestFlowsAreBounded(t *testing.T) {
	r, it := newReceiver(), data(0, 0, 1, 0, 0)
	for i := range order.MaxFlows + order.MaxFlows/16 {
		if !r.Offer(&r.sender, &packet.Flow{SrcPort: uint16(i), DstPort: uint16(i >> 16)}, &it.run, discard{}, r.now) {
			t.Fatalf("flow %d was refused", i)
		}
	}
	if flows, _ := r.Size(); flows > order.MaxFlows {
		t.Errorf("remembers %d flows", flows)
	}
}

// The device's map has no lock, so the race detector sees a write that is not one step with its check.
func TestThreadsOfOneFlowDeliverInOrder(t *testing.T) {
	r := newReceiver()
	const threads, each = 4, 2000
	var wg sync.WaitGroup
	for thread := range uint32(threads) {
		wg.Go(func() {
			for n := thread; n < threads*each; n += threads {
				it := data(0, n, uint64(n), 0, 0)
				r.Offer(&r.sender, &packet.Flow{}, &it.run, r, r.now)
			}
		})
	}
	wg.Wait()
	if got := r.got[0]; !rising(got) || got[len(got)-1] != threads*each-1 {
		t.Errorf("got %v", got)
	}
}

// Forgetting a flow raises its sender's floor, which drops that sender's older flows.
func TestSenderThatFillsTheGuardLosesOnlyItsOwnFlows(t *testing.T) {
	r := newReceiver()
	const flows = 200
	var flood order.Sender
	for n := range uint16(flows) {
		it := data(n, 0, uint64(1+n), 0, 0)
		r.Offer(&r.sender, &packet.Flow{SrcPort: n}, &it.run, discard{}, r.now)
	}
	for i := range order.MaxFlows + order.MaxFlows/4 {
		r.Offer(&flood, &packet.Flow{SrcPort: uint16(i), DstPort: uint16(i >> 16)}, &order.Run{Opens: 1}, discard{}, r.now)
	}
	refused := 0
	for n := range uint16(flows) {
		it := data(n, 1, uint64(1+n), 1, 0)
		if !r.Offer(&r.sender, &packet.Flow{SrcPort: n}, &it.run, discard{}, r.now) {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of another sender's %d flows were refused", refused, flows)
	}
}
