package daemon

import (
	"testing"

	"laneway/internal/api"
	"laneway/internal/fleet/gossip"
)

func TestAnUpgradeFromTheFirstReleaseWithFleetsKeepsTheGateOpenOnlyIfNothingIsLost(t *testing.T) {
	const stored = 5
	for name, c := range map[string]struct {
		was  *api.Fleet
		want gossip.Freshness
	}{
		"confirmed":             {&api.Fleet{Serial: stored, Freshness: api.Confirmed}, gossip.Unconfirmed},
		"ahead of its disk":     {&api.Fleet{Serial: stored + 1, Freshness: api.Confirmed}, gossip.Waiting},
		"it refused the newest": {&api.Fleet{Serial: stored, Freshness: api.Confirmed, UpdateError: "expired"}, gossip.Waiting},
		"unconfirmed":           {&api.Fleet{Serial: stored, Freshness: api.Unconfirmed}, gossip.Waiting},
		"it did not answer":     {new(api.Fleet), gossip.Waiting},
	} {
		if got := freshnessAfter(c.was, stored); got != c.want {
			t.Errorf("%s: the successor has freshness %d", name, got)
		}
	}
}
