package sim_test

import (
	"net/netip"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

const (
	// fullPayload fills a packet of the default tun.mtu with UDP.
	fullPayload = 1300 - 28
	// narrowest is the UDP payload of IPv4's 576 bytes.
	narrowest = 576 - 28
)

// addRelayedPair returns two hosts behind NATs that leave them only their relay. None has started.
func (s scene) addRelayedPair() (a, b, hub *sim.Host) {
	a, b, hub = s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
	for _, h := range []*sim.Host{a, b} {
		h.UseLighthouse(hub)
		h.UseRelay(hub)
		h.SetNAT(sim.SymmetricNAT)
	}
	return a, b, hub
}

// isFrame reports whether a datagram is a relay frame of either form. Only Nebula's form may be fragmented.
func isFrame(h wire.Header) bool { return h.Type == wire.TypeData || h.IsLaneFrame() }

// fillFrames starts every host, and returns a flow of full-size packets each way.
func (s scene) fillFrames(a, b *sim.Host) []*sim.Flow {
	s.nothingLost(s.meet(a, b, second))
	flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, fullPayload), s.AddFlow(b, a, 20*ms, fullPayload)}
	s.run(2 * second)
	return flows
}

func TestRelayedPairFitsTheNarrowestNetwork(t *testing.T) {
	for name, nebula := range map[string]bool{"laneway relay": false, "nebula relay": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.addRelayedPair()
				hub.Nebula = nebula
				flows := s.fillFrames(a, b)
				for i := range s.Net.Links {
					s.Net.Links[i].MaxSize = narrowest
				}
				s.run(2 * promise)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

// The NAT has no other path open, and a Nebula cannot shorten its datagrams.
func TestHopIntoANATLeavesANarrowPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		a.Nebula = true
		flows := s.fillFrames(a, b)
		var narrow *sim.Datagram
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.To.Addr() != b.Public || len(d.Data) <= 1000 {
				return true
			}
			if narrow == nil {
				narrow = &d
			}
			return d.From != narrow.From || d.To != narrow.To
		}
		s.run(2 * promise)
		s.stallsAtMost(promise, flows)
	})
}

// The quickest paths carry all of the hop's own packets, and none of its long frames.
func TestBusyHopKeepsItsFramesOffQuickerNarrowPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		b.Nebula = true
		flow := s.fillFrames(a, b)[0]
		s.Net.SetAll(sim.Link{Rate: 20e6, Delay: 10 * ms, Queue: 20 * ms})
		framed := map[int]bool{}
		s.Net.Tap = func(d sim.Datagram) bool {
			framed[s.Net.LinkOf(d.From, d.To)] = true
			return true
		}
		s.run(100 * ms)
		dropped := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			fits := framed[s.Net.LinkOf(d.From, d.To)] || len(d.Data) <= 1300+wire.Overhead
			if h, _ := wire.ParseHeader(d.Data); !fits && isFrame(h) && d.From.Addr() == a.Public {
				dropped++
			}
			return fits
		}
		for i := range s.Net.Links {
			if !framed[i] {
				s.Net.Links[i].Delay = ms
			}
		}
		s.AddTransfer(a, hub, sim.TransferOptions{})
		s.run(5 * second)
		s.want(dropped == 0, "%d frames were sent on a path too narrow for them", dropped)
		s.check(overdue(flow))
	})
}

// A router hashes fragments by their addresses alone, so every port of ours sends them on one path.
func TestFramesThatFitNoPathLeaveADeadOne(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		b.Nebula = true
		fragments, dead := s.Net.LinkOf(a.Port(0), hub.Port(0)), -1
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != a.Public {
				return true
			}
			if h, _ := wire.ParseHeader(d.Data); len(d.Data) > 1300+wire.Overhead {
				return h.Type == wire.TypeData && fragments != dead // probes have DF set
			}
			return s.Net.LinkOf(d.From, d.To) != dead
		}
		long := s.fillFrames(a, b)[0]
		short := s.AddFlow(a, b, 20*ms, 100)
		s.run(promise)
		s.want(long.Lost() <= 1, "%d long packets were lost on a sound network", long.Lost())
		dead = fragments
		s.run(2 * promise)
		s.check(overdue(short))
		s.check(overdue(long))
	})
}

