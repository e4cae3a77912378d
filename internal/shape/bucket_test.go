package shape_test

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/shape"
)

func TestAFloodSoonUsesUpTheRoomThatAPauseHasMade(t *testing.T) {
	var b shape.Bucket
	b.Refill(false, mono.Start)
	usual, now := b.Room(), mono.Start.Add(time.Minute)
	if b.Refill(false, now); b.Room() != b.MostRoom() {
		t.Errorf("after a pause there is room for %d bursts, want %d", b.Room(), b.MostRoom())
	}
	for range 2500 {
		now = now.Add(200 * time.Microsecond)
		b.Refill(true, now)
		b.Spend(b.Burst())
	}
	if b.Room() != usual {
		t.Errorf("after half a second there is room for %d bursts, want %d", b.Room(), usual)
	}
}
