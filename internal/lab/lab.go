// Package lab builds hosts and a multipath network in network namespaces, and
// runs Nebula-compatible daemons on them.
//
//	l := lab.ForTest(t, lab.Options{Hosts: 2, Path: lab.Path{Rate: 200 * lab.Mbit}})
//	a, err := l.Hosts[0].Start(lab.DaemonOptions{Binary: laneway})
//	b, err := l.Hosts[1].Start(lab.DaemonOptions{Binary: nebula})
//	conn, err := l.Hosts[0].Dial(ctx, netip.AddrPortFrom(l.Hosts[1].Overlay, 80))
//	err = l.Blackhole(l.PathOf(l.Hosts[0].Endpoint(), l.Hosts[1].Endpoint()), lab.Both, true)
//
// Labs share nothing, so any number can run at once. Nothing outlives the
// process, however it ends.
package lab

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/slackhq/nebula/cert"
	"golang.org/x/sync/errgroup"

	"laneway/internal/lab/fabric"
)

// SeedVariable names the environment variable that sets the seed of every lab
// whose Options leave it open.
const SeedVariable = "LANELAB_SEED"

// Options describes a lab. The zero value is 8 perfect paths and no hosts.
type Options struct {
	Hosts int    // plain hosts to begin with; AddHost makes more
	Paths int    // 8 if 0
	Path  Path   // the first conditions on every path, in each direction
	Seed  uint64 // for the path hash and random faults; fresh if 0

	MTU     int  // of the underlay; 1500 if 0
	IPv6    bool // daemons find each other over IPv6; hosts always have both families
	FlowCap Rate // shapes each 5-tuple, after its path; 0 is no cap
	Split   bool // super-packets are cut up on the wire and rejoined by GRO
	// Plain makes every path a plain link: it queues, drops and delays datagrams
	// one by one, behind a bucket of two, and hosts rejoin them by GRO.
	// Otherwise super-packets pass whole.
	Plain bool
	// Leaves, if set, has each host's leaf in a plain fabric. A path is then a spine,
	// with a queue from each leaf and a queue to each, both of the path's rate.
	Leaves []int
	// Sites, if set, gives each pair of sites a trunk of Paths of its own. TrunkPath numbers them.
	Sites Sites
	// Apart, if set, are processors on which the paths run in a process of their own.
	Apart []int
	// Inline has the router forward on the sender's processor. That is far cheaper in a virtual machine, and can reorder a flow if that is overloaded.
	Inline bool
	// Host, if set, describes each of the first Hosts.
	Host func(index int) HostOptions

	// LargeBuffers lets TCP's buffers grow to 64 MiB for sending and 128 for
	// receiving, in place of the kernel's 4 and 32.
	LargeBuffers bool
	// LongSuperPackets sets tcp_min_tso_segs to 32.
	LongSuperPackets bool
	// Congestion is TCP's algorithm for Host.Dial and Host.Listen; cubic if empty.
	Congestion string
	Curve      cert.Curve // of the CA, and so of every certificate
}

// Lab is a running network. Its methods are safe for concurrent use, but Hosts
// must not be read during AddHost.
type Lab struct {
	Options Options // with the defaults and the seed filled in
	Hosts   []*Host
	CA      *CA
	Dir     string // for configs, logs and sockets; removed with the lab

	fabric *fabric.Fabric

	mu       sync.Mutex
	daemons  []*Daemon
	cleanups []func() error // run last to first
}

// New builds a lab, which the caller must close.
func New(o Options) (*Lab, error) {
	o.Paths, o.MTU, o.Congestion = cmp.Or(o.Paths, 8), cmp.Or(o.MTU, 1500), cmp.Or(o.Congestion, "cubic")
	if text := os.Getenv(SeedVariable); o.Seed == 0 && text != "" {
		seed, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%s must be a number, not %q", SeedVariable, text)
		}
		o.Seed = seed
	}
	o.Seed = cmp.Or(o.Seed, FreshSeed())
	l := &Lab{Options: o}
	if err := l.build(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// FreshSeed returns a seed that is short enough to type.
func FreshSeed() uint64 { return 1 + rand.Uint64N(1e9) }

func (l *Lab) build() (err error) {
	o := l.Options
	l.fabric, err = fabric.New(fabric.Options{
		Paths: o.Paths, Seed: o.Seed, MTU: o.MTU, FlowCap: o.FlowCap, Split: o.Split, Plain: o.Plain,
		Leaves: o.Leaves, Sites: o.Sites, Apart: o.Apart, Inline: o.Inline,
	})
	if err != nil {
		return err
	}
	l.onClose(l.fabric.Close)
	dir, remove, err := TempDir()
	if err != nil {
		return err
	}
	l.Dir = dir
	l.onClose(remove)
	if l.CA, err = NewCA("lab", o.Curve); err != nil {
		return err
	}
	if o.Hosts > fabric.MaxPorts {
		return fmt.Errorf("a lab has at most %d hosts, not %d", fabric.MaxPorts, o.Hosts)
	}
	var hosts errgroup.Group // most of a host's making is waiting for the kernel
	hosts.SetLimit(16)
	for i := range o.Hosts {
		var host HostOptions
		if o.Host != nil {
			host = o.Host(i)
		}
		hosts.Go(l.numberHost(host).build)
	}
	if err := hosts.Wait(); err != nil {
		return err
	}
	return l.SetPaths(o.Path)
}

func (l *Lab) onClose(f func() error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cleanups = append(l.cleanups, f)
}

// Daemons returns every daemon that was started, running or not.
func (l *Lab) Daemons() []*Daemon {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.daemons)
}

// Close kills the lab's processes and removes its namespaces and files.
func (l *Lab) Close() error {
	var wg sync.WaitGroup // a daemon's exit waits for the kernel to remove its TUN device
	for _, d := range l.Daemons() {
		wg.Go(d.Kill)
	}
	wg.Wait()
	l.mu.Lock()
	cleanups := l.cleanups
	l.cleanups = nil
	l.mu.Unlock()
	var errs []error
	for _, f := range slices.Backward(cleanups) {
		errs = append(errs, f())
	}
	return errors.Join(errs...)
}

// TB is the part of testing.TB that ForTest uses.
type TB interface {
	Helper()
	Logf(format string, args ...any)
	Fatalf(format string, args ...any)
	Errorf(format string, args ...any)
	Failed() bool
	Cleanup(func())
}

// ForTest builds a lab that ends with the test. It logs the seed and, if the
// test fails, the end of the first few daemons' logs.
func ForTest(t TB, o Options) *Lab {
	t.Helper()
	l, err := New(o)
	if err != nil {
		t.Fatalf("build the lab: %v", err)
	}
	t.Logf("%s=%d", SeedVariable, l.Options.Seed)
	t.Cleanup(func() {
		if daemons := l.Daemons(); t.Failed() {
			for _, d := range daemons[:min(len(daemons), 8)] {
				t.Logf("log of %s:\n%s", d.Host.Name, lastLines(d.Log(), 40))
			}
		}
		if err := l.Close(); err != nil {
			t.Errorf("close the lab: %v", err)
		}
	})
	return l
}
