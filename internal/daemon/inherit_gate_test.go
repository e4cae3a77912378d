package daemon

import (
	"testing"

	"laneway/internal/handover"
	"laneway/internal/knownbug"
	"laneway/internal/pki"
)

// 0.2.0's setup says nothing of its fleet.
func TestAnUpgradeFromTheFirstReleaseWithFleetsKeepsTheGateOpen(t *testing.T) {
	m, err := inheritMemory(new(handover.Setup))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "upgrade-shuts-a-confirmed-host", m.gate.Admit(new(pki.Peer)))
}
