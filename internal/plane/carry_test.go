package plane_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

var portOf = netip.AddrPortFrom

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func tcp(src, dst netip.AddrPort, seq uint32, payload []byte) []byte {
	return packettest.TCP(src, dst, packettest.Segment{Seq: seq, Flags: packet.ACK | packet.PSH, Payload: payload})
}

func expectPackets(t testing.TB, h *host, want [][]byte) {
	t.Helper()
	if got := h.packets(); !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the %d packets delivered are not the %d wanted; drops: %v", len(got), len(want), h.Stats().Drops)
	}
}

func TestEveryFramingDeliversWhatWasSent(t *testing.T) {
	for _, cipher := range []config.Cipher{config.CipherAES, config.CipherChaChaPoly} {
		for name, c := range map[string]struct {
			laneway bool
			mtu     int
		}{"nebula": {}, "laneway": {true, 0}, "narrow": {true, 600}} {
			t.Run(fmt.Sprint(cipher, "/", name), func(t *testing.T) {
				w := newWorld(t)
				w.cipher = cipher
				p := w.connect(w.start(1), w.start(2), c.laneway, 0)
				p.ab.Lanes().SetMTU(c.mtu)
				for _, ends := range [][2]netip.Addr{{p.a.v4, p.b.v4}, {p.a.v6, p.b.v6}} {
					src, dst := portOf(ends[0], 1), portOf(ends[1], openPort)
					for _, read := range [][]byte{
						offloadtest.Plain(tcp(src, dst, 1, noise(1300))),
						offloadtest.Super(tcp(src, dst, 1, nil), 0),
						offloadtest.Super(tcp(src, dst, 1, noise(1300)), 0),
						offloadtest.Super(tcp(src, dst, 1, noise(30000)), 1300),
						offloadtest.Super(tcp(src, dst, 1, noise(1000)), 88),
						offloadtest.Plain(packettest.UDP(src, dst, noise(1))),
						offloadtest.Super(packettest.UDP(src, dst, noise(20001)), 1300),
					} {
						want := offloadtest.Packets(read)
						p.a.read(read)
						w.pass(ms) // for pacing
						for _, d := range w.wire {
							if size := len(d.data) - wire.Overhead; size > len(want[0]) || c.mtu != 0 && size > c.mtu {
								t.Fatalf("a datagram carries %d bytes", size)
							}
						}
						w.flow()
						expectPackets(t, p.b, want)
					}
				}
			})
		}
	}
}

// gapWait is how long a receiver waits at a gap, on a path that has not reordered.
const gapWait = 2 * ms

func TestSlicesUnderLossDeliverOnlyTheRightBytes(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		w, p := newPair(rapidTB{t, rt}, true)
		p.steady(portOf(p.a.v4, 1), portOf(p.b.v4, openPort))
		const lead = 24 * 1040 // whole slices, enough for a super-packet to be sliced
		sent := noise(300000)
		for at := 0; at+lead+4000 < len(sent); {
			// Few sizes, so that a slice often fits the head before its own.
			n := lead + rapid.SampledFrom([]int{1038, 2078, 2080, 4000}).Draw(rt, "size")
			p.a.read(offloadtest.Super(tcp(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), uint32(at), sent[at:at+n]), 1000))
			at += n
		}
		want, headed := 0, false
		for _, d := range w.take() {
			lost, size := rapid.IntRange(0, 3).Draw(rt, "luck") == 3, len(d.data)-wire.Overhead
			if must(wire.ParseHeader(d.data)).Subtype.PayloadType() == wire.PayloadHead {
				headed, size = !lost, size-wire.HeadLen-packet.IPv4HeaderLen-packet.TCPHeaderLen
			}
			if !lost {
				if w.wire = append(w.wire, d); headed {
					want += size
				}
			}
		}
		w.flow()
		w.pass(gapWait)
		got, reached := 0, uint32(0)
		for _, b := range p.b.packets() {
			payload, seq := offloadtest.Payload(b)
			if seq < reached || !bytes.HasPrefix(sent[seq:], payload) {
				rt.Fatalf("wrong bytes at %d", seq)
			}
			got, reached = got+len(payload), seq+uint32(len(payload))
		}
		if got != want {
			rt.Fatalf("delivered %d bytes of the %d that arrived with their head", got, want)
		}
	})
}

