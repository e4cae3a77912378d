package order

import (
	"bytes"
	"math"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
)

// MaxHeldBytes bounds what the Guard holds for flows that are changing leg, and of
// fragments. Beyond it a flow stops waiting, and loses its stragglers.
const MaxHeldBytes = 128 << 20

// heldOverhead is charged for each held run, so that tiny ones are bounded too.
const heldOverhead = 128

// A backlog is long if it has more than markerShare runs and is older than
// handOverTime, which is also how long it then waits for the new leg's thread.
const (
	markerShare  = 64
	handOverTime = 2 * time.Millisecond
)

var latest = Stamp{math.MaxUint64, math.MaxUint64}

type heldRun struct {
	Run
	since, until mono.Time
}

// hold keeps a copy of a run that has overtaken the marker on its flow's old leg.
func (g *Guard) hold(f *flow, r *Run, to Sink, now mono.Time) {
	h := heldRun{*r, now, now.Add(r.Wait)}
	h.Parts = [][]byte{bytes.Join(r.Parts, nil)}
	i := len(f.held)
	for i > 0 && r.First.Before(f.held[i-1].First) {
		i--
	}
	f.held = slices.Insert(f.held, i, h)
	if g.overfills(h.cost()) {
		g.overflows.Overflow(bound.HeldBytes)
		f.openFirst()
		g.release(f, to, latest, now)
	}
	g.holding.Add(f, &f.listed)
	if i == 0 {
		g.alarm(h.until)
	}
}

// overfills counts more bytes as held, and reports whether that is too many.
func (g *Guard) overfills(bytes int64) bool {
	return g.heldBytes.Add(bytes) > int64(g.Memory.Limit(MaxHeldBytes))
}

func (h *heldRun) cost() int64 { return int64(len(h.Parts[0]) + heldOverhead) }

// release passes on the held runs below limit whose generation is open.
func (g *Guard) release(f *flow, to Sink, limit Stamp, now mono.Time) {
	for len(f.held) > 0 {
		h := &f.held[0]
		if f.open.Before(h.First.generation()) || !h.First.Before(limit) {
			return
		}
		if !g.pass(f, &h.Run, to, now) {
			to.Straggler()
		}
		g.heldBytes.Add(-h.cost())
		*h = heldRun{}
		f.held = f.held[1:]
	}
	f.held = nil
}

// handOver leaves a long backlog to the flow's next run, or else to Expire, and
// reports whether it did. The old leg's thread has other flows' markers to read,
// which would run out of time meanwhile.
func (g *Guard) handOver(f *flow, now mono.Time) bool {
	if len(f.held) <= markerShare {
		return false
	}
	h := &f.held[0]
	if f.open.Before(h.First.generation()) || now.Sub(h.since) < handOverTime {
		return false
	}
	h.until = min(h.until, now.Add(handOverTime))
	g.alarm(h.until)
	return true
}

// renewWait starts the wait again, when the old leg shows that it is only behind.
func (f *flow) renewWait(now mono.Time) {
	if len(f.held) > 0 {
		f.held[0].until = max(f.held[0].until, now.Add(f.held[0].Wait))
	}
}

// openFirst stops waiting for the marker of the first held run.
func (f *flow) openFirst() {
	if gen := f.held[0].First.generation(); f.open.Before(gen) {
		f.open = gen
	}
}

// due returns when f stops waiting. A backlog that handOver has left waits for no marker.
func (f *flow) due(unread Unread, now mono.Time) mono.Time {
	h := &f.held[0]
	if !f.open.Before(h.First.generation()) {
		return h.until
	}
	return unread.Extend(h.until, now)
}

// Expire stops waiting for overdue markers and fragments, and returns when it is next due.
func (g *Guard) Expire(to Sink, unread Unread, now mono.Time) mono.Time {
	return g.holding.Expire(func(f *flow) mono.Time {
		f.mu.Lock()
		defer f.mu.Unlock()
		for len(f.held) > 0 {
			if due := f.due(unread, now); due > now {
				return min(due, g.expireGathered(f, to, unread, now))
			}
			f.openFirst()
			g.release(f, to, latest, now)
		}
		due := g.expireGathered(f, to, unread, now)
		f.listed = due != mono.Never
		return due
	})
}
