// Package mono is the clock that every timeout is measured on. It never steps,
// and a reading is one word, so it is read once and passed down.
package mono

import (
	"math"
	"time"
)

// Time is nanoseconds on the monotonic clock. The zero Time is long before any
// reading, so it can stand for "not yet".
type Time int64

const (
	// Start is the earliest reading. Virtual clocks begin here too.
	Start = Time(1000 * time.Hour)
	// Never is the deadline of something with no timer.
	Never = Time(math.MaxInt64)
)

// origin is the zero of the kernel's monotonic clock, so that all processes of a host read the same Time. Peers
// measure one-way delays against our readings, and would take a step at an upgrade for a queue.
var origin = boot()

// Now reads the clock. Only drivers call it; state machines are given the time.
func Now() Time { return Start + Time(time.Since(origin)) }

// At returns the Time of a reading of time.Now.
func At(t time.Time) Time { return Start + Time(t.Sub(origin)) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u the time t is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
