package repair

import "time"

// What has been sent is kept until its Ack is read. Where the hosts' cores are the limit, TCP's windows stand in their sockets, and that takes tenths
// of a second. Memory then runs out, and to drop packets for want of it would time out every transfer at once. To shrink the lanes' windows only moves
// the same bytes to the sender's queue. So it is repair that yields: transfers cross plain until those that are left fit. See journal/cost-of-streams.md.

const (
	// lateHosts is the wait in sockets from which the hosts count as the limit. It is well above wire.MaxAckDelay.
	lateHosts = 25 * time.Millisecond
	// Such hosts may keep lateDiscount times less, as repair gains them nothing and cold memory slows them.
	lateDiscount = 8
	// A stream may begin below one pressure, and ends above another.
	BeginBelow, EndAbove = 0.7, 0.9
)

// NoteWait takes the time that a chunk and its Ack have spent in the two hosts, of a round trip. The caller serialises its calls.
func (s *Share) NoteWait(waited, rtt time.Duration) {
	if waited < rtt*2/3 {
		waited = 0
	}
	s.hostWait.Add((int64(waited) - s.hostWait.Load()) / 16)
}

// Pressure returns how much is kept for the peer, as a share of what may be.
func (s *Share) Pressure() float64 {
	if time.Duration(s.hostWait.Load()) > lateHosts {
		return lateDiscount * s.Fullness()
	}
	return s.Fullness()
}
