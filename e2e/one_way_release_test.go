package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Release 0.1.0 follows any test that reaches it, and nothing on the wire tells it from a later one.
func TestFirstReleaseStaysOnItsRelayWhileOneDirectionIsDead(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(ours)
	a, old := s.add("a", ours, lab.DaemonOptions{}), s.add("old", ours, lab.DaemonOptions{Binary: built(t, binaries.Releases()[0])})
	check(t, s.Cut([]*lab.Host{old.Host}, []*lab.Host{a.Host}))
	old.reach(a, patience)
	p, err := traffic.Ping(t.Context(), old.v4(), a.Host.Overlay, traffic.PingOptions{Count: 150, Interval: 20 * time.Millisecond})
	check(t, err)
	var symptom error
	if p.Received < p.Sent*9/10 {
		symptom = fmt.Errorf("%d of %d pings were answered", p.Received, p.Sent)
	}
	knownbug.Sometimes(t, "first-release-on-a-one-way-path", symptom)
}
