package bench

import (
	"testing"

	"laneway/internal/sim/tcp"
)

func TestTransfersFillALinkThatLosesMuch(t *testing.T) {
	t.Parallel()
	if got := windowed("rough/one-link", 5*second).share(t, 1); got < 80 {
		t.Errorf("%.0f%% of a clean link", got)
	}
}

func TestAFlowThatOverrunsItsPathTramplesNoOthers(t *testing.T) {
	t.Parallel()
	s := windowed("rough/overrun", 5*second)
	s.From = 2 * second
	for seed := range uint64(3) {
		o := s.Run(Laneway, 1+seed, nil)
		if o.Err != nil || o.Goodput < 170*mbit || o.CallTime > 20*ms || o.Loss > 0.6 {
			t.Errorf("seed %d: %.0f Mbit/s in all, calls take %v, and the flow loses %.0f%%: %v", 1+seed, o.Goodput/mbit, o.CallTime, 100*o.Loss, o.Err)
		}
	}
}

func TestNoPathIsLeftEmptyForASlowSecond(t *testing.T) {
	t.Parallel()
	var sum float64
	for seed := range uint64(4) {
		sum += windowed("rough/rates", 10*second).share(t, 1+seed)
	}
	if sum/4 < 100 {
		t.Errorf("%.0f%% of what transfers get that stay on a path each", sum/4)
	}
}

func TestBBRIsNotHeldUpByRepairs(t *testing.T) {
	t.Parallel()
	paths := edited(equal(1, 80, 80*ms, 50*ms), func(_ int, p *Path) { p.Loss, p.Jitter = 0.08, 20*ms })
	s := &Scenario{Paths: paths, Transfers: 2, Algorithm: tcp.BBR, From: 4 * second, End: 9 * second}
	var through, bare float64
	for seed := range uint64(6) {
		through, bare = through+s.Run(Laneway, 1+seed, nil).Goodput, bare+s.Run(Bare, 1+seed, nil).Goodput
	}
	if through < 0.85*bare {
		t.Errorf("%.0f%% of what no tunnel gets", 100*through/bare)
	}
}

func TestARealTimeFlowDoesNotYieldToOthersOnFullPaths(t *testing.T) {
	t.Parallel()
	paths := edited(equal(2, 10, 10*ms, 20*ms), func(_ int, p *Path) { p.Rivals = 24 })
	s := &Scenario{Paths: paths, Streams: 1, StreamRate: 4 * mbit / streamBits, From: 3 * second, End: 8 * second}
	for seed := range uint64(3) {
		if loss := s.Run(Laneway, 1+seed, nil).Loss; loss > 0.4 { // at a TCP's share it would lose 90%
			t.Errorf("seed %d: it loses %.0f%%", 1+seed, 100*loss)
		}
	}
}
