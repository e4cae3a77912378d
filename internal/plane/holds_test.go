package plane_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"laneway/internal/order"
)

// liveCopies returns the bytes of held datagrams that the heap's profile still counts, once pools have been emptied.
func liveCopies(t *testing.T) (bytes int64) {
	for range 4 { // two empty a pool, and the profile may be two behind
		runtime.GC()
	}
	n, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, n+100)
	n, ok := runtime.MemProfile(records, false)
	if !ok {
		t.Fatal("the profile grew as it was read")
	}
	for _, r := range records[:n] {
		if slices.ContainsFunc(r.Stack(), func(pc uintptr) bool { return strings.HasSuffix(runtime.FuncForPC(pc).Name(), ".holdCopy") }) {
			bytes += r.InUseBytes()
		}
	}
	return bytes
}

func TestHeldDatagramsAreFreedOnceDelivered(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 4096
	w, p := newPair(t, true, withSockets)
	flow := newStream(p.a, p.b)
	flow.send(10)
	backlog := w.take()
	caughtUp := p.b.behind()
	flow.send(order.WindowSize)
	p.atPoolPort(w.take()...)
	waiting := liveCopies(t)
	w.arrive(backlog...)
	caughtUp()
	w.pass(10 * ms)
	flow.expectLost(0)
	if left := liveCopies(t); waiting == 0 || left > waiting/10 {
		t.Errorf("%d sampled bytes are left of %d", left, waiting)
	}
	runtime.KeepAlive(p)
}
