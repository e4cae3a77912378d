package fleetcmd

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/fleet/admin"
)

var benchHosts = flag.Int("fleet.hosts", 900, "the size of the fleet in BenchmarkFleet")

// BenchmarkFleet runs the authority and every host's agent in this process, so they share its cores.
func BenchmarkFleet(b *testing.B) {
	for _, name := range []string{"SQLite", "PostgreSQL"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			r.log = slog.New(slog.DiscardHandler)
			if name == "PostgreSQL" {
				r.database = newDatabase(b)
			}
			r.serve().lighthouse()
			hosts, joining := joinInCrowds(b, r)
			eventually(b, func() error {
				if time.Sleep(time.Second); slices.ContainsFunc(r.status().Hosts, func(h admin.HostStatus) bool { return !h.Online }) {
					return fmt.Errorf("not all of %d hosts are online", len(hosts))
				}
				return nil
			})
			var inForce, confirmed, status, settings, log time.Duration // the worst of each
			for b.Loop() {
				lost, began := hosts[0], time.Now()
				hosts = hosts[1:]
				wantText(b, r.run("revoke", lost.cert().Name()), fmt.Sprintf("in force on %d of %[1]d hosts", len(hosts)+1))
				confirmed = max(confirmed, time.Since(began))
				for _, h := range hosts {
					if inForce = max(inForce, h.current.Load().since.Sub(began)); h.admits(lost.cert()) {
						b.Fatal("a host admits the revoked one")
					}
				}
				began = time.Now()
				r.run("status", "--json")
				status = max(status, time.Since(began))
				began = time.Now()
				wantText(b, r.run("policy", r.withSettings(fmt.Sprintf("\nsettings: {tun: {mtu: %d}}", 1000+len(hosts)%400))), fmt.Sprintf("settings are in force on %d of", len(hosts)+1))
				settings = max(settings, time.Since(began))
				began = time.Now()
				r.run("log")
				log = max(log, time.Since(began))
			}
			for unit, d := range map[string]time.Duration{"s/crowd-of-joins": joining, "s/in-force": inForce, "s/confirmed": confirmed, "s/status": status, "s/settings": settings, "s/log": log} {
				b.ReportMetric(d.Seconds(), unit)
			}
		})
	}
}

// joinInCrowds joins 1,000 hosts at once, until there are enough, and then starts them. It returns the longest that a crowd took.
func joinInCrowds(b *testing.B, r *rig) (hosts []*host, longest time.Duration) {
	token := r.token("--uses", fmt.Sprint(*benchHosts))
	memory, err := os.MkdirTemp("/dev/shm", "fleet") // as real hosts do not share a disk
	check(b, err)
	b.Cleanup(func() { os.RemoveAll(memory) })
	for i := range *benchHosts {
		hosts = append(hosts, &host{rig: r, dir: filepath.Join(memory, fmt.Sprint(i))})
	}
	for crowd := range slices.Chunk(hosts, 1000) {
		var joins errgroup.Group
		began := time.Now()
		for _, h := range crowd {
			joins.Go(func() error { return h.tryJoin(token) })
		}
		check(b, joins.Wait())
		longest = max(longest, time.Since(began))
	}
	for _, h := range hosts {
		check(b, h.load())
		h.launch()
	}
	return hosts, longest
}
