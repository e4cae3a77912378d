package order

import (
	"sync"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
)

// gatherTime is how long a datagram's first fragments wait for its last.
const gatherTime = 100 * time.Millisecond

// Place is where a run of one fragment lies in its datagram.
//
// Linux gives an IPv4 datagram up if over 64 other fragments from its source pass between two of its own
// (net.ipv4.ipfrag_max_dist). Lanes and threads mix flows by more than that, so a datagram's fragments are written together.
type Place uint8

const (
	// Alone is for a run that waits for no other.
	Alone Place = iota
	// First, Middle and Last are for fragments that have come in their own order.
	First
	Middle
	Last
	// Stray is for a later fragment whose first is not known. It has no ports, so it is in no flow's order.
	Stray
)

// gathering is the fragments that a flow has passed, and that are not yet written.
type gathering struct {
	data  []byte
	ends  []int // of each write in data
	until mono.Time
	parts [1][]byte
}

var gatherings = sync.Pool{New: func() any { return new(gathering) }}

// deliver writes a run whose turn has come, or keeps it for the rest of its datagram.
func (g *Guard) deliver(f *flow, r *Run, to Sink, now mono.Time) {
	if r.Place != Middle && r.Place != Last {
		g.writeGathered(f, to)
	}
	if r.Place == Alone {
		to.Deliver(r.Parts)
		return
	}
	if f.gathered == nil {
		f.gathered, _ = gatherings.Get().(*gathering)
		f.gathered.until = now.Add(gatherTime)
		g.holding.Add(f, &f.listed)
		g.alarm(f.gathered.until)
	}
	d, before := f.gathered, len(f.gathered.data)
	for _, part := range r.Parts {
		d.data = append(d.data, part...)
	}
	d.ends = append(d.ends, len(d.data))
	full := g.overfills(int64(len(d.data) - before + heldOverhead))
	if full {
		g.overflows.Overflow(bound.HeldBytes)
	}
	if full || r.Place == Last {
		g.writeGathered(f, to)
	}
}

func (g *Guard) writeGathered(f *flow, to Sink) {
	d := f.gathered
	if d == nil {
		return
	}
	f.sender.writing.Lock()
	start := 0
	for _, end := range d.ends {
		if d.parts[0], start = d.data[start:end], end; f.sender.ended.Load() {
			to.Straggler()
		} else {
			to.Deliver(d.parts[:])
		}
	}
	f.sender.writing.Unlock()
	g.heldBytes.Add(-int64(len(d.data) + len(d.ends)*heldOverhead))
	d.data, d.ends, f.gathered = d.data[:0], d.ends[:0], nil
	gatherings.Put(d)
}

// expireGathered stops waiting for an overdue fragment, and returns when it is next due.
func (g *Guard) expireGathered(f *flow, to Sink, unread Unread, now mono.Time) mono.Time {
	if f.gathered != nil {
		if due := unread.Extend(f.gathered.until, now); due > now {
			return due
		}
		g.writeGathered(f, to)
	}
	return mono.Never
}

// Flush writes the fragments that wait for the rest of their datagrams.
func (g *Guard) Flush(to Sink) {
	for _, f := range g.holding.Items() {
		f.mu.Lock()
		g.writeGathered(f, to)
		f.mu.Unlock()
	}
}
