package store

import (
	"maps"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

func TestTheLaterOfAddingAndDroppingACAWins(t *testing.T) {
	cas, now := []cert.Certificate{pkitest.NewCA("partner").Cert}, time.Now()
	partner := pki.Fingerprint(cas[0])
	var live, backup Trust
	backup.AddForeign(cas, now)
	live.AddForeign(cas, now)
	live.Drop([]string{partner}, now.Add(-time.Hour)) // the clock goes back at each step
	drops := maps.Clone(live.Dropped)
	live.AddForeign(cas, now.Add(-2*time.Hour))
	if live.mergeDrops(drops); !live.Has(partner) || len(live.Dropped) > 0 {
		t.Error("an earlier drop counts")
	}
	if backup.mergeDrops(drops); backup.Has(partner) || !maps.Equal(backup.Dropped, drops) {
		t.Error("a later drop is lost")
	}
}
