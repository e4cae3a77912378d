package plane

import (
	"math"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

// longPacket is the least length that a narrow path is expected to drop.
const longPacket = 900

// Counters are the running totals that show what the paths to a Nebula peer do to data.
type Counters struct {
	// Datagrams counts the data of both directions, and the times are as in Activity.
	Datagrams            uint64
	DataSpoke, DataHeard mono.Time
	BytesOut, BytesIn    uint64
	// Came counts the peer's datagrams of every type, and Lost the gaps in their counters. LongCame rises when long ones come.
	Came, Lost, LongCame uint32
	// FullCame rises when they are about as long as any of late, which had LongestCame bytes.
	FullCame    uint32
	LongestCame int
	// Refused counts the segments that were over the rate of SetIntake.
	Refused uint32
	// LongSent rises when long datagrams leave, and Longest is the longest of late.
	LongSent uint32
	Longest  int
	Pacing   shape.Pacing
}

// A datagram is of full size if it is within fullSlack bytes of the longest in fullMemory.
const (
	fullSlack  = 32
	fullMemory = 30 * time.Second
)

// longCame follows the long datagrams of Nebula's session, whose receiver's lock is held for note.
type longCame struct {
	count, full, longest atomic.Uint32
	at                   mono.Time
}

func (l *longCame) note(size uint32, now mono.Time) {
	if now.Sub(l.at) > fullMemory {
		l.longest.Store(0)
	}
	if size > l.longest.Load() {
		l.longest.Store(size)
	}
	if size+fullSlack >= l.longest.Load() {
		l.at = now
		l.full.Add(1)
	}
	l.count.Add(1)
}

// longSent follows the long datagrams that leave a pacer.
type longSent struct {
	count   uint32
	longest int
	at      mono.Time
}

func (l *longSent) note(c *sendBatch, now mono.Time) {
	for _, gso := range c.Finish() {
		if gso.Segment < longPacket {
			continue
		}
		if l.count++; gso.Segment >= l.longest || now.Sub(l.at) > time.Second {
			l.longest, l.at = gso.Segment, now
		}
	}
}

// Gaps returns Came and Lost, as in Counters. Like the others, they begin with this process.
func (t *Tunnel) Gaps() (came, lost uint32) {
	if both := t.nebula.rx.progress.Load(); both != 0 {
		came, lost = uint32(both), uint32(both>>32)-uint32(both)-wire.FirstCounter
	}
	if lost -= t.nebula.lostBefore; lost > math.MaxUint32-t.nebula.lostBefore { // some have come late
		lost = 0
	}
	return came - t.nebula.cameBefore, lost
}

// Counters may be called from any goroutine.
func (t *Tunnel) Counters() Counters {
	traffic, pc := t.base.Traffic(), &t.peer.pacer
	s := Counters{
		Datagrams: traffic.TxPackets + traffic.RxPackets, DataSpoke: t.last.dataSpoke.Get(), DataHeard: t.last.dataHeard.Get(), LongCame: t.nebula.long.count.Load(),
		BytesOut: traffic.TxBytes, BytesIn: traffic.RxBytes, FullCame: t.nebula.long.full.Load(), LongestCame: int(t.nebula.long.longest.Load()),
	}
	s.Came, s.Lost = t.Gaps()
	s.Refused = t.nebula.intake.refused.Load()
	pc.mu.Lock()
	defer pc.mu.Unlock()
	s.LongSent, s.Longest, s.Pacing = pc.long.count, pc.long.longest, pc.bucket.Pacing
	return s
}
