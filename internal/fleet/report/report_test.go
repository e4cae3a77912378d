package report_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/html"

	"laneway/internal/fleet/report"
	"laneway/internal/fleet/report/page"
	"laneway/internal/fleet/summary"
)

var pagePath = flag.String("page", "", "where BenchmarkReport saves its last page")

func build(t testing.TB, o report.Options) *report.Report {
	t.Helper()
	r, err := report.Build(o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func pair(t *testing.T, r *report.Report, name string) report.Pair {
	t.Helper()
	i := slices.IndexFunc(r.Pairs, func(p report.Pair) bool { return p.Name() == name })
	if i < 0 {
		t.Fatalf("no pair is %s in %q", name, r.PairTable(r.Pairs))
	}
	return r.Pairs[i]
}

func findings(r *report.Report, check string) (messages []string) {
	for _, f := range r.Findings {
		if f.Check == check {
			messages = append(messages, f.Message)
		}
	}
	return messages
}

// troubled has slow paths, a dead one, and an overloaded host that is the last by far.
func troubled(hosts int, length, work time.Duration) *farm {
	f := newFarm(hosts, length, work/2, work)
	f.slowFrom, f.slowUntil, f.dead = work/8, work/3, work/4
	f.hosts[7].overloaded, f.hosts[7].works = true, work*3/2
	return f
}

func (f *farm) bytesTo(site int) (sum float64) {
	for n := sites + site; n < len(f.hosts); n += sites {
		sum += hostRate * f.hosts[n].works.Seconds()
	}
	return sum
}

func TestReportSaysWhyTheNightRanLate(t *testing.T) {
	f := troubled(60, 3*time.Hour, time.Hour)
	f.hosts[11].silent = true
	r := build(t, f.record(t))
	near := func(what string, got time.Time, want, within time.Duration) {
		t.Helper()
		if off := got.Sub(f.start) - want; off.Abs() > within {
			t.Errorf("%s is at %v, and should be at %v", what, got.Sub(f.start), want)
		}
	}

	slow, dead := pair(t, r, "site-0 to site-1"), pair(t, r, "site-2 to site-0")
	if math.Abs(float64(slow.Bytes)/f.bytesTo(1)-1) > 0.01 || math.Abs(slow.Loss-0.001) > 0.0001 || slow.QueueMillis != 6 || slow.Limits[summary.FullTrunk] < 0.8 {
		t.Errorf("of %.0f bytes: %+v", f.bytesTo(1), slow.Traffic)
	}
	if len(findings(r, "slow_paths")) != 1 || slow.Slow == nil || len(findings(r, "dead_paths")) != 1 || dead.Dead == nil {
		t.Fatalf("the findings are %q", r.Findings)
	}
	near("the first slow path", slow.Slow.From, f.slowFrom, 3*time.Minute)
	near("the last slow path", slow.Slow.Until, f.slowUntil, 3*time.Minute)
	near("the dead path", dead.Dead.From, f.dead, 3*time.Minute)
	if s := slow.Slow; s.Rate != 10e6 || s.UsualRate != 100e6 || s.Share < 0.15 || s.Share > 0.25 || dead.DeadPaths != 40 || dead.Dead.Examples[0].Host != "filer-2" {
		t.Errorf("slow: %+v; dead: %v, %+v", s, dead.DeadPaths, dead.Dead)
	}

	var ends []time.Duration
	for _, h := range f.hosts {
		if !h.silent {
			ends = append(ends, h.works)
		}
	}
	slices.Sort(ends)
	if len(r.Bursts) != 1 || r.Bursts[0].Hosts != len(ends) {
		t.Fatalf("the bursts are %+v", r.Bursts)
	}
	b := r.Bursts[0]
	near("the start", b.Start, 0, time.Second)
	near("half", b.Half, ends[29], time.Second)
	near("90%", b.Ninety, ends[53], time.Second)
	near("the last", b.Last, ends[58], time.Second)
	if tail := findings(r, "long_tail"); len(tail) != 1 || !strings.Contains(tail[0], "render-7: short of CPU") || len(r.Overloaded) != 1 || r.Overloaded[0].Name != "render-7" {
		t.Errorf("the tail is %q, and the overloaded are %+v", tail, r.Overloaded)
	}
	if len(r.NotReporting) != 1 || r.NotReporting[0].Name != "render-11" || r.Reporting != 59 {
		t.Errorf("%d report, and these do not: %+v", r.Reporting, r.NotReporting)
	}
}

func TestCleanNightHasNoFindingsHoweverItIsDivided(t *testing.T) {
	f := newFarm(30, 2*time.Hour, 20*time.Minute, 25*time.Minute)
	f.hosts[0].silent = true // so only its clients tell of what it sent
	o := f.record(t)
	o.Dirs = append(o.Dirs, t.TempDir()) // a copy, which must not count twice
	if err := os.CopyFS(o.Dirs[1], os.DirFS(o.Dirs[0])); err != nil {
		t.Fatal(err)
	}
	for by, name := range map[string]string{"site-*": "site-0 to site-1", "network": "172.16.0.0/16 to 172.17.0.0/16", "*": "filer+site-0 to render+site-1"} {
		o.By = []string{by}
		r := build(t, o)
		if got := pair(t, r, name); math.Abs(float64(got.Bytes)/f.bytesTo(1)-1) > 0.01 || len(r.Findings) != len(findings(r, "not_reporting")) {
			t.Errorf("by %s: %d bytes of %.0f, and the findings %q", by, got.Bytes, f.bytesTo(1), r.Findings)
		}
	}

	o.By, o.Since, o.Until = nil, f.start.Add(5*time.Minute), f.start.Add(15*time.Minute)
	r := build(t, o)
	if got, want := pair(t, r, "site-0 to site-1").Bytes, 9*hostRate*600; math.Abs(float64(got)/want-1) > 0.01 {
		t.Errorf("ten minutes have %d bytes, and should have %.0f", got, want)
	}
	if b := r.Bursts[0]; b.StillBusy != 29 || !b.Half.IsZero() {
		t.Errorf("in the middle of the night: %+v", b)
	}
}

func TestEachNightIsABurst(t *testing.T) {
	f := newFarm(9, 4*time.Hour+5*time.Minute, 10*time.Minute, 20*time.Minute)
	f.day = time.Hour
	bursts := build(t, f.record(t)).Bursts
	if len(bursts) != 4 || !bursts[2].Start.Equal(f.start.Add(2*time.Hour)) || bursts[2].StillBusy != 0 || bursts[3].StillBusy != 9 {
		t.Errorf("from %v, the bursts are %+v", f.start, bursts)
	}
}

func TestReportOfNothing(t *testing.T) {
	now := time.Now()
	r := build(t, report.Options{Dirs: []string{t.TempDir() + "/none"}, Since: now.Add(-time.Hour), Until: now, Now: now})
	text, err := json.Marshal(r)
	if err != nil || bytes.Contains(text, []byte("null")) {
		t.Errorf("%s, %v", text, err)
	}
	if err := page.Write(io.Discard, r); err != nil {
		t.Error(err)
	}
}

func TestPageHasNamesAsTextAndNothingFromOutside(t *testing.T) {
	const markup = `"><img src=//x onerror=alert(1)></svg></style><script>`
	f := troubled(12, 90*time.Minute, 10*time.Minute)
	for n := range f.hosts {
		f.hosts[n].Name += markup + "\u202e"
		f.hosts[n].Groups[0] += strings.ReplaceAll(markup, "/", "")
	}
	f.hosts[11].silent = true
	var out bytes.Buffer
	if err := page.Write(&out, build(t, f.record(t))); err != nil {
		t.Fatal(err)
	}
	root, err := html.Parse(&out)
	if err != nil {
		t.Fatal(err)
	}
	elements, text := map[string]int{}, ""
	for n := range root.Descendants() {
		if n.Type == html.TextNode {
			text += n.Data
		} else {
			elements[n.Data]++
		}
		for _, a := range n.Attr {
			if a.Key == "src" || a.Key == "href" || strings.HasPrefix(a.Key, "on") || strings.Contains(a.Val, "url(") || strings.Contains(a.Val, "ZgotmplZ") {
				t.Errorf("%s has %+v", n.Data, a)
			}
		}
	}
	if elements["script"]+elements["img"]+elements["link"] > 0 || elements["svg"] < 8 || !strings.Contains(text, "render-7"+markup) || !strings.Contains(text, "render-11"+markup+"\ufffd") {
		t.Errorf("the page has %v, and the text:\n%s", elements, text)
	}
}

// BenchmarkReport reads a night of 900 hosts, and a week of 10,000 that are hardly ever idle. That needs 2 GB of disk.
func BenchmarkReport(b *testing.B) {
	const week = 7 * 24 * time.Hour
	for _, c := range []struct {
		hosts        int
		length, work time.Duration
	}{{900, 12 * time.Hour, 6 * time.Hour}, {10_000, week, 47 * time.Hour}} {
		b.Run(fmt.Sprint(c.hosts), func(b *testing.B) {
			o := troubled(c.hosts, c.length, c.work).record(b)
			for _, since := range slices.Compact([]time.Duration{12 * time.Hour, c.length}) {
				o.Since = o.Until.Add(-since)
				b.Run(since.String(), func(b *testing.B) {
					var out bytes.Buffer
					for b.Loop() {
						if out.Reset(); page.Write(&out, build(b, o)) != nil {
							b.Fatal("no page")
						}
					}
					b.ReportMetric(float64(out.Len()), "page-bytes")
					if *pagePath != "" && os.WriteFile(*pagePath, out.Bytes(), 0o644) != nil {
						b.Fatal("cannot save the page")
					}
				})
			}
		})
	}
}
