package order_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/order"
)

func TestInheritedWindowJudgesAsTheOldOneWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seqs := rapid.SliceOf(rapid.OneOf(rapid.Uint64Range(0, 130), rapid.Uint64Range(0, 3*order.WindowSize)))
		var old, next order.Window
		before := seqs.Draw(t, "before")
		for _, seq := range before {
			old.Accept(seq)
		}
		next.Inherit(old.Save())
		for _, seq := range append(seqs.Draw(t, "after"), before...) {
			if got, want := next.Accept(seq), old.Accept(seq); got != want {
				t.Fatalf("%d is %v, want %v", seq, got, want)
			}
		}
	})
}

func TestInheritedGuardKeepsOrder(t *testing.T) {
	old, next := newReceiver(), newReceiver()
	old.offer(data(1, 2, 5, 0, 0), data(2, 1, 3, 0, 0))
	next.Inherit(&next.sender, old.Save()[&old.sender], next, next.now)
	// A straggler of the flow that had moved, then its next packet, which has no marker to wait for, and the other flow's.
	next.offer(data(1, 1, 4, 9, 0), data(1, 3, 5, 1, wait), data(2, 2, 3, 1, 0))
	if next.dropped != 1 || len(next.got[1]) != 1 || next.got[1][0] != 3 || len(next.got[2]) != 1 {
		t.Errorf("delivered %v, dropped %d", next.got, next.dropped)
	}
}

func TestInheritedGuardGoesOnWaitingForAMarker(t *testing.T) {
	old, next := newReceiver(), newReceiver()
	old.offer(data(1, 1, 4, 0, 0), data(1, 3, 5, 0, wait))
	next.Inherit(&next.sender, old.Save()[&old.sender], next, next.now)
	next.offer(data(1, 2, 4, 1, 0))
	if next.pass(2 * wait); next.dropped != 0 || !slices.Equal(next.got[1], []uint32{2, 3}) {
		t.Errorf("delivered %v, dropped %d", next.got, next.dropped)
	}
}
