package order_test

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/mono"
)

// What the flow waits for died with its path. The host is behind with some socket, which may hold only other peers' data.
func TestMovedFlowResumesInTimeAtAHostThatIsBehind(t *testing.T) {
	r := newReceiver()
	r.unread = func(now mono.Time) mono.Time { return now.Add(-4 * time.Second) }
	r.offer(data(0, 0, 1, 0, wait))
	r.pass(3 * time.Second)
	var symptom error
	if len(r.got[0]) == 0 {
		symptom = errors.New("the flow is still held after 3 s")
	}
	knownbug.Always(t, "moved-flow-waits-for-any-backlog", symptom)
	r.pass(2 * time.Second)
	r.expect(t, 0, 0)
}
