package repair

import (
	"testing"

	"laneway/internal/mono"
)

func TestUnfinishedRecordsCountTowardTheBudget(t *testing.T) {
	r := Receiver{Share: Share{Of: new(Budget)}}
	unfinished := append([]byte{0xff, 0xff, 0, 0}, make([]byte, 65000)...)
	kept := 0
	for id := range uint64(256) {
		s, _ := r.Find(StreamID{1, 1 + id}, true, mono.Start)
		b, _ := s.Arrive(0, unfinished, false)
		if _, _, err := s.Next(b); err == nil {
			kept += cap(s.start)
		}
	}
	if uncounted := kept - r.Share.Of.Used(); uncounted > 256*10000 {
		t.Errorf("256 streams keep %d bytes outside the budget", uncounted)
	}
}
