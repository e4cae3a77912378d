package wire

import (
	"encoding/binary"
	"slices"
	"time"
)

// ECNFeedback is what has become of a lane's ECN-capable datagrams.
type ECNFeedback struct {
	// Intact counts those that came with the ECN field of the packet inside, modulo 2^16.
	Intact uint16
	Latest ECNChange
}

// ECNChange is what a path did to the ECN field of a datagram.
type ECNChange uint8

// The changes.
const (
	ECNIntact ECNChange = iota
	// ECNMarked is a change to CE.
	ECNMarked
	// ECNBleached is a change to Not-ECT.
	ECNBleached
	// ECNRemarked is a change from one ECT codepoint to the other.
	ECNRemarked
)

// MaxMarking is how long every datagram may be marked before the path is suspected. Senders that heed marks have usually drained a queue by then.
const MaxMarking = 2 * time.Second

const (
	feedbackLen = 3
	// roomWithFeedback is what MaxEchoes becomes in a Report that has ECNFeedback.
	roomWithFeedback = 27
)

// hasFeedback reports whether the feedback must be written, if only so that Uncrowded can follow it.
func (m *Report) hasFeedback() bool {
	return m.Uncrowded || slices.ContainsFunc(m.Progress, func(p Progress) bool { return p.ECNFeedback != ECNFeedback{} })
}

// Room returns how many of m's entries, of both kinds together, fit a datagram on the narrowest path.
func (m *Report) Room() int {
	if m.hasFeedback() {
		return roomWithFeedback
	}
	return MaxEchoes
}

// appendFeedback ends a Report. Feedback that is all zero is left out, and reads the same as padding.
func (m *Report) appendFeedback(b []byte) []byte {
	if m.hasFeedback() {
		for _, p := range m.Progress {
			b = append(binary.BigEndian.AppendUint16(b, p.Intact), uint8(p.Latest))
		}
	}
	return b
}

func (c *cursor) feedback(progress []Progress) {
	if len(c.rest) >= feedbackLen*len(progress) {
		for i := range progress {
			progress[i].ECNFeedback = ECNFeedback{c.u16(), ECNChange(c.u8() & 3)}
		}
	}
}
