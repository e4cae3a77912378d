package traffic

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// A datagram is its flow's tag, its number, and a slice of the pattern chosen
// by both, so that damage to any of the three shows.
const (
	datagramHeader = 16
	// MinDatagram and MaxDatagram bound a payload's size.
	MinDatagram = datagramHeader + 8
	MaxDatagram = 65507
	// maxLeap bounds how much one datagram can grow the record of numbers seen.
	maxLeap = 1 << 30
)

// FlowCounts says what became of numbered datagrams.
type FlowCounts struct {
	Sent uint64 `json:"sent"`
	// Refused datagrams were due but turned down by the sender's own kernel,
	// as when its device is gone. They take no number.
	Refused  uint64 `json:"refused,omitempty"`
	Received uint64 `json:"received"` // distinct and intact
	// Lost is Sent less Received. It includes SocketDrops, which the network
	// delivered but the receiving socket had no room for.
	Lost        uint64 `json:"lost"`
	SocketDrops uint64 `json:"socket_drops"`
	Duplicates  uint64 `json:"duplicates"`
	Reordered   uint64 `json:"reordered"` // first seen after a higher number
	Corrupt     uint64 `json:"corrupt"`
	WrongSender uint64 `json:"wrong_sender"` // another address, or another flow's datagram
}

func (c *FlowCounts) add(o FlowCounts) {
	c.Sent += o.Sent
	c.Refused += o.Refused
	c.Received += o.Received
	c.Lost += o.Lost
	c.SocketDrops += o.SocketDrops
	c.Duplicates += o.Duplicates
	c.Reordered += o.Reordered
	c.Corrupt += o.Corrupt
	c.WrongSender += o.WrongSender
}

// Loss is the share of the datagrams sent that never arrived.
func (c FlowCounts) Loss() float64 { return float64(c.Lost) / float64(max(c.Sent, 1)) }

// Err is nil if whatever arrived came once, in order, intact and from its
// sender. Loss is not an error.
func (c FlowCounts) Err() error {
	if c.Duplicates+c.Reordered+c.Corrupt+c.WrongSender == 0 {
		return nil
	}
	return fmt.Errorf("of %d datagrams: %d duplicated, %d reordered, %d corrupt, %d from the wrong sender",
		c.Sent, c.Duplicates, c.Reordered, c.Corrupt, c.WrongSender)
}

// FlowResult is the record of one UDP flow.
type FlowResult struct {
	FlowCounts
	Gaps
	// ReorderedAt lists the first 4,096 ticks in which a datagram came out of order.
	ReorderedAt []time.Duration `json:"reordered_at_ns,omitempty"`
	// LostAt lists the ticks in which numbers were skipped.
	LostAt []Loss `json:"lost_at,omitempty"`
}

// Loss is how many numbers a flow skipped in the tick that starts at a time.
type Loss struct {
	At    time.Duration `json:"at_ns"`
	Count uint64        `json:"count"`
}

// flow names the content of one numbered flow.
type flow struct {
	tag   uint64
	sizes []int
}

func (f flow) body(number uint64) []byte {
	size := f.sizes[number%uint64(len(f.sizes))]
	return pattern()[phase(f.tag, int64(number%period)):][:size-datagramHeader]
}

func (f flow) largest() int { return slices.Max(f.sizes) }

// fill writes a datagram into buf and returns its size.
func (f flow) fill(buf []byte, number uint64) int {
	binary.BigEndian.PutUint64(buf, f.tag)
	binary.BigEndian.PutUint64(buf[8:], number)
	return datagramHeader + copy(buf[datagramHeader:], f.body(number))
}

// flowChecker judges the datagrams of one flow as they arrive.
type flowChecker struct {
	flow
	sender netip.Addr
	result FlowResult
	next   uint64   // one more than the highest number seen
	seen   []uint64 // a bit per number
}

func (c *flowChecker) check(b []byte, from netip.Addr, at time.Duration) {
	r := &c.result
	if len(b) < MinDatagram {
		r.Corrupt++
		return
	}
	if from != c.sender || binary.BigEndian.Uint64(b) != c.tag {
		r.WrongSender++
		return
	}
	number := binary.BigEndian.Uint64(b[8:])
	if number > c.next+maxLeap || !bytes.Equal(b[datagramHeader:], c.body(number)) {
		r.Corrupt++
		return
	}
	word, bit := number/64, uint64(1)<<(number%64)
	for uint64(len(c.seen)) <= word {
		c.seen = append(c.seen, 0)
	}
	if c.seen[word]&bit != 0 {
		r.Duplicates++
		return
	}
	c.seen[word] |= bit
	r.Received++
	r.mark(at)
	if number < c.next {
		r.Reordered++
		if n, tick := len(r.ReorderedAt), at.Truncate(Tick); n == 0 || n < maxGaps && r.ReorderedAt[n-1] != tick {
			r.ReorderedAt = append(r.ReorderedAt, tick)
		}
	}
	if tick := at.Truncate(Tick); number > c.next {
		if n := len(r.LostAt); n == 0 || r.LostAt[n-1].At != tick {
			r.LostAt = append(r.LostAt, Loss{At: tick})
		}
		r.LostAt[len(r.LostAt)-1].Count += number - c.next
	}
	c.next = max(c.next, number+1)
}
