package e2e

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/report"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

const (
	lastWithoutReports = "e3a2b90a"
	// A host sends a summary after a sync that has had no news.
	summaryPatience = 3*protocol.PollTime + patience
)

func (m *member) pull(from *member, size int64) {
	t := m.fleet.t
	t.Helper()
	m.reach(from)
	pulled := traffic.Pull(t.Context(), m.v4(), netip.AddrPortFrom(from.addr, 2049), 1, size)
	check(t, pulled.Err())
}

// filer adds a host that serves files to the group render.
func (f *managedFleet) filer() *member {
	f.t.Helper()
	m := f.addMachine(lab.HostOptions{Name: "filer"}).join(f.token("--groups", "site-a"))
	m.write("files.yml", "firewall: {inbound: [{proto: tcp, port: 2049, group: render}]}\n")
	server, err := traffic.Serve(m.At(netip.IPv4Unspecified()), 2049, "")
	check(f.t, err)
	f.t.Cleanup(server.Close)
	return m
}

func TestFleetReportCountsOldHostsByTheirPeers(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(lastWithoutReports)
	check(t, err)
	f := newManagedFleet(t, lab.Options{})
	f.authority.Kill()
	f.serve("--metrics", "127.0.0.1:9280")
	filer := f.filer().start()
	old := f.addMachine(lab.HostOptions{Name: "old"}).join(f.token("--groups", "site-c,render")).startProgram(released)
	const size = 8 << 20
	f.add("new", "--groups", "site-b,render").pull(filer, size)
	old.pull(filer, size)

	eventually(t, summaryPatience, func() error {
		time.Sleep(500 * time.Millisecond)
		var r report.Report
		check(t, json.Unmarshal([]byte(f.run("report", "--since", "12h", "--json")), &r))
		for _, to := range []string{"site-b", "site-c"} {
			if !slices.ContainsFunc(r.Pairs, func(p report.Pair) bool {
				return p.From == "site-a" && p.To == to && p.Bytes > size && p.Bytes < size*3/2 && len(p.Limits) > 0
			}) {
				return fmt.Errorf("no transfer to %s is in %q", to, r.PairTable(r.Pairs))
			}
		}
		if len(r.NotReporting) != 1 || r.NotReporting[0].Name != "old" || r.NotReporting[0].State != report.Online || len(r.Bursts) == 0 {
			return fmt.Errorf("not reporting: %+v; bursts: %+v", r.NotReporting, r.Bursts)
		}
		return nil
	})
	page := filepath.Join(f.lab.Dir, "night.html")
	f.run("report", "--html", page)
	html, err := os.ReadFile(page)
	check(t, err)
	for form, text := range map[string]string{"text": f.run("report"), "page": string(html)} {
		if !strings.Contains(text, "Not reporting, and online: old.") || !strings.Contains(text, "site-a to site-c") {
			t.Errorf("the %s is:\n%s", form, text)
		}
	}

	metrics, err := f.machine.Run(t.Context(), "curl", "-sS", "--noproxy", "*", "http://127.0.0.1:9280/metrics")
	check(t, err)
	for _, want := range []string{
		`laneway_fleet_hosts{state="online"} 4`, "laneway_fleet_summaries_hosts 3", `laneway_fleet_requests_total{code="200",request="summary"}`,
		`laneway_fleet_summaries_total{outcome="early"} 0`, `laneway_fleet_authorities{phase="signing"}`,
	} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s:\n%s", want, metrics)
		}
	}
}

func TestHostKeepsQuietUnderAnAuthorityThatTakesNoSummaries(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(lastWithoutReports)
	check(t, err)
	f := newFleetOf(t, released, lab.Options{})
	filer := f.filer().start()
	render := f.addMachine(lab.HostOptions{Name: "render"}).join(f.token("--groups", "render")).startProgram(software(t, ours).Binary)
	render.pull(filer, 1<<20)
	time.Sleep(protocol.PollTime + 2*time.Second)

	logs, err := filepath.Glob(filepath.Join(f.lab.Dir, "*.log*"))
	check(t, err)
	for _, path := range logs {
		if text, _ := os.ReadFile(path); strings.Contains(strings.ToLower(string(text)), "summar") || strings.Contains(string(text), "Not Found") {
			t.Errorf("%s has:\n%s", path, text)
		}
	}
	if s := render.status().Host.Fleet; s.AuthorityError != "" || len(logs) < 4 {
		t.Errorf("with %d logs, the host has %+v", len(logs), s)
	}
	f.run("revoke", "filer")
	render.awaitSerial(f.status().Serial)
}
