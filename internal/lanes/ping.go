package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// PingResult is one lane's answer.
type PingResult struct {
	Lane int
	RTT  time.Duration
	Lost bool
}

// ping is an operator's probe of every lane.
type ping struct {
	sent  mono.Time
	paths []*path.Path // by lane
	done  func([]PingResult)
}

// Ping probes each lane that has a path, and calls done exactly once.
func (m *Manager) Ping(t *plane.Tunnel, now mono.Time, done func([]PingResult)) {
	k := m.links[t]
	if k == nil {
		done(nil)
		return
	}
	p := ping{sent: now, done: done}
	for _, l := range k.lanes {
		if p.paths = append(p.paths, l.path); l.path != nil {
			k.probe(l.path, wire.Probe{}, 0, now)
		}
	}
	k.pings = append(k.pings, p)
	k.run(now)
}

// endPings finishes those that are answered or overdue, and returns when the next is due.
func (k *driver) endPings(now mono.Time) mono.Time {
	pings, next := k.pings, mono.Never
	k.pings = nil
	for _, p := range pings {
		var results []PingResult
		for i, on := range p.paths {
			if on != nil && on.Answered >= p.sent {
				results = append(results, PingResult{Lane: i, RTT: on.RTT.Latest})
			} else if on != nil {
				results = append(results, PingResult{Lane: i, Lost: true})
			}
		}
		if due := p.sent.Add(k.base().RTT.Patience()); now < due && slices.ContainsFunc(results, func(r PingResult) bool { return r.Lost }) {
			k.pings, next = append(k.pings, p), min(next, due)
			continue
		}
		for _, r := range results {
			if on := p.paths[r.Lane]; r.Lost && on.InUse {
				on.MarkPotentiallyFailed()
			}
		}
		p.done(results)
	}
	return next
}
