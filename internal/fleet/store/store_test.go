package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"laneway/internal/fleet/policy/policytest"
	pgserver "laneway/internal/lab/postgres"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openForTest(t *testing.T, location string) *Store {
	t.Helper()
	s, err := Open(t.Context(), location)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// crowd has some writers take turns until the test ends, each for as long as a join takes.
func crowd(t *testing.T, s *Store) {
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for range 4 {
		writers.Go(func() {
			for t.Context().Err() == nil {
				_ = s.Update(t.Context(), func(tx *Tx) error { time.Sleep(20 * time.Millisecond); tx.advance(); return nil })
			}
		})
	}
}

func TestPostgresAsOthersSetItUp(t *testing.T) {
	t.Parallel()
	server := pgserver.ForTest(t)
	database := func(setting string) string {
		url := must(server.NewDatabase())
		return must(url, pgserver.Exec(url, `DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET `+setting+`', current_database()); END $$`))
	}

	t.Run("writers take turns at any default isolation", func(t *testing.T) {
		url := database("default_transaction_isolation = serializable")
		crowd(t, openForTest(t, url))
		s := openForTest(t, url)
		for range 10 {
			if err := s.Update(t.Context(), func(tx *Tx) error { tx.advance(); return nil }); err != nil {
				t.Fatal(err)
			}
		}
	})
	t.Run("a commit waits for the disk", func(t *testing.T) {
		s := openForTest(t, database("synchronous_commit = off"))
		if got := writersSetting(t, s, "synchronous_commit"); got != "on" {
			t.Errorf("synchronous_commit is %s", got)
		}
	})
	t.Run("a server that cannot write is passed over", func(t *testing.T) {
		if _, err := Open(t.Context(), database("default_transaction_read_only = on")); !strings.Contains(fmt.Sprint(err), "failed to connect") {
			t.Errorf("got %v", err)
		}
	})
	t.Run("a silent server leaves time for the next", func(t *testing.T) {
		silent := must(net.Listen("tcp", "127.0.0.1:0"))
		defer silent.Close()
		url := strings.Replace(must(server.NewDatabase()), "host=", fmt.Sprintf("port=%d,5432&host=127.0.0.1,", silent.Addr().(*net.TCPAddr).Port), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // as an authority allows
		defer cancel()
		s, err := Open(ctx, url)
		if err != nil {
			t.Fatal(err)
		}
		s.Close()
	})
	t.Run("a commit that fails may have been made", func(t *testing.T) {
		url := must(server.NewDatabase())
		err := openForTest(t, url).Update(t.Context(), func(tx *Tx) error {
			return pgserver.Exec(url, fmt.Sprintf("SELECT pg_terminate_backend(%d, 10000)", must(one[int](tx, "SELECT pg_backend_pid()"))))
		})
		if !strings.Contains(fmt.Sprint(err), "may or may not have been made") {
			t.Errorf("got %v", err)
		}
	})
	t.Run("an authority whose clock is slow counts as running", func(t *testing.T) {
		s := openForTest(t, must(server.NewDatabase()))
		err := s.Update(t.Context(), func(tx *Tx) error {
			tx.skew = new(time.Minute)
			return tx.PutAuthority(Authority{Seen: time.Now().Add(-time.Minute)})
		})
		if err != nil || !must(Read(t.Context(), s, (*Tx).Authorities))[0].Running(time.Now()) {
			t.Errorf("it does not: %v", err)
		}
	})
}

func TestOpeningWaitsForNoWriter(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "fleet.db")
	if err := openForTest(t, path).Update(t.Context(), func(*Tx) error {
		s, err := Open(t.Context(), path)
		if err != nil {
			return err
		}
		return s.Close()
	}); err != nil {
		t.Error(err)
	}
}

func TestACrowdOfWritersStarvesNoCommand(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "fleet.db")
	authority, command := openForTest(t, path), openForTest(t, path)
	crowd(t, authority)
	for range 8 {
		time.Sleep(200 * time.Millisecond)
		if err := command.Update(t.Context(), func(tx *Tx) error { tx.advance(); return nil }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTwoHistoriesShareNoNumberWhileTheClockIsBehind(t *testing.T) {
	t.Parallel()
	s, errUndo := openForTest(t, filepath.Join(t.TempDir(), "fleet.db")), errors.New("undo")
	future, numbers := time.Now().Add(time.Hour).UnixMicro(), map[int64]bool{}
	for range 5 {
		_ = s.Update(t.Context(), func(tx *Tx) error {
			tx.head = future
			tx.advance()
			numbers[tx.Head()] = true
			return errUndo
		})
	}
	if len(numbers) == 1 {
		t.Error("each history gives its next change the same number")
	}
}

func TestWhoseCopyConfirmsAChange(t *testing.T) {
	for name, c := range map[string]struct {
		ledgers []Ledger
		want    int64
	}{
		"the only one, wherever it is":       {[]Ledger{{Stored: 9, BesideDatabase: true}}, 9},
		"any one elsewhere":                  {[]Ledger{{Stored: 5}, {Stored: 9}}, 9},
		"not one beside the database":        {[]Ledger{{Stored: 9, BesideDatabase: true}, {Stored: 5}}, 5},
		"not one that no other tells of":     {[]Ledger{{Since: 1, Stored: 5}, {Since: 6, Stored: 9}}, 5},
		"not one known only to a local one":  {[]Ledger{{Since: 1, Stored: 9, BesideDatabase: true}, {Since: 4, Stored: 5}, {Since: 6, Stored: 9}}, 5},
		"one that is told of at second hand": {[]Ledger{{Since: 1, Stored: 5, BesideDatabase: true}, {Since: 4, Stored: 7}, {Since: 6, Stored: 9}}, 9},
	} {
		var keepers Keepers
		for _, l := range c.ledgers {
			keepers = append(keepers, Keeper{Ledger: l})
		}
		if got := keepers.storedByOne(); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestNoMergeTakesACABack(t *testing.T) {
	cas := func(text string) (all []CA) {
		for field := range strings.FieldsSeq(text) {
			name, state, _ := strings.Cut(field, ":")
			all = append(all, CA{Fingerprint: name, State: CAState(state)})
		}
		return all
	}
	for _, c := range []struct{ ours, theirs, want string }{
		{"a:retired b:signing", "a:signing b:next", "a:retired b:signing"},
		{"a:signing b:next", "a:former b:signing", "a:former b:signing"},
		{"a:signing", "a:retired b:next", "a:retired b:signing"},
		{"a:former b:signing", "a:former c:signing", "a:former b:former c:signing"},
		{"a:signing", "a:signing x:foreign", "a:signing"},
	} {
		trust := Trust{CAs: cas(c.ours)}
		if trust.mergeCAs(cas(c.theirs)); fmt.Sprint(trust.CAs) != fmt.Sprint(cas(c.want)) {
			t.Errorf("%s and %s make %v", c.ours, c.theirs, trust.CAs)
		}
	}
}

func TestWhatAFastClockWroteGivesWay(t *testing.T) {
	t.Parallel()
	s, ahead := openForTest(t, filepath.Join(t.TempDir(), "fleet.db")), time.Now().Add(time.Hour)
	err := s.Update(t.Context(), func(tx *Tx) error {
		return errors.Join(tx.exec(`INSERT INTO hosts VALUES ('a', 1, 0, '{}')`), tx.PutAuthority(Authority{ID: "killed", Seen: ahead}),
			tx.PutReport(&Report{Host: "a", Authority: "killed", Seen: ahead, Serial: 1}),
			tx.PutReport(&Report{Host: "a", Authority: "next", Seen: time.Now(), Serial: 2}))
	})
	reports := must(Read(t.Context(), must(s, err), func(tx *Tx) (map[string]*Report, error) { return tx.Reports(time.Now()) }))
	if running := must(Read(t.Context(), s, (*Tx).Authorities))[0].Running(time.Now()); running || reports["a"].Serial != 2 {
		t.Errorf("the authority counts as running: %t, and the report is %+v", running, reports["a"])
	}
}

// An authority reads the blocklist in every write, while the other writers wait.
func TestALargeBlocklistIsDecodedOncePerChange(t *testing.T) {
	s, list := openForTest(t, filepath.Join(t.TempDir(), "fleet.db")), policytest.New().Policy(1, 10_000).Blocklist
	blocklist := func() []string {
		return must(Read(t.Context(), s, func(tx *Tx) ([]string, error) { return tx.Blocklist(time.Now()) }))
	}
	block := func(entries []string, outcome error) {
		err := s.Update(t.Context(), func(tx *Tx) error {
			if err := tx.Block(entries); err != nil {
				return err
			}
			must(tx.Blocklist(time.Now()))
			return outcome
		})
		if !errors.Is(err, outcome) {
			t.Fatal(err)
		}
	}
	block(list[1:], nil)
	if allocations := testing.AllocsPerRun(3, func() { blocklist() }); allocations > float64(len(list)/10) {
		t.Errorf("a read of %d entries allocates %v times", len(list), allocations)
	}
	if block(list[:1], errors.New("rolled back")); !slices.Equal(blocklist(), list[1:]) {
		t.Error("a change that was rolled back is read")
	}
	if block(list[:1], nil); !slices.Equal(blocklist(), list) {
		t.Error("a change is not read")
	}
}

// An export, or a join that is run again, waits for its row's change to be confirmed.
func TestARowThatIsMonthsOldHasNotBeenRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openForTest(t, filepath.Join(t.TempDir(), "fleet.db"))
		h, _ := member()
		must(0, s.Update(t.Context(), func(tx *Tx) error { return errors.Join(tx.PutHost(h), tx.SetStoppedFor("a later change")) }))
		time.Sleep(2 * changeMemory)
		must(0, s.Update(t.Context(), func(tx *Tx) error { _, err := tx.DropExpired(time.Now()); return err }))
		if !must(Read(t.Context(), s, func(tx *Tx) (bool, error) { return tx.Includes(must(tx.HostSeq(h.ID))) })) {
			t.Error("the database does not include it")
		}
	})
}
