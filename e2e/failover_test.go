package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
	paths "laneway/internal/path"
)

const (
	// failoverLimit is the promise.
	failoverLimit = 3 * time.Second
	// outage is how long a test watches a fault. The fault lasts until the
	// traffic has finished, so healing cannot pass for failover.
	outage = 2 * failoverLimit
)

// inflict starts a fault on each path, which lasts until the test ends.
func inflict(t *testing.T, l *lab.Lab, kind chaos.Kind, paths ...int) {
	t.Logf("%s on paths %v", kind, paths)
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		done := make(chan error)
		go func() { done <- chaos.Fault{Kind: kind, Path: path, For: time.Hour}.Inflict(t.Context(), l) }()
		t.Cleanup(func() { check(t, <-done) })
	}
}

func busiest(t *testing.T, l *lab.Lab, d lab.Direction) int {
	path, err := l.BusiestPath(d, 300*time.Millisecond)
	check(t, err)
	return path
}

// basePaths returns the paths between the two listen ports, there and back.
func basePaths(l *lab.Lab, a, b node) []int {
	return []int{l.PathOf(a.Host.Endpoint(), b.Host.Endpoint()), l.PathOf(b.Host.Endpoint(), a.Host.Endpoint())}
}

// failedOver requires that no flow stalled for more than 3 s, that none lost
// more than the fault could take in 3 s, and that TCP regained its pace.
func (l *load) failedOver(faultLoss float64) *load {
	l.t.Helper()
	l.stallsAtMost(failoverLimit)
	limit := faultLoss * failoverLimit.Seconds() * modestUDP.Rate / float64(modestUDP.Flows)
	for i, f := range l.udp.Flows {
		if float64(f.Lost) > limit {
			l.t.Errorf("%s: flow %d lost %d datagrams, but 3 s of the fault takes %.0f", l.name, i, f.Lost, limit)
		}
	}
	if l.tcp == nil {
		return l
	}
	end, pace := l.udp.Elapsed, modestTCP.Rate*float64(modestTCP.Streams)/1e9
	if got := l.tcp.GbitBetween(end-2*time.Second, end); got < 0.8*pace {
		l.t.Errorf("%s: TCP ended at %.0f of the %.0f Mbit/s offered", l.name, got*1000, pace*1000)
	}
	return l
}

func TestFailoverFromABadPath(t *testing.T) {
	t.Parallel()
	for kind, loss := range map[chaos.Kind]float64{
		chaos.Blackhole: 1, chaos.OneWay: 1, chaos.OtherWay: 1, chaos.Lossy: 0.3, chaos.SmallOnly: 1, chaos.Flap: 0.7,
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{}, ours, ours)
			running := loadBothWays(a, b)
			a.awaitLanes(b)
			direction := lab.Forward
			if kind == chaos.OtherWay {
				direction = lab.Reverse
			}
			inflict(t, l, kind, busiest(t, l, direction))
			time.Sleep(outage)
			a.awaitLanes(b)
			for _, load := range running.finish() {
				load.onceInOrder().failedOver(loss)
			}
		})
	}
}

func TestFailoverFromDeadPaths(t *testing.T) {
	t.Parallel()
	allButOne := func(l *lab.Lab, a, b node) []int {
		spared := (basePaths(l, a, b)[0] + 1) % l.Options.Paths
		return slices.Delete([]int{0, 1, 2, 3, 4, 5, 6, 7}, spared, spared+1)
	}
	there := func(l *lab.Lab, a, b node) []int { return basePaths(l, a, b)[:1] }
	back := func(l *lab.Lab, a, b node) []int { return basePaths(l, a, b)[1:] }
	const loaded, idle, strangers = 0, 1, 2
	for name, c := range map[string]struct {
		pair  int
		kind  chaos.Kind
		paths func(l *lab.Lab, a, b node) []int
	}{
		"the base's":                      {loaded, chaos.Blackhole, basePaths},
		"seven of eight":                  {loaded, chaos.Blackhole, allButOne},
		"as an idle pair wakes":           {idle, chaos.Blackhole, basePaths},
		"the way back, on waking":         {idle, chaos.OtherWay, back},
		"seven of eight, on waking":       {idle, chaos.Blackhole, allButOne},
		"the way there, on first meeting": {strangers, chaos.OneWay, there},
		"the way back, on first meeting":  {strangers, chaos.OtherWay, back},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{}, ours, ours)
			// Only a sends, so b cannot find the way for it.
			var load *load
			switch c.pair {
			case loaded:
				load = startLoad(t, a.v4(), b.v4(), modestTCP, modestUDP)
				a.awaitLanes(b)
			case idle:
				a.reach(b, patience)
				time.Sleep(2 * time.Second)
			}
			inflict(t, l, c.kind, c.paths(l, a, b)...)
			if load == nil {
				time.Sleep(200 * time.Millisecond) // for the faults to take hold
				load = startLoad(t, a.v4(), b.v4(), modestTCP, modestUDP)
			}
			time.Sleep(outage)
			a.awaitLanes(b)
			load.finish().onceInOrder().failedOver(1)
		})
	}
}

