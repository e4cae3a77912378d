package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// proved reports whether a slow flow may move to a lane. Flows that crowd the base until it drops their packets have little to lose.
func (k *driver) proved(l *lane, now mono.Time) bool {
	return l.path.Proved(now) || l.number != 0 && k.lanes[0].loss() > path.FairLoss && l.path.Wide(now) && l.path.Stable(now)
}

// prove sends what a path must answer to be Proved, unless the last try has yet to be judged.
func (k *driver) prove(p *path.Path, why path.Priority, now mono.Time) {
	budget := k.host.Budget
	if p.Proving(now) || !budget.Spend(why, 1, k.mtu.size(), now) || !budget.Spend(path.Handshake, path.ProofRun, 0, now) {
		return
	}
	k.probe(p, wire.Probe{}, 0, now) // which tells the scheduler of the path's delay now
	for range path.ProofRun - 1 {
		k.sendProof(p, 0, now)
	}
	k.sendProof(p, k.mtu.size(), now)
}

// proveSlowly is prove with one probe a tick, which outlasts the good spells of a path that flaps. A slow flow can wait for that.
func (k *driver) proveSlowly(l *lane, now mono.Time) {
	budget := k.host.Budget
	switch {
	case l.proofProbes < path.ProofRun:
		if budget.Spend(path.Handshake, 1, 0, now) {
			k.probe(l.path, wire.Probe{}, 0, now)
			l.proofProbes++
		}
	case budget.Spend(path.Handshake, 1, k.mtu.size(), now):
		k.sendProof(l.path, k.mtu.size(), now)
		l.proofProbes = 0
	}
}

func (k *driver) sendProof(p *path.Path, size int, now mono.Time) {
	probe := k.sendProbe(p, wire.Probe{}, size, now)
	probe.Proof = true
	k.manager.Add(probe)
}
