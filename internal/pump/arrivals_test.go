package pump

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

const (
	superPacket = 62_500
	// serialization is a super-packet's time on a path of 2.5 Gbit/s.
	serialization = 200 * time.Microsecond
)

// loop is a transfer with a fixed window over one path, into a socket whose reads are coalesced when its arrivals allow.
type loop struct {
	window    int // in super-packets
	roundTrip time.Duration
	buffer    int
	disturb   func(n int, m *udp.Message)
}

// run returns the rate, as a share of the path's, and the share of the super-packets that waited for a tick.
func (l loop) run(mayCoalesce bool) (rate, coalesced float64) {
	const count = 20_000
	a := arrivals{buffer: func() int { return l.buffer }}
	data := wire.Header{Type: wire.TypeLaneData}.Append(make([]byte, 0, superPacket))[:superPacket]
	random := rand.New(rand.NewPCG(1, 2))
	delivered, left := make([]mono.Time, count), mono.Start
	for n := range delivered {
		if n >= l.window {
			left = max(left, delivered[n-l.window].Add(l.roundTrip))
		}
		left = left.Add(serialization)
		m := udp.Message{Data: data, Stamp: left.Add(time.Duration(random.Int64N(int64(jitter))))}
		if l.disturb != nil {
			l.disturb(n, &m)
		}
		delivered[n] = m.Stamp
		if mayCoalesce && a.queued() {
			delivered[n] += mono.Time(coalesceTime) - m.Stamp%mono.Time(coalesceTime)
			coalesced++
		}
		a.note(&m)
	}
	return float64(count*serialization) / float64(left.Sub(mono.Start)), coalesced / count
}

func TestASocketCoalescesOnlyBehindAQueueOfItsOwnPath(t *testing.T) {
	stranger := func(n int, m *udp.Message) {
		if n%30 == 0 {
			m.From = netip.MustParseAddrPort("192.0.2.1:1")
		}
	}
	nebula := func(_ int, m *udp.Message) { m.Data[0] = m.Data[0]&0xf0 | byte(wire.TypeData) }
	for name, c := range map[string]struct {
		loop
		coalesces bool
	}{
		"a standing queue":     {loop{25, time.Millisecond, udp.MinBuffer, nil}, true},
		"a small window":       {loop{3, 2 * time.Millisecond, udp.MinBuffer, nil}, false},
		"a small buffer":       {loop{25, time.Millisecond, 212 << 10, nil}, false},
		"a second path":        {loop{25, time.Millisecond, udp.MinBuffer, stranger}, false},
		"a tunnel with Nebula": {loop{25, time.Millisecond, udp.MinBuffer, nebula}, false},
	} {
		if rate, coalesced := c.run(true); c.coalesces && (coalesced < 0.99 || rate < 0.999) || !c.coalesces && coalesced > 0 {
			t.Errorf("with %s, %.1f%% waited, at %.1f%% of the path's rate", name, 100*coalesced, 100*rate)
		}
	}
}

func TestAStreamsSenderSaysWhenItsQueueStands(t *testing.T) {
	inBursts := func(flags wire.ChunkHeader) func(int, *udp.Message) {
		return func(n int, m *udp.Message) {
			h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadChunk, 0)}
			m.Data = binary.BigEndian.AppendUint64(h.Append(m.Data[:0]), uint64(flags))[:superPacket]
			m.Stamp = m.Stamp.Add(time.Duration(7-n%8) * serialization)
		}
	}
	for name, c := range map[string]struct {
		loop
		coalesces bool
	}{
		"the flag":       {loop{25, time.Millisecond, udp.MinBuffer, inBursts(wire.ChunkQueued)}, true},
		"no flag":        {loop{25, time.Millisecond, udp.MinBuffer, inBursts(0)}, false},
		"a small buffer": {loop{25, time.Millisecond, 212 << 10, inBursts(wire.ChunkQueued)}, false},
	} {
		if _, coalesced := c.run(true); c.coalesces && coalesced < 0.99 || !c.coalesces && coalesced > 0 {
			t.Errorf("with %s, %.1f%% waited", name, 100*coalesced)
		}
	}
}

func TestCoalescingBarelySlowsAFlowThatItsWindowLimits(t *testing.T) {
	for _, roundTrip := range []time.Duration{100, 300, 1000, 2000, 5000, 20_000, 80_000} {
		roundTrip *= time.Microsecond
		for window := 1; window < int(roundTrip/serialization)+10; window += 1 + window/10 {
			l := loop{window: window, roundTrip: roundTrip, buffer: udp.MinBuffer}
			with, _ := l.run(true)
			if without, _ := l.run(false); with < 0.97*without {
				t.Errorf("a window of %d over %v fell from %.1f%% to %.1f%% of the path's rate", window, roundTrip, 100*without, 100*with)
			}
		}
	}
}
