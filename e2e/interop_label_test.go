package e2e

import (
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/wire"
)

// Failover and order toward Nebula rest on this, so it is also shown for the releases that no other test runs.
func TestEveryNebulaEchoesATestsLabel(t *testing.T) {
	forVersions(t, append(binaries.Versions(), "1.7.2", "1.8.2"), func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		m, _ := s.addMock(s.add("n", version, lab.DaemonOptions{}))
		for label := range wire.MaxLabel + 1 {
			m.say(wire.TypeTest, label.Body())
			if got := m.wantTestReply(); got != int(label) {
				t.Errorf("a test with the label %d got a reply of %d bytes", label, got)
			}
		}
	})
}
