package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

func (n node) closeTunnel(other node) {
	n.t.Helper()
	_, err := n.API().ClosePeer(n.t.Context(), other.Host.Overlay.String())
	check(n.t, err)
}

// awaitParted waits until neither end lists the other.
func awaitParted(a, b node) {
	a.t.Helper()
	eventually(a.t, patience, func() error {
		if here, there := a.peer(b).Tunnels, b.peer(a).Tunnels; here+there > 0 {
			return fmt.Errorf("the ends still hold %d and %d tunnels", here, there)
		}
		return nil
	})
}

// awaitEmpty requires that the daemons come to hold nothing for any tunnel.
func awaitEmpty(nodes ...node) {
	for _, n := range nodes {
		n.t.Helper()
		if left := chaos.AwaitEmpty(n.t.Context(), n.Daemon).Violations(); len(left) > 0 {
			n.t.Fatalf("orphans: %q", left)
		}
	}
}

func TestNoOrphansHoweverATunnelEnds(t *testing.T) {
	t.Parallel()
	// Each case starts with lanes up and under load, and calls quiet to end the load.
	for name, end := range map[string]func(t *testing.T, l *lab.Lab, a, b node, quiet func()){
		"close": func(_ *testing.T, _ *lab.Lab, a, b node, quiet func()) {
			quiet()
			a.closeTunnel(b)
		},
		"shutdown": func(t *testing.T, _ *lab.Lab, _, b node, quiet func()) {
			quiet()
			check(t, b.Stop())
			check(t, b.Start())
		},
		"timeout": func(t *testing.T, l *lab.Lab, _, _ node, quiet func()) {
			check(t, l.Partition(l.Hosts[:1], l.Hosts[1:]))
			time.Sleep(7 * time.Second) // a whole liveness interval of sending unanswered
			quiet()
		},
		"recv_error": func(t *testing.T, _ *lab.Lab, a, b node, quiet func()) {
			old := a.peer(b).LocalIndex
			// With no address for a, b can only answer with recv_error.
			check(t, b.Configure(lab.Settings{"static_host_map": nil}))
			check(t, b.Restart())
			awaitNewTunnel(a, b, old)
			quiet()
			a.closeTunnel(b)
		},
		"replacement": func(t *testing.T, _ *lab.Lab, a, b node, quiet func()) {
			renew(a, b, a)
			eventually(t, 2*patience, func() error {
				if here, there := a.peer(b).Tunnels, b.peer(a).Tunnels; here != 1 || there != 1 {
					return fmt.Errorf("the ends hold %d and %d tunnels", here, there)
				}
				return nil
			})
			quiet()
			a.closeTunnel(b)
		},
		"expiry": func(t *testing.T, _ *lab.Lab, a, b node, quiet func()) {
			old := a.peer(b).LocalIndex
			check(t, b.Recertify(lab.CertOptions{NotAfter: time.Now().Add(10 * time.Second)}))
			check(t, b.Reload())
			awaitNewTunnel(a, b, old)
			a.awaitLanes(b)
			quiet()
		},
		"blocklist": func(t *testing.T, _ *lab.Lab, a, b node, quiet func()) {
			check(t, a.Configure(lab.Settings{"pki.blocklist": b.Identity.Fingerprints}))
			check(t, a.Reload())
			time.Sleep(time.Second)
			quiet()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Swapped packets are held for a while, and those must go too.
			l, a, b := newPair(t, lab.Options{Path: lab.Path{Reorder: 0.05}}, ours, ours)
			a.reach(b, patience)
			// TCP's retries would open new tunnels, so UDP alone has to open the lanes.
			udp := modestUDP
			udp.Flows = 4
			running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp)}
			a.awaitLanes(b)
			end(t, l, a, b, func() { running.finish() })
			awaitEmpty(a, b)
		})
	}
}

// connect makes a tunnel through the API, which leaves no packet in the kernel
// to make another.
func (n node) connect(other node) {
	n.t.Helper()
	_, err := n.API().Ping(n.t.Context(), other.Host.Overlay.String())
	check(n.t, err)
}

func eagerPair(t *testing.T, path lab.Path, limits lab.Limits) (a, b node) {
	o := software(t, ours)
	o.Settings, o.Limits = lab.Settings{"lanes.open": "always"}, limits
	_, n := newFleet(t, lab.Options{Path: path}, o, o)
	return n[0], n[1]
}

func TestNoOrphansWithLaneHandshakesInFlight(t *testing.T) {
	t.Parallel()
	const delay = 20 * time.Millisecond
	a, b := eagerPair(t, lab.Path{Delay: delay}, lab.Limits{})
	for i := range 16 {
		// A ping on the overlay ends two round trips in, and lanes open around then.
		a.reach(b, patience)
		time.Sleep(delay * time.Duration(i/2) / 2)
		if i%2 == 0 {
			a.closeTunnel(b)
		} else {
			b.closeTunnel(a)
		}
		awaitParted(a, b)
	}
	awaitEmpty(a, b)
}

func TestNoGrowthOver10000Tunnels(t *testing.T) {
	t.Parallel()
	// On more processors the pool of workers may grow at any time, by 2 MiB each.
	a, b := eagerPair(t, lab.Path{}, lab.Limits{CPUs: someCPU(t, 0)})
	cycle := func(count int) (settled [2]api.Process) {
		for range count {
			a.connect(b)
			a.closeTunnel(b)
		}
		awaitEmpty(a, b)
		for i, n := range []node{a, b} {
			s, err := n.API().Query(t.Context(), api.Query{Collect: true})
			check(t, err)
			settled[i] = s.Process
			for range 4 { // earlier calls' connections may still be closing, and what has leaked is in every reading
				time.Sleep(50 * time.Millisecond)
				s, err = n.API().Status(t.Context())
				check(t, err)
				settled[i].Descriptors = min(settled[i].Descriptors, s.Process.Descriptors)
			}
		}
		return settled
	}
	before, after := cycle(200), cycle(10_000)
	for i, was := range before {
		// The API's last connection may linger. 1 MiB is 100 bytes for each tunnel.
		if is := after[i]; is.Goroutines > was.Goroutines+3 || is.Descriptors > was.Descriptors+1 || is.HeapBytes > was.HeapBytes+1<<20 {
			t.Errorf("a daemon grew from %+v to %+v", was, is)
		}
	}
}
