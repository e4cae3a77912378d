package admit

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// fullGate returns one that has done so many jobs in 100 ms, and has no room.
func fullGate(done int) (*Gate, mono.Time) {
	var started []Job
	g, now := New(1, func(job Job) { started = append(started, job) }, new(bound.Counts)), mono.Start
	for i := range MaxStrangers {
		g.Stranger(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), func() func(mono.Time) { return func(mono.Time) {} })
	}
	for i := range done {
		now = now.Add(100 * time.Millisecond / time.Duration(done))
		started[i]()(now)
	}
	return g, now
}

func TestASlowStartDoesNotBookACrowdForSeconds(t *testing.T) {
	g, now := fullGate(16)
	var last time.Duration
	for caller := range wire.Index(6000) {
		last = g.Book(caller+1, now)
	}
	if last > 2*time.Second {
		t.Errorf("the last of 6,000 callers waits %v", last)
	}
}

func TestEveryCallerOfACrowdIsGivenATimeButAFloodIsNot(t *testing.T) {
	g, now := fullGate(0)
	told := 0
	for caller := wire.Index(1); g.CanBook(now) && told < 1<<20; caller, told = caller+2654435761, told+1 {
		if wait := g.Book(caller, now); wait <= 0 || wait > MaxLater {
			t.Fatalf("caller %d is to wait %v", told, wait)
		}
	}
	if told < 50_000 || told > 2*maxBooked {
		t.Errorf("%d were told at once", told)
	}
}
