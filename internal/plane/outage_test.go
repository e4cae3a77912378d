package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

func TestOnlyALateRetryToASuspectPeerDrawsAnError(t *testing.T) {
	data := packettest.Segment{Flags: packet.ACK, Payload: []byte{1}}
	for name, c := range map[string]struct {
		segment packettest.Segment
		advance uint32
		gap     time.Duration
		sound   bool
		want    int
	}{
		"a late retry":      {segment: data, gap: 1600 * ms, want: 1},
		"a later one":       {segment: data, gap: 12800 * ms, want: 4},
		"a FIN":             {segment: packettest.Segment{Flags: packet.ACK | packet.FIN}, gap: 1600 * ms, want: 1},
		"an early retry":    {segment: data, gap: 800 * ms},
		"new data":          {segment: data, gap: 1600 * ms, advance: 1},
		"a peer that hears": {segment: data, gap: 1600 * ms, sound: true},
		"a keepalive":       {segment: packettest.Segment{Flags: packet.ACK}, gap: 1600 * ms},
		"a SYN with data":   {segment: packettest.Segment{Flags: packet.SYN, Payload: []byte{1}}, gap: 1600 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, false)
			p.ab.SetSuspect(!c.sound)
			for range 2 {
				p.a.read(offloadtest.Super(packettest.TCP(netip.AddrPortFrom(p.a.v4, 1), netip.AddrPortFrom(p.b.v4, openPort), c.segment), 0))
				c.segment.Seq += c.advance
				w.pass(c.gap)
			}
			if got := len(p.a.packets()); got != c.want {
				t.Errorf("the sender was given %d errors, want %d", got, c.want)
			}
		})
	}
}
