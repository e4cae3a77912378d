package e2e

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
	"laneway/internal/wire"
)

// Each case needs most of two cores, so none runs beside another test.
func TestOrderOnPathsThatSwapAndDouble(t *testing.T) {
	for name, c := range map[string]struct {
		sender string
		path   lab.Path
		loss   float64
	}{
		"1% each":             {ours, lab.Path{Reorder: 0.01, Duplicate: 0.01}, 0.001},
		"1% each from Nebula": {binaries.Latest, lab.Path{Reorder: 0.01, Duplicate: 0.01}, 0.001},
		"10% each with loss":  {ours, lab.Path{Reorder: 0.1, Duplicate: 0.1, Loss: 0.02, Jitter: time.Millisecond}, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			_, n := newFleet(t, lab.Options{Path: c.path}, roomyIfNebula(t, c.sender), software(t, ours))
			a, b := n[0], n[1]
			a.reach(b, patience)
			// Few flows, so that the two packets swapped are often of one flow.
			load := startLoad(t, a.v4(), b.v4(), modestTCP, traffic.UDPOptions{Flows: 2, Rate: 8000, Sizes: []int{1000}})
			time.Sleep(5 * time.Second)
			load.finish().onceInOrder().losesAtMost(c.loss)
		})
	}
}

func TestOrderOfWholeAndFragmentedDatagrams(t *testing.T) {
	t.Parallel()
	for family, end := range map[string]func(node) traffic.Endpoint{"IPv4": node.v4, "IPv6": node.v6} {
		for caps, dropped := range map[string][]int{"with": nil, "without": {unix.CAP_BPF, unix.CAP_SYS_ADMIN}} {
			t.Run(family+" "+caps+" CAP_BPF", func(t *testing.T) {
				t.Parallel()
				o := software(t, ours)
				o.Cert.IPv6, o.Limits.DropCaps = true, dropped
				_, n := newFleet(t, lab.Options{}, o, o)
				n[0].reach(n[1], patience)
				load := startLoad(t, end(n[0]), end(n[1]), modestTCP, traffic.UDPOptions{Flows: 4, Rate: 12000, Sizes: []int{100, 1000, 300, 3000}})
				n[0].awaitLanes(n[1])
				time.Sleep(3 * time.Second)
				load.finish().onceInOrder().losesAtMost(0.001)
			})
		}
	}
}

// skew spreads the paths' one-way delays evenly from zero to most, so that any
// unguarded change of path reorders.
func skew(t *testing.T, l *lab.Lab, most time.Duration) {
	for p := range l.Options.Paths {
		check(t, l.SetPath(p, lab.Both, lab.Path{Delay: most * time.Duration(p) / time.Duration(l.Options.Paths-1)}))
	}
}

// renew gives the daemons new certificates, which makes them handshake again,
// and waits until the first sends on the new tunnel.
func renew(a, b node, renewing ...node) {
	a.t.Helper()
	old := a.peer(b).LocalIndex
	for _, n := range renewing {
		check(a.t, n.Recertify(lab.CertOptions{}))
	}
	for _, n := range renewing {
		check(a.t, n.Reload())
	}
	awaitNewTunnel(a, b, old)
}

func awaitNewTunnel(a, b node, old uint32) {
	a.t.Helper()
	eventually(a.t, patience, func() error {
		if index := a.peer(b).LocalIndex; index == old || index == 0 {
			return fmt.Errorf("no tunnel has replaced %d", old)
		}
		return nil
	})
}

