package sim

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/timer"
)

const (
	streamSize = 1200
	// streamWindow is how many packets a Stream sends beyond the last acknowledgement.
	streamWindow = 10
)

// Stream is the part of TCP that turns a short outage into a long stall: when
// acknowledgements stop it falls silent, and retries with one packet after a
// timeout that doubles each time. It has no congestion control.
type Stream struct {
	data, acks *Flow
	gap, rto   time.Duration
	retry      *timer.Timer
	unacked    int
	doublings  int
}

// AddStream sends a packet every gap while they are acknowledged. Linux's first
// timeout is 200 ms on an open connection, and 1 s for a SYN.
func (w *World) AddStream(from, to *Host, gap, rto time.Duration) *Stream {
	s := &Stream{data: w.AddFlow(from, to, gap, streamSize), acks: w.AddFlow(to, from, gap, minPayload), gap: gap, rto: rto}
	s.data.Stop()
	s.acks.Stop()
	s.data.ticker = w.timers.New(s.pace)
	s.data.ticker.Set(w.now)
	s.retry = w.timers.New(func(now mono.Time) {
		s.doublings++
		s.retry.Set(now.Add(s.rto << s.doublings))
		s.data.Send()
	})
	// Not at once, since the daemon is in the middle of a delivery.
	s.data.arrived = func() { w.After(0, s.acks.Send) }
	s.acks.arrived = func() {
		s.unacked, s.doublings = 0, 0
		s.retry.Stop()
	}
	return s
}

func (s *Stream) pace(now mono.Time) {
	s.data.ticker.Set(now.Add(s.gap))
	if s.unacked == streamWindow || s.doublings > 0 {
		return
	}
	if s.unacked++; s.unacked == 1 {
		s.retry.Set(now.Add(s.rto))
	}
	s.data.Send()
}

// Acks returns the flow of acknowledgements, whose stalls are the stream's.
func (s *Stream) Acks() *Flow { return s.acks }
