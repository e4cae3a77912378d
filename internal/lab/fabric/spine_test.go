package fabric

import (
	"encoding/binary"
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestEitherHopOfASpineCanBeTheBottleneck(t *testing.T) {
	// Hosts 0 and 1 each send 10 frames, to hosts 2 and 3.
	for name, c := range map[string]struct {
		leaves []int
		last   time.Duration
	}{
		"apart":           {[]int{0, 1, 2, 3}, 8 * ms},
		"senders share":   {[]int{0, 0, 1, 2}, 18 * ms},
		"receivers share": {[]int{0, 1, 2, 2}, 18 * ms},
	} {
		l := newLine(Options{Plain: true, Leaves: c.leaves}, 0)
		l.path.Store(&Path{Rate: frameAMillisecond, Queue: 50 * ms})
		for host := range uint16(2) {
			frame := burst(10, 0)
			binary.BigEndian.PutUint16(frame[frameOverhead+14:], host+1)
			binary.BigEndian.PutUint16(frame[frameOverhead+18:], host+3)
			l.admit(frame, mono.Start)
		}
		out, frames := drain(l), 0
		for _, d := range out {
			frames += d.count()
		}
		if last := out[len(out)-1].after; frames != 20 || last != c.last || l.held != 0 {
			t.Errorf("%s: %d frames left, the last after %v, and %d bytes are held", name, frames, last, l.held)
		}
	}
}
