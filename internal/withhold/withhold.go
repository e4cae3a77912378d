// Package withhold keeps back the TCP segments that are not repeated for up to two minutes if they are lost: a late retry, and the
// update that opens a shut window. A sealed one cannot go again on another tunnel, since it may have arrived.
// So such a segment waits, unsealed, until its peer has been heard.
//
// The type parameter H is the data path's note of how far it has got with hearing that peer. This package only keeps it.
package withhold

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

const (
	// maxWatched bounds each table of flows that may come to wait.
	maxWatched = 1 << 16
	// maxWaiting bounds the flows that do. Any more leave at once.
	maxWaiting = 1024
	// maxFollowers is how many bare acknowledgements may wait behind each segment. Linux ends a connection after nine keepalives.
	maxFollowers = 16
	// A segment is looked at after a part in checks of its age, from FirstCheck up to maxCheck.
	checks               = 8
	FirstCheck, maxCheck = 2 * time.Millisecond, 100 * time.Millisecond
	// memory outlasts Linux's longest timeout, of two minutes.
	memory = 150 * time.Second
)

// Queue is the state for one queue of the device, whose lock guards it. It outlasts tunnels, and their flows. Its zero value is ready.
type Queue[H any] struct {
	// stranded has the last segment of each flow that has sent one to a peer that may be out of reach.
	stranded map[packet.Flow]strandedSegment
	// shut has the flows that last offered no window, or whose update waits.
	shut map[packet.Flow]shutWindow
	// waiting has at most one segment for each flow.
	waiting map[packet.Flow]*Segment[H]
}

// Segment is one that waits.
type Segment[H any] struct {
	// Read is when the device yielded it.
	Read    mono.Time
	Hearing H

	// reads is the segment, and then the acknowledgements that must not pass it.
	reads [][]byte
	seq   uint32
	// retry says that it is one, and not a window update.
	retry bool
}

// Routes answers for the data path's.
type Routes interface {
	// OutOfReach reports whether a flow has a route, and no peer on it answers.
	OutOfReach(packet.Flow) bool
	// OnePeer reports whether it has a route with no other gateway.
	OnePeer(packet.Flow) bool
}

// Verdict is what has become of a packet.
type Verdict struct {
	// First is what its flow had withheld, and must now send.
	First [][]byte
	// Kept says that it waits, and Begins that it is a new Segment, so that Review is due within FirstCheck.
	Kept, Begins bool
	// Dropped counts the packets that it has taken the place of.
	Dropped int
}

// Offer takes each packet that the queue yields, with its virtio header.
func (q *Queue[H]) Offer(raw []byte, routes Routes, now mono.Time) (v Verdict) {
	ip := raw[min(len(raw), offload.HeaderLen):]
	a, bare := packet.ParseAck(ip)
	watched := len(q.shut) > 0 || len(q.stranded) > 0
	mayMatter := bare && a.Window == 0 || watched && packet.IsTCP(ip)
	var info packet.Info
	if !mayMatter || packet.Parse(ip, &info) != nil || info.LaterFragment {
		return v
	}
	earlier := q.waiting[info.Flow]
	if earlier != nil && bare && q.mayFollow(info.Flow, a, earlier) {
		earlier.reads = append(earlier.reads, bytes.Clone(raw))
		return Verdict{Kept: true}
	}
	if !bare && q.keepsRetry(info.Flow, raw, routes, now) {
		if earlier != nil {
			v.Dropped = len(earlier.reads)
		}
		v.Kept, v.Begins = true, true
		return v
	}
	if earlier != nil {
		v.First = earlier.reads
		delete(q.waiting, info.Flow)
	}
	if !bare {
		delete(q.shut, info.Flow)
	} else if q.keepsUpdate(info.Flow, a, raw, routes, now) {
		v.Kept, v.Begins = true, true
	}
	return v
}

