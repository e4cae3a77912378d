package gate_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/bound"
	"laneway/internal/gate"
	"laneway/internal/mono"
)

// Whatever states a gate goes through, each queue's packets leave it once and in order, and only while it is open.
func TestAGateKeepsEachQueuesOrder(t *testing.T) {
	addr := netip.MustParseAddr("10.0.0.1")
	states := rapid.SampledFrom([]gate.State{gate.Open, gate.NoTunnel, gate.Validating, gate.Fenced})
	rapid.Check(t, func(t *rapid.T) {
		s := gate.Set[int]{Host: gate.Host{
			Overflows: new(bound.Counts), Memory: new(bound.Memory), Alarm: func(mono.Time) {},
			Want: func(netip.Addr) bool { return true }, SharesRoute: func(netip.Addr) bool { return false },
		}}
		var sent, left [3][]uint32 // by queue, from 1
		now, state := mono.Start, gate.Open
		enter := func(next gate.State) {
			if state == gate.NoTunnel && next != gate.NoTunnel {
				s.Opened(addr)
			}
			state = next
		}
		expire := func() mono.Time {
			now = now.Add(time.Millisecond)
			return s.Expire(func(g *gate.Gate[int]) mono.Time {
				q, due := s.Review(g, state, now)
				for ; q != 0; q, due = s.Review(g, state, now) {
					if state != gate.Open {
						t.Fatalf("a release in state %d", state)
					}
					for _, p := range s.Release(g, q) {
						left[q] = append(left[q], binary.BigEndian.Uint32(p.Raw))
					}
				}
				return due
			})
		}
		for range rapid.IntRange(1, 15).Draw(t, "steps") {
			enter(states.Draw(t, "state"))
			for _, q := range rapid.SliceOfN(rapid.IntRange(1, 2), 0, 60).Draw(t, "queues") {
				n := uint32(len(sent[q]))
				sent[q] = append(sent[q], n)
				if s.Passes(addr, state, q) {
					left[q] = append(left[q], n)
				} else if s.Keep(addr, state, q, gate.Packet{Raw: binary.BigEndian.AppendUint32(nil, n), Segments: 1}, now) > 0 {
					t.Fatal("a packet was dropped")
				}
			}
			expire()
		}
		enter(gate.Open)
		for expire() != mono.Never {
			continue
		}
		if !slices.EqualFunc(sent[:], left[:], slices.Equal) || s.Size() != 0 || s.Save() != nil {
			t.Fatalf("%v left of %v, and %d wait", left, sent, s.Size())
		}
	})
}
