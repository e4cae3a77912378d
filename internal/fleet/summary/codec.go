package summary

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A summary is a protobuf message, so fields that a reader does not know are skipped. Times are in ticks, and a queue or lag in queueTicks.
const tick, queueTick = 100 * time.Millisecond, 100 * time.Microsecond

// The fields of a Summary.
const (
	spanField = iota + 1
	busyField
	shortOfCPUField
	inboundField
	outboundField
	ongoingField
	lagField
)

// The fields of a Row.
const (
	peerField = iota + 1
	bytesField
	packetsField
	lostField
	limitField // repeated: the time, above a byte for the Limit
	queueField
	deadField
	deadPathField
	timedField
	slowField
	slowRateField
	usualRateField
	slowPathField
	recoveredField
)

// No true figure comes near these. They keep a false one from overflowing a sum.
const (
	maxCount = 1 << 50
	maxTicks = 1 << 32
)

var errMalformed = errors.New("it is malformed")

// AppendNumber adds a field, unless it is 0.
func AppendNumber(b []byte, field int, n uint64) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, protowire.Number(field), protowire.VarintType), n)
}

// AppendBytes adds a field, unless it is empty.
func AppendBytes[T string | []byte](b []byte, field int, value T) []byte {
	if len(value) == 0 {
		return b
	}
	return append(protowire.AppendVarint(protowire.AppendTag(b, protowire.Number(field), protowire.BytesType), uint64(len(value))), value...)
}

// Field is one of a message. It has a Value or Bytes.
type Field struct {
	Number int
	Value  uint64
	Bytes  []byte
}

// Next reads a field, and returns the rest of the message.
func (f *Field) Next(b []byte) (rest []byte, err error) {
	number, kind, tagged := protowire.ConsumeTag(b)
	*f = Field{Number: int(number)}
	n := -1
	switch {
	case tagged < 0:
	case kind == protowire.VarintType:
		f.Value, n = protowire.ConsumeVarint(b[tagged:])
	case kind == protowire.BytesType:
		f.Bytes, n = protowire.ConsumeBytes(b[tagged:])
	}
	if n < 0 {
		return nil, errMalformed
	}
	return b[tagged+n:], nil
}

// ticks rounds up, so that no time vanishes.
func ticks(d, unit time.Duration) uint64 { return uint64((max(d, 0) + unit - 1) / unit) }

func duration(ticks uint64, unit time.Duration) time.Duration {
	return time.Duration(min(ticks, maxTicks)) * unit
}

// Append encodes s.
func (s *Summary) Append(b []byte) []byte {
	b = AppendNumber(b, spanField, ticks(s.Span, tick))
	b = AppendNumber(b, busyField, ticks(s.Busy, tick))
	b = AppendNumber(b, shortOfCPUField, ticks(s.ShortOfCPU, tick))
	b = AppendNumber(b, ongoingField, protowire.EncodeBool(s.Ongoing))
	b = AppendNumber(b, lagField, ticks(s.Lag, queueTick))
	var row []byte
	for i := range s.Rows {
		field := inboundField
		if s.Rows[i].Outbound {
			field = outboundField
		}
		row = s.Rows[i].append(row[:0])
		b = AppendBytes(b, field, row)
	}
	return b
}

func (r *Row) append(b []byte) []byte {
	b = AppendBytes(b, peerField, r.Peer.AsSlice())
	b = AppendNumber(b, bytesField, r.Bytes)
	b = AppendNumber(b, packetsField, r.Packets)
	b = AppendNumber(b, lostField, r.Lost)
	for limit, held := range r.Limits {
		if held > 0 {
			b = AppendNumber(b, limitField, ticks(held, tick)<<8|uint64(limit))
		}
	}
	b = AppendNumber(b, queueField, ticks(r.Queue, queueTick))
	p := &r.Paths
	b = AppendNumber(b, deadField, p.Dead)
	b = AppendBytes(b, deadPathField, clip(p.DeadPath))
	b = AppendNumber(b, timedField, p.Timed)
	b = AppendNumber(b, slowField, p.Slow)
	b = AppendNumber(b, recoveredField, p.Recovered)
	b = AppendNumber(b, slowRateField, p.SlowRate)
	b = AppendNumber(b, usualRateField, p.UsualRate)
	return AppendBytes(b, slowPathField, clip(p.SlowPath))
}

func clip[T string | []byte](text T) string { return string(text[:min(len(text), maxPathText)]) }

// Parse replaces s, and reuses its Rows.
func (s *Summary) Parse(b []byte) (err error) {
	if len(b) > MaxSize {
		return fmt.Errorf("it is larger than %d bytes", MaxSize)
	}
	*s = Summary{Rows: s.Rows[:0]}
	for f := (Field{}); len(b) > 0 && err == nil; {
		b, err = f.Next(b)
		switch f.Number {
		case spanField:
			s.Span = duration(f.Value, tick)
		case busyField:
			s.Busy = duration(f.Value, tick)
		case shortOfCPUField:
			s.ShortOfCPU = duration(f.Value, tick)
		case lagField:
			s.Lag = duration(f.Value, queueTick)
		case ongoingField:
			s.Ongoing = protowire.DecodeBool(f.Value)
		case inboundField, outboundField:
			if len(s.Rows) == maxRows {
				return fmt.Errorf("it has more than %d rows", maxRows)
			}
			s.Rows = append(s.Rows, Row{Outbound: f.Number == outboundField})
			err = errors.Join(err, s.Rows[len(s.Rows)-1].parse(f.Bytes))
		}
	}
	s.Busy = min(s.Busy, s.Span)
	s.ShortOfCPU, s.Lag = min(s.ShortOfCPU, s.Busy), min(s.Lag, s.Busy)
	return err
}

func (r *Row) parse(b []byte) (err error) {
	p := &r.Paths
	for f := (Field{}); len(b) > 0 && err == nil; {
		b, err = f.Next(b)
		switch n := min(f.Value, maxCount); f.Number {
		case peerField:
			r.Peer, _ = netip.AddrFromSlice(f.Bytes) // or else it names no peer
		case bytesField:
			r.Bytes = n
		case packetsField:
			r.Packets = n
		case lostField:
			r.Lost = n
		case limitField:
			limit := Limit(f.Value)
			if int(limit) >= NumLimits {
				limit = Other
			}
			r.Limits[limit] = min(r.Limits[limit]+duration(f.Value>>8, tick), maxTicks*tick)
		case queueField:
			r.Queue = duration(n, queueTick)
		case deadField:
			p.Dead = n
		case deadPathField:
			p.DeadPath = clip(f.Bytes)
		case timedField:
			p.Timed = n
		case slowField:
			p.Slow = n
		case recoveredField:
			p.Recovered = n
		case slowRateField:
			p.SlowRate = n
		case usualRateField:
			p.UsualRate = n
		case slowPathField:
			p.SlowPath = clip(f.Bytes)
		}
	}
	return err
}
