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
