package e2e

import (
	"fmt"
	"io"
	"testing"
	"time"

	"laneway/internal/lab"
)

// The reader catches up during the cut, and TCP does not repeat the update that opens its window.
func TestAShutWindowOpensInTimeAfterAnOutage(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]time.Duration{"a short cut": failoverLimit, "a cut that ends the tunnel": 14 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{}, ours, ours)
			a.reach(b, patience)
			from, to := connectAt(t, a, b, b.Host.Overlay)
			go func() { _, _ = from.Write(make([]byte, 32<<20)) }() // it ends as the connection is closed
			eventually(t, 4*patience, func() error {
				if info := tcpInfo(t, from); time.Duration(info.Rto)*time.Microsecond<<info.Backoff < 2*failoverLimit {
					return fmt.Errorf("the window's probes have backed off %d times", info.Backoff)
				}
				return nil
			})
			check(t, l.Partition(l.Hosts[:1], l.Hosts[1:]))
			check(t, to.SetReadDeadline(time.Now().Add(cut)))
			_, _ = io.Copy(io.Discard, to) // until the deadline
			check(t, l.Heal())
			check(t, to.SetReadDeadline(time.Now().Add(failoverLimit)))
			_, err := to.Read(make([]byte, 1))
			check(t, err)
		})
	}
}
