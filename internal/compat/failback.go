package compat

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// failback brings a tunnel back to the listen port, which firewalls keep open and lighthouses hand out, and off a backup link.
//
// A test from there makes the peer roam even if nothing can come back. So where knocks are answered, the test
// waits for a clean run of them, which a flapping path does not pass. Only the test's reply moves the tunnel.
type failback struct {
	home plane.Path
	// retry is when the next attempt begins, and shunned until when none does while data flows.
	retry   path.Backoff
	shunned mono.Time
	// knocks counts those of this attempt, and answers those that were answered.
	knocks, answers int
	// proved says that a test has been answered.
	proved bool
}

// left notes that the tunnel is leaving a path.
func (f *failback) left(p *path.Path, why path.Fault, now mono.Time) {
	if p.Route != f.home {
		return
	}
	f.retry.Forgive(2*maxBackoff, now)
	f.retry.Fail(nil, failbackGap, maxBackoff, now)
	if f.knocks, f.answers = 0, 0; why != path.Silent {
		f.shunned = now.Add(shunTime)
	}
}

// found takes an answer on another path than the one in use, and reports whether an attempt was waiting for it.
func (f *failback) found(p *path.Path, sealed bool) bool {
	if p.Route != f.home || f.knocks == 0 {
		return false
	}
	f.answers++
	f.proved = sealed
	return true
}

// failBack returns when it is next due.
func (w *Watch) failBack(v View, now mono.Time) mono.Time {
	f, pr := &w.failback, &w.prober
	if f.home = v.Cheaper(f.home); w.current.Route == f.home {
		return mono.Never
	}
	home := pr.path(f.home, w.current)
	if f.proved {
		f.proved, f.knocks, f.answers = false, 0, 0
		w.move(home, "", now)
		return mono.Never
	}
	if f.retry.At == 0 {
		f.retry.At = now.Add(failbackGap)
	}
	if now < f.retry.At {
		return f.retry.At
	}
	idle, knocks := !flowing(v, 2*memory, now), w.knocks(v)
	needed := failbackKnocks
	if f.retry.Tries == 0 { // only a handshake has left it, perhaps for a slow peer
		needed = firstKnocks
	}
	switch {
	case f.answers < f.knocks || w.searching() || home.State(now) == path.Failed && f.knocks == 0 || now < f.shunned && !idle:
		// Knocks are cheap, but a test that fails has cost the data a moment.
		if f.retry.At = now.Add(failbackGap); idle || f.knocks > failbackKnocks {
			f.retry.Fail(nil, failbackGap, maxBackoff, now)
		}
		f.knocks, f.answers = 0, 0
		home.Reset()
	case f.knocks < needed && (knocks || v.Knocks && f.knocks == 0):
		if v.Budget.Spend(path.Handshake, 1, 0, now) {
			if !knocks { // its answer shows that the peer answers knocks at all
				w.do(pr.knock(&path.Path{Route: w.current.Route}, 0, now))
				f.answers++
			}
			w.do(pr.knock(home, 0, now))
		}
		f.knocks++
		f.retry.At = now.Add(max(home.RTT.PTO(), Interval/3))
	default:
		w.do(Action{Kind: Drain})
		w.do(pr.scout(home, now))
		f.knocks, f.answers, f.retry.At = failbackKnocks+1, 0, now.Add(RoamBack)
		w.tests.needed = true
	}
	return f.retry.At
}