// The kernel would fragment their frames, and so hide the width from their own probes.
func TestRelayedPairFitsFramesThatWouldBeFragmented(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		fragmented := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			whole := len(d.Data) <= 1300+wire.Overhead
			if !whole && h.Type == wire.TypeData {
				fragmented++
			}
			return whole || h.Type == wire.TypeData
		}
		flows := s.fillFrames(a, b)
		fragmented = 0
		for _, h := range []*sim.Host{hub, a} {
			h.Reissue(func(*pkitest.Host) {})
			h.Reload()
			s.run(20 * second)
		}
		s.upgrade(a)
		s.run(20 * second)
		s.nothingLost(flows)
		s.want(fragmented == 0, "%d frames were fragmented", fragmented)
	})
}

func TestHopLeavesALossyPathThoughItsFramesFitNone(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		b.Nebula = true
		var framing, lossy netip.AddrPort
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			if isFrame(h) && d.From.Addr() == a.Public {
				framing = d.From
			}
			return (h.Type == wire.TypeData || len(d.Data) <= 1300+wire.Overhead) && (d.From != lossy || s.Rand.Float64() > 0.3)
		}
		s.fillFrames(a, b)
		lossy = framing
		s.run(promise)
		s.want(framing != lossy, "the frames are still on the lossy path")
	})
}

func TestHopLeavesANarrowPathWhateverElseItCarries(t *testing.T) {
	for name, beside := range map[string]func(s scene, b, hub, larger *sim.Host){
		"its own packets": func(s scene, b, hub, _ *sim.Host) { s.AddFlow(hub, b, 100*ms, fullPayload) },
		"fragments":       func(s scene, b, _, larger *sim.Host) { s.AddFlow(larger, b, 100*ms, 1440-28) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) { s.narrowTheHop(1500, beside) })
		})
	}
}

// narrowTheHop makes the path of a Nebula's frames too narrow for them, gives the others a width, and requires the frames to move.
func (s scene) narrowTheHop(others int, beside func(s scene, b, hub, larger *sim.Host)) {
	a, b, hub := s.addRelayedPair()
	larger := s.AddHost("larger")
	larger.UseLighthouse(hub)
	larger.SetNAT(sim.SymmetricNAT)
	a.Nebula, larger.Nebula, larger.Config.Tun.MTU = true, true, 1440
	var framing, narrow netip.AddrPort
	width := 1500
	s.Net.Tap = func(d sim.Datagram) bool {
		if h, _ := wire.ParseHeader(d.Data); len(d.Data) > width-28 {
			return h.Type == wire.TypeData
		} else if isFrame(h) && d.To.Addr() == b.Public {
			framing = d.To
		}
		return d.To != narrow || len(d.Data) <= 1380-28
	}
	flows := s.fillFrames(a, b)
	beside(s, b, hub, larger)
	s.run(5 * second)
	narrow, width = framing, others
	s.run(2 * promise)
	s.stallsAtMost(promise, flows)
}

// The fragments' path is the slower, so the first whole frames pass them.
func TestRelayedPairLosesNothingAsItStopsFragmenting(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		s.nothingLost(s.meet(a, b, second))
		delayed := false
		s.Net.Tap = func(d sim.Datagram) bool {
			if delayed || len(d.Data) <= 1300+wire.Overhead {
				return true
			}
			if h, _ := wire.ParseHeader(d.Data); h.Type == wire.TypeData {
				s.After(30*ms, func() {
					delayed = true
					s.Net.Send(d)
					delayed = false
				})
			}
			return false
		}
		flow := s.AddFlow(a, b, 2*ms, fullPayload)
		s.run(promise)
		s.want(flow.Skipped() == 0, "%d packets were lost", flow.Skipped())
		s.check(overdue(flow))
	})
}

