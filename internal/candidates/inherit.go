package candidates

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/plane"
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

// Save keeps a successor from taking a sender's silence for the end of its tunnel.
func (l *Listener) Save(a *handover.Agreement, act plane.Activity) {
	if l.first != 0 {
		a.Streamed = l.last.Sub(l.first)
	}
	if l.Waiting(act) {
		a.ListenedAfter = l.Probed.Sub(act.Heard)
	}
}

// Inherit takes what Save wrote.
func (l *Listener) Inherit(a *handover.Agreement, act plane.Activity) {
	if a.Streamed > 0 {
		l.first, l.last = act.DataHeard.Add(-a.Streamed), act.DataHeard
	}
	if a.ListenedAfter > 0 {
		l.Probed = act.Heard.Add(a.ListenedAfter)
		l.missed = l.Probed
	}
}

// Save lists the sessions that still count.
func (s *Sessions) Save(now mono.Time) (saved []handover.NATSession) {
	for held, used := range s.used {
		saved = append(saved, handover.NATSession{Port: held.port, To: held.to, Idle: now.Sub(used)})
	}
	return saved
}

// Inherit takes what Save returned.
func (s *Sessions) Inherit(saved []handover.NATSession, now mono.Time) {
	s.used = map[session]mono.Time{}
	for _, held := range saved {
		s.used[session{held.Port, held.To}] = now.Add(-held.Idle)
	}
}
