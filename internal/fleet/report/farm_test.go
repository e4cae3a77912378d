package report_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/report"
	"laneway/internal/fleet/summary"
)

const (
	sites = 3
	// hostRate is the bytes a second that a render host pulls from each far filer.
	hostRate = 3e6
	packet   = 1400
)

// farm makes up the summaries of some nights, and passes them through a real archive as often as that allows.
// Host n is in site n%sites, and the first of each site is its filer.
type farm struct {
	hosts []farmHost
	// Each night's transfers begin at a multiple of day after start, which is an hour after the first summary.
	start time.Time
	day   time.Duration
	// From site-0 to site-1 a quarter of the paths are slow from slowFrom to slowUntil, and from site-2 to site-0 one dies at dead.
	slowFrom, slowUntil, dead time.Duration
}

type farmHost struct {
	archive.Host
	works      time.Duration // in each night
	overloaded bool
	silent     bool
	// It has told of the time until told, and may again at next.
	told, next time.Time
	ongoing    bool
}

// newFarm draws one whose hosts work for between least and most, and whose summaries end now.
func newFarm(hosts int, length, least, most time.Duration) *farm {
	f := &farm{start: time.Now().Add(time.Hour - length).Truncate(time.Minute), day: 24 * time.Hour}
	random := rand.New(rand.NewPCG(1, uint64(hosts)))
	for n := range hosts {
		h := farmHost{works: least + time.Duration(random.Int64N(int64(most-least)+1))}
		h.Name, h.Groups = fmt.Sprint("render-", n), []string{fmt.Sprint("site-", n%sites), "render"}
		if n < sites {
			h.Name, h.Groups[1] = fmt.Sprint("filer-", n), "filer"
		}
		h.Addr, h.Underlay = netip.AddrFrom4([4]byte{10, 76, byte(n >> 8), byte(n)}), netip.AddrFrom4([4]byte{172, byte(16 + n%sites), byte(n >> 8), byte(n)})
		f.hosts = append(f.hosts, h)
	}
	return f
}

// overlap returns the part of a time that lies between two offsets into its night.
func (f *farm) overlap(from, to time.Time, begins, ends time.Duration) (first time.Time, length time.Duration) {
	night := f.start.Add(to.Sub(f.start).Truncate(f.day))
	first = night.Add(max(begins, from.Sub(night)))
	return first, max(0, night.Add(min(ends, to.Sub(night))).Sub(first))
}

// pulled is one host's traffic from a far site, as either end tells of it.
func (f *farm) pulled(h *farmHost, site, filer int, from, to time.Time) summary.Row {
	_, busy := f.overlap(from, to, 0, h.works)
	row := summary.Row{Bytes: uint64(hostRate * busy.Seconds())}
	row.Packets, row.Lost = row.Bytes/packet, row.Bytes/packet*9/8/1000 // one in 1,000, with the acknowledgements
	row.Limits[summary.FullTrunk], row.Paths.Timed = busy, uint64(busy/time.Second)
	if h.overloaded {
		row.Limits = [summary.NumLimits]time.Duration{summary.ReceiverCPU: busy}
	}
	if _, slow := f.overlap(from, to, f.slowFrom, min(f.slowUntil, h.works)); filer == 0 && site == 1 && slow > 0 {
		row.Paths.Slow, row.Paths.SlowRate, row.Paths.UsualRate, row.Paths.SlowPath = uint64(slow/time.Second/4), 1.25e6, 12.5e6, "172.16.0.0:50123->:4242"
	}
	if filer == 1 && site == 2 { // a shaper's bucket makes these seem slow at times
		row.Paths.Slow, row.Paths.Recovered = row.Paths.Timed/2, row.Paths.Timed/3
	}
	return row
}

func (f *farm) summarise(n int, to time.Time) (s summary.Summary, end time.Time) {
	h := &f.hosts[n]
	first, busy := f.overlap(h.told, to, 0, h.works)
	if busy == 0 {
		return s, to
	}
	s, end = summary.Summary{Span: busy, Busy: busy}, first.Add(busy)
	s.Ongoing = end.Equal(to)
	if h.overloaded {
		s.ShortOfCPU, s.Lag = busy, 300*time.Millisecond
	}
	for far := range sites {
		if far == n%sites {
			continue
		}
		row := f.served(n, far, h.told, to)
		if n >= sites {
			row = f.pulled(h, n%sites, far, h.told, to)
			row.Peer = f.hosts[far].Addr
		}
		s.Rows = append(s.Rows, row, summary.Row{Peer: row.Peer, Outbound: !row.Outbound, Bytes: row.Packets * 10, Packets: row.Packets / 8})
	}
	return s, end
}

// served is what a filer has sent to a site, or nothing for another host.
func (f *farm) served(filer, site int, from, to time.Time) (sum summary.Row) {
	if filer >= sites {
		return sum
	}
	sum = summary.Row{Peer: f.hosts[sites+site].Addr, Outbound: true, Queue: 6 * time.Millisecond}
	for n := sites + site; n < len(f.hosts); n += sites {
		row := f.pulled(&f.hosts[n], site, filer, from, to)
		sum.Bytes, sum.Packets, sum.Lost = sum.Bytes+row.Bytes, sum.Packets+row.Packets, sum.Lost+row.Lost
		for limit, held := range row.Limits {
			sum.Limits[limit] += held
		}
	}
	if _, dying := f.overlap(from, to, f.dead, f.dead+time.Second); f.dead > 0 && filer == 2 && site == 0 && dying > 0 {
		sum.Paths.Dead, sum.Paths.DeadPath = 40, ":50999->172.16.0.3:4242"
	}
	return sum
}

// record returns the options for a report of it all.
func (f *farm) record(t testing.TB) report.Options {
	o := report.Options{Dirs: []string{filepath.Join(t.TempDir(), archive.Folder)}, Since: f.start.Add(-time.Hour), Now: time.Now()}
	o.Until = o.Now
	for n := range f.hosts {
		h := &f.hosts[n]
		o.Members, h.told = append(o.Members, report.Member{Host: h.Host, State: report.Online}), o.Since
		for filer := range sites {
			if n >= sites && filer != n%sites {
				f.hosts[filer].works = max(f.hosts[filer].works, h.works)
			}
		}
	}
	w := archive.NewWriter(o.Dirs[0], slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { w.Run(ctx); close(stopped) }()
	var added uint64
	for now := o.Since; now.Before(o.Now); now = now.Add(30 * time.Second) {
		for n := range f.hosts {
			if f.tell(t, w, n, now) {
				added++
			}
		}
		for stats := w.Stats(); added-stats.Kept > 4000 && stats.Dropped+stats.Early == 0; stats = w.Stats() {
			time.Sleep(time.Millisecond)
		}
	}
	stop()
	<-stopped
	if stats := w.Stats(); stats.Kept != added {
		t.Fatalf("of %d summaries: %+v", added, stats)
	}
	t.Logf("%+v", w.Stats())
	return o
}

func (f *farm) tell(t testing.TB, w *archive.Writer, n int, now time.Time) bool {
	h := &f.hosts[n]
	if h.silent || now.Before(h.next) {
		return false
	}
	s, end := f.summarise(n, now)
	if s.Busy == 0 && !h.ongoing && !h.next.IsZero() && now.Sub(h.told) < summary.Heartbeat {
		return false
	}
	wait, err := w.Add(h.Host, protocol.Summary{Body: s.Append(nil), Age: now.Sub(end)}, now)
	if err != nil {
		t.Fatal(err)
	}
	h.told, h.next, h.ongoing = now, now.Add(wait), s.Ongoing
	return true
}