func TestFailoverRestoresFullSpeed(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{Path: lab.Path{Rate: 20 * lab.Mbit, Queue: 20 * time.Millisecond}}, ours, ours)
	start := time.Now()
	load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 8, Congestion: "cubic"}, traffic.UDPOptions{})
	a.awaitLanes(b)
	time.Sleep(2 * time.Second)
	path := busiest(t, l, lab.Forward)
	died := time.Since(start)
	inflict(t, l, chaos.Blackhole, path)
	time.Sleep(outage)
	a.awaitLanes(b)
	for _, lane := range a.peer(b).Lanes {
		if l.PathOf(netip.AddrPortFrom(a.Host.Underlay(), lane.LocalPort), lane.Remote) == path {
			t.Errorf("lane %d is up on the dead path", lane.Number)
		}
	}
	load.finish().stallsAtMost(failoverLimit)
	// The paths set these rates, not the machine. Seven of eight are left.
	before, after := load.tcp.GbitBetween(died-time.Second, died), load.tcp.GbitBetween(died+failoverLimit, died+outage)
	if after < 0.8*before*7/8 {
		t.Errorf("%.0f Mbit/s before the path died, and %.0f after", before*1000, after*1000)
	}
}

func TestFailoverWithANebulaPeer(t *testing.T) {
	t.Parallel()
	type scenario struct {
		version string
		kind    chaos.Kind
		listens bool // we only receive, so nothing of ours goes unanswered
		deaf    bool // it sends no recv_error, and so answers no probe
	}
	cases := map[string]scenario{
		"only Nebula sends":       {version: binaries.Latest, kind: chaos.OtherWay, listens: true},
		"Nebula answers no probe": {version: binaries.Latest, kind: chaos.OtherWay, deaf: true},
	}
	for _, version := range binaries.Versions() {
		cases[version+" way there"] = scenario{version: version, kind: chaos.OneWay}
		cases[version+" way back"] = scenario{version: version, kind: chaos.OtherWay}
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := roomyIfNebula(t, c.version)
			if c.deaf {
				o.Settings = o.Settings.With(lab.Settings{"listen.send_recv_error": "never"})
			}
			l, n := newFleet(t, lab.Options{}, software(t, ours), o)
			a, b := n[0], n[1]
			capture, err := b.Host.Capture()
			check(t, err)
			start := time.Now()
			a.reach(b, patience)
			running := loads{startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, modestUDP)}
			if !c.listens {
				running = append(running, startLoad(t, a.v4(), b.v4(), modestTCP, modestUDP))
			}
			time.Sleep(time.Second)
			direction := lab.Forward
			if c.kind == chaos.OtherWay {
				direction = lab.Reverse
			}
			inflict(t, l, c.kind, busiest(t, l, direction))
			time.Sleep(outage)
			for _, load := range running.finish() {
				load.failedOver(1)
			}
			running[0].onceInOrder()

			var w chaos.WireRecorder
			w.Read(start, a.Host.Underlay(), capture.Stop())
			if v := w.Violations(); len(v) > 0 || len(w.Tunnels) > 1 || len(w.Handshakes) == 0 {
				t.Errorf("the Nebula peer saw %d handshakes and the tunnels %v: %v", len(w.Handshakes), w.Tunnels, v)
			}
		})
	}
}

// pathBack returns the path from a Nebula peer to the port that n has chosen.
func (n node) pathBack(l *lab.Lab, peer node) int {
	return l.PathOf(peer.Host.Endpoint(), netip.AddrPortFrom(n.Host.Underlay(), n.peer(peer).Base.LocalPort))
}

func TestNebulaPeerIsLedOffALossyPath(t *testing.T) {
	t.Parallel()
	l, n := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, binaries.Latest))
	a, b := n[0], n[1]
	a.reach(b, patience)
	startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, modestUDP).finish() // which shows what the peer can send
	light := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 300, Sizes: []int{1200}})
	lossy := a.pathBack(l, b)
	check(t, l.SetPath(lossy, lab.Reverse, lab.Path{Loss: 0.1}))
	eventually(t, patience, func() error {
		if a.pathBack(l, b) == lossy {
			return errors.New("the tunnel is still on the lossy path")
		}
		if moves := a.peer(b).Moves; len(moves) == 0 || moves[0].Reason != string(paths.Lossy) {
			return fmt.Errorf("the moves were %+v", moves)
		}
		return nil
	})
	light.finish().onceInOrder().stallsAtMost(failoverLimit)
}

