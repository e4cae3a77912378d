package plane

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/shape"
)

const (
	// In a flow's first pacedRTTs, a burst is spread over one part in spreadParts of the round trip.
	pacedRTTs   = 12
	spreadParts = 6
	// pacedAtOnce bounds the packets that one call adds to a batch.
	pacedAtOnce = 4
)

// flowPacer spreads the bursts of one heavy TCP flow on a long path. Both daemons work in batches, so acknowledgements reach
// TCP in clumps, and it answers each with a burst. One that overflows a queue in slow start costs CUBIC tens of seconds.
// Packets wait before they have a lane or a sequence number. Its Ingress's lock guards it. See journal/pacing.md.
type flowPacer struct {
	shape.Smoother
	queue *Ingress
	key   packet.Flow
	span  time.Duration
	// waiting is packets with their virtio headers.
	waiting [][]byte
	listed  bool // in holdTimers
}

func (p *flowPacer) empty() bool { return p == nil || len(p.waiting) == 0 }

// SetRoundTrip tells t's flows how long their path is.
func (t *Tunnel) SetRoundTrip(rtt time.Duration) {
	if rtt /= spreadParts; rtt < shape.Step { // on so short a path TCP soon mends what a burst costs it
		rtt = 0
	}
	t.spread.Store(int64(rtt))
}

// paces reports whether f's pacer has taken the item, whose bytes with their virtio header are raw.
func (o *Outbound) paces(q *Ingress, f *flow, key *packet.Flow, it *item, raw []byte, now mono.Time) bool {
	if o.paced || o.releasing != nil || !f.place.Heavy() && f.pacer.empty() {
		return false
	}
	span := time.Duration(f.tunnel.spread.Load())
	if f.pacer.empty() && (span == 0 || f.stream != nil || it.Info.Proto != packet.TCP || f.place.HeavyFor(now) > pacedRTTs*spreadParts*span) {
		return false
	}
	if f.pacer == nil {
		f.pacer = &flowPacer{queue: q, key: *key}
	}
	p := f.pacer
	p.span = cmp.Or(span, p.span)
	if p.Offer(len(raw), p.span, now); p.empty() && p.Take(len(raw), p.span, now) {
		return false
	}
	p.waiting = append(p.waiting, slices.Clone(raw))
	// The thread that reads also sends what is due, so that a fast flow does not depend on the one that keeps time.
	if due := o.admitPaced(p, now); due != mono.Never {
		o.plane.timers.flows.Add(p, &p.listed)
		o.plane.cfg.Alarm(due)
	}
	return true
}

// admitPaced adds what may leave to the batch, and returns when more may.
func (o *Outbound) admitPaced(p *flowPacer, now mono.Time) mono.Time {
	o.paced = true
	for i := 0; i < pacedAtOnce && !p.empty() && p.Take(len(p.waiting[0]), p.span, now); i++ {
		o.admit(p.queue, p.waiting[0], now)
		p.waiting[0], p.waiting = nil, p.waiting[1:]
	}
	if o.paced = false; p.empty() {
		return mono.Never
	}
	return p.Due(p.span)
}

// releaseFlows sends what the flows' pacers allow, and returns when they will allow more.
func (o *Outbound) releaseFlows(now mono.Time) mono.Time {
	return o.plane.timers.flows.Expire(func(p *flowPacer) mono.Time {
		q := p.queue
		q.mu.Lock()
		o.locked = append(o.locked, q)
		// If its flow was forgotten, later packets may have passed these.
		if f := q.flows[p.key]; f == nil || f.pacer != p {
			o.plane.drop(DropLate, len(p.waiting))
			p.waiting = nil
		}
		due := o.admitPaced(p, now)
		p.listed = due != mono.Never
		o.Stamp()
		o.Flush(now)
		return due
	})
}
