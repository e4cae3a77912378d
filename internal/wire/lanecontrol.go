package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"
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
	kindSummary
	kindDelayedReport = 9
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
	// MaySkip lets the peer delay its Reports. Skip stands for a Report.Delay of MaxSkip in all of them.
	Skip, MaySkip bool
	// Want is how many lanes the sender has use for, and Lanes the most that it allows.
	Want, Lanes uint8
	Port        uint16
	// Opened and Closed are the last attempts whose lanes the initiator has installed, and removed.
	Opened, Closed uint32
	// Version names the sender's software, in any bytes.
	Version string
	// Addresses are where else the sender may be reached.
	Addresses []Address
	// SearchPorts are those that the sender will first probe from when its path fails.
	SearchPorts []uint16
	// Streams offers to send and take PayloadChunk.
	Streams bool
	// Frames offers to take PayloadFrame, and to have lanes while the tunnel is relayed.
	Frames bool
	Reflection
	// Tail has every later field.
	Tail Tail
}

// Equal reports whether two say the same.
func (m *Hello) Equal(o *Hello) bool {
	return m.Serial == o.Serial && m.Heard == o.Heard && m.Ask == o.Ask && m.Want == o.Want && m.Lanes == o.Lanes && m.Port == o.Port &&
		m.Skip == o.Skip && m.MaySkip == o.MaySkip && m.Opened == o.Opened && m.Closed == o.Closed && m.Version == o.Version &&
		m.Streams == o.Streams && m.Frames == o.Frames && m.Reflection == o.Reflection && m.Tail == o.Tail && slices.Equal(m.Addresses, o.Addresses) && slices.Equal(m.SearchPorts, o.SearchPorts)
}

// MaxVersionLen bounds Hello.Version.
const MaxVersionLen = 64

// Probe tests the port pair that it travels on, and is answered in a Report.
type Probe struct {
	ID uint32
	// Urgent says that the sender hears nothing, so the fault may be in the way back.
	Urgent bool
	// Cost is that of the address that it was sent from, which a NAT may hide.
	Cost uint8
	// Report is set by a sender that is missing reports, and asks for one of every lane in return.
	Report *Report
}

// Progress is how far a lane's newest leg has got at its receiver.
type Progress struct {
	Lane uint8
	Leg  uint16
	// Reached is one more than the highest sequence number received on Leg, summed over its classes. Count is how many
	// datagrams the lane has received on all its legs, modulo 2^32.
	Reached, Count uint32
	// Longest is the longest body received since the last Report.
	Longest uint16
	// Marked counts the lane's datagrams that a router has marked with CE, modulo 2^16.
	Marked uint16
	ECNFeedback
}

// Echo says that a Probe arrived, and when: in nanoseconds, on any one clock.
type Echo struct {
	ID      uint32
	Arrived int64
}

// MaxEchoes, counting Progress too, keeps a Report inside the narrowest path.
const MaxEchoes = 32

// A Report.Delay is a multiple of ReportDelayUnit, up to MaxReportDelay.
const (
	ReportDelayUnit = 10 * time.Millisecond
	MaxReportDelay  = 700 * time.Millisecond
	// MaxSkip is the most of it for which Reports are left out. The rest allows for hosts that run late.
	MaxSkip = 300 * time.Millisecond
)

// Report is what a receiver has seen.
type Report struct {
	// Sent is on the clock of Echo.Arrived.
	Sent int64
	// Delay is how much longer than usual both hosts may take to report or answer. A Probe's Report has none.
	Delay time.Duration
	// Uncrowded says that the Delay is only for lateness or for light traffic, so that transfers have the paths to themselves.
	Uncrowded bool
	Progress  []Progress
	Echoes    []Echo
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

// Summary is how the sender's own direction is doing, for the other host's operator.
type Summary struct {
	// Condition is flags that describe the sender's machine.
	Condition   uint32
	Bottlenecks uint8
	// Lost counts the datagrams that the sender has found lost, on all lanes of the tunnel.
	Lost  uint64
	Lanes []LaneSummary // by number, from the base
}

// LaneSummary is one lane's part of a Summary.
type LaneSummary struct {
	Full bool
	// Flows is at most 127, and Loss is a share of LossScale.
	Flows uint8
	Loss  uint16
	Lost  uint32
}

// LossScale is the LaneSummary.Loss of a lane that loses everything.
const LossScale = 10000

// Append adds the message to b. There may be 255 lanes.
func (m *Summary) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint32(append(b, kindSummary), m.Condition), m.Bottlenecks)
	b = append(binary.BigEndian.AppendUint64(b, m.Lost), uint8(len(m.Lanes)))
	for _, l := range m.Lanes {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(append(b, flag(l.Full)<<7|l.Flows), l.Loss), l.Lost)
	}
	return b
}

