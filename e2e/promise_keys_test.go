package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/packet/packettest"
	"laneway/internal/wire"
)

// captured keeps the datagrams that a host sent with one of the given types.
func captured(all []lab.Datagram, from node, types ...wire.Type) []lab.Datagram {
	from.t.Helper()
	kept := slices.DeleteFunc(slices.Clone(all), func(d lab.Datagram) bool {
		h, err := wire.ParseHeader(d.Payload)
		return err != nil || d.Src.Addr() != from.Host.Underlay() || !slices.Contains(types, h.Type)
	})
	if len(kept) == 0 {
		from.t.Fatalf("%s sent nothing of the types %v", from.Host.Name, types)
	}
	return kept
}

func indexOf(d lab.Datagram) uint32 { return binary.BigEndian.Uint32(d.Payload[4:]) }

// sessions returns up to n datagrams for each index, spread over the capture.
func sessions(datagrams []lab.Datagram, n int) (all [][]lab.Datagram) {
	byIndex := map[uint32][]lab.Datagram{}
	for _, d := range datagrams {
		byIndex[indexOf(d)] = append(byIndex[indexOf(d)], d)
	}
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		var some []lab.Datagram
		for part := range slices.Chunk(byIndex[index], len(byIndex[index])/n+1) {
			some = append(some, part[len(part)-1])
		}
		all = append(all, some)
	}
	return all
}

// dropsCounted requires that send raises n's drop counter for a reason, or all
// of them for "", by what it returns.
func (n node) dropsCounted(what, reason string, send func() int) {
	n.t.Helper()
	before := n.drops(reason)
	sent := uint64(send())
	eventually(n.t, patience, func() error {
		if counted := n.drops(reason) - before; counted < sent {
			return fmt.Errorf("%s: %d of %d were counted as drops: %v", what, counted, sent, n.status().Drops)
		}
		return nil
	})
}

func TestReplayedAndMovedPacketsAreDropped(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	_, n := newFleet(t, lab.Options{}, o, o, o)
	a, b, c := n[0], n[1], n[2]
	a.reach(b, patience)
	c.reach(b, patience)
	capture, err := b.Host.Capture()
	check(t, err)
	running := loads{startLoad(t, a.v4(), b.v4(), modestTCP, modestUDP), startLoad(t, c.v4(), b.v4(), modestTCP, modestUDP)}
	a.awaitLanes(b)
	c.awaitLanes(b)
	time.Sleep(time.Second)
	seen := capture.Stop()
	own := sessions(captured(seen, a, wire.TypeData, wire.TypeLaneData), 20)
	others := sessions(captured(seen, c, wire.TypeData, wire.TypeLaneData), 1)
	if len(own) < 3 {
		t.Fatalf("the load used only %d sessions", len(own))
	}

	const replay = "replay|repeated|too_old" // the load goes on, so a copy may fall behind the window
	nextLane := func(i int) lab.Datagram { return own[(i+1)%len(own)][0] }
	otherPeer := func(i int) lab.Datagram { return others[i%len(others)][0] }
	for _, change := range []struct {
		what, reason string
		from         node
		ports, index func(int) lab.Datagram // nil leaves them alone
	}{
		{"replayed", replay, a, nil, nil},
		{"replayed on another lane's ports", replay, a, nextLane, nil},
		{"replayed by another host", replay, c, nil, nil},
		{"moved to another lane", "", a, nextLane, nextLane},
		{"moved to another peer", "", c, otherPeer, otherPeer},
	} {
		var copies []lab.Datagram
		for i, session := range own {
			for _, d := range session {
				if d.Payload = bytes.Clone(d.Payload); change.index != nil {
					copy(d.Payload[2:8], change.index(i).Payload[2:8])
				}
				if change.ports != nil {
					d.Src, d.Dst = change.ports(i).Src, change.ports(i).Dst
				}
				copies = append(copies, d)
			}
		}
		b.dropsCounted(change.what, change.reason, func() int { resend(t, change.from.Host, copies); return len(copies) })
		watchLanes(a, b, 200*time.Millisecond)
	}
	for _, load := range running.finish() {
		load.onceInOrder().losesAtMost(0.001)
	}
}

