package e2e

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// oneWayToFirstRelease starts our host and a 0.1.0 that share a relay. Only ours can send straight to the other.
func oneWayToFirstRelease(t *testing.T) (s *site, a, old node) {
	s = newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(ours)
	a, old = s.add("a", ours, lab.DaemonOptions{}), s.add("old", ours, lab.DaemonOptions{Binary: built(t, binaries.Releases()[0])})
	check(t, s.Cut([]*lab.Host{old.Host}, []*lab.Host{a.Host}))
	return s, a, old
}

// Release 0.1.0 follows any test that reaches it.
func TestFirstReleaseStaysOnItsRelayWhileOneDirectionIsDead(t *testing.T) {
	t.Parallel()
	_, a, old := oneWayToFirstRelease(t)
	old.reach(a, patience)
	p, err := traffic.Ping(t.Context(), old.v4(), a.Host.Overlay, traffic.PingOptions{Count: 150, Interval: 20 * time.Millisecond})
	if check(t, err); p.Received < p.Sent*9/10 {
		t.Errorf("%d of %d pings were answered", p.Received, p.Sent)
	}
}

func TestDistantFirstReleaseIsReachedWhileOneDirectionIsDead(t *testing.T) {
	t.Parallel()
	s, a, old := oneWayToFirstRelease(t)
	check(t, s.SetPaths(lab.Path{Delay: 250 * time.Millisecond}))
	var symptom error
	if !answers(t, a.v4(), old.Host.Overlay, 10*time.Second) {
		symptom = errors.New("no ping was answered in 10 s")
	}
	knownbug.Sometimes(t, "first-release-on-a-one-way-path", symptom)
}
