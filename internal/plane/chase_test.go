package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/wire"
)

// talk is a TCP connection from a to b, whose segments the test writes.
type talk struct{ *pair }

func eachPeer(t *testing.T, play func(*testing.T, talk)) {
	for name, laneway := range map[string]bool{"stock": false, "laneway": true} {
		t.Run(name, func(t *testing.T) {
			_, p := newPair(t, laneway)
			play(t, talk{p})
		})
	}
}

func (c talk) ends() (a, b netip.AddrPort) {
	return netip.AddrPortFrom(c.a.v4, openPort), netip.AddrPortFrom(c.b.v4, openPort)
}

func (c talk) say(seq uint32, flags uint8, size int) {
	a, b := c.ends()
	c.a.read(offloadtest.Super(packettest.TCP(a, b, packettest.Segment{Seq: seq, Flags: flags, Payload: make([]byte, size)}), 0))
}

// hear gives a one segment from b.
func (c talk) hear(ack uint32, size int) {
	a, b := c.ends()
	c.b.read(offloadtest.Super(packettest.TCP(b, a, packettest.Segment{Ack: ack, Flags: packet.ACK, Payload: make([]byte, size)}), 0))
	c.w.flow()
}

// wait returns what a sends in d, none of which arrives. Meanwhile b shows that it is alive.
func (c talk) wait(d time.Duration) (sent []datagram) {
	for range d / (10 * ms) {
		c.ba.Send(wire.TypeTest, wire.SubtypeTestReply, nil, c.w.now)
		c.w.pass(10 * ms)
		for _, d := range c.w.take() {
			if d.from == c.a {
				sent = append(sent, d)
			} else {
				c.w.arrive(d)
			}
		}
	}
	return sent
}

// lose drops what is on the wire, and reports it as a Laneway peer would.
func (c talk) lose() {
	if c.w.take(); c.ab.Laneway() {
		_, sent, _ := c.ab.Base().Sent()
		c.ab.Base().Missed(sent)
	}
}

func (c talk) delivered(sent []datagram) (segments []packet.Segment) {
	c.w.arrive(sent...)
	for _, b := range c.b.packets() {
		s, ok := packet.ParseSegment(b[packet.IPv4HeaderLen:])
		if !ok || !packettest.Valid(b) {
			c.w.Fatalf("a damaged packet was delivered: %x", b)
		}
		segments = append(segments, s)
	}
	return segments
}

func TestLostTailIsSentAgainWithNoFailover(t *testing.T) {
	for name, lost := range map[string]packet.Segment{
		"data": {Seq: 7, Flags: packet.ACK, Length: 1200}, "SYN": {Seq: 7, Flags: packet.SYN}, "FIN": {Seq: 7, Flags: packet.ACK | packet.FIN},
	} {
		t.Run(name, func(t *testing.T) {
			eachPeer(t, func(t *testing.T, c talk) {
				c.say(lost.Seq, lost.Flags, lost.Length)
				c.wait(3 * time.Second)
				c.say(lost.Seq, lost.Flags, lost.Length) // TCP's retry
				c.lose()
				c.hear(lost.Seq, 0) // of what came before
				copies := c.wait(200 * ms)
				if len(copies) < 3 {
					t.Fatalf("%d copies in 200 ms, which is all that a busy stock peer's replay window lasts", len(copies))
				}
				if got := c.delivered(copies); len(got) != 1 || got[0] != lost {
					t.Fatalf("the copies delivered %v", got)
				}
				if c.hear(lost.End(), 0); len(c.wait(3*time.Second)) > 0 {
					t.Error("the chase went on after the answer")
				}
			})
		})
	}
}

