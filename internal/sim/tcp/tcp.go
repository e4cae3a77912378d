// Package tcp is a model of Linux's TCP, for one-way transfers on a virtual
// clock. A Sender opens the connection and a Receiver acknowledges. Both are
// given segments and the time, emit segments, and keep one deadline.
//
// It has slow start with HyStart, CUBIC, BBR version 1, SACK with RACK, tail-loss
// probes, proportional rate reduction, timeouts with back-off, undo by timestamps,
// TSO autosizing and the default send buffer. It has no receive window and no ECN.
// journal/simulated-tcp.md compares it with the kernel.
package tcp

import (
	"time"

	"laneway/internal/mono"
)

// Linux's defaults.
const (
	// HeaderLen is the IPv4 and TCP headers, with the timestamp option.
	HeaderLen = 52
	// MaxPayload is the most that one super-packet holds.
	MaxPayload = 65535 - HeaderLen - 320
	// SendBuffer is the upper limit in net.ipv4.tcp_wmem.
	SendBuffer = 4 << 20

	initialWindow = 10
	initialRTO    = time.Second
	minRTO        = 200 * time.Millisecond
	maxRTO        = 120 * time.Second
	delayedAck    = 40 * time.Millisecond
	quickAcks     = 16
	// maxBlocks is how many SACK blocks fit beside the timestamps.
	maxBlocks = 3
)

// Range is the sequence numbers from Start up to, but without, End.
type Range struct{ Start, End int64 }

// Segment is a TCP packet or super-packet. Sequence numbers count from the SYN,
// which is 0, and never wrap.
type Segment struct {
	Seq, Ack int64
	// Length is that of the payload.
	Length int
	// Flags are packet.SYN, packet.ACK and the like.
	Flags uint8
	// Stamp and Echo are the timestamp option, in microseconds.
	Stamp, Echo uint32
	// Blocks are selective acknowledgements. Unused ones are zero, and come last.
	Blocks [maxBlocks]Range
}

// End is either end of a connection.
type End interface {
	// Receive takes a segment from the other end.
	Receive(s *Segment, now mono.Time)
	// Poll must be called after Receive, and at the deadline that it returns.
	Poll(now mono.Time) mono.Time
}

func stamp(now mono.Time) uint32 { return uint32(now.Sub(mono.Start)/time.Microsecond) + 1 }

// Algorithm names a congestion control.
type Algorithm string

// The congestion controls.
const (
	CUBIC Algorithm = "cubic"
	BBR   Algorithm = "bbr"
)

// control is a congestion control. It sets the Sender's cwnd and pacingRate.
type control interface {
	// acked is called for each acknowledgement, after losses have been marked.
	acked(a *ack, now mono.Time)
	// lost begins fast recovery or, for a timeout, slow start from one segment.
	lost(timeout bool)
	// recovered ends either. If spurious, nothing had been lost.
	recovered(spurious bool)
}
