package fabric

import (
	"errors"
	"fmt"
	"time"
)

// Rate is in bits a second, counting Ethernet's 14-byte header on every segment.
type Rate float64

// Units of Rate.
const (
	Mbit Rate = 1e6
	Gbit Rate = 1e9
)

func (r Rate) String() string {
	if r < Gbit {
		return fmt.Sprintf("%.4g Mbit/s", float64(r/Mbit))
	}
	return fmt.Sprintf("%.4g Gbit/s", float64(r/Gbit))
}

// bytesIn returns how much passes in d.
func (r Rate) bytesIn(d time.Duration) int { return int(float64(r) / 8 * d.Seconds()) }

// timeFor returns how long some bytes take to pass.
func (r Rate) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8e9 / float64(r))
}

// Direction picks one way along a path, or both.
type Direction int

// Forward runs from a port attached earlier to one attached later.
const (
	Forward Direction = 1 << iota
	Reverse
	Both = Forward | Reverse
)

// Path is the conditions on one direction of one path. The zero Path is perfect.
type Path struct {
	Rate Rate // 0 is unlimited
	// Queue is the longest wait for Rate before packets are dropped; 5 ms if 0.
	Queue time.Duration
	// Policer drops what exceeds Rate at once, with no queue. On a plain link,
	// Queue is then the depth of its bucket.
	Policer bool

	// These need a plain link with a Rate.
	Cross   Rate          // other hosts' mean load, in random bursts that do not back off
	Mark    time.Duration // ECN-capable packets that wait longer are marked; 0 is never
	Classes bool          // packets with any DSCP but 0 have a queue of their own, which is served first

	Delay  time.Duration // one way
	Jitter time.Duration // a random extra of up to this much, which never reorders

	// These are chances from 0 to 1, drawn for each segment of a super-packet.
	// A reordered packet changes places with the next, if one comes within 1 ms.
	Loss, Reorder, Duplicate float64
	// LossRun, if above 1, is the mean number of segments that are lost in a row (Gilbert, 1960). Loss is still their share.
	LossRun float64
	// Late is the chance that a segment is held back for LateBy, while others pass it.
	Late   float64
	LateBy time.Duration

	MaxSize   int // larger IP packets vanish, with no ICMP; 0 is no limit
	Blackhole bool
}

// perSegment reports whether super-packets must be cut up to apply p.
func (p Path) perSegment() bool {
	return p.Loss > 0 || p.Reorder > 0 || p.Duplicate > 0 || p.Late > 0 || p.MaxSize > 0
}

func (p Path) needsLine() bool { return p.Delay > 0 || p.Jitter > 0 || p.perSegment() }

func (p Path) validate(plain bool) error {
	if (p.Cross != 0 || p.Mark != 0 || p.Classes) && (!plain || p.Rate == 0) {
		return errors.New("cross traffic, marks and classes need a plain link with a rate")
	}
	if p.Cross < 0 || p.Cross > p.Rate {
		return errors.New("a path's cross traffic must be from 0 to its rate")
	}
	if p.Rate < 0 || min(p.Queue, p.Delay, p.Jitter, p.Mark, p.LateBy) < 0 || p.MaxSize < 0 {
		return errors.New("a path's rate, times and size limit cannot be negative")
	}
	if min(p.Loss, p.Reorder, p.Duplicate, p.Late) < 0 || max(p.Loss, p.Reorder, p.Duplicate, p.Late) > 1 {
		return errors.New("a path's loss, reordering and duplication are chances from 0 to 1")
	}
	return nil
}

// Counters is what one direction of a path has seen, in bytes as Rate counts them.
type Counters struct {
	Packets   uint64 // segments hashed onto the path, dropped or not
	Bytes     uint64 // their size
	Delivered uint64 // bytes that came out of the far end
	// Control is the part of Bytes in UDP datagrams whose Nebula header is of neither
	// data type: probes, reports and handshakes.
	Control uint64
}
