package repair

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
	"laneway/internal/wire"
)

const (
	// granularity is the least allowance for a timer or a reordering (RFC 9002, 6.1.2).
	granularity = time.Millisecond
	// maxReordering bounds the wait at a gap, which is halved when nothing has come late for reorderingMemory.
	maxReordering    = 100 * time.Millisecond
	reorderingMemory = 10 * time.Second
)

// flight is a Burst that has left.
type flight struct {
	Burst
	seq  uint64 // of its first datagram
	sent mono.Time
	// behind counts the bytes that left at the same moment, ahead of it.
	behind     int
	backlogged bool
	// reinjected says that its stream no longer counts on it, though it may yet arrive.
	reinjected bool
}

func (f *flight) endSeq() uint64 { return f.seq + uint64(f.Datagrams()) }

// split removes and returns the datagrams below a sequence number.
func (f *flight) split(seq uint64) flight {
	first := *f
	first.Size = min(f.Size, int(seq-f.seq)*f.Stride)
	f.seq, f.Offset, f.Size = seq, f.Offset+uint64(first.Size), f.Size-first.Size
	f.behind += first.Size
	return first
}

// gap is a flight that a later datagram was found to have passed, at a time.
type gap struct {
	flight
	found mono.Time
}

// gaps tells loss from reordering. As in RACK (RFC 8985), a gap is waited at only once the path has been seen to reorder.
type gaps struct {
	// open is waited at, and lost has been given up, but may still be acknowledged. Both are in order of sequence number.
	open, lost []gap
	spare      []gap
	wait       time.Duration
	needed     mono.Time // when the wait was last found to be of use, or was halved
}

func (g *gaps) deadline() mono.Time {
	if len(g.open) == 0 {
		return mono.Never
	}
	return g.open[0].found.Add(g.wait)
}

// sift gives the parts of a list that are in acked to came, and keeps the rest.
func (g *gaps) sift(list *[]gap, acked ranges, now mono.Time, came func(flight)) {
	rest := g.spare[:0]
	for _, whole := range *list {
		for whole.Size > 0 {
			end, has := acked.run(whole.seq, whole.endSeq())
			if part := whole.split(end); has {
				came(part)
				g.wait, g.needed = min(max(g.wait, now.Sub(whole.found)*5/4+granularity), maxReordering), now
			} else {
				rest = append(rest, gap{part, whole.found})
			}
		}
	}
	clear(*list)
	*list, g.spare = rest, *list
}

// Acknowledge takes an Ack for l, which may be old or untrue. Plan must follow.
// It returns what is new, and the bytes that were cut off the ends of bursts, as Acks.Missed counts them.
func (l *Leg) Acknowledge(a *wire.Ack, now mono.Time) (news window.Feedback, truncated int) {
	l.hearRank(a.Rank)
	l.answered(now)
	if a.Stream != 0 {
		for _, s := range l.Streams() {
			if s.ID == a.Stream {
				s.reach(a.Reached, now)
			}
		}
	}
	if len(a.Ranges) == 0 {
		return news, 0
	}
	acked, g := ranges(a.Ranges), &l.gaps
	var newest flight
	came := func(f flight) {
		f.Stream.acknowledge(f.Offset, f.end(), now)
		if news.Acked += f.Size; f.seq <= uint64(a.Newest) && uint64(a.Newest) < f.endSeq() {
			newest = f
		}
	}
	g.lost = slices.DeleteFunc(g.lost, func(old gap) bool {
		return now.Sub(old.found) > 2*maxReordering || len(acked) == wire.MaxAckRanges && old.endSeq() <= acked[0].From
	})
	g.sift(&g.lost, acked, now, came)
	news.Spurious, news.Acked = news.Acked, 0
	g.sift(&g.open, acked, now, came)
	for l.flights.len() > 0 && l.flights.first().seq < acked[len(acked)-1].To {
		f := l.flights.first()
		end, has := acked.run(f.seq, f.endSeq())
		if part := f.split(end); has {
			came(part)
		} else {
			g.open = append(g.open, gap{part, now})
			if f.Size == 0 && part.behind > 0 {
				truncated += max(0, part.Size-part.Stride)
			}
		}
		if l.timeouts = 0; f.Size == 0 {
			l.flights.pop()
		}
	}
	l.inFlight -= news.Acked
	if newest.Size > 0 {
		news.Sample = newest.sample(a, now)
	}
	if marks := int16(a.Marked - l.marked); marks > 0 {
		news.Marked, l.marked = int(marks), a.Marked
	}
	if news.Lost = l.expireGaps(now); news != (window.Feedback{}) {
		news.InFlight = l.inFlight
		l.update(news, now)
	}
	return news, truncated
}

// reach takes the receiver's word for how far s has come. A path that dies takes the Acks of half a flight with it,
// and to send those bytes again would take a much slower path seconds, in which TCP would get nothing.
func (s *Stream) reach(offset uint64, now mono.Time) {
	if offset == wire.Refused {
		s.End()
	} else if s.oldest() < offset && offset <= s.end {
		s.acknowledge(s.oldest(), offset, now)
	}
}

// sample times the newest datagram of an Ack, which is in f.
func (f *flight) sample(a *wire.Ack, now mono.Time) window.Sample {
	rtt := max(now.Sub(f.sent), 1)
	return window.Sample{
		Sent: f.sent, Arrived: mono.Time(a.Arrived), RTT: rtt, Held: min(a.Held, rtt),
		Behind: f.behind + int(uint64(a.Newest)-f.seq)*f.Stride, Backlogged: f.backlogged,
	}
}

// expireGaps gives up those that have been waited at for long enough, and returns their size.
func (l *Leg) expireGaps(now mono.Time) (lost int) {
	g, n := &l.gaps, 0
	for ; n < len(g.open) && now.Sub(g.open[n].found) >= g.wait; n++ {
		lost += g.open[n].Size
		l.lose(&g.open[n].flight, now)
	}
	if n > 0 && now.Sub(g.needed) > reorderingMemory {
		g.wait, g.needed = g.wait/2, now
	}
	g.lost = append(g.lost, g.open[:n]...)
	g.open = slices.Delete(g.open, 0, n)
	return lost
}

func (l *Leg) lose(f *flight, now mono.Time) {
	l.inFlight -= f.Size
	f.reinject(now)
}

// reinject has f's stream send its bytes again, once.
func (f *flight) reinject(now mono.Time) {
	if !f.reinjected {
		f.reinjected = true
		f.Stream.lose(f.Offset, f.end(), now)
	}
}

func (l *Leg) probeTimeout() time.Duration {
	rtt, variation := l.Window.RTT()
	return rtt + max(4*variation, granularity) + wire.MaxAckDelay
}
