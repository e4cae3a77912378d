package plane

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
	// A segment after intakeSilence may be the retry of one that never came.
	intakeSilence = idleGap / 2
	// maxIntakeFlows bounds the flows that a tunnel's intake knows. One more makes it forget them all, which spares the next segment of each.
	maxIntakeFlows = 1024
)

// intake limits what Nebula's session delivers. Its receiver's lock guards all but the atomics.
type intake struct {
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

// SetIntake limits a Nebula peer's TCP, so that all its data comes to some bytes a second. 0 lifts the limit.
func (t *Tunnel) SetIntake(rate float64) { t.nebula.intake.rate.Store(uint64(rate)) }

// refuses takes each inner packet, and when it arrived.
func (in *intake) refuses(b []byte, arrived mono.Time) bool {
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
func (in *intake) spares(b []byte, room bool) bool {
	s := offload.Super{Data: b}
	if len(b) < longPacket || packet.Parse(b, &s.Info) != nil || s.Info.Proto != packet.TCP || s.Info.FirstFragment || s.Info.LaterFragment {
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