func TestPathThatSwapsAndCopiesLosesOnePacket(t *testing.T) {
	for _, laneway := range []bool{false, true} {
		w, p := newPair(t, laneway)
		s := newStream(p.a, p.b)
		for range 20 {
			s.send(3)
			d := w.take()
			w.arrive(d[1], d[2], d[1])
			w.pass(2 * ms)
			w.arrive(d[0])
		}
		s.expectLost(1)
		s.send(3)
		w.arrive(w.take()[1:]...)
		w.pass(100 * ms)
		s.expectLost(2)
		p.b.expectDrops(drops{plane.DropLate: 1, plane.DropReplay: 20})
	}
}

func TestPacketsWaitForTheirTunnel(t *testing.T) {
	w := newWorld(t)
	a, b := w.start(1), w.start(2)
	s := newStream(a, b)
	if s.send(1024 + 20); len(a.events) != 1 || a.events[0].Kind != plane.EventWanted || a.events[0].Addr != b.v4 {
		t.Fatalf("events are %+v", a.events)
	}
	w.connect(a, b, true, 0)
	s.send(10)
	w.settle()
	s.expectLost(20)
	a.expectDrops(drops{plane.DropNoTunnel: 20})
}

func TestControlMessageMakesUpForALostEpoch(t *testing.T) {
	w := newWorld(t)
	a, b := w.start(1), w.start(2)
	p, s := w.handshake(a, b, true, b.via(0), a.via(0)).promote(), newStream(a, b)
	w.take()
	s.send(1)
	w.flow()
	w.pass(gapWait)
	p.ab.Lanes().SendControl(b.via(0), []byte{0}, w.now)
	s.send(1)
	w.flow()
	s.expectLost(1)
	b.expectDrops(drops{plane.DropNoEpoch: 1})
}

// A new tunnel takes over the last one's path, which may be quicker than the handshake's.
func TestTunnelThatBeginsOnAnotherPathDeclaresItsEpochThere(t *testing.T) {
	w := newWorld(t)
	a, b := w.start(1), w.start(2)
	p, s := w.handshake(a, b, true, b.via(0), a.via(0)), newStream(a, b)
	p.ab.Lane(0).Steer(b.via(5), drain)
	p.promote()
	s.send(3)
	w.arrive(w.take(5)...)
	w.flow()
	s.expectLost(0)
}

func TestProbeOnAQuickPathDropsNoData(t *testing.T) {
	w, p, _, s := onLane(t)
	for range 200 {
		s.send(burst)
		p.ab.Lanes().SendControl(p.b.via(7), []byte{0}, w.now)
	}
	w.arrive(w.take(7)...)
	w.pass(40 * time.Millisecond)
	w.flow()
	s.expectLost(0)
}

func TestNebulaDataThatOvertakesItsHandshakeIsDeliveredOnce(t *testing.T) {
	w, p := newPair(t, false)
	p.b.RemoveTunnel(p.ba)
	s := newStream(p.a, p.b)
	s.send(5)
	early := w.take()
	p.b.Expect(p.ba.LocalIndex(), p.a.v4)
	w.arrive(early...)
	must(p.b.AddTunnel(plane.TunnelSpec{
		LocalIndex: p.ba.LocalIndex(), Recv: p.abKey, Addrs: p.a.peer.Addrs, Peer: firewall.PeerOf(p.a.peer), Path: p.a.via(0),
	}, w.now))
	s.expectLost(0)
	w.arrive(early...)
	s.expectLost(0)
}
