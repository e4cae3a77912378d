package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// prover sends the probes that a path must answer before data takes it.
type prover struct {
	*env
}

// worthTheRisk reports whether a slow transfer may take a lane that is not proved. Those that crowd the base until it drops their packets have little to lose.
// But if the host's other tunnels are what fills it, they fill the lane's path too. Under a trunk's budget every transfer is repaired, and takes the risk.
func (pv *prover) worthTheRisk(l *lane, now mono.Time) bool {
	if pv.tunnel.Rationed(now) {
		return l.number != 0 && l.path.Wide(now)
	}
	return l.number != 0 && pv.lanes[0].loss() > path.FairLoss && !pv.share.crowded() && l.path.Wide(now) && l.path.Stable(now)
}

// prove sends what a path must answer to be Proved, unless the last try has yet to be judged.
func (pv *prover) prove(p *path.Path, why path.Priority, now mono.Time) {
	pv.proveAt(p, path.ProofRun, pv.mtu.size(), why, now)
}

func (pv *prover) proveAt(p *path.Path, run, size int, why path.Priority, now mono.Time) {
	budget := pv.host.Budget
	if p.Proving(now) || !budget.Spend(why, 1, size, now) || !budget.Spend(path.Handshake, run, 0, now) {
		return
	}
	pv.probe(p, wire.Probe{}, 0, now) // which tells the scheduler of the path's delay now
	for range run - 1 {
		pv.sendProof(p, 0, now)
	}
	pv.sendProof(p, size, now)
}

// proveSlowly is prove with one probe a tick, which outlasts the good spells of a path that flaps. A slow flow can wait for that.
func (pv *prover) proveSlowly(l *lane, now mono.Time) {
	budget := pv.host.Budget
	switch {
	case l.proofProbes < path.ProofRun:
		if budget.Spend(path.Handshake, 1, 0, now) {
			pv.probe(l.path, wire.Probe{}, 0, now)
			l.proofProbes++
		}
	case budget.Spend(path.Handshake, 1, pv.mtu.size(), now):
		pv.sendProof(l.path, pv.mtu.size(), now)
		l.proofProbes = 0
	}
}

func (pv *prover) sendProof(p *path.Path, size int, now mono.Time) {
	probe := pv.sendProbe(p, wire.Probe{}, size, now)
	probe.Proof = true
	pv.manager.Add(probe)
}

// validate sends a full-size probe, unless one is on its way, and reports whether it did.
func (pv *prover) validate(p *path.Path, why path.Priority, now mono.Time) bool {
	if p.Validating(now) || !pv.host.Budget.Spend(why, 1, pv.mtu.size(), now) {
		return false
	}
	pv.probe(p, wire.Probe{}, pv.mtu.size(), now)
	return true
}
