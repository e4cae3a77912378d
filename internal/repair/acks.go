package repair

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// gapAckSpacing is the least time between acknowledgements that only gaps call for. A path that reorders has many.
	gapAckSpacing = 500 * time.Microsecond
	// longestMiss is a train at least. A longer gap is an outage, which says nothing of a queue.
	longestMiss = 64
	// ackGrid lets the delayed acknowledgements of many legs share a wake-up.
	ackGrid = wire.MaxAckDelay * 2 / 5
)

// Acks is what the receiver of a leg has to acknowledge, and when. Its zero value has nothing.
type Acks struct {
	// Grant and Rank go with each.
	Grant wire.Grant
	Rank  wire.StreamRank

	came    ranges
	newest  uint64
	arrived mono.Time
	marked  uint16
	// asked says that the last chunk was the end of a train.
	asked bool
	// stream and reached are as in the next wire.Ack.
	stream, reached uint64
	// breaks counts the datagrams that have come out of sequence since the last Ack, which was sent at sent.
	breaks    int
	sent, due mono.Time // due is 0 if none is
}

// Other records a datagram that is not a chunk. It needs no Ack, but must not seem lost.
func (a *Acks) Other(seq uint64, now mono.Time) { a.add(seq, seq+1, now) }

// Chunks records those from one sequence number up to another, of which the last reached the kernel at stamp.
func (a *Acks) Chunks(from, to uint64, marked, asks bool, stamp, now mono.Time) {
	a.add(from, to, now)
	if to > a.newest {
		a.newest, a.arrived = to-1, stamp
	}
	if marked {
		a.marked += uint16(to - from)
	}
	if asks {
		a.by(now)
	}
	a.by(now.Add(2*ackGrid) - now%mono.Time(ackGrid))
}

// Missed is called before Chunks. It returns how many datagrams those have passed, and how many of them were cut off the end of a train.
// One alone is not counted as that, since chance takes single datagrams too.
func (a *Acks) Missed(from uint64, asks bool) (lost, truncated int) {
	if n := len(a.came); n > 0 && from > a.came[n-1].To {
		lost = int(min(from-a.came[n-1].To, longestMiss))
	}
	if !a.asked {
		truncated = max(0, lost-1)
	}
	a.asked = asks
	return lost, truncated
}

// Needless tells the sender to send nothing of a stream below an offset, which may be wire.Refused.
func (a *Acks) Needless(stream, reached uint64, now mono.Time) {
	a.stream, a.reached = stream, reached
	a.by(max(now, a.sent.Add(gapAckSpacing)))
}

func (a *Acks) add(from, to uint64, now mono.Time) {
	if n := len(a.came); n > 0 && a.came[n-1].To != from {
		a.breaks++
		a.by(max(now, a.sent.Add(gapAckSpacing)))
	}
	if a.came.add(from, to); len(a.came) > wire.MaxAckRanges {
		a.came = slices.Delete(a.came, 0, 1)
	}
}

func (a *Acks) by(at mono.Time) { a.due = min(a.Due(), at) }

// Due returns when to send an Ack.
func (a *Acks) Due() mono.Time {
	if a.due == 0 {
		return mono.Never
	}
	return a.due
}

// Crowded reports whether an Ack must be sent before more is recorded, for each range to be in two at least.
func (a *Acks) Crowded() bool { return a.breaks >= wire.MaxAckRanges/3 }

// Append adds the body of an Ack to b.
func (a *Acks) Append(b []byte, lane uint8, leg uint16, now mono.Time) []byte {
	ack := wire.Ack{
		Lane: lane, Leg: leg, Newest: uint32(a.newest), Arrived: int64(a.arrived), Held: max(0, now.Sub(a.arrived)),
		Marked: a.marked, Stream: a.stream, Reached: a.reached, Ranges: a.came, Grant: a.Grant, Rank: a.Rank,
	}
	a.stream, a.reached, a.breaks, a.sent, a.due = 0, 0, 0, now, 0
	return ack.Append(b)
}