func TestHealthyFlowsAreNotCopied(t *testing.T) {
	eachPeer(t, func(t *testing.T, c talk) {
		const rtt = 100 * ms
		c.ab.SetRTT(rtt)
		for seq := range uint32(3) { // keystrokes, with their echoes
			c.say(seq, packet.ACK, 1)
			c.w.flow()
			sent := c.wait(rtt + 40*ms) // for a delayed acknowledgement
			c.hear(seq+1, 1)
			c.say(seq+1, packet.ACK, 0)
			c.w.flow()
			if sent = append(sent, c.wait(time.Second)...); len(sent) > 0 {
				t.Fatalf("%d needless copies", len(sent))
			}
		}
	})
}

// A busy peer answers late, and Nebula 1.9.6 and older answer a needless copy with a recv_error.
func TestNewConnectionIsLeftToTCPUntilThatIsOverdue(t *testing.T) {
	eachPeer(t, func(t *testing.T, c talk) {
		for _, s := range []packet.Segment{{Flags: packet.SYN}, {Flags: packet.ACK}, {Flags: packet.ACK, Length: 1200}} {
			c.hear(0, 1200)
			c.say(1, s.Flags, s.Length)
			if c.lose(); len(c.wait(390*ms)) > 0 {
				t.Fatalf("%v was copied early", s)
			}
		}
		if got := c.delivered(c.wait(100 * ms)); len(got) == 0 || got[0].Length != 1200 {
			t.Errorf("once it was overdue, %v was delivered", got)
		}
	})
}

func TestChaseNeverFollowsALaterPacket(t *testing.T) {
	eachPeer(t, func(t *testing.T, c talk) {
		c.say(0, packet.ACK, 100)
		c.lose()
		c.say(100, packet.ACK, 100)
		c.w.flow()
		c.b.packets()
		if got := c.delivered(c.wait(300 * ms)); len(got) > 0 {
			t.Errorf("%v came after a later segment", got)
		}
	})
}

// A pause often ends with both a burst of loss and a new tunnel.
func TestTailOnAReplacedTunnelIsChasedUnlessThePeerIsStock(t *testing.T) {
	eachPeer(t, func(t *testing.T, c talk) {
		laneway := c.ab.Laneway()
		c.say(0, packet.ACK, 100)
		c.lose()
		next := c.w.handshake(c.a, c.b, laneway, c.b.via(0), c.a.via(0))
		c.w.flow()
		next.promote()
		c.w.take()
		c.b.packets()
		copies := c.wait(time.Second)
		if got := c.delivered(copies); laneway && len(got) != 1 || !laneway && len(copies) > 0 {
			t.Errorf("%d copies were sent, and %v delivered", len(copies), got)
		}
	})
}

func TestNoTailIsChasedOnceThePeerHasBecomeStock(t *testing.T) {
	w, p := newPair(t, true)
	c := talk{p}
	c.say(0, packet.ACK, 100)
	c.lose()
	next := w.handshake(c.a, c.b, false, c.b.via(0), c.a.via(0))
	w.flow()
	next.promote()
	w.take()
	if copies := c.wait(3 * time.Second); len(copies) > 0 {
		t.Errorf("%d datagrams were sent", len(copies))
	}
}

func TestLostAnswerToARetryIsSentAgain(t *testing.T) {
	eachPeer(t, func(t *testing.T, c talk) {
		c.hear(0, 1200)
		c.say(0, packet.ACK, 0)
		c.lose()
		if copies := c.wait(3 * time.Second); len(copies) > 3 || len(c.delivered(copies)) != 1 {
			t.Errorf("%d copies of an acknowledgement, want 1 to 3", len(copies))
		}
	})
}

func TestStockPeerIsAskedAgainForALostAnswer(t *testing.T) {
	_, p := newPair(t, false)
	c := talk{p}
	c.hear(500, 0)
	c.say(500, packet.ACK, 1200)
	c.w.flow()
	c.b.packets()
	if got := c.delivered(c.wait(390 * ms)); len(got) > 0 {
		t.Errorf("%v came before an ordinary TCP would have sent again", got)
	}
	sent := c.wait(time.Minute)
	got := c.delivered(sent)
	if len(got) == 0 || len(sent) > 6 {
		t.Fatalf("%d datagrams, which delivered %v", len(sent), got)
	}
	for _, s := range got {
		if s != (packet.Segment{Seq: 499, Flags: packet.ACK}) {
			t.Errorf("%v is not a keep-alive", s)
		}
	}
}

