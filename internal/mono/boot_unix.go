//go:build unix

package mono

import (
	"time"

	"golang.org/x/sys/unix" //nolint:depguard // this package is the one that reads the clock
)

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
