// Package e2e tests Laneway from outside: real daemons, on the lab's network,
// beside real Nebula releases. It needs the lab's privileges.
//
// A test calls t.Parallel, builds a fleet, starts a load and breaks something.
// LANELAB_SEED repeats a run's paths, and LANEWAY_BINARY names a daemon to test
// in place of the one built from this tree.
package e2e

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// patience bounds a wait for something that should take moments.
const patience = 15 * time.Second

// TestMain allows each running test three cores, unless -parallel says otherwise.
// Tests mostly wait, so a small machine still runs three, or one for each core.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(min(3, runtime.NumCPU()), runtime.NumCPU()/3))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// check ends the test on an error.
func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually polls until f returns nil, and ends the test with f's last error
// if that takes longer than limit.
func eventually(t testing.TB, limit time.Duration, f func() error) {
	t.Helper()
	for deadline := time.Now().Add(limit); ; time.Sleep(20 * time.Millisecond) {
		err := f()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", limit, err)
		}
	}
}

// ours is the version that names Laneway wherever a Nebula version could stand.
const ours = "laneway"

// software returns the options of an untuned daemon: ours, or a Nebula version.
func software(t testing.TB, version string) lab.DaemonOptions {
	t.Helper()
	binary, err := os.Getenv("LANEWAY_BINARY"), error(nil)
	if version != ours {
		binary, err = binaries.Binary(version)
	} else if binary == "" {
		binary, err = binaries.Laneway()
	}
	check(t, err)
	return lab.DaemonOptions{Binary: binary}
}

// roomyIfNebula is software for a test that counts loss, or TCP's pace. Nebula's default socket
// and device queue overflow whenever it waits a few tens of milliseconds for a core.
func roomyIfNebula(t testing.TB, version string) lab.DaemonOptions {
	t.Helper()
	o := software(t, version)
	if version != ours {
		o.Settings = roomy
	}
	return o
}

var roomy = lab.Settings{"listen.read_buffer": 4 << 20, "tun.tx_queue": 10000}

// node is a daemon, with checks that end its test when they fail. Like t.Fatal,
// they belong on the test's own goroutine.
type node struct {
	*lab.Daemon
	t testing.TB
}

// startNode starts a daemon on a host.
func startNode(t testing.TB, h *lab.Host, o lab.DaemonOptions) node {
	t.Helper()
	d, err := h.Start(o)
	check(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		if s, err := d.API().Status(context.Background()); err == nil {
			maps.DeleteFunc(s.Drops, func(_ string, n uint64) bool { return n == 0 })
			t.Logf("drops at %s: %v", h.Name, s.Drops)
		} else if d.Running() {
			logKernelDrops(t, d)
		}
	})
	return node{d, t}
}

// kernelDrops tells what a Nebula daemon cannot: what was lost at its device and its sockets.
func kernelDrops(d *lab.Daemon) (device, sockets uint64, err error) {
	p, err := procfs.NewProc(d.Process().Pid())
	if err != nil {
		return 0, 0, err
	}
	devices, err := p.NetDev()
	if err != nil {
		return 0, 0, err
	}
	full, err := d.Host.SocketDrops()
	return devices[lab.TUN].TxDropped, uint64(full), err
}

func logKernelDrops(t testing.TB, d *lab.Daemon) {
	if device, sockets, err := kernelDrops(d); err == nil {
		t.Logf("drops at %s: %d at the device, %d at sockets", d.Host.Name, device, sockets)
	}
}

// newFleet builds a lab with a host for each daemon, all known to each other.
func newFleet(t testing.TB, o lab.Options, daemons ...lab.DaemonOptions) (*lab.Lab, []node) {
	t.Helper()
	o.Hosts = max(o.Hosts, len(daemons))
	l := lab.ForTest(t, o)
	nodes := make([]node, len(daemons))
	for i, d := range daemons {
		nodes[i] = startNode(t, l.Hosts[i], d)
	}
	return l, nodes
}

// newPair is newFleet for two untuned daemons. From a to b is lab.Forward.
func newPair(t testing.TB, o lab.Options, versionA, versionB string) (l *lab.Lab, a, b node) {
	t.Helper()
	l, nodes := newFleet(t, o, software(t, versionA), software(t, versionB))
	return l, nodes[0], nodes[1]
}

func (n node) v4() traffic.Endpoint { return n.Host.Tunnelled() }
func (n node) v6() traffic.Endpoint { return n.Host.At(n.Host.Overlay6) }

func (n node) status() *api.Status {
	n.t.Helper()
	s, err := n.API().Status(n.t.Context())
	check(n.t, err)
	return s
}

// peer returns n's view of its tunnel to other, or the zero Peer.
func (n node) peer(other node) api.Peer {
	n.t.Helper()
	for _, p := range n.status().Peers {
		if len(p.Addrs) > 0 && p.Addrs[0] == other.Host.Overlay {
			return p
		}
	}
	return api.Peer{}
}

// counter returns one of the running totals in n's status.
func (n node) counter(name string) uint64 {
	n.t.Helper()
	count, ok := n.status().Counters[name]
	if !ok {
		n.t.Fatalf("status has no counter %q", name)
	}
	return count
}

// drops sums the drop counters whose reason matches pattern. There must be one,
// so that renaming a reason cannot make a test pass.
func (n node) drops(pattern string) (sum uint64) {
	n.t.Helper()
	all, found := n.status().Drops, false
	for reason, count := range all {
		if regexp.MustCompile(pattern).MatchString(reason) {
			sum, found = sum+count, true
		}
	}
	if !found {
		n.t.Fatalf("no reason for a drop matches %q: %v", pattern, all)
	}
	return sum
}

// reach pings other until it answers, and returns how long that took.
func (n node) reach(other node, limit time.Duration) time.Duration {
	n.t.Helper()
	const interval = 20 * time.Millisecond
	p, err := traffic.Ping(n.t.Context(), n.v4(), other.Host.Overlay,
		traffic.PingOptions{UntilReply: true, Interval: interval, Count: int(limit / interval)})
	check(n.t, err)
	if p.Received == 0 {
		n.t.Fatalf("%s got no answer from %s in %v", n.Host.Name, other.Host.Name, limit)
	}
	return p.FirstReply
}

// awaitLanes waits until both ends have all their lanes up. By default that
// takes a load.
func (n node) awaitLanes(other node) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		want := min(n.status().Host.LaneCount, other.status().Host.LaneCount)
		here, there := n.peer(other), other.peer(n)
		want = max(want, len(here.Lanes), len(there.Lanes)) // demand may have added some
		if here.LanesUp() != want || there.LanesUp() != want {
			return fmt.Errorf("%d and %d of %d lanes are up (%q)", here.LanesUp(), there.LanesUp(), want, here.WhyNoLanes)
		}
		return nil
	})
}
