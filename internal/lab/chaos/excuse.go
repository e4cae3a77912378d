package chaos

import (
	"slices"
	"time"
)

const (
	// briefLoss is less than the time over which an ordinary TCP must keep losing packets to
	// stall for 3 s. That takes the loss of its retries at 0.2, 0.6 and 1.4 s.
	briefLoss = 1100 * time.Millisecond
	// longTimeout is five times TCP's usual timeout on these paths.
	longTimeout = time.Second
	// oneRetry is how long a SYN waits for its answer if only the first try is lost.
	oneRetry = 1500 * time.Millisecond
	// newConnection is how long that retry may be blamed for.
	newConnection = 10 * time.Second
)

func (f Fault) hits(p Pair) bool { return f.Host == p.From || f.Host == p.To }

func (f Fault) overlaps(from, to time.Duration) bool { return from < f.end()+slack && to > f.At }

func (r *Record) down(p Pair, from, to time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Kind == Kill && f.hits(p) && f.overlaps(from, to) })
}

// outside reports whether a pair met, between two times, a fault that the promise does not
// cover: one of its hosts failed, or its path to a stock peer, which sends no loss reports, went bad without dying.
func (r *Record) outside(f Fault, p Pair, from, to time.Duration) bool {
	if !f.overlaps(from, to) {
		return false
	}
	if f.Kind != Lossy && f.Kind != SmallOnly && f.Kind != Flap {
		return f.hits(p)
	}
	used := func(s Span) bool { return s.Last > max(from, f.At)-slack && s.First < min(to, f.end()) }
	return slices.ContainsFunc(r.Wire, func(w Wire) bool {
		return (w.Pair == p || w.Pair == Pair{p.To, p.From}) && slices.ContainsFunc(w.Paths[f.Path], used)
	})
}

// excused reports whether a stall met a fault outside the promise, before it had already broken the promise.
func (r *Record) excused(p Pair, from, to time.Duration) bool {
	excused := false
	for _, f := range r.Faults {
		if r.outside(f, p, from, to) {
			excused = excused || f.At-from <= failoverLimit
			if excused && to <= f.end()+recoveryLimit {
				return true
			}
		}
	}
	return false
}

// traceOf returns the kernels' view of a transfer's stall, or nil.
func (r *Record) traceOf(t *Transfer, from, to time.Duration) *Stall {
	i := slices.IndexFunc(r.Stalls, func(s Stall) bool {
		return s.Pair == t.Pair && s.Port == t.Port && (s.First-from).Abs() < transit && (s.Last-to).Abs() < transit
	})
	if i < 0 {
		return nil
	}
	return &r.Stalls[i]
}

// tcpsOwn reports whether the trace proves that TCP's timers made a stall, and not the tunnel. It takes all of:
// the tunnel lost too little to stall an ordinary TCP, a kernel shows a timeout long enough for this one, and what lengthened it
// was a fault outside the promise or the one retry of a SYN. One end must be stock, as Laneway sends its own losses again.
func (r *Record) tcpsOwn(s *Stall) bool {
	if s == nil || r.laneway(s.From) && r.laneway(s.To) || s.Upset == nil || s.lossSpan() > briefLoss || s.timeout() < longTimeout {
		return false
	}
	// The brief loss can take one retry, which doubles the next wait.
	if s.Last-s.First > min(3*s.timeout()+slack, recoveryLimit) {
		return false
	}
	u := s.Upset
	return u.Opening && u.Last-u.First < oneRetry && s.First-u.Last < newConnection ||
		u.First < s.First && slices.ContainsFunc(r.Faults, func(f Fault) bool { return r.outside(f, s.Pair, u.First, min(u.Last, s.First)) })
}

// lossSpan returns the time from the first lost segment to the last.
func (s *Stall) lossSpan() time.Duration {
	lost := slices.DeleteFunc(slices.Clone(s.Offered), func(o Offer) bool { return !o.Lost })
	if len(lost) == 0 {
		return 0
	}
	return lost[len(lost)-1].At - lost[0].At
}

// timeout returns the longer of the two ends' timeouts.
func (s *Stall) timeout() (longest time.Duration) {
	for _, t := range s.Timers {
		longest = max(longest, t.Timeout)
	}
	return longest
}