func TestIdleNebulaPeerIsLedOffAPathThatIsKnownToBeDead(t *testing.T) {
	t.Parallel()
	l, n := newFleet(t, lab.Options{}, software(t, ours), software(t, binaries.Latest), software(t, binaries.Latest))
	a, busy, idle := n[0], n[1], n[2]
	a.reach(idle, patience)
	a.reach(busy, patience)
	load := startLoad(t, a.v4(), busy.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 100})
	time.Sleep(2 * time.Second) // by when the idle tunnel is no longer watched
	inflict(t, l, chaos.Blackhole, a.pathBack(l, idle), a.pathBack(l, busy))
	time.Sleep(200 * time.Millisecond)
	idle.reach(a, failoverLimit)
	load.finish().stallsAtMost(failoverLimit)
}

func TestHealthyLanesStayUp(t *testing.T) {
	t.Parallel()
	flatOut := traffic.BulkOptions{Streams: 16, Congestion: "cubic"}
	for name, c := range map[string]struct {
		path lab.Path
		tcp  traffic.BulkOptions
		busy bool
	}{
		"saturated":          {path: lab.Path{Rate: 15 * lab.Mbit}, tcp: flatOut},
		"saturated and deep": {path: lab.Path{Rate: 15 * lab.Mbit, Queue: 200 * time.Millisecond}, tcp: flatOut},
		"busy CPU":           {tcp: modestTCP, busy: true},
		"1% loss":            {path: lab.Path{Loss: 0.01}, tcp: modestTCP},
		"150 ms round trip":  {path: lab.Path{Delay: 75 * time.Millisecond}, tcp: modestTCP},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := software(t, ours)
			if c.busy {
				o.Limits.CPUs = someCPU(t, 1)
			}
			l, n := newFleet(t, lab.Options{Path: c.path}, o, o)
			a, b := n[0], n[1]
			running := loads{startLoad(t, a.v4(), b.v4(), c.tcp, modestUDP), startLoad(t, b.v4(), a.v4(), c.tcp, modestUDP)}
			// Both ends began at once, and may take 2 s to agree on which of their tunnels stays.
			eventually(t, patience, func() error {
				if here, there := a.peer(b), b.peer(a); here.LocalIndex == 0 || here.LocalIndex != there.RemoteIndex {
					return errors.New("the two ends are not on one tunnel")
				}
				return nil
			})
			a.awaitLanes(b)
			if c.busy {
				for range 4 {
					_, err := l.Hosts[0].Spawn(exec.Command("sh", "-c", "while :; do :; done"), o.Limits)
					check(t, err)
				}
			}
			watchLanes(a, b, 8*time.Second)
			for _, load := range running.finish() {
				load.onceInOrder()
			}
		})
	}
}

// someCPU returns one processor that this process may use. Different values of
// n give different ones, while there are enough.
func someCPU(t *testing.T, n int) []int {
	var set unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &set))
	var allowed []int
	for cpu := 0; len(allowed) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			allowed = append(allowed, cpu)
		}
	}
	return []int{allowed[n%len(allowed)]}
}

// watchLanes requires that for a while neither end declares a lane dead,
// changes its tunnel, or sends to any address but the other's.
func watchLanes(a, b node, period time.Duration) {
	a.t.Helper()
	ends := [][2]node{{a, b}, {b, a}}
	indexes := []uint32{a.peer(b).LocalIndex, b.peer(a).LocalIndex}
	failovers := []uint64{a.counter("failovers"), b.counter("failovers")}
	wasUp := []int{8, 8} // the highest lane
	for start := time.Now(); time.Since(start) < period; time.Sleep(50 * time.Millisecond) {
		for i, end := range ends {
			name, p := end[0].Host.Name, end[0].peer(end[1])
			if p.LocalIndex != indexes[i] {
				a.t.Fatalf("%s changed its tunnel from %d to %d", name, indexes[i], p.LocalIndex)
			}
			if n := end[0].counter("failovers") - failovers[i]; n > 0 {
				a.t.Fatalf("%s failed over %d times: %+v", name, n, end[0].peer(end[1]).Moves)
			}
			for _, lane := range append(p.Lanes, p.Base) {
				if lane.State == api.LaneOpening && lane.Number > wasUp[i] {
					continue // demand has just added it
				}
				if lane.Number == wasUp[i]+1 {
					wasUp[i]++
				}
				if lane.State != api.LaneUp || lane.Remote.Addr() != end[1].Host.Underlay() {
					a.t.Fatalf("%s has lane %d %s, to %v; its moves: %+v", name, lane.Number, lane.State, lane.Remote, p.Moves)
				}
			}
		}
	}
}
