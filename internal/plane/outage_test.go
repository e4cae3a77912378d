package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

func TestOnlyALateRetryToASuspectPeerWaitsForIt(t *testing.T) {
	data := packettest.Segment{Flags: packet.ACK, Payload: []byte{1}}
	ack, fin, reset := packettest.Segment{Flags: packet.ACK}, packettest.Segment{Flags: packet.ACK | packet.FIN}, packettest.Segment{Flags: packet.RST}
	syn, more := packettest.Segment{Flags: packet.SYN, Payload: []byte{1}}, packettest.Segment{Seq: 1, Flags: packet.ACK, Payload: []byte{2}}
	type segments = []packettest.Segment
	const late = 1600 * ms
	for name, c := range map[string]struct {
		sent          segments
		gap           time.Duration
		sound         bool
		atOnce, later int
	}{
		"a late retry":            {sent: segments{data, data}, gap: late, atOnce: 1, later: 1},
		"only the latest":         {sent: segments{data, data, data, data}, gap: late, atOnce: 1, later: 1},
		"a FIN":                   {sent: segments{fin, fin}, gap: late, atOnce: 1, later: 1},
		"an acknowledgement too":  {sent: segments{data, data, ack}, gap: late, atOnce: 1, later: 2},
		"a reset ends the wait":   {sent: segments{data, data, reset}, gap: late, atOnce: 3},
		"the connection has gone": {sent: segments{data, data}, gap: 3 * time.Minute, atOnce: 1},
		"an early retry":          {sent: segments{data, data}, gap: 800 * ms, atOnce: 2},
		"new data":                {sent: segments{data, more}, gap: late, atOnce: 2},
		"a peer that hears":       {sent: segments{data, data}, gap: late, sound: true, atOnce: 2},
		"a keepalive":             {sent: segments{ack, ack}, gap: late, atOnce: 2},
		"a SYN with data":         {sent: segments{syn, syn}, gap: late, atOnce: 2},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, false)
			p.ab.SetSuspect(!c.sound)
			for i, segment := range c.sent {
				p.a.read(offloadtest.Super(packettest.TCP(netip.AddrPortFrom(p.a.v4, 1), netip.AddrPortFrom(p.b.v4, openPort), segment), 0))
				if i == 0 {
					w.pass(min(c.gap, late))
				} else {
					w.pass(c.gap)
				}
			}
			w.flow()
			if got := len(p.b.packets()); got != c.atOnce {
				t.Errorf("%d segments left while the peer was silent, want %d", got, c.atOnce)
			}
			if got := len(p.a.packets()); got != 0 {
				t.Errorf("the sender was given %d packets that nobody sent", got)
			}
			newStream(p.b, p.a).send(1)
			w.flow()
			p.ab.SetSuspect(false)
			w.pass(time.Second)
			w.flow()
			if got := len(p.b.packets()); got != c.later {
				t.Errorf("%d segments left once the peer had answered, want %d", got, c.later)
			}
		})
	}
}
