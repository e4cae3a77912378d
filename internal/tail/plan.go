// Package tail keeps TCP from waiting out a long timeout for the last thing that it sent, after a fault that has already ended.
//
// The type parameter L is the data path's sending half of a session: a leg. This package only compares it and hands it back.
package tail

import (
	"time"

	"laneway/internal/offload"
	"laneway/internal/packet"
)

const (
	// A TCP flow that is new, or has been silent for idleGap, which is Linux's least timeout, may have a timeout of seconds.
	// It counts as post-idle for postIdlePackets, by when the round trips that it has measured have brought that down.
	idleGap         = 200 * time.Millisecond
	postIdlePackets = 256
	// A super-packet that is sliced for speed counts as slicedWeight more, since its tail costs the receiver a write.
	slicedWeight = 15
	// Nebula may answer a needless copy with a recv_error. So nebulaIdleGap leaves the first retry, which healthy transfers have too, to failovers.
	nebulaIdleGap = 2 * idleGap
)

// Plan says what a packet means for its flow's tail.
type Plan uint8

const (
	// Untouched is for a flow that has none.
	Untouched Plan = iota
	// Replaced makes the packet the tail.
	Replaced
	// Awaited is Replaced, for data that ends a silence toward a Nebula peer, and so is due an answer.
	Awaited
	// Retry is Awaited, for data that TCP has sent before.
	Retry
	// Dropped leaves the flow with none.
	Dropped
)

// Keeps reports whether the packet's last segment becomes the tail.
func (p Plan) Keeps() bool { return p != Untouched && p != Dropped }

// Flow is what plans the tails of one. Its zero value is ready.
type Flow struct {
	postIdle int    // how many more of its packets leave a tail
	resumed  bool   // its last silence toward a Nebula peer ended with data, as TCP's retries do
	sentTo   uint32 // the TCP sequence number at which its last packet to a Nebula peer ended
	retries  bool   // its next packet is a retry that has been withheld
}

// Waits says that a packet may leave later, with a tail that the next must replace.
func (f *Flow) Waits() { f.postIdle = postIdlePackets }

// Retries says that the next packet is a retry which TCP will not repeat for seconds.
func (f *Flow) Retries() { f.postIdle, f.retries = postIdlePackets, true }

// ForLaneway takes each packet for a Laneway peer, with the time since the last, and whether it is long enough to be sliced.
func (f *Flow) ForLaneway(s *offload.Super, silence time.Duration, sliced bool) Plan {
	if s.Info.Proto != packet.TCP {
		return Untouched
	}
	if sliced {
		return f.plan(s, silence, 1+slicedWeight)
	}
	return f.plan(s, silence, 1)
}

// ForNebula is the same for a Nebula peer.
func (f *Flow) ForNebula(s *offload.Super, silence time.Duration) Plan {
	if s.Info.Proto != packet.TCP {
		return Untouched
	}
	first, end := s.Sequence()
	sentBefore := f.sentTo != 0 && int32(first-f.sentTo) < 0
	f.sentTo = end
	if silence < nebulaIdleGap {
		return f.plan(s, silence, 1)
	}
	f.resumed = s.HasPayload()
	plan := f.plan(s, silence, 1)
	if plan == Awaited && sentBefore {
		return Retry
	}
	return plan
}

func (f *Flow) plan(s *offload.Super, silence time.Duration, weight int) Plan {
	retry := f.retries
	f.retries = false
	if silence >= idleGap {
		f.postIdle = postIdlePackets
	}
	if f.postIdle == 0 || s.Info.LaterFragment {
		return Untouched
	}
	f.postIdle = max(0, f.postIdle-weight)
	switch {
	case f.postIdle == 0 || s.Info.FirstFragment:
		return Dropped
	case retry:
		return Retry
	case f.resumed && s.HasPayload():
		return Awaited
	}
	return Replaced
}
