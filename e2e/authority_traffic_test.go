package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const siteCapBits = 16e6

func newOpenFleet(t *testing.T) *managedFleet {
	f := newManagedFleet(t, lab.Options{})
	f.editRules("inbound: []", "inbound: [{proto: any, port: any, host: any}]")
	return f
}

// setTrunk publishes the shared rules with one cap.
func (f *managedFleet) setTrunk(fields string) (string, error) {
	f.t.Helper()
	path := filepath.Join(f.lab.Dir, "rules.yml")
	check(f.t, os.WriteFile(path, []byte(strings.Replace(f.run("policy"), "\ntrunks:", "\ntrunks:\n  - {"+fields+"}", 1)), 0o600))
	return f.try("policy", path)
}

// uploadTogether returns each member's result.
func uploadTogether(t *testing.T, to *member, span time.Duration, from ...*member) []*traffic.BulkResult {
	results := make([]*traffic.BulkResult, len(from))
	var all sync.WaitGroup
	for i, m := range from {
		all.Go(func() {
			r, err := traffic.Bulk(t.Context(), m.v4(), to.v4(), traffic.BulkOptions{Duration: span, Congestion: "cubic"})
			if results[i] = r; err != nil || r.Err() != nil {
				t.Errorf("from %s: %v, %+v", m.Name, err, r)
			}
		})
	}
	if all.Wait(); t.Failed() {
		t.FailNow()
	}
	return results
}

// awaitCap waits until good holds of the one cap in a member's status.
func (m *member) awaitCap(what string, good func(api.SiteCap) bool) {
	m.fleet.t.Helper()
	eventually(m.fleet.t, patience, func() error {
		if caps := m.status().SiteCaps; len(caps) != 1 || !good(caps[0]) {
			return fmt.Errorf("%s has %+v, and not %s", m.Name, caps, what)
		}
		return nil
	})
}

func TestASitesHostsShareOneCapAsItsLighthousesAreKilled(t *testing.T) {
	t.Parallel()
	f := newOpenFleet(t)
	south, filer := f.add("south"), f.add("filer", "--groups", "b")
	f.editRules("lighthouses:\n", fmt.Sprintf("lighthouses:\n  south: %s\n", south.Endpoint()))
	south.daemon.Kill()
	south.start()
	hosts := []*member{f.add("a1", "--groups", "a"), f.add("a2", "--groups", "a"), f.add("a3", "--groups", "a"), f.add("a4", "--groups", "a")}

	before := f.status().Serial
	_, err := f.setTrunk("from: a, to: b, rate: 2 MB/s")
	if wantAll(t, fmt.Sprint(err), "rules.yml:", "trunks[0].rate: expected a rate in bits"); f.status().Serial != before {
		t.Error("the mistake has changed the policy")
	}
	_, err = f.setTrunk("from: a, to: b, rate: 16 Mbit/s")
	check(t, err)
	for _, h := range hosts {
		h.awaitCap("two lighthouses", func(c api.SiteCap) bool { return c.Hosts == 4 && c.Lighthouses == 2 && len(c.Silent) == 0 })
		h.reach(filer)
	}

	// The transfers outlast the steps below on an idle machine, and are started again on a busy one.
	ended, sums := make(chan struct{}), make(chan float64, 1)
	go func() {
		var most float64
		defer func() { sums <- most }()
		for {
			r, err := traffic.Bulk(t.Context(), hosts[0].v4(), filer.v4(), traffic.BulkOptions{Duration: 5 * time.Second, Streams: 2, Congestion: "cubic"})
			if err != nil || r.Err() != nil {
				t.Errorf("%v, %+v", err, r)
				return
			}
			most = max(most, r.Gbit*1e9)
			select {
			case <-ended:
				return
			default:
			}
		}
	}()
	hosts[0].awaitCap("most of it", func(c api.SiteCap) bool { return c.Allowed > 0.9*siteCapBits })
	f.lighthouse.daemon.Kill()
	hosts[0].awaitCap("most of it from one lighthouse", func(c api.SiteCap) bool { return len(c.Silent) == 1 && c.Allowed > 0.9*siteCapBits })
	south.daemon.Kill()
	hosts[0].awaitCap("its own share", func(c api.SiteCap) bool { return len(c.Silent) == 2 && c.Allowed == siteCapBits/4 })
	close(ended)
	most := <-sums

	var together float64
	for _, r := range uploadTogether(t, filer, 3*time.Second, hosts...) {
		together += r.Gbit * 1e9
	}
	t.Logf("one got %.1f Mbit/s at the most, and all %.1f", most/1e6, together/1e6)
	if max(most, together) > 1.05*siteCapBits {
		t.Errorf("one got %.0f bit/s, and all together %.0f", most, together)
	}
}

func TestABoostAndTheSharedRulesGiveClasses(t *testing.T) {
	t.Parallel()
	f := newOpenFleet(t)
	filer, render := f.add("filer"), f.add("render", "--groups", "render")
	if said, ok := f.setSettings("{traffic: {classes: [{group: render, class: bulk}]}}"); !ok {
		t.Fatal(said)
	}
	render.reach(filer)
	awaitClass := func(class string) {
		t.Helper()
		eventually(t, patience, func() error {
			for _, p := range filer.status().Peers {
				if p.Name == "render" && p.Class == class {
					return nil
				}
			}
			return fmt.Errorf("render is not %s", class)
		})
	}
	received := func(class string) uint64 {
		converse(t, render.v4(), filer.v4())
		for _, c := range filer.status().Classes {
			if c.Name == class {
				return c.RxBytes + c.TxBytes
			}
		}
		return 0
	}
	awaitClass("bulk")
	if received("bulk") == 0 {
		t.Errorf("the filer counts %+v", filer.status().Classes)
	}

	wantAll(t, f.run("boost", "render", "--for", "2h")+f.run("status"), "render is urgent until")
	awaitClass("urgent")
	if received("urgent") == 0 {
		t.Errorf("the filer counts %+v", filer.status().Classes)
	}
	f.run("boost", "render", "--for", "0")
	awaitClass("bulk")

	f.run("boost", "render", "--for", "4s")
	f.authority.Kill()
	awaitClass("bulk")
}
