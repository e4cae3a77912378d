package plane

import (
	"math"

	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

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
func (t Nebula) Counters() Counters {
	traffic := t.base.Traffic()
	s := Counters{
		Datagrams: traffic.TxPackets + traffic.RxPackets, DataSpoke: t.last.dataSpoke.Get(), DataHeard: t.last.dataHeard.Get(),
		BytesOut: traffic.TxBytes, BytesIn: traffic.RxBytes, Refused: t.nebula.intake.Refused(),
	}
	s.Came, s.Lost = t.Gaps()
	s.LongCame, s.FullCame, s.LongestCame = t.nebula.long.Totals()
	s.LongSent, s.Longest, s.Pacing = t.peer.pacer.Totals()
	return s
}

// SetIntake limits a Nebula peer's TCP, so that all its data comes to some bytes a second. 0 lifts the limit.
func (t Nebula) SetIntake(rate float64) { t.nebula.intake.SetRate(rate) }
