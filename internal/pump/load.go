package pump

import "time"

const (
	// A load is scattered if its calls to the device average under shortCall bytes.
	shortCall = 512
	// callTime is what one of its packets takes on a slow machine.
	callTime = 10 * time.Microsecond
)

// load is what a batch or a round has carried.
type load struct{ bytes, deviceCalls int }

func (l *load) add(more load) {
	l.bytes, l.deviceCalls = l.bytes+more.bytes, l.deviceCalls+more.deviceCalls
}

// scattered reports whether l is small packets that could not be joined, as those of many light flows are.
func (l *load) scattered() bool { return l.bytes < l.deviceCalls*shortCall }

// allowedTime is how much of a round does not count toward a stall. Hundreds of scattered packets take as long as one.
func (l *load) allowedTime() time.Duration {
	if !l.scattered() {
		return 0
	}
	return time.Duration(l.deviceCalls) * callTime
}
