package archive

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/summary"
)

func hostNumber(n int) Host {
	return Host{
		Name: fmt.Sprint("render-", n), Addr: netip.AddrFrom4([4]byte{10, 76, byte(n >> 8), byte(n)}), Groups: []string{"site-a", "render"},
		Underlay: netip.MustParseAddr("192.0.2.1"),
	}
}

// padded returns a summary of about a size.
func padded(size int) []byte { return summary.AppendBytes(nil, 99, make([]byte, size-4)) }

// running calls test with a Writer on a virtual clock.
func running(t *testing.T, maxBytes int64, test func(t *testing.T, w *Writer)) {
	dir := filepath.Join(t.TempDir(), Folder)
	synctest.Test(t, func(t *testing.T) {
		w := NewWriter(dir, slog.New(slog.DiscardHandler))
		w.maxBytes = maxBytes
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go w.Run(ctx)
		test(t, w)
	})
}

func add(t *testing.T, w *Writer, host int, body []byte) {
	t.Helper()
	if _, err := w.Add(hostNumber(host), protocol.Summary{Body: body}, time.Now()); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
}

// names returns whose each entry is.
func names(t *testing.T, dir string) (all []string) {
	t.Helper()
	for f, err := range Files([]string{dir}, time.Time{}, time.Now()) {
		if err != nil {
			t.Fatal(err)
		}
		for e := range f.Entries {
			all = append(all, f.Hosts[e.Host].Name)
		}
	}
	return all
}

func TestHostGetsNoMoreThanItsShareHoweverItAsks(t *testing.T) {
	const hosts = 10_000
	for _, size := range []int{0, 120, summary.MaxSize} {
		q, began := quota{accounts: map[netip.Addr]*account{}}, time.Now()
		for n := range hosts {
			h := hostNumber(n)
			q.charge(&h, 0, 0, began)
		}
		kept, greedy := 0, hostNumber(0)
		for now := began; now.Sub(began) < Retention; now = now.Add(time.Second) {
			if _, ok := q.charge(&greedy, 0, size, now); ok {
				kept += size + entryCost
			}
		}
		if share := float64(kept) / (MaxBytes / hosts); share < 0.9 || share > 1.1 {
			t.Errorf("summaries of %d bytes take %.2f times a host's share", size, share)
		}
	}
}

func TestSummariesAfterAQuietSpellAreShort(t *testing.T) {
	q, h, now := quota{accounts: map[netip.Addr]*account{}}, hostNumber(0), time.Now()
	var waits []time.Duration
	for range 50 {
		wait, ok := q.charge(&h, 0, 200, now)
		if !ok {
			t.Fatalf("a host that has waited %v is refused", waits)
		}
		waits, now = append(waits, wait), now.Add(wait)
	}
	if waits[0] > waits[49]/4 {
		t.Errorf("the waits are %v", waits)
	}
}

func TestSummaryThatIsSentAgainCountsOnce(t *testing.T) {
	q, h, now := quota{accounts: map[netip.Addr]*account{}}, hostNumber(0), time.Now()
	for i, id := range []uint64{7, 7, 8} {
		if _, ok := q.charge(&h, id, 0, now.Add(time.Duration(i)*time.Minute)); ok != (i != 1) {
			t.Errorf("summary %d is kept: %v", i, ok)
		}
	}
}

func TestBadSummariesAreRefused(t *testing.T) {
	w := NewWriter(t.TempDir(), slog.New(slog.DiscardHandler))
	for name, c := range map[string]struct {
		body []byte
		age  time.Duration
	}{
		"malformed": {body: []byte{0xff}}, "large": {body: padded(summary.MaxSize + 1)}, "future": {age: -time.Hour}, "old": {age: 1<<63 - 1},
		"long": {body: (&summary.Summary{Span: 2 * summary.MaxAge}).Append(nil)},
	} {
		if _, err := w.Add(hostNumber(0), protocol.Summary{Body: c.body, Age: c.age}, time.Now()); err == nil || len(w.queue) > 0 {
			t.Errorf("%s: it is taken", name)
		}
	}
}

func TestWeekIsKeptAndNoMore(t *testing.T) {
	running(t, MaxBytes, func(t *testing.T, w *Writer) {
		for day := range 9 {
			add(t, w, day, nil)
			time.Sleep(24 * time.Hour)
		}
		if got := names(t, w.dir); len(got) != 7 || got[0] != "render-2" {
			t.Errorf("it has %q", got)
		}
	})
}

func TestOldestGoWhenTheArchiveIsFull(t *testing.T) {
	const room = 100_000
	running(t, tidyBytes+room, func(t *testing.T, w *Writer) {
		for host := range 200 {
			add(t, w, host, padded(2000))
			time.Sleep(10 * time.Minute)
		}
		if got, size := names(t, w.dir), w.Stats().Bytes; size > room || len(got) < 40 || got[len(got)-1] != "render-199" {
			t.Errorf("it has %d bytes, of %q", size, got)
		}
	})
}

func TestKeepingGoesOnOnceTheFolderIsDeletedOrBlocked(t *testing.T) {
	running(t, MaxBytes, func(t *testing.T, w *Writer) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(tidyGap + time.Second)
		}
		add(t, w, 1, nil)
		must(os.RemoveAll(w.dir))
		must(os.WriteFile(w.dir, nil, 0o600))
		add(t, w, 2, nil)
		must(os.Remove(w.dir))
		add(t, w, 3, nil)
		if got, stats := names(t, w.dir), w.Stats(); !reflect.DeepEqual(got, []string{"render-3"}) || stats.Dropped != 1 {
			t.Errorf("it has %q, with %+v", got, stats)
		}
	})
}

func written(t *testing.T) (data []byte, first time.Time) {
	running(t, MaxBytes, func(t *testing.T, w *Writer) {
		time.Sleep(90 * time.Second)
		first = time.Now()
		for host := range 3 {
			add(t, w, host, padded(20))
		}
		files, err := list(w.dir)
		if err == nil {
			data, err = os.ReadFile(files[0].path)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	return data, first
}

func TestFileThatIsCutShortGivesWhatIsWhole(t *testing.T) {
	data, at := written(t)
	most := 0
	for size := range len(data) + 1 {
		f, n := parseFile(at.Truncate(time.Hour), data[:size]), 0
		for e := range f.Entries {
			if !reflect.DeepEqual(f.Hosts[e.Host], hostNumber(n)) || !e.End.Equal(at) || len(e.Body) != len(padded(20)) {
				t.Fatalf("%d bytes give %+v, of %+v", size, e, f.Hosts)
			}
			n++
		}
		if n < most {
			t.Fatalf("%d bytes give %d entries, and fewer gave %d", size, n, most)
		}
		most = n
	}
	if most != 3 {
		t.Errorf("the whole has %d entries", most)
	}
}

func FuzzFile(f *testing.F) {
	h := hostNumber(1)
	f.Add(summary.AppendBytes(summary.AppendBytes(nil, hostField, h.append(nil)), entryField, summary.AppendNumber(nil, indexField, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		file := parseFile(time.Unix(0, 0), data)
		for e := range file.Entries {
			if e.Host < 0 || e.Host >= len(file.Hosts) {
				t.Errorf("an entry is of host %d, of %d", e.Host, len(file.Hosts))
			}
		}
	})
}
