package store

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestHowLongTheLogIsKept(t *testing.T) {
	s := openForTest(t, filepath.Join(t.TempDir(), "fleet.db"))
	write := func(f func(*Tx) error) { must(0, s.Update(t.Context(), f)) }
	for _, entries := range [][]Entry{slices.Repeat([]Entry{{Action: ActionJoin, Ephemeral: true}}, maxLogRow+1), {{Action: ActionRevoke}}} {
		write(func(tx *Tx) error {
			tx.ActAs("somebody")
			for _, e := range entries {
				tx.Log(e)
			}
			return nil
		})
	}
	_ = s.Update(t.Context(), func(tx *Tx) error {
		tx.ActAs("somebody")
		tx.Log(Entry{Action: ActionRules})
		return errors.New("a change that fails")
	})
	const day = 24 * time.Hour
	forLedger := func(after time.Duration) []Row {
		return must(Read(t.Context(), s, func(tx *Tx) ([]Row, error) { return tx.RowsAfter(0, time.Now().Add(after)) }))
	}
	for after, want := range map[time.Duration]int{2 * day: 3, 29 * day: 1, 31 * day: 0} {
		if got := len(forLedger(after)); got != want {
			t.Errorf("after %v a ledger gets %d rows, want %d", after, got, want)
		}
	}
	rows := forLedger(0)
	for _, c := range []struct {
		after time.Duration
		want  int
	}{{399 * day, maxLogRow + 2}, {431 * day, 0}} {
		write(func(tx *Tx) error {
			must(tx.DropExpired(time.Now().Add(c.after)))
			for _, r := range rows { // from a ledger that has dropped none
				must(0, tx.Merge(r, time.Now().Add(c.after)))
			}
			return nil
		})
		if got := len(must(Read(t.Context(), s, (*Tx).Entries))); got != c.want {
			t.Errorf("after %v the log has %d entries, want %d", c.after, got, c.want)
		}
	}
}
