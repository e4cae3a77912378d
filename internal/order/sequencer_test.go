package order_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/mono"
	"laneway/internal/order"
)

const ms = time.Millisecond

// leg drives a Sequencer as a receiver does, timer included.
type leg struct {
	order.Sequencer[uint64]
	now       mono.Time
	out, late []uint64
}

func newLeg(hold time.Duration) *leg {
	l := &leg{now: mono.Start}
	l.Start(0, hold, l.now)
	return l
}

func (l *leg) arrive(seqs ...uint64) {
	for _, seq := range seqs {
		switch l.Arrive(seq, true, l.now) {
		case order.InTurn:
			l.out = append(l.out, seq)
		case order.Early:
			l.Keep(seq, seq, l.now)
		case order.Late:
			l.late = append(l.late, seq)
			l.Regret(l.now)
		}
		l.drain()
	}
}

func (l *leg) drain() {
	for seq, ok := l.Pop(l.now); ok; seq, ok = l.Pop(l.now) {
		l.out = append(l.out, seq)
	}
}

func (l *leg) wait(d time.Duration) {
	end := l.now.Add(d)
	for l.Deadline() <= end {
		l.now = max(l.now, l.Deadline())
		l.drain()
	}
	l.now = end
}

func TestSequencerYieldsEachOnceInOrderAndCountsTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLeg(rapid.SampledFrom([]time.Duration{0, 8 * ms}).Draw(t, "hold"))
		seqs := rapid.SliceOfNDistinct(rapid.Uint64Range(0, 80), 1, 60, rapid.ID).Draw(t, "arrivals")
		for _, seq := range seqs {
			l.arrive(seq)
			l.wait(time.Duration(rapid.IntRange(0, 12).Draw(t, "ms")) * ms)
		}
		l.wait(100 * ms)
		all := slices.Concat(l.out, l.late)
		slices.Sort(all)
		slices.Sort(seqs)
		if !slices.IsSorted(l.out) || !slices.Equal(all, seqs) || l.Waiting() != 0 {
			t.Fatalf("yielded %v, late %v, and holds %d", l.out, l.late, l.Waiting())
		}
		if want := slices.Max(seqs) + 1 - uint64(len(seqs)); l.Lost() != want {
			t.Fatalf("lost %d, want %d", l.Lost(), want)
		}
	})
}

func TestSequencerUndoesAnyShuffleWithinItsHold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, want := newLeg(8*ms), []uint64{0, 1, 2, 3, 4, 5, 6, 7}
		for _, seq := range rapid.Permutation(want).Draw(t, "arrivals") {
			l.arrive(seq)
			l.wait(ms)
		}
		if !slices.Equal(l.out, want) {
			t.Fatalf("yielded %v", l.out)
		}
	})
}

func TestSequencerWaitsLongOnlyWhileThePathReorders(t *testing.T) {
	l := newLeg(0)
	l.arrive(0, 2)
	if l.wait(2 * ms); l.Waiting() != 0 {
		t.Fatal("plain loss delayed a datagram by over 2 ms")
	}
	l.wait(20 * ms)
	l.arrive(1, 4)
	l.wait(20 * ms)
	if l.arrive(3); !slices.Equal(l.out, []uint64{0, 2, 3, 4}) {
		t.Fatalf("yielded %v with a hold of %v, after a datagram was 20 ms late", l.out, l.Hold())
	}
	for seq := uint64(6); seq < 600; seq += 2 {
		l.arrive(seq)
		l.wait(time.Second)
	}
	if l.Hold() != 0 {
		t.Errorf("hold is %v after five minutes of plain loss", l.Hold())
	}
}

func TestSequencerSoonGivesUpALongHoldThatSavesNothing(t *testing.T) {
	l := newLeg(100 * ms)
	for seq := uint64(1); seq < 300; seq += 2 {
		l.arrive(seq)
		l.wait(10 * ms)
	}
	if l.Hold() > 13*ms {
		t.Errorf("hold is %v after 1.5 s of frequent loss", l.Hold())
	}
}

func TestSequencerKeepsAHoldThatSavesSomeBesideLoss(t *testing.T) {
	l := newLeg(80 * ms)
	for seq := uint64(0); seq < 400; seq += 2 {
		l.arrive(seq + 1)
		if l.wait(60 * ms); seq%8 == 0 {
			l.arrive(seq)
		}
		l.wait(100 * ms)
	}
	if len(l.late) > 0 {
		t.Errorf("%d came late, and the hold is %v", len(l.late), l.Hold())
	}
}

func TestSequencerHoldsLessThanAWindow(t *testing.T) {
	l := newLeg(100 * ms)
	for seq := range uint64(2 * order.WindowSize) {
		if l.arrive(seq + 1); l.Waiting() >= order.WindowSize {
			t.Fatalf("holds %d", l.Waiting())
		}
	}
}
