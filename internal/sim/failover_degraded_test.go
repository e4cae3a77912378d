package sim_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
	"laneway/internal/wire"
)

// busyFleet is the Laneway hosts of the lab's chaos run, under its load: a hub, a public host, and two that have only the hub's relay
// to each other. Their pulls keep filling the paths, which all of them share.
type busyFleet struct {
	scene
	healthy sim.Link
	flows   []*sim.Flow
	// byLength tells a flow by the length of its datagrams.
	byLength map[int]int
}

func newBusyFleet(s scene) *busyFleet {
	f := &busyFleet{scene: s, healthy: sim.Link{Delay: ms / 10, Rate: 50e6, Queue: 5 * ms}, byLength: map[int]int{}}
	s.Net.SetAll(f.healthy)
	hub, public, a, b := s.AddHost("hub"), s.AddHost("public"), s.AddHost("a"), s.AddHost("b")
	a.SetNAT(sim.PreservingNAT)
	b.SetNAT(sim.SymmetricNAT)
	for _, h := range s.Hosts()[1:] {
		h.Site = hub.Site
		h.UseLighthouse(hub)
	}
	a.UseRelay(hub)
	b.UseRelay(hub)
	s.startAll()
	s.run(second)
	for _, pair := range [][2]*sim.Host{{hub, public}, {hub, a}, {hub, b}, {a, b}} {
		gap := 20 * ms
		if pair[1] == public {
			gap = 4 * ms
		}
		for _, size := range []int{301, 1201} {
			f.addFlow(pair[0], pair[1], gap, size, pair[0] != hub)
			f.addFlow(pair[1], pair[0], gap, size, pair[0] != hub)
		}
	}
	s.run(2 * second)
	for _, client := range s.Hosts() {
		for range 3 {
			f.pull(client, rand.New(rand.NewPCG(s.Rand.Uint64(), 0)))
		}
	}
	return f
}

func (f *busyFleet) addFlow(from, to *sim.Host, gap time.Duration, size int, relayed bool) {
	size += len(f.flows)
	length := size + 28 + wire.Overhead
	if relayed {
		length += wire.FrameOverhead
	}
	f.byLength[length] = len(f.flows)
	f.flows = append(f.flows, f.AddFlow(from, to, gap, size))
}

func (f *busyFleet) pull(client *sim.Host, rng *rand.Rand) {
	f.After(time.Duration(rng.ExpFloat64()*float64(500*ms)), func() {
		server := f.Hosts()[rng.IntN(len(f.Hosts()))]
		if server == client {
			f.pull(client, rng)
			return
		}
		f.AddTransfer(server, client, sim.TransferOptions{Size: int64(2400/math.Pow(100, rng.Float64())) * int64(server.Config.Tun.MTU-tcp.HeaderLen), Done: func() { f.pull(client, rng) }})
	})
}

// mayBeUDP leaves out lane control, and the chunks and acknowledgements of streams, which have any length.
func mayBeUDP(datagram []byte) bool {
	h, _ := wire.ParseHeader(datagram)
	if h.IsLaneFrame() || h.Type == wire.TypeData && h.Subtype == wire.SubtypeRelayFrame {
		return mayBeUDP(datagram[h.ClearLen():])
	}
	return h.Type != wire.TypeLaneControl && !h.IsChunk() && (h.Type != wire.TypeLaneData || h.Subtype.PayloadType() != wire.PayloadAck)
}

// lastOn runs for a time, and returns how far into it each flow last sent on a link.
func (f *busyFleet) lastOn(link int, span time.Duration) []time.Duration {
	last, began := make([]time.Duration, len(f.flows)), f.Elapsed()
	f.Net.Tap = func(d sim.Datagram) bool {
		if i, ok := f.byLength[len(d.Data)]; ok && mayBeUDP(d.Data) && f.Net.LinkOf(d.From, d.To) == link {
			last[i] = f.Elapsed() - began
		}
		return true
	}
	f.run(span)
	return last
}

// The transfers soon leave a lossy path, so it has no queue, and looks the best of all.
func TestSlowFlowsLeaveALossyPathAndStayOffIt(t *testing.T) {
	eachSeed(t, func(s scene) {
		f := newBusyFleet(s)
		s.run(3 * second)
		for link := range s.Net.Links {
			s.Net.Links[link].Loss = 0.3
			for i, last := range f.lastOn(link, 4*second) {
				s.want(last < promise-500*ms, "%s to %s was on the lossy path after %v", f.flows[i].From.Name, f.flows[i].To.Name, last)
			}
			s.Net.Links[link] = f.healthy
		}
	})
}