func TestHopLeavesANarrowPathOnceOthersHaveRecovered(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		a.Nebula = true
		flow := s.fillFrames(a, b)[0]
		var framing, narrow sim.Datagram
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != hub.Public || d.To.Addr() != b.Public {
				return true
			}
			if h, _ := wire.ParseHeader(d.Data); isFrame(h) {
				framing = d
			}
			return len(d.Data) <= 1380-28 || narrow.To.IsValid() && (d.From != narrow.From || d.To != narrow.To)
		}
		s.run(20 * second)
		narrow = framing
		before := flow.Received
		_, resumed := s.Until(promise, 100*ms, func() bool { return flow.Received > before })
		s.want(resumed, "the hop is still on the one narrow path")
	})
}

// No path is as wide as the hop's once was, but the others still carry frames of the default size.
func TestHopLeavesANarrowPathThoughAllHaveNarrowed(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.narrowTheHop(1450, func(s scene, b, _, larger *sim.Host) { s.AddFlow(larger, b, 100*ms, 1440-28) })
	})
}

func TestUpgradeKeepsARelayedPairFittedToItsHop(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		s.fillFrames(a, b)
		s.Net.SetAll(sim.Link{Delay: 10 * ms, MaxSize: 1300 - 28})
		s.run(40 * second)
		during := []*sim.Flow{s.AddFlow(a, b, 10*ms, fullPayload)}
		s.check(a.Inherit(a.Save(), 5*ms))
		s.run(40 * second)
		s.nothingLost(during)
	})
}

// Only the pair's own probes show a the width of b's hop.
func TestRelayedPairKeepsItsWidthAtARenewal(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		s.fillFrames(a, b)
		s.Net.Tap = func(d sim.Datagram) bool {
			return len(d.Data) <= 1000 || d.From.Addr() != b.Public && d.To.Addr() != b.Public
		}
		s.run(2 * promise)
		flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, fullPayload), s.AddFlow(b, a, 20*ms, fullPayload)}
		s.renew(a, b)
		s.run(5 * second)
		s.renew(b, a)
		s.run(5 * second)
		s.nothingLost(flows)
	})
}

func TestPairForgetsItsHopsWidthOnADirectPathAfterAnUpgrade(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.addRelayedPair()
		a.SetNAT(sim.NoNAT)
		b.SetNAT(sim.NoNAT)
		direct := false
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != hub.Public && d.To.Addr() != hub.Public {
				return direct
			}
			h, _ := wire.ParseHeader(d.Data)
			return len(d.Data) <= 1300+wire.Overhead || h.Type == wire.TypeData
		}
		s.fillFrames(a, b)
		s.upgrade(a)
		direct = true
		_, stepped := s.Until(20*second, 100*ms, func() bool { return a.Peer(b).Remote.Addr() == b.Public })
		s.want(stepped, "the pair is still relayed")
		s.run(promise)
		width := a.Peer(b).Lanes.PathMTU
		s.want(width == 0, "a wide direct path has a width of %d", width)
	})
}

func TestRelayedPairStopsSlicingOnAWideHop(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		s.nothingLost(s.meet(a, b, second))
		flow := s.AddFlow(a, b, 2*ms, fullPayload)
		s.run(200 * ms)
		whole, before := 0, flow.Sent
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); isFrame(h) && d.From.Addr() == a.Public && len(d.Data) == 1300+wire.Overhead+wire.FrameOverhead {
				whole++
			}
			return true
		}
		s.run(second)
		s.want(whole >= flow.Sent-before, "%d of %d packets left whole", whole, flow.Sent-before)
		s.nothingLost([]*sim.Flow{flow})
	})
}

func TestFragmentedFramesLeaveAPathThatOnlyTheyTake(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.addRelayedPair()
		b.Nebula = true
		fragmentsPass := true
		s.Net.Tap = func(d sim.Datagram) bool {
			return d.To.Addr() != b.Public || len(d.Data) <= 1300+wire.Overhead || fragmentsPass // a router hashes no fragment by its ports
		}
		long := s.fillFrames(a, b)[0]
		s.run(promise)
		fragmentsPass = false
		s.run(2 * promise)
		knownbug.Always(s, "frames-that-fit-no-path", overdue(long))
	})
}
