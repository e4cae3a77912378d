package repair

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestAFullReceiverKeepsItsStreamsAndHasRoomOnceTheyAreSilent(t *testing.T) {
	r := Receiver{Share: Share{Of: new(Budget)}}
	r.Share.Of.used.Store(MaxBytes - 40<<20)
	var err error
	next := StreamID{Rank: 1}
	for err == nil && next.Generation < 100_000 {
		next.Generation++
		_, err = r.Find(next, true, mono.Start)
	}
	if !errors.Is(err, ErrNoRoom) {
		t.Fatalf("stream %d: %v", next.Generation, err)
	}
	for id := (StreamID{1, 1}); id != next; id.Generation++ {
		if _, err := r.Find(id, false, mono.Start); err != nil {
			t.Fatalf("stream %d: %v", id.Generation, err)
		}
	}
	later := mono.Start.Add(time.Minute)
	r.Sweep(later)
	if _, err := r.Find(next, true, later); err != nil || r.Share.used.Load() != reassemblySize {
		t.Errorf("after a sweep, %d bytes are in use: %v", r.Share.used.Load(), err)
	}
}