func TestStrayPacketDrawsNoKeepAlive(t *testing.T) {
	_, p := newPair(t, false)
	c := talk{p}
	c.hear(500, 0)
	c.say(1<<30, packet.ACK, 1200)
	c.w.flow()
	c.b.packets()
	if got := c.delivered(c.wait(3 * time.Second)); len(got) > 0 {
		t.Errorf("%v was delivered, which nobody sent", got)
	}
}

func TestForgottenConnectionIsKnownByItsTimestamp(t *testing.T) {
	for options, open := range map[[12]byte]bool{{1, 1, 8, 10, 11: 1}: true, {1, 1, 8, 10}: false, {}: false} {
		_, p := newPair(t, false)
		c := talk{p}
		a, b := c.ends()
		c.a.read(offloadtest.Super(packettest.TCP(a, b, packettest.Segment{Seq: 1 << 30, Flags: packet.ACK, Options: options[:], Payload: []byte{1}}), 0))
		c.w.flow()
		c.b.packets()
		if got := c.delivered(c.wait(time.Second)); (len(got) > 0) != open || open && got[0].Seq != 1<<30-1 {
			t.Errorf("with the options %v, %v was delivered", options, got)
		}
	}
}

func TestPacketThatWaitedForATunnelIsNotChasedPastTheNext(t *testing.T) {
	w, p := newPair(t, false)
	c, seq := talk{p}, uint32(0)
	say := func() { c.say(seq, packet.ACK, 100); seq += 100 }
	for range 300 { // by when the flow is no longer frail
		say()
		w.flow()
	}
	c.a.RemoveTunnel(c.ab)
	say()
	w.pass(10 * ms)
	c = talk{w.handshake(c.a, c.b, false, c.b.via(0), c.a.via(0))}
	w.flow()
	c.promote()
	w.take()
	c.b.packets()
	say()
	if got := c.delivered(append(w.take(), c.wait(300*ms)...)); len(got) != 1 {
		t.Errorf("the peer got %v, want only the later segment", got)
	}
}

func TestSignsOfANarrowPath(t *testing.T) {
	_, p := newPair(t, false)
	c := talk{p}
	c.hear(0, 1200)
	before := c.ab.Signs()
	c.say(0, packet.ACK, 100)
	if c.wait(time.Second); c.ab.Signs() != before || before.Long == 0 {
		t.Errorf("a short segment changed the signs from %+v to %+v", before, c.ab.Signs())
	}
	c.ba.Send(wire.TypeTest, wire.SubtypeTestReply, nil, c.w.now)
	c.say(100, packet.ACK, 1200)
	c.lose()
	c.wait(300 * ms)
	if got := c.ab.Signs(); got.Futile == before.Futile || got.Lost != before.Lost+1 || got.Long != before.Long {
		t.Errorf("a loss each way changed the signs from %+v to %+v", before, got)
	}
}

func TestChaseEnds(t *testing.T) {
	for name, end := range map[string]func(talk){
		"with the tunnel":             func(c talk) { c.a.RemoveTunnel(c.ab) },
		"when the tunnel is replaced": func(c talk) { c.w.connect(c.a, c.b, false, 1) },
		"outside stock's replay window": func(c talk) {
			for range 1024 {
				c.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, c.w.now)
			}
			c.w.pass(40 * ms)
		},
	} {
		_, p := newPair(t, false)
		c := talk{p}
		c.say(0, packet.ACK, 100)
		end(c)
		if c.lose(); len(c.wait(300*ms)) > 0 {
			t.Errorf("%s: a copy was sent", name)
		}
	}
}
