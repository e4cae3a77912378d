package agent

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/protocol"
	"laneway/internal/statedir"
)

func TestALedgerDropsOnlyWhatTheAuthorityHasForgotten(t *testing.T) {
	now := time.Now().Unix()
	records := []protocol.Record{{ID: "a", Until: now - 200}, {ID: "b", Until: now - 100}, {ID: "c", Until: now + 1000}, {ID: "d"}}
	for i := range records {
		records[i].Sealed = []byte("sealed")
	}
	for forgotten, want := range map[*int64][]string{new(now - 200): {"b", "c", "d"}, new(now + 2000): {"c", "d"}, nil: {"c", "d"}} {
		w := witness{dir: statedir.Dir(t.TempDir()), trouble: func(error) {}}
		if err := w.open(t.Context()); err != nil {
			t.Fatal(err)
		}
		w.add(t.Context(), &protocol.Update{Records: records, Forgotten: forgotten})
		var kept []string
		err := w.ledger.HandBack(t.Context(), func(page []protocol.Record) error {
			for _, r := range page {
				kept = append(kept, r.ID)
			}
			return nil
		})
		if w.close(); err != nil || !slices.Equal(kept, want) {
			t.Errorf("it keeps %q, and should keep %q: %v", kept, want, err)
		}
	}
}
