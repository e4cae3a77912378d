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
	// Policer drops what exceeds Rate at once, with no queue.
	Policer bool

	Delay  time.Duration // one way
	Jitter time.Duration // a random extra of up to this much, which never reorders

	// These are chances from 0 to 1, drawn for each segment of a super-packet.
	// A reordered packet changes places with the next, if one comes within 1 ms.
	Loss, Reorder, Duplicate float64

	MaxSize   int // larger IP packets vanish, with no ICMP; 0 is no limit
	Blackhole bool
}

// perSegment reports whether super-packets must be cut up to apply p.
func (p Path) perSegment() bool {
	return p.Loss > 0 || p.Reorder > 0 || p.Duplicate > 0 || p.MaxSize > 0
}

func (p Path) needsLine() bool { return p.Delay > 0 || p.Jitter > 0 || p.perSegment() }

func (p Path) validate() error {
	if p.Rate < 0 || p.Queue < 0 || p.Delay < 0 || p.Jitter < 0 || p.MaxSize < 0 {
		return errors.New("a path's rate, times and size limit cannot be negative")
	}
	if min(p.Loss, p.Reorder, p.Duplicate) < 0 || max(p.Loss, p.Reorder, p.Duplicate) > 1 {
		return errors.New("a path's loss, reordering and duplication are chances from 0 to 1")
	}
	return nil
}

// Counters is what one direction of a path has seen, in bytes as Rate counts them.
type Counters struct {
	Packets   uint64 // segments hashed onto the path, dropped or not
	Bytes     uint64 // their size
	Delivered uint64 // bytes that came out of the far end
}
