package wire

import (
	"encoding/binary"
	"errors"
)

// LaneMessage is the body of a TypeLaneControl datagram: one byte for its kind,
// then its fields. Bytes after those are padding, or a later version's.
type LaneMessage interface {
	Append(b []byte) []byte
}

const (
	kindHello = iota + 1
	kindProbe
	kindReport
	kindLaneHandshake
	kindPunch
)

// ErrLaneKind reports a lane control message of a kind that this version lacks.
var ErrLaneKind = errors.New("unknown kind of lane control message")

// Hello states a host's settings and wishes. The newest one replaces the rest.
type Hello struct {
	// Serial rises with each change of the other fields.
	Serial uint32
	// Heard is the Serial of the last Hello received.
	Heard uint32
	// Ask requests a Hello in return.
	Ask bool
	// Want says that the sender has use for lanes.
	Want  bool
	Lanes uint8
	Port  uint16
	// Opened and Closed are the last attempts whose lanes the initiator has installed, and removed.
	Opened, Closed uint32
}

// Probe tests the port pair that it travels on, and is answered in a Report.
type Probe struct {
	ID uint32
	// Urgent says that the sender hears nothing, so the answer should take many port pairs.
	Urgent bool
}

// Progress is how far a lane's newest leg has got at its receiver.
type Progress struct {
	Lane uint8
	Leg  uint16
	// Reached is one more than the highest sequence number received, and Count how many were.
	Reached, Count uint32
}

// Echo says that a Probe arrived, and when: in nanoseconds, on any one clock.
type Echo struct {
	ID      uint32
	Arrived int64
}

// MaxEchoes keeps a Report of echoes inside the narrowest path.
const MaxEchoes = 32

// Report is what a receiver has seen.
type Report struct {
	Progress []Progress
	Echoes   []Echo
}

// LaneStep is what a LaneHandshake is.
type LaneStep uint8

// The steps of opening lanes.
const (
	LaneRequest LaneStep = iota
	LaneReply
	// LaneLater is a busy responder's refusal.
	LaneLater
)

// LaneHandshake carries the Noise messages of several lanes.
type LaneHandshake struct {
	Step LaneStep
	// Attempt rises with each new set of messages on a tunnel, and is in their prologue.
	Attempt  uint32
	Messages [][]byte
}

// Punch asks the peer to send from its pool ports to our listen.port, and from
// its listen.port to these of ours, which opens those pairs in its NAT or firewall.
type Punch struct {
	Ports []uint16
}

// Append adds the message to b.
func (m *Hello) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, kindHello), m.Serial)
	b = binary.BigEndian.AppendUint32(b, m.Heard)
	b = binary.BigEndian.AppendUint16(append(b, flag(m.Ask)|flag(m.Want)<<1, m.Lanes), m.Port)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, m.Opened), m.Closed)
}

// Append adds the message to b.
func (m *Probe) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, kindProbe), m.ID), flag(m.Urgent))
}

// Append adds the message to b. Each list may have 255 entries.
func (m *Report) Append(b []byte) []byte {
	b = append(b, kindReport, uint8(len(m.Progress)))
	for _, p := range m.Progress {
		b = binary.BigEndian.AppendUint16(append(b, p.Lane), p.Leg)
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, p.Reached), p.Count)
	}
	b = append(b, uint8(len(m.Echoes)))
	for _, e := range m.Echoes {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, e.ID), uint64(e.Arrived))
	}
	return b
}

// Append adds the message to b. There may be 255 messages of 255 bytes.
func (m *LaneHandshake) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, kindLaneHandshake, uint8(m.Step)), m.Attempt)
	b = append(b, uint8(len(m.Messages)))
	for _, msg := range m.Messages {
		b = append(append(b, uint8(len(msg))), msg...)
	}
	return b
}

// Append adds the message to b. There may be 255 ports.
func (m *Punch) Append(b []byte) []byte {
	b = append(b, kindPunch, uint8(len(m.Ports)))
	for _, port := range m.Ports {
		b = binary.BigEndian.AppendUint16(b, port)
	}
	return b
}

// ParseLaneMessage reads one of the messages above, which may refer to b.
func ParseLaneMessage(b []byte) (LaneMessage, error) {
	c := cursor{rest: b}
	var m LaneMessage
	switch c.u8() {
	case kindHello:
		h := &Hello{Serial: c.u32(), Heard: c.u32()}
		flags := c.u8()
		h.Ask, h.Want, h.Lanes, h.Port = flags&1 != 0, flags&2 != 0, min(c.u8(), MaxLanes), c.u16()
		h.Opened, h.Closed = c.u32(), c.u32()
		m = h
	case kindProbe:
		m = &Probe{ID: c.u32(), Urgent: c.u8()&1 != 0}
	case kindReport:
		m = &Report{
			Progress: list(&c, func() Progress { return Progress{c.u8(), c.u16(), c.u32(), c.u32()} }),
			Echoes:   list(&c, func() Echo { return Echo{c.u32(), int64(binary.BigEndian.Uint64(c.take(8)))} }),
		}
	case kindLaneHandshake:
		m = &LaneHandshake{LaneStep(c.u8()), c.u32(), list(&c, func() []byte { return c.take(int(c.u8())) })}
	case kindPunch:
		m = &Punch{list(&c, c.u16)}
	default:
		return nil, ErrLaneKind
	}
	if c.short {
		return nil, ErrShortLaneMessage
	}
	return m, nil
}

// cursor reads fixed-width fields, and yields zeros past the end.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.rest, c.short = nil, true
		return make([]byte, n)
	}
	b := c.rest[:n]
	c.rest = c.rest[n:]
	return b
}

func (c *cursor) u8() uint8   { return c.take(1)[0] }
func (c *cursor) u16() uint16 { return binary.BigEndian.Uint16(c.take(2)) }
func (c *cursor) u32() uint32 { return binary.BigEndian.Uint32(c.take(4)) }

func list[T any](c *cursor, entry func() T) []T {
	var entries []T
	for n := c.u8(); n > 0 && !c.short; n-- {
		entries = append(entries, entry())
	}
	return entries
}