// Append adds the message to b.
func (m *Hello) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, kindHello), m.Serial)
	b = binary.BigEndian.AppendUint32(b, m.Heard)
	b = binary.BigEndian.AppendUint16(append(b, flag(m.Ask)|flag(m.Skip)<<1|flag(m.MaySkip)<<2|flag(len(m.SearchPorts) > 0)<<3|flag(m.Streams)<<4|flag(m.Frames)<<5|flag(m.Tail != Tail{})<<6|flag(m.Seen.IsValid())<<7, m.Want, m.Lanes), m.Port)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, m.Opened), m.Closed)
	b = appendAddresses(append(append(b, uint8(len(m.Version))), m.Version...), m.Addresses)
	if len(m.SearchPorts) > 0 {
		b = appendPorts(b, m.SearchPorts)
	}
	return m.Tail.appendTo(m.appendReflection(b))
}

// Append adds the message to b.
func (m *Probe) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint32(append(b, kindProbe), m.ID), flag(m.Urgent)|flag(m.Report != nil)<<1|m.Cost<<2)
	if m.Report != nil {
		b = m.Report.appendFields(b)
	}
	return b
}

// Append adds the message to b. Each list may have 255 entries.
func (m *Report) Append(b []byte) []byte {
	if m.Delay == 0 {
		return m.appendFields(append(b, kindReport))
	}
	b = m.appendFields(append(b, kindDelayedReport, uint8(m.Delay/ReportDelayUnit)))
	if m.Uncrowded {
		return append(b, 1)
	}
	return b
}

func (m *Report) appendFields(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(b, uint64(m.Sent)), uint8(len(m.Progress)))
	for _, p := range m.Progress {
		b = binary.BigEndian.AppendUint16(append(b, p.Lane), p.Leg)
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, p.Reached), p.Count)
		b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, p.Longest), p.Marked)
	}
	b = append(b, uint8(len(m.Echoes)))
	for _, e := range m.Echoes {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, e.ID), uint64(e.Arrived))
	}
	return m.appendFeedback(b)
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
func (m *Punch) Append(b []byte) []byte { return appendPorts(append(b, kindPunch), m.Ports) }

func appendPorts(b []byte, ports []uint16) []byte {
	b = append(b, uint8(len(ports)))
	for _, port := range ports {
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
		serial, heard, flags := c.u32(), c.u32(), c.u8()
		h := &Hello{serial, heard, flags&1 != 0, flags&2 != 0, flags&4 != 0, min(c.u8(), MaxLanes), min(c.u8(), MaxLanes), c.u16(), c.u32(), c.u32(), "", nil, nil, flags&16 != 0, flags&32 != 0, Reflection{}, Tail{}}
		h.Version = string(c.take(int(min(c.u8(), MaxVersionLen))))
		h.Addresses = c.addresses()
		if flags&8 != 0 {
			h.SearchPorts = list(&c, c.u16)
		}
		if flags&128 != 0 {
			h.Reflection = c.reflection()
		}
		if flags&64 != 0 {
			h.Tail = c.tail()
		}
		m = h
	case kindProbe:
		id, flags := c.u32(), c.u8()
		p := &Probe{ID: id, Urgent: flags&1 != 0, Cost: flags >> 2}
		if flags&2 != 0 {
			p.Report = c.report()
		}
		m = p
	case kindReport:
		m = c.report()
	case kindDelayedReport:
		delay, report := time.Duration(c.u8())*ReportDelayUnit, c.report()
		report.Delay, m = min(delay, MaxReportDelay), report
		report.Uncrowded = delay > 0 && len(c.rest) > 0 && c.rest[0] == 1
	case kindSummary:
		m = &Summary{c.u32(), c.u8(), c.u64(), list(&c, func() LaneSummary {
			b := c.u8()
			return LaneSummary{b>>7 != 0, b & 0x7f, min(c.u16(), LossScale), c.u32()}
		})}
	case kindLaneHandshake:
		m = &LaneHandshake{LaneStep(c.u8()), c.u32(), list(&c, func() []byte { return c.take(int(c.u8())) })}
	case kindOpenPaths:
		m = &OpenPaths{c.u8()&1 != 0, c.u8(), list(&c, c.u16)}
	case kindRendezvous:
		m = c.rendezvous()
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

func (c *cursor) report() *Report {
	m := &Report{
		Sent:     int64(c.u64()),
		Progress: list(c, func() Progress { return Progress{c.u8(), c.u16(), c.u32(), c.u32(), c.u16(), c.u16(), ECNFeedback{}} }),
		Echoes:   list(c, func() Echo { return Echo{c.u32(), int64(c.u64())} }),
	}
	c.feedback(m.Progress)
	return m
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
func (c *cursor) u64() uint64 { return binary.BigEndian.Uint64(c.take(8)) }

func list[T any](c *cursor, entry func() T) []T {
	var entries []T
	for n := c.u8(); n > 0 && !c.short; n-- {
		entries = append(entries, entry())
	}
	return entries
}
