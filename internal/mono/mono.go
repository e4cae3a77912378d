// Package mono is the clock that every timeout is measured on. It never steps,
// and a reading is one word, so it is read once and passed down.
package mono

import (
	"math"
	"time"

	"golang.org/x/sys/unix" //nolint:depguard // this package is the one that reads the clock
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

// boot takes the earliest of a few estimates, since the thread may be preempted between the two readings of one.
func boot() time.Time {
	earliest := time.Now()
	for range 4 {
		var up unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &up) // Linux always has it
		if estimate := time.Now().Add(-time.Duration(up.Nano())); estimate.Before(earliest) {
			earliest = estimate
		}
	}
	return earliest
}

// Now reads the clock. Only drivers call it; state machines are given the time.
func Now() Time { return Start + Time(time.Since(origin)) }

// At returns the Time of a reading of time.Now.
func At(t time.Time) Time { return Start + Time(t.Sub(origin)) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u the time t is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
