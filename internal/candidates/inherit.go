package candidates

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/underlay"
)

// Save returns the latest paths that the peer has opened, where our own ports do not get through.
func (ps *Set) Save() (saved []handover.Learnt) {
	for _, pr := range ps.Pairs {
		for i := max(0, len(pr.learnt)-minLearnt); i < len(pr.learnt) && pr.Filtered(); i++ {
			saved = append(saved, handover.Learnt{Path: pr.learnt[i].route.Save(), Cost: pr.theirCost})
		}
	}
	return saved
}

// Inherit takes what Save returned.
func (ps *Set) Inherit(saved []handover.Learnt, now mono.Time) {
	for _, l := range saved {
		route, ok := underlay.InheritDirect(l.Path, len(ps.host.Pool))
		if !ok {
			continue
		}
		ps.Learn(route, l.Cost, now)
		if pr := ps.PairOf(route); pr != nil {
			pr.poolLost = maxPoolLost + 1
		}
	}
}
