package trunk

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
)

// Status describes a trunk.
type Status struct {
	Prefix    netip.Prefix
	RoundTrip time.Duration
	Peers     int
	// Out and In are zero unless that direction has a crowd.
	Out, In Flow
}

// Flow describes one direction of a trunk.
type Flow struct {
	// Hosts counts those with more to send than the budget allows, and is at least 1.
	Hosts int
	// Budget is what may be sent, and Rate what arrives.
	Budget, Rate float64
	Queue        time.Duration
	Loss         float64
	// Contested says that other traffic keeps the queues long, so that the budget competes with it.
	Contested bool
}

// Crowded describes the trunks that have a crowd, by prefix and round trip.
func (t *Table[T]) Crowded(now mono.Time) (trunks []Status) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, group := range t.groups {
		for _, tr := range group {
			if tr.out.gathered(now) || tr.in.gathered(now) {
				trunks = append(trunks, Status{tr.prefix, tr.roundTrip, tr.peers, tr.out.describe(now), tr.in.describe(now)})
			}
		}
	}
	slices.SortFunc(trunks, func(a, b Status) int {
		return cmp.Or(a.Prefix.Addr().Compare(b.Prefix.Addr()), cmp.Compare(a.RoundTrip, b.RoundTrip))
	})
	return trunks
}

func (d *direction) describe(now mono.Time) Flow {
	if !d.gathered(now) {
		return Flow{}
	}
	b := &d.budget
	return Flow{max(1, d.load.busy), b.rate, b.carried.slow, seconds(b.queue), b.loss, b.contested(now)}
}

// Shares returns what a peer may be sent, and what it may send. Each is 0 where no budget applies.
func (t *Table[T]) Shares(p *Peer[T], now mono.Time) (out, in float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if tr := p.crowded(now); tr != nil {
		out = tr.out.budget.share * p.out.factor()
	} else if now < p.grantEnds.Get() {
		out = p.grant.Rate
	}
	if tr := p.trunk.Load(); tr != nil && tr.in.gathered(now) {
		in = tr.in.budget.share * p.in.factor()
	}
	return out, in
}
