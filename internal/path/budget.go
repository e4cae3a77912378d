package path

import (
	"sync"

	"laneway/internal/mono"
)

// Priority says what a probe is for. Lower values are served first.
type Priority uint8

// The priorities.
const (
	// Failover is the first rounds of a search for a path that works.
	Failover Priority = iota
	// Handshake is whatever opens a tunnel or a lane, and a search that has become wide.
	Handshake
	// Trial is what a lane needs in order to move for speed.
	Trial
	// Optimise is whatever could be left out with no loss but speed.
	Optimise
)

var reserves = [...]float64{Failover: 0, Handshake: handshakeReserve, Trial: trialReserve, Optimise: optimiseReserve}

// Budget limits all that a host sends on speculation, like gRPC's retry throttling (gRFC A6). Answers pay
// for further searching and acknowledged data for optimisation, so a host on an overloaded network, which
// stops answering, falls back to a small floor by itself. The zero Budget is full. Any goroutine may use it.
type Budget struct {
	mu     sync.Mutex
	spent  float64 // below the depth
	filled mono.Time
}

// Spend takes the cost of some probes, each padded to size, and reports whether they may be sent.
func (b *Budget) Spend(why Priority, probes, size int, now mono.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.covers(why, probes, size, now) {
		return false
	}
	b.spent += float64(probes) * cost(size)
	return true
}

func (b *Budget) affords(why Priority, probes, size int, now mono.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.covers(why, probes, size, now)
}

func (b *Budget) covers(why Priority, probes, size int, now mono.Time) bool {
	if now > b.filled {
		income := now.Sub(b.filled).Seconds() * budgetFloor
		b.refill(income)
		b.spent, b.filled = max(0, b.spent-income/8), now
	}
	return budgetDepth-b.spent-float64(probes)*cost(size) >= reserves[why]
}

// Answered credits the answer to a probe of some size. It pays for a lost one too, but only into the reserves.
func (b *Budget) Answered(size int) { b.credit(2 * cost(size)) }

// FailedOver credits a search that has found a way around a silent path. It shows that the host's
// other searches meet dead paths too, and no overload. So it pays for four whole ones, however few probes were answered.
func (b *Budget) FailedOver() { b.credit(4 * (firstRoundWidth << wideRounds) * ProbeOverhead) }

// Delivered credits data that a peer has acknowledged.
func (b *Budget) Delivered(bytes uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-ProbeShare*float64(bytes))
}

func cost(size int) float64 { return float64(min(size+ProbeOverhead, maxProbeCost)) }

func (b *Budget) credit(income float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refill(income)
}

func (b *Budget) refill(income float64) {
	b.spent = min(b.spent, max(b.spent-income, budgetDepth-trialReserve))
}
