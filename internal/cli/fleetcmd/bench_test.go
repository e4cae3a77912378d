package fleetcmd

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// BenchmarkFleet times each command until it returns, while -fleet.hosts real agents share the authority's cores. It reports the worst of each.
func BenchmarkFleet(b *testing.B) {
	benchEachDatabase(b, playAgents, func(b *testing.B, r *rig) {
		generate(b, r.token("--uses", fmt.Sprint(*benchHosts), "--groups", "render"), func(string) {})
		all := *benchHosts + 1
		for want := fmt.Sprintf("%d of %[1]d hosts online", all); !strings.Contains(r.run("status"), want); {
			time.Sleep(3 * time.Second)
		}
		worst, round := map[string]time.Duration{}, 0
		timed := func(unit, want string, args ...string) {
			time.Sleep(time.Second) // for the reports of the last
			began := time.Now()
			said := r.run(args...)
			worst[unit] = max(worst[unit], time.Since(began))
			wantText(b, said, want)
		}
		everywhere := fmt.Sprintf("in force on %d of %[1]d hosts", all)
		for b.Loop() {
			round++
			name := fmt.Sprint("lost-", round)
			h := r.add(name, "--groups", "admin").start()
			timed("groups", "", "groups", name, "render")
			timed("export", "blocklist", "export", name)
			timed("replace", "", "token", "--replace", name)
			h.stop()
			timed("revoke", everywhere, "revoke", name)
			timed("token", "", "token")
			timed("status", "hosts online", "status")
			timed("log", name, "log")
			timed("report", "", "report", "--since", "12h")
			timed("backup", "", "backup", filepath.Join(b.TempDir(), "backup"))
			rules := r.withSettings(fmt.Sprintf("\nsettings: {tun: {mtu: %d}}", 1300+round))
			timed("test", "are valid", "policy", "--test", rules)
			timed("settings", fmt.Sprintf("settings are in force on %d of", all), "policy", rules)
		}
		timed("rotate-ca", "", "rotate-ca")
		for unit, d := range worst {
			b.ReportMetric(d.Seconds(), "s/"+unit)
		}
	})
}

// playAgents joins some hosts, and then starts them.
func playAgents(_ context.Context, b *testing.B, token string) {
	r := &rig{t: b, ahead: new(atomic.Int64), log: slog.New(slog.DiscardHandler)}
	var hosts []*host
	var joins errgroup.Group
	joins.SetLimit(500)
	for i := range *benchHosts {
		h := &host{rig: r, dir: filepath.Join(os.TempDir(), fmt.Sprint(i))}
		hosts = append(hosts, h)
		joins.Go(func() error {
			if err := h.tryJoin(token, "--name", generatedName(i)); err != nil {
				return err
			}
			return h.load()
		})
	}
	if err := joins.Wait(); err != nil {
		log.Fatal(err)
	}
	for _, h := range hosts {
		h.launch()
	}
}
