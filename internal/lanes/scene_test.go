package lanes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

const (
	ms     = time.Millisecond
	second = time.Second
	size   = 1200
)

// scene is two hosts that have not started. Package sim holds each delivery against the promises.
type scene struct {
	*testing.T
	w    *sim.World
	a, b *sim.Host
}

func eachSeed(t *testing.T, paths int, link sim.Link, scenario func(scene)) {
	withSeeds(t, []uint64{0, 1, 2}, paths, link, scenario)
}

func withSeeds(t *testing.T, seeds []uint64, paths int, link sim.Link, scenario func(scene)) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := sim.New(seed, paths)
			w.Net.SetAll(link)
			s := scene{t, w, w.AddHost("a"), w.AddHost("b")}
			s.a.Knows(s.b)
			scenario(s)
			s.check(w.Faults())
		})
	}
}

func (s scene) check(err error) {
	s.Helper()
	if err != nil {
		s.Error(err)
	}
}

// start makes the tunnel, with a as its initiator.
func (s scene) start() {
	s.a.Start()
	s.b.Start()
	s.w.AddFlow(s.a, s.b, time.Hour, 100)
}

func (s scene) startAlways() {
	s.a.Config.Lanes.Open = config.OpenAlways
	s.start()
}

func (s scene) status() *lanes.Status { return s.a.Peer(s.b).Lanes }

func (s scene) expectLanes(n int) {
	s.Helper()
	// Indexes counts the base too.
	a, b := s.a.PlaneStats().Indexes-1, s.b.PlaneStats().Indexes-1
	if upA, upB := s.a.LanesUp(s.b), s.b.LanesUp(s.a); upA != n || upB != n || a != n || b != n {
		s.Fatalf("at %v the hosts hold %d and %d lanes, with %d and %d up; want %d", s.w.Elapsed(), a, b, upA, upB, n)
	}
}

// steady adds n flows that each send a packet every gap, whatever becomes of it.
func (s scene) steady(from, to *sim.Host, n int, gap time.Duration) (flows []*sim.Flow) {
	for range n {
		flows = append(flows, s.w.AddFlow(from, to, gap, size))
		s.w.Run(gap / time.Duration(n))
	}
	return flows
}

// greedy adds n flows that each keep a window in flight, and so fill their path's queue.
func (s scene) greedy(n int) []*sim.Flow { return s.windows(slices.Repeat([]int{40}, n)...) }

// windows adds a flow for each, which keeps so many packets on their way.
func (s scene) windows(sizes ...int) []*sim.Flow {
	s.w.Run(100 * ms) // for the tunnel, since a packet that is lost is never made up for
	flows := s.steady(s.a, s.b, len(sizes), time.Microsecond)
	var refill func()
	refill = func() {
		for i, f := range flows {
			for f.Stop(); f.Lost() < sizes[i]; {
				f.Send()
			}
		}
		s.w.After(ms/4, refill)
	}
	refill()
	return flows
}

// tally is what happened during a span.
type tally struct {
	sent, received int
	moves          uint64
	// control is the bytes of lane control both ways, as a share of those of data.
	control float64
}

func (s scene) measure(span time.Duration, flows []*sim.Flow) (t tally) {
	var bytes [wire.TypeLaneControl + 1]int
	tap := s.w.Net.Tap
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if h, err := wire.ParseHeader(d.Data); err == nil {
			bytes[h.Type] += len(d.Data)
		}
		return tap == nil || tap(d)
	}
	for _, f := range flows {
		t.sent, t.received = t.sent-f.Sent, t.received-f.Received
	}
	before := s.a.Stats().Lanes
	s.w.Run(span)
	s.w.Net.Tap = tap
	for _, f := range flows {
		t.sent, t.received = t.sent+f.Sent, t.received+f.Received
	}
	after := s.a.Stats().Lanes
	t.moves = after.Searches + after.Failovers - before.Searches - before.Failovers
	t.control = float64(bytes[wire.TypeLaneControl]) / float64(bytes[wire.TypeLaneData])
	s.Logf("%+v", t)
	return t
}

// lose drops a host's lane control messages of one length, for a while.
func (s scene) lose(from *sim.Host, msg wire.LaneMessage, span time.Duration) {
	length, until := wire.Overhead+8+len(msg.Append(nil)), s.w.Now().Add(span)
	s.w.Net.Tap = func(d sim.Datagram) bool {
		return s.w.Now() >= until || d.From.Addr() != from.Public || len(d.Data) != length
	}
}