func TestOrderAcrossMoves(t *testing.T) {
	t.Parallel()
	const byChoice, forced = 0, 0.5 // the share of datagrams that may be lost
	for name, c := range map[string]struct {
		move func(t *testing.T, l *lab.Lab, a, b node)
		loss float64
	}{
		"base to lanes":                {func(*testing.T, *lab.Lab, node, node) {}, byChoice},
		"new base tunnel and new keys": {func(_ *testing.T, _ *lab.Lab, a, b node) { renew(a, b, a) }, byChoice},
		"both ends renew at once":      {func(_ *testing.T, _ *lab.Lab, a, b node) { renew(a, b, a, b) }, byChoice},
		"tunnel closed and remade": {func(t *testing.T, _ *lab.Lab, a, b node) {
			old := a.peer(b).LocalIndex
			_, err := a.API().ClosePeer(t.Context(), b.Host.Overlay.String())
			check(t, err)
			awaitNewTunnel(a, b, old)
		}, forced},
		"lane to lane and new port pairs": {func(t *testing.T, l *lab.Lab, _, _ node) {
			for path := l.Options.Paths - 1; path >= 0; path -= 2 {
				check(t, l.Blackhole(path, lab.Both, true))
				time.Sleep(time.Second)
				check(t, l.Blackhole(path, lab.Both, false))
			}
		}, forced},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{}, ours, ours)
			skew(t, l, 20*time.Millisecond)
			a.reach(b, patience)
			running := loadBothWays(a, b)
			a.awaitLanes(b)
			time.Sleep(500 * time.Millisecond)
			c.move(t, l, a, b)
			a.awaitLanes(b)
			time.Sleep(2 * time.Second)
			for _, load := range running.finish() {
				load.onceInOrder().stallsAtMost(failoverLimit)
				// The paths run through this process, so a starved one stalls them for longer than a move waits.
				if r := load.udp; c.loss == byChoice && r.Lost > 0 && r.Lost <= 500 && r.LongestGap > 250*time.Millisecond && l.Overdue() > 0.25 {
					knownbug.Sometimes(t, "moves-lose-on-starved-cores", fmt.Errorf("%s: lost %d datagrams, with a gap of %v", load.name, r.Lost, r.LongestGap))
				} else {
					load.losesAtMost(c.loss)
				}
			}
		})
	}
}

// Nebula goes back to a replaced tunnel at its next check, if its address is the lower and the tunnel is still open.
func TestNebulaPeerIsNotLeftTimeToReturnToAReplacedTunnel(t *testing.T) {
	t.Parallel()
	for _, version := range binaries.Versions() {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			_, n := newFleet(t, lab.Options{}, roomyIfNebula(t, version), software(t, ours))
			b, a := n[0], n[1]
			a.reach(b, patience)
			running := loads{startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, modestUDP), startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, modestUDP)}
			capture, err := a.Host.Capture()
			check(t, err)
			old := a.peer(b).LocalIndex
			renew(a, b, a)
			renewed := time.Now()
			time.Sleep(6 * time.Second) // past that check
			for _, d := range capture.Stop() {
				h, err := wire.ParseHeader(d.Payload)
				if after := d.Time.Sub(renewed); err == nil && !d.Outgoing && h.Type == wire.TypeData && uint32(h.Index) == old && after > failoverLimit {
					t.Fatalf("the peer sent on the old tunnel %v after it was replaced", after)
				}
			}
			running.finish()
			running[0].onceInOrder().losesAtMost(0.1).stallsAtMost(failoverLimit)
			running[1].stallsAtMost(failoverLimit)
		})
	}
}

func TestOrderWhenBothEndsStartAtOnce(t *testing.T) {
	t.Parallel()
	for _, peer := range []string{ours, "1.6.1", binaries.Latest} {
		t.Run(peer, func(t *testing.T) {
			t.Parallel()
			// The delay makes sure that the two first messages cross.
			l, n := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, peer))
			a, b := n[0], n[1]
			for p := range l.Options.Paths {
				check(t, l.SetPath(p, lab.Both, lab.Path{Delay: time.Duration(30+3*p) * time.Millisecond}))
			}
			start, running := time.Now(), loadBothWays(a, b)
			time.Sleep(7 * time.Second) // past Nebula's check at 5 s, where it may swap tunnels
			running.finish()
			if running[0].stallsAtMost(failoverLimit); peer == ours {
				running[0].onceInOrder()
			} else {
				running[1].forgiveBacklog(start)
			}
			running[1].stallsAtMost(failoverLimit).onceInOrder()
		})
	}
}

// The twin of the 2 Mpps benchmark. 40 ms at this rate is 1,600 packets, which
// already overruns a shared window of Nebula's size.
func TestNoReplayDropsOnLanes40msApart(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{}, ours, ours)
	skew(t, l, 40*time.Millisecond)
	a.reach(b, patience)
	load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 16, Rate: 40_000, Sizes: []int{300}})
	a.awaitLanes(b)
	time.Sleep(4 * time.Second)
	load.finish().onceInOrder().losesAtMost(0.001)
	if n := b.drops("replay") + b.drops("repeated") + b.drops("too_old"); n != 0 {
		t.Errorf("%d packets were dropped as replays", n)
	}
	counters, err := l.Counters(lab.Forward)
	check(t, err)
	used := 0
	for _, c := range counters {
		if c.Packets > load.udp.Sent/50 {
			used++
		}
	}
	if used < 2 {
		t.Errorf("the load took %d paths, so there was no skew to survive: %+v", used, counters)
	}
}
