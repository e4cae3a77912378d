package window

import (
	"time"

	"laneway/internal/mono"
)

// Feedback is what one acknowledgement, or the end of a wait for reordered datagrams, has shown.
type Feedback struct {
	// Acked and Lost have left the flight. Spurious were given as Lost before, and have arrived after all.
	Acked, Lost, Spurious int
	// Marked counts datagrams that a router marked with CE.
	Marked int
	// InFlight is what remains.
	InFlight int
	// Sample is zero unless the newest datagram that arrived is among Acked.
	Sample
}

// Sample times one datagram. The peer supplies Arrived, and may lie.
type Sample struct {
	// Sent is on our clock. Arrived is the kernel's stamp on the peer's, which has any offset, and drifts.
	Sent, Arrived mono.Time
	// RTT runs from Sent until the acknowledgement was read. It includes Held, which runs from Arrived until that was sent.
	RTT, Held time.Duration
	// Behind is what left in the same burst, ahead of it.
	Behind int
	// Backlogged says that more was waiting when it was sent, so the window or the pace was the limit.
	Backlogged bool
}
