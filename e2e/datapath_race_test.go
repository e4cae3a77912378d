package e2e

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// The race detector slows a daemon about tenfold, so the other tests, which keep
// time, run without it. This one takes every core, and does not run beside them.
func TestNoDataRaceUnderLoad(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "laneway")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-race", "-buildvcs=false", "-o", binary, "laneway/cmd/laneway").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	watched := lab.DaemonOptions{Binary: binary}
	l, n := newFleet(t, lab.Options{}, watched, watched, software(t, binaries.Latest))
	a, b, old := n[0], n[1], n[2]
	t.Cleanup(func() {
		for _, n := range []node{a, b} {
			if _, report, found := strings.Cut(n.Log(), "WARNING: DATA RACE"); found {
				t.Errorf("a data race at %s:%.8000s", n.Host.Name, report)
			}
		}
	})
	a.reach(b, patience)
	a.reach(old, patience)
	// The steady load must leave the slowed daemons some time to spare, or TCP never finishes.
	tcp, udp, share := modestTCP, modestUDP, min(1, float64(runtime.NumCPU())/8)
	tcp.Rate, udp.Rate = share*tcp.Rate, share*udp.Rate
	var busy loads
	for _, pair := range [][2]node{{a, b}, {b, a}, {a, old}, {old, a}} {
		busy = append(busy, startLoad(t, pair[0].v4(), pair[1].v4(), tcp, udp))
	}
	a.awaitLanes(b)

	// A stream with no rate fills the device's queue, which sets several threads to work on one lane.
	flatOut := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 2, Grace: time.Minute}, traffic.UDPOptions{})
	time.Sleep(2 * time.Second)
	flatOut.finish()

	for _, disturb := range []func(){
		func() {
			check(t, a.Recertify(lab.CertOptions{}))
			check(t, a.Configure(lab.Settings{"firewall.conntrack.tcp_timeout": "1h", "lanes.count": 4}))
			a.command(0, "reload")
		},
		func() { a.closeTunnel(b) },
		func() { check(t, b.Restart()) },
		func() { inflict(t, l, chaos.Blackhole, busiest(t, l, lab.Forward)) },
	} {
		disturb()
		time.Sleep(time.Second)
		a.reach(b, recovery)
		awaitFlow(a, b)
	}
	busy.finish()
	check(t, a.Stop())
	check(t, b.Stop())
}
