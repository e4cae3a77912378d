package single

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// A Nebula's transfers share one queue, and many of them overflow it so hard that it drops some connection's every retry. Nebula repeats none.
// So this host drops their segments in the queue's place, at a rate that compat sets, and spares each retry. See journal/bugs/tcp-stalls-with-nebula.md.

const (
	// intakeBurst of data may come at once, and no less than minIntakeBurst bytes.
	intakeBurst    = 20 * time.Millisecond
	minIntakeBurst = 6000
	// A segment after intakeSilence may be the retry of one that never came. It is half of Linux's least timeout.
	intakeSilence = 100 * time.Millisecond
	// maxIntakeFlows bounds the flows that a tunnel's intake knows. One more makes it forget them all, which spares the next segment of each.
	maxIntakeFlows = 1024
)

// Intake limits what Nebula's session delivers. Refuses is for one thread at a time.
type Intake struct {
	// rate is in bytes a second, or 0 for no limit.
	rate    atomic.Uint64
	refused atomic.Uint32
	// backlog is what a queue of that rate would hold, as of at.
	backlog float64
	at      mono.Time
	flows   map[packet.Flow]intakeFlow
}

// intakeFlow has the end of a flow's highest segment, and when one was last delivered.
type intakeFlow struct {
	end    uint32
	passed mono.Time
}

// SetRate limits the peer's TCP, so that all its data comes to some bytes a second. 0 lifts the limit.
func (in *Intake) SetRate(rate float64) { in.rate.Store(uint64(rate)) }

// Refused counts the segments that were over the rate.
func (in *Intake) Refused() uint32 { return in.refused.Load() }

// Refuses takes each inner packet, and when it arrived.
func (in *Intake) Refuses(b []byte, arrived mono.Time) bool {
	rate := float64(in.rate.Load())
	if rate == 0 {
		in.flows = nil
		return false
	}
	burst := max(rate*intakeBurst.Seconds(), minIntakeBurst)
	in.backlog, in.at = max(0, in.backlog-rate*max(0, arrived.Sub(in.at)).Seconds()), max(arrived, in.at)
	if !in.spares(b, in.backlog <= burst) {
		in.refused.Add(1)
		return true
	}
	in.backlog = min(in.backlog+float64(len(b)+wire.Overhead), 2*burst)
	return false
}

// spares reports whether a packet is delivered. With no room, all are but a transfer's new segments.
func (in *Intake) spares(b []byte, room bool) bool {
	s := offload.Super{Data: b}
	if len(b) < LongPacket || packet.Parse(b, &s.Info) != nil || s.Info.Proto != packet.TCP || s.Info.FirstFragment || s.Info.LaterFragment {
		return true
	}
	f, known := in.flows[s.Info.Flow]
	if !known && (in.flows == nil || len(in.flows) == maxIntakeFlows) {
		in.flows = map[packet.Flow]intakeFlow{}
	}
	first, end := s.Sequence()
	silent := !known || in.at.Sub(f.passed) >= intakeSilence
	retry := known && int32(first-f.end) < 0
	if !retry {
		f.end = end
	}
	spared := room || silent || retry
	if spared {
		f.passed = in.at
	}
	in.flows[s.Info.Flow] = f
	return spared
}