func TestAnotherPeersInnerAddressIsDropped(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	l, n := newFleet(t, lab.Options{Hosts: 3}, o, o)
	b, victim := n[0], n[1]
	victim.reach(b, patience)
	liar, err := l.Hosts[2].Prepare(o)
	check(t, err)
	mock := dialMock(t, liar, b.Host, time.Now())
	inbox, err := b.Host.ListenUDP(9000)
	check(t, err)
	defer inbox.Close()
	sendAs := func(h *lab.Host) {
		mock.send(packettest.UDP(netip.AddrPortFrom(h.Overlay, 9000), netip.AddrPortFrom(b.Host.Overlay, 9000), []byte("hello")))
	}
	onlyItsOwnArrives := func() {
		sendAs(liar.Host)
		check(t, inbox.SetReadDeadline(time.Now().Add(patience)))
		if _, from, err := inbox.ReadFromUDPAddrPort(make([]byte, 16)); err != nil || from.Addr().Unmap() != liar.Host.Overlay {
			t.Fatalf("received from %v: %v", from, err)
		}
	}
	onlyItsOwnArrives()
	b.dropsCounted("wrong inner address", "in_remote_addr", func() int {
		sendAs(victim.Host)
		sendAs(b.Host)
		return 2
	})
	onlyItsOwnArrives()
}

func TestNothingUnauthenticatedDisturbsATunnel(t *testing.T) {
	t.Parallel()
	handshakes := func(seen []lab.Datagram, from node) []lab.Datagram {
		// Lane handshakes are among the lanes' other control messages.
		control := captured(seen, from, wire.TypeLaneControl)
		return append(captured(seen, from, wire.TypeHandshake), control[:min(len(control), 1000)]...)
	}
	reflect := func(datagrams []lab.Datagram) []lab.Datagram {
		for i, d := range datagrams {
			datagrams[i].Src, datagrams[i].Dst = d.Dst, d.Src
		}
		return datagrams
	}
	// Each case makes datagrams for the other end that seem to come from "from".
	for name, forge := range map[string]func(seen []lab.Datagram, from, to node) []lab.Datagram{
		"forged recv_error": func(seen []lab.Datagram, _, to node) (forged []lab.Datagram) {
			for _, d := range slices.Concat(sessions(captured(seen, to, wire.TypeData, wire.TypeLaneData, wire.TypeLaneControl), 10)...) {
				d.Payload = wire.Header{Type: wire.TypeRecvError, Index: wire.Index(indexOf(d))}.Append(nil)
				forged = append(forged, d)
			}
			return reflect(forged)
		},
		"forged close": func(seen []lab.Datagram, from, _ node) (forged []lab.Datagram) {
			for _, d := range slices.Concat(sessions(captured(seen, from, wire.TypeData, wire.TypeLaneData, wire.TypeLaneControl), 10)...) {
				d.Payload = append(wire.Header{Type: wire.TypeClose, Index: wire.Index(indexOf(d)), Counter: 1 << 32}.Append(nil), make([]byte, wire.TagLen)...)
				forged = append(forged, d)
			}
			return forged
		},
		"replayed handshakes":  func(seen []lab.Datagram, from, _ node) []lab.Datagram { return handshakes(seen, from) },
		"reflected handshakes": func(seen []lab.Datagram, _, to node) []lab.Datagram { return reflect(handshakes(seen, to)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{Hosts: 3}, ours, ours)
			capture, err := a.Host.Capture()
			check(t, err)
			// The capture also gets the handshake of a tunnel that has ended. Pings on
			// the overlay would not do: a late answer to one opens a new tunnel.
			b.connect(a)
			b.closeTunnel(a)
			awaitParted(a, b)
			a.reach(b, patience)
			running := loadBothWays(a, b)
			a.awaitLanes(b)
			time.Sleep(500 * time.Millisecond)
			seen := capture.Stop()

			indexes := []uint32{a.peer(b).LocalIndex, b.peer(a).LocalIndex}
			for _, end := range [][2]node{{a, b}, {b, a}} {
				for _, sender := range []*lab.Host{end[0].Host, l.Hosts[2]} {
					resend(t, sender, forge(seen, end[0], end[1]))
					watchLanes(a, b, 500*time.Millisecond)
				}
			}
			watchLanes(a, b, 4*time.Second)
			if now := []uint32{a.peer(b).LocalIndex, b.peer(a).LocalIndex}; !slices.Equal(now, indexes) {
				t.Errorf("the tunnel changed from %v to %v", indexes, now)
			}
			for _, load := range running.finish() {
				load.onceInOrder().losesAtMost(0.001)
			}
		})
	}
}
