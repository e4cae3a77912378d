package e2e

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// oneWayToNebula starts our host and a Nebula that share a relay. Only ours can send straight to the other.
func oneWayToNebula(t *testing.T, version string) (s *site, a, b node) {
	s = newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(ours)
	a, b = s.addBehind(inTheOpen, "ours", ours), s.addBehind(inTheOpen, "nebula", version)
	check(t, s.Cut([]*lab.Host{b.Host}, []*lab.Host{a.Host}))
	return s, a, b
}

// callAndStayInTouch makes a tunnel, and requires that it carries pings for the next 2 s.
func callAndStayInTouch(t *testing.T, from, to node) {
	t.Helper()
	from.reach(to, patience)
	p, err := traffic.Ping(t.Context(), from.v4(), to.Host.Overlay, traffic.PingOptions{Count: 100, Interval: 20 * time.Millisecond})
	if check(t, err); p.Received < p.Sent*9/10 {
		t.Errorf("%d of %d pings were answered", p.Received, p.Sent)
	}
}

// Nebula follows any test that reaches it, and never goes back to a relay. It must still be led off the relay once both ways work.
func TestNebulaStaysOnItsRelayUntilBothDirectionsWork(t *testing.T) {
	forVersions(t, fleetReleases, func(t *testing.T, version string) {
		s, a, b := oneWayToNebula(t, version)
		callAndStayInTouch(t, b, a)
		check(t, s.Heal())
		eventually(t, patience, func() error {
			if b.reach(a, patience); a.peer(b).Base.Remote != b.Host.Endpoint() {
				return errors.New("the tunnel is still relayed")
			}
			return nil
		})
	})
}

// Nebula keeps the source of any direct copy of a message 1, though only the relay can bring its reply.
func TestNebulaThatCannotAnswerDirectlyIsCalledByItsRelay(t *testing.T) {
	forVersions(t, fleetReleases, func(t *testing.T, version string) {
		_, a, b := oneWayToNebula(t, version)
		callAndStayInTouch(t, a, b)
	})
}
