package qos

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

// urgency is for how long after its last chunks an urgent transfer is taken to go on.
const urgency = 500 * time.Millisecond

// Rank is where a transfer stands at one of its hosts.
type Rank struct {
	Class Class
	// Outranked says that the host has an urgent transfer, in that direction.
	Outranked bool
}

// Standing returns the weight of a transfer beside the highest that it is known to compete with, or beside a normal one. It is at most 1.
// A window cannot take from another, so it is the lower class that acts.
func (r Rank) Standing() float64 {
	if r.Outranked && r.Class != Interactive {
		return r.Class.Weight() / Urgent.Weight()
	}
	return min(1, r.Class.Weight())
}

// Direction is what a host sends, or what it receives. Any goroutine may use it.
type Direction struct {
	urgent mono.Instant
	bytes  [Count]atomic.Uint64
}

// Rank returns that of a transfer that is under way.
func (d *Direction) Rank(c Class, now mono.Time) Rank {
	if c == Urgent {
		d.urgent.Touch(now)
	}
	age := d.urgent.Age(now)
	return Rank{c, age >= 0 && age < urgency}
}

// Count adds to the bytes of a class.
func (d *Direction) Count(c Class, bytes int) { d.bytes[c.Served()].Add(uint64(bytes)) }

// Bytes returns what has been counted for each named class.
func (d *Direction) Bytes() (bytes [Count]uint64) {
	for c := range bytes {
		bytes[c] = d.bytes[c].Load()
	}
	return bytes
}
