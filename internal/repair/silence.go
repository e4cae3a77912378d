package repair

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

// maxProbeGap bounds the back-off between probes, so that a path which works again is soon used.
const maxProbeGap = 250 * time.Millisecond

// silent reports whether a probe timeout has passed since the last acknowledgement.
func (l *Leg) silent() bool { return l.timeouts > 0 }

// overdue reports whether l is silent, or has waited for an acknowledgement for longer than is usual.
func (l *Leg) overdue(now mono.Time) bool {
	rtt, variation := l.Window.RTT()
	return l.silent() || l.flights.len() > 0 && now.Sub(l.flights.first().sent) > rtt+2*variation+granularity
}

// probeTime returns when silence calls for a probe (RFC 9002, 6.2).
func (l *Leg) probeTime() mono.Time {
	if l.flights.len() == 0 {
		return mono.Never
	}
	pto := l.probeTimeout()
	return l.lastSent.Add(max(pto, min(pto<<min(l.timeouts, 8), maxProbeGap)))
}

// checkSilence adds a probe to b after a probe timeout. Silence alone is no loss, since the peer may only be slow.
// But a stream does not wait to find out if it has left a silent leg, or has another that is answered.
func (l *Leg) checkSilence(b *Batch, mtu int, now mono.Time) {
	due := now >= l.probeTime()
	if due {
		l.timeouts++
		l.Window.Timeout(l.timeouts, now)
		for _, s := range l.Streams() {
			if s.Stalled(now) > Lifetime {
				s.End()
			}
			s.resume(now) // its other legs may have left bytes to this one
		}
	}
	if !l.silent() {
		return
	}
	l.flights.keep(slices.DeleteFunc(l.flights.all(), func(f flight) bool {
		s := f.Stream
		gone := s.on(l) == nil || s.Ended() || due && s.kept.len() == 0
		if gone {
			l.lose(&f, now)
		}
		return gone
	}))
	if !due || l.flights.len() == 0 {
		return
	}
	l.probe(b, l.flights.first().Stream, mtu, now)
	flights := l.flights.all()
	for i := range flights {
		if flights[i].Stream.answered(now) {
			flights[i].reinject(now)
		}
	}
}

// probe sends a copy of the oldest bytes of a stream that keeps some, as their acknowledgement will show what else is lost.
func (l *Leg) probe(b *Batch, s *Stream, mtu int, now mono.Time) {
	stride := s.stride(mtu)
	burst := s.cut(b, s.oldest(), min(s.end, s.oldest()+uint64(stride)), stride, mono.Never)
	burst.Asks = true
	l.launch(burst, now)
	l.flights.all()[l.flights.len()-1].reinjected = true
	l.counts.Repaired++
}

// keepProbing is a silent leg's turn at a stream that has others. It takes nothing that they would have to wait for, but keeps a probe out.
func (l *Leg) keepProbing(b *Batch, sub *subflow, mtu int, now mono.Time) {
	if l.flights.len() > 0 {
		return
	}
	s := sub.stream
	for s.kept.len() == 0 && s.waiting.len() > 0 {
		s.dequeue(sub, now)
	}
	if s.kept.len() > 0 {
		l.probe(b, s, mtu, now)
	}
}
