package plane

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

const (
	// nudgeGap outlasts the half second in which Linux answers only one keep-alive.
	nudgeGap = 550 * time.Millisecond
	// flightSize is more than a frail flow usually has unacknowledged.
	flightSize = 1 << 20
)

// nudge is a TCP keep-alive, with its virtio header. A stock peer keeps no tails, so when its
// acknowledgement is lost only a new packet draws another, and the tail must not be delivered twice.
type nudge struct {
	tunnel *Tunnel
	packet []byte
}

// keepAlive returns one for k's connection, if one is due and the peer is being heard.
func (k *tail) keepAlive(plain []byte, info *packet.Info, heard, sent packet.Segment, now mono.Time) []byte {
	silent := k.leg.lane.tunnel.heard.get() <= now.Add(-overdue)
	if silent || now.Sub(k.nudged) < nudgeGap || !connected(heard, sent, plain[info.L4:]) {
		return nil
	}
	k.nudged = now
	return packet.AppendKeepAlive(make([]byte, offload.HeaderLen), plain, info, lowest(heard, sent))
}

// connected reports whether two segments are of one open connection, so that no keep-alive is made for stray packets.
func connected(heard, sent packet.Segment, header []byte) bool {
	near := func(a, b uint32) bool { return a-b+flightSize < 2*flightSize }
	switch {
	case sent.Flags&(packet.ACK|packet.SYN) != packet.ACK:
		return false
	case heard == packet.Segment{}: // a restart or a long back-off has outlasted the guard's memory
		return packet.EchoesTimestamp(header)
	}
	return heard.Flags&packet.ACK != 0 && near(heard.Ack, sent.Seq) && near(sent.Ack, heard.Seq)
}

// lowest returns the first sequence number that is not known to have arrived.
func lowest(heard, sent packet.Segment) uint32 {
	if heard.Flags&packet.ACK != 0 && int32(heard.Ack-sent.Seq) < 0 {
		return heard.Ack
	}
	return sent.Seq
}
