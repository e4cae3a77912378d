package mono

import (
	"testing"

	"golang.org/x/sys/unix"
)

// So a process that takes over from another goes on with its clock.
func TestNowIsTheKernelsClock(t *testing.T) {
	kernel := func() Time {
		var ts unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts); err != nil {
			t.Fatal(err)
		}
		return Start + Time(ts.Nano())
	}
	const tolerance = 100_000 // nanoseconds, the resolution of a one-way delay
	if before, now, after := kernel(), Now(), kernel(); now < before-tolerance || now > after+tolerance {
		t.Errorf("Now is %v from the kernel's clock", now.Sub(before))
	}
}
