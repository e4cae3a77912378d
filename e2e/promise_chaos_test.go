package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
)

// Forty seconds are enough for every kind of fault of a path.
func TestPromisesHoldInChaos(t *testing.T) {
	t.Parallel()
	clients, _ := chaos.InstalledClients()
	record, err := chaos.Run(t.Context(), chaos.Options{
		Binary: software(t, ours).Binary, Hosts: 6, Duration: 40 * time.Second, PathRate: 50 * lab.Mbit, Clients: clients,
		Progress: func(at time.Duration, what string) { t.Logf("%5.1fs %s", at.Seconds(), what) },
	})
	check(t, err)
	for _, v := range chaos.Check(record) {
		if !v.Held() {
			t.Errorf("%s (%d %s): %q", v.Promise, v.Checked, v.Unit, v.Violations)
		}
	}
}