// mayFollow reports whether an acknowledgement waits behind a segment. Behind an
// update only a keepalive does. It is one below that sequence number, so its window does not count.
func (q *Queue[H]) mayFollow(flow packet.Flow, a packet.BareAck, s *Segment[H]) bool {
	isKeepalive := a.Ack == q.shut[flow].ack && a.Seq == s.seq-1
	return len(s.reads) <= maxFollowers && (s.retry || isKeepalive)
}

// put adds or replaces a flow's entry, unless the table is full.
func put[V any](table *map[packet.Flow]V, limit int, flow packet.Flow, v V) bool {
	if _, known := (*table)[flow]; !known && len(*table) >= limit {
		return false
	}
	if *table == nil {
		*table = map[packet.Flow]V{}
	}
	(*table)[flow] = v
	return true
}

// Sender is the thread that reviews a Queue.
type Sender[H any] interface {
	// Full reports whether it can take no more packets for now.
	Full() bool
	// Reaches reports whether a segment need wait no longer.
	Reaches(packet.Flow, *Segment[H], mono.Time) bool
	// Turn returns when a flow's peer can take another retry. If that is now, the turn is used up.
	Turn(packet.Flow, mono.Time) mono.Time
	// Send takes the packets of a flow whose wait is over. The first is a retry, or else an update.
	Send(flow packet.Flow, reads [][]byte, retry bool, now mono.Time)
}

// Review sends the segments whose peers have been heard. It returns when it is next due, and how many packets it has dropped.
// If the host is stopping it sends every update, and leaves the retries to Save.
func (q *Queue[H]) Review(sender Sender[H], stopping bool, now mono.Time) (due mono.Time, dropped int) {
	due = mono.Never
	var ready []packet.Flow
	for flow, s := range q.waiting {
		switch age := now.Sub(s.Read); {
		case s.retry && stopping:
		case s.retry && age > memory: // its connection has ended, or another would have replaced it
			delete(q.waiting, flow)
			dropped += len(s.reads)
		case stopping || age > updateLife || sender.Reaches(flow, s, now):
			ready = append(ready, flow)
		default:
			due = min(due, now.Add(min(max(age/checks, FirstCheck), maxCheck)))
		}
	}
	slices.SortFunc(ready, func(a, b packet.Flow) int {
		return cmp.Or(cmp.Compare(q.waiting[a].Read, q.waiting[b].Read), cmp.Compare(a.SrcPort, b.SrcPort), cmp.Compare(a.DstPort, b.DstPort))
	})
	for _, flow := range ready {
		if sender.Full() {
			due = now
			break
		}
		due = min(due, q.release(flow, sender, now))
	}
	q.waiting = orNil(q.waiting)
	return due, dropped
}

// release sends a segment and returns mono.Never, or returns its turn. Each retry sets off a flight, and many at once would overflow the path's queue.
func (q *Queue[H]) release(flow packet.Flow, sender Sender[H], now mono.Time) mono.Time {
	s := q.waiting[flow]
	if s.retry {
		if turn := sender.Turn(flow, now); turn > now {
			return turn
		}
	}
	delete(q.shut, flow)
	delete(q.waiting, flow)
	sender.Send(flow, s.reads, s.retry, now)
	return mono.Never
}

// Sweep forgets the flows that have long been silent.
func (q *Queue[H]) Sweep(now mono.Time) {
	maps.DeleteFunc(q.stranded, func(_ packet.Flow, last strandedSegment) bool { return now.Sub(last.sent) > memory })
	maps.DeleteFunc(q.shut, func(flow packet.Flow, w shutWindow) bool { return now.Sub(w.seen) > memory && q.waiting[flow] == nil })
	q.stranded, q.shut = orNil(q.stranded), orNil(q.shut)
}

// orNil lets go of an empty table's memory.
func orNil[V any](table map[packet.Flow]V) map[packet.Flow]V {
	if len(table) == 0 {
		return nil
	}
	return table
}
