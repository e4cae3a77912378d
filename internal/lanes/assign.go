package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// assignPaths finds paths for the lanes that have none, and for those still being opened. It returns when it is next due.
func (k *link) assignPaths(now mono.Time) mono.Time {
	search, need := &k.failover.assign, k.greeting.wanted()
	// Lanes that no flow waits for are not probed for until they are open, so the peer's queue of handshakes paces the probes too.
	if now.Sub(k.demand.lastHeavy) > slowInterval {
		need = min(need, len(k.lanes)-1)
	}
	var spares []*path.Path
	if search.Rounds > 0 {
		spares = k.spares(false, search.Began, now)
	}
	for _, l := range k.lanes[1:] {
		if l.path == nil && len(spares) > 0 {
			k.steer(l, spares[0], "", 0, now)
			spares = spares[1:]
		}
		if l.path != nil {
			need--
		}
	}
	if need <= 0 || k.relayed() {
		*search = path.Search{}
		return mono.Never
	}
	if search.Rounds > 0 {
		for _, p := range toValidate(k.available(false, search.Began, now), need, search.Began, search) {
			k.validate(p, path.Handshake, now)
		}
	}
	if need -= len(spares); need <= 0 {
		return mono.Never
	}
	// A search that has found nothing, and that no flow waits for, slows down as it ages.
	gap := func() time.Duration {
		if k.demand.heavy || !search.Exhausted() {
			return k.openingPatience()
		}
		return max(k.openingPatience(), min(search.Last.Sub(search.Began)/4, idleClose))
	}
	if round, ok := search.Step(gap(), now); ok {
		k.assignRound(need, round, now)
	}
	return search.Due(gap())
}

func (k *link) assignRound(need int, round path.Round, now mono.Time) {
	f := &k.failover
	if f.assign.Rounds > 1 {
		width := round.Others + need
		if !k.demand.heavy && k.probes.Answered < f.assign.Began { // the peer may only be slow
			width = 1
		}
		k.try(k.candidates(width, now), wire.Probe{}, 0, path.Handshake, now)
		k.escalate(&f.assign, round, now)
		return
	}
	// Nothing is known against the first, so they skip the small probe.
	var paths []*path.Path
	for _, route := range f.resume[:min(len(f.resume), need)] {
		paths = append(paths, k.paths.get(route, &k.base().RTT))
	}
	f.resume = f.resume[len(paths):]
	k.try(append(paths, k.candidates(need+1-len(paths), now)...), wire.Probe{}, k.mtu.size(), path.Handshake, now)
}

// openingPatience returns how long to wait for what opens lanes. Those that no flow waits for can leave a busy peer in peace.
func (k *link) openingPatience() time.Duration {
	if k.demand.heavy {
		return k.patience()
	}
	return max(k.patience(), path.MaxPTO)
}
