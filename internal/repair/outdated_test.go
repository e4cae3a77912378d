package repair

import (
	"testing"
	"time"
)

func TestOnlyOldRepairsThatWouldSwampALegAreGivenUp(t *testing.T) {
	for silence, want := range map[time.Duration]bool{100 * ms: false, time.Second: true} {
		fast, slow := newLink(), newLink()
		s := fast.stream(1, 200, 60000)
		for range 5 {
			if fast.seq > 0 {
				fast.arrive(0, fast.seq)
			}
			for range 50 {
				fast.send(ms / 10)
			}
		}
		fast.send(silence)
		slow.now = fast.now
		s.Move(&fast.Leg, &slow.Leg, slow.now)
		slow.Window = newLink().Window // as after its first losses
		fast.send(ms)
		if slow.send(ms); s.Ended() != want {
			t.Errorf("after %v of silence, ended is %v", silence, s.Ended())
		}
	}
}
