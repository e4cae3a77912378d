package sim_test

import (
	"flag"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

const (
	ms     = time.Millisecond
	second = time.Second
	// promise is how long a dead path may stall a flow.
	promise = 3 * second
)

var (
	oneSeed = flag.Uint64("sim.seed", 0, "run only this seed, with the hosts' logs")
	seeds   = flag.Uint64("sim.seeds", 3, "how many seeds each scenario runs")
	digests = flag.Bool("sim.digests", false, "print a digest of each scenario's traffic")
	v1      = flag.Bool("sim.v1", false, "issue version 1 certificates, with which a Nebula counts as 1.9 or older")
)

// scene is a world under test. It is checked for broken promises when the test ends.
type scene struct {
	*testing.T
	*sim.World
}

func newScene(t *testing.T, seed uint64) scene {
	s := scene{t, sim.New(seed, 8)}
	if *oneSeed != 0 {
		s.LogTo(t.Output(), s.Elapsed)
	}
	t.Cleanup(func() { s.check(s.Faults()) })
	if *digests {
		t.Cleanup(func() { fmt.Printf("digest %s#%d %08x %d\n", t.Name(), seed, s.Net.Trace(), s.Net.Sent) })
	}
	if *v1 {
		s.Versions = []cert.Version{cert.Version1}
	}
	return s
}

func eachSeed(t *testing.T, scenario func(scene)) {
	first, last := uint64(1), *seeds
	if *oneSeed != 0 {
		first, last = *oneSeed, *oneSeed
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			scenario(newScene(t, seed))
		})
	}
}

// eachPair runs a scenario between a, which runs Laneway, and each kind of b. Neither has started.
func eachPair(t *testing.T, scenario func(s scene, a, b *sim.Host)) {
	t.Run("laneway", func(t *testing.T) { withPair(t, false, scenario) })
	t.Run("nebula", func(t *testing.T) { withPair(t, true, scenario) })
}

func withPair(t *testing.T, nebula bool, scenario func(s scene, a, b *sim.Host)) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		b.Knows(a)
		a.Config.Lanes.Open, b.Nebula = config.OpenAlways, nebula
		scenario(s, a, b)
	})
}

func (s scene) startAll() {
	for _, h := range s.Hosts() {
		h.Start()
	}
}

// run hides testing.T's Run.
func (s scene) run(d time.Duration) { s.World.Run(d) }

// talk starts every host, and some flows each way that have settled when it returns.
func (s scene) talk(a, b *sim.Host) []*sim.Flow {
	s.startAll()
	var flows []*sim.Flow
	for range 3 {
		flows = append(flows, s.AddFlow(a, b, 10*ms, 1000))
	}
	s.run(second)
	for range 3 {
		flows = append(flows, s.AddFlow(b, a, 10*ms, 1000))
	}
	s.run(2 * second)
	s.stallsAtMost(promise, flows)
	return flows
}

func (s scene) check(err error) {
	s.Helper()
	if err != nil {
		s.Error(err)
	}
}

func (s scene) want(ok bool, format string, args ...any) {
	s.Helper()
	if !ok {
		s.Errorf("at %v: %s", s.Elapsed(), fmt.Sprintf(format, args...))
	}
}

func (s scene) stallsAtMost(limit time.Duration, flows []*sim.Flow) {
	s.Helper()
	var worst time.Duration
	for _, f := range flows {
		worst = max(worst, f.Stall())
	}
	s.want(worst <= limit, "a flow stalled for %v, want at most %v", worst, limit)
	s.Logf("longest stall %v", worst)
}

// resume requires every flow to deliver again within limit.
func (s scene) resume(limit time.Duration, flows []*sim.Flow) {
	s.Helper()
	before := make([]int, len(flows))
	for i, f := range flows {
		before[i] = f.Received
	}
	took, ok := s.Until(limit, 10*ms, func() bool {
		for i, f := range flows {
			if f.Received == before[i] {
				return false
			}
		}
		return true
	})
	s.want(ok, "some flow has not resumed after %v", limit)
	s.Logf("resumed in %v", took)
}

func (s scene) nothingLost(flows []*sim.Flow) {
	s.Helper()
	for _, f := range flows {
		f.Stop()
	}
	s.run(second)
	for _, f := range flows {
		s.want(f.Lost() == 0, "%s to %s lost %d of %d packets", f.From.Name, f.To.Name, f.Lost(), f.Sent)
	}
}

// links returns the links that carry a's tunnel to b, outward and back.
func (s scene) links(a, b *sim.Host) (out, back *sim.Link) {
	status := a.Peer(b)
	local := netip.AddrPortFrom(a.Public, status.LocalPort)
	return &s.Net.Links[s.Net.LinkOf(local, status.Remote)], &s.Net.Links[s.Net.LinkOf(status.Remote, local)]
}

// record keeps the datagrams of one type from now on.
func (s scene) record(typ wire.Type) *[]sim.Datagram {
	var seen []sim.Datagram
	s.Net.Tap = func(d sim.Datagram) bool {
		if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == typ {
			seen = append(seen, d)
		}
		return true
	}
	return &seen
}

func handshakes(hosts ...*sim.Host) (n uint64) {
	for _, h := range hosts {
		n += h.Stats().Counters.Initiated
	}
	return n
}
