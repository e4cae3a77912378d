package e2e

import (
	"crypto/rand"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/handshake"
	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
	"laneway/internal/packet/packettest"
	"laneway/internal/wire"
)

// firstOffer is a lane offer of version 1: the lowest and highest version, an epoch, 8 lanes and port 4242.
var firstOffer = []byte{1, 1, 0, 0, 0, 0, 0, 0, 0, 7, 8, 0x10, 0x92}

// answer waits for a handshake, and replies with an offer.
func (m *mockPeer) answer(offer []byte) {
	check(m.t, m.conn.SetReadDeadline(time.Now().Add(patience)))
	b := make([]byte, 2048)
	n, err := m.conn.Read(b)
	check(m.t, err)
	hello, err := m.host.Peek(b[min(n, wire.HeaderLen):n])
	check(m.t, err)
	now := time.Now()
	tunnel, reply, err := m.host.Answer(hello, handshake.AnswerParams{Index: 1, Time: uint64(now.UnixNano()), Wall: now, Offer: offer}, rand.Reader)
	check(m.t, err)
	if tunnel.Offer == nil {
		m.t.Fatal("the handshake did not ask for an offer")
	}
	m.write(append(wire.Header{Index: tunnel.PeerIndex, Counter: 2}.Append(nil), reply...))
	m.use(tunnel)
}

// The mock does what a host with version 1 does: it asks for an offer, makes its own, and passes over one without its version.
func TestFirstLaneVersionGetsAPlainBaseTunnel(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string]bool{"it calls": true, "it answers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := software(t, ours)
			o.Settings = lab.Settings{"lanes.open": "always"}
			l, n := newFleet(t, lab.Options{Hosts: 2}, o)
			a := n[0]
			older, err := l.Hosts[1].Prepare(o)
			check(t, err)
			capture, err := older.Host.Capture()
			check(t, err)
			inbox, err := a.Host.ListenUDP(9000)
			check(t, err)
			defer inbox.Close()
			mock, start := newMock(t, older, a.Host), time.Now()
			here, there := netip.AddrPortFrom(a.Host.Overlay, 9000), netip.AddrPortFrom(older.Host.Overlay, 9000)
			if calls {
				if offer := mock.dial(handshake.StartParams{Time: uint64(start.UnixNano())}).Offer; len(offer) < len(firstOffer) || offer[0] <= 1 {
					t.Fatalf("version 1 would take up the offer %x", offer)
				}
			} else {
				_, err = inbox.WriteToUDPAddrPort([]byte("hello"), there)
				check(t, err)
				mock.answer(firstOffer)
			}
			eventually(t, patience, func() error {
				mock.send(packettest.UDP(there, here, []byte("hello")))
				check(t, inbox.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
				_, err := inbox.Read(make([]byte, 16))
				return err
			})
			_, err = traffic.SendUDP(t.Context(), a.v4(), []netip.AddrPort{there}, traffic.UDPOptions{Rate: 500, Duration: time.Second})
			check(t, err)

			var w chaos.WireRecorder
			w.Read(start, a.Host.Underlay(), capture.Stop())
			if v := w.Violations(); len(v) > 0 || len(w.Tunnels) != 1 || w.Datagrams < 250 {
				t.Errorf("the older host was sent %d datagrams on the tunnels %v: %v", w.Datagrams, w.Tunnels, v)
			}
			if p := a.peer(node{older, t}); p.Tunnels != 1 || len(p.Lanes) > 0 {
				t.Errorf("%d tunnels and %d lanes", p.Tunnels, len(p.Lanes))
			}
		})
	}
}
