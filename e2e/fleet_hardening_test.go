package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
	"laneway/internal/wire"
)

// These tests hold Laneway to fixes that Nebula has had to make, where only a whole daemon can show them.

// addMock makes a tunnel to n from a new host that runs no daemon.
func (s *site) addMock(n node) (*mockPeer, node) {
	h := s.host("mock", lab.NoNAT)
	d, err := h.Prepare(lab.DaemonOptions{})
	check(s.t, err)
	m := dialMock(s.t, d, n.Host, time.Now())
	m.say(wire.TypeTest, nil)
	m.wantTestReply()
	return m, node{d, s.t}
}

// say seals a message of Nebula's with subtype 0.
func (m *mockPeer) say(typ wire.Type, body []byte) {
	m.header.Type = typ
	m.send(body)
}

// hear returns the next datagram, or nil if none comes soon.
func (m *mockPeer) hear(wait time.Duration) []byte {
	check(m.t, m.conn.SetReadDeadline(time.Now().Add(wait)))
	b := make([]byte, 1<<16)
	n, err := m.conn.Read(b)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	check(m.t, err)
	return b[:n]
}

// wantTestReply returns the length of the next test reply's body. No recv_error may come before it.
func (m *mockPeer) wantTestReply() int {
	m.t.Helper()
	for {
		b := m.hear(patience)
		h, err := wire.ParseHeader(b)
		if err != nil || h.Type == wire.TypeRecvError {
			m.t.Fatalf("got %x in place of a test reply: %v", b, err)
		}
		if h.Type == wire.TypeTest && h.Subtype == wire.SubtypeTestReply {
			return len(b) - wire.Overhead
		}
	}
}

func awaitDrops(n node, reason string, want uint64) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		if got := n.drops(reason); got < want {
			return fmt.Errorf("%d drops for %s, want %d", got, reason, want)
		}
		return nil
	})
}

func TestHardeningAgainstUsedAndLateCounters(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	n := s.add("n", ours, lab.DaemonOptions{})
	m, _ := s.addMock(n)

	m.header.Counter--
	m.say(wire.TypeClose, nil)
	awaitDrops(n, "replay", 1)

	late := m.header.Counter
	m.header.Counter += 1 << 24
	m.say(wire.TypeTest, nil)
	m.wantTestReply()
	next := m.header.Counter
	m.header.Counter = late
	m.say(wire.TypeClose, nil)
	awaitDrops(n, "too_old", 1)

	m.header.Counter = next
	m.say(wire.TypeTest, nil)
	m.wantTestReply()
}

func TestHardeningAgainstOddControlMessages(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	n := s.add("n", ours, configured(lab.Settings{"lighthouse.am_lighthouse": true, "relay.am_relay": true}))
	m, _ := s.addMock(n)
	// Field 1 is the type of both messages, and here nothing follows it, or an empty part does.
	for kind := range byte(12) {
		for _, body := range [][]byte{nil, {8, kind}, {8, kind, 16, 1}, {8, kind, 18, 0}} {
			m.say(wire.TypeRelayControl, body)
			m.say(wire.TypeLighthouse, body)
		}
	}
	// The longest datagram is more than any Nebula reads, and need not be answered.
	m.say(wire.TypeTest, make([]byte, 65507-wire.Overhead))
	m.hear(200 * time.Millisecond)
	for _, size := range []int{0, 1, 1440, 9001 - wire.Overhead} {
		m.say(wire.TypeTest, make([]byte, size))
		if got := m.wantTestReply(); got != size {
			t.Errorf("a test request of %d bytes got a reply of %d", size, got)
		}
	}
}

func TestHardeningARelayDoesNotBelieveTheFromField(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	relay := s.addRelay(ours)
	target := s.add("target", "1.11.1", lab.DaemonOptions{Peers: s.relays})
	target.reach(relay, patience)
	m, mock := s.addMock(relay)
	claimed := netip.MustParseAddr("100.64.77.77")
	m.say(wire.TypeRelayControl, wire.RelayControl{Type: wire.RelayRequest, InitiatorIndex: 7, From: claimed, To: target.Host.Overlay}.Append(nil))
	eventually(t, patience, func() error {
		if !strings.Contains(target.Log(), "relayFrom="+mock.Host.Overlay.String()) {
			return errors.New("the target has not been asked on behalf of the real sender")
		}
		return nil
	})
	if strings.Contains(target.Log(), claimed.String()) {
		t.Error("the target was told the claimed address")
	}
}

// The ends would drop the copies themselves, so only their counters show what the relay did.
func TestHardeningARelayForwardsAReplayedFrameOnce(t *testing.T) {
	t.Parallel()
	t.Run("lane frames", func(t *testing.T) { replayFramesAtARelay(t, ours, wire.TypeLaneData) })
	t.Run("Nebula's frames", func(t *testing.T) { replayFramesAtARelay(t, "1.11.1", wire.TypeData) })
}

func replayFramesAtARelay(t *testing.T, sender string, kind wire.Type) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	relay := s.addRelay(ours)
	a, b := s.addBehind(inTheOpen, "a", sender), s.addBehind(behindRandom, "b", ours)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	a.reach(b, patience)
	capture, err := relay.Host.Capture()
	check(t, err)
	// A transfer may fit in a few frames, while each ping takes one.
	_, err = traffic.Ping(t.Context(), a.v4(), b.Host.Overlay, traffic.PingOptions{Count: 100})
	check(t, err)
	converse(t, a.v4(), b.v4())
	frames := slices.DeleteFunc(captured(capture.Stop(), a, kind), func(d lab.Datagram) bool {
		h, _ := wire.ParseHeader(d.Payload)
		return kind == wire.TypeLaneData && !h.IsLaneFrame()
	})
	if len(frames) < 100 {
		t.Fatalf("captured only %d frames", len(frames))
	}
	atRelay, atEnd := relay.drops("replay"), b.drops("replay")
	resend(t, a.Host, frames)
	awaitDrops(relay, "replay", atRelay+uint64(len(frames)))
	converse(t, a.v4(), b.v4())
	if got := b.drops("replay") - atEnd; got > 0 {
		t.Errorf("%d copies were forwarded", got)
	}
}

func TestHardeningDiscardsDatagramsFromTheOverlay(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	_, err := traffic.SendUDP(t.Context(), a.v4(), []netip.AddrPort{netip.AddrPortFrom(b.Host.Overlay, lab.Port)}, traffic.UDPOptions{Count: 5, Rate: 100})
	check(t, err)
	awaitDrops(b, "overlay_source", 1)
	if n := b.drops("bad_header"); n > 0 {
		t.Errorf("%d of them were parsed", n)
	}
}

func TestHardeningStaysSilentToStrangersWhenAsked(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	for policy, wantAnswer := range map[string]bool{"always": true, "never": false} {
		n := s.add(policy, ours, configured(lab.Settings{"listen.send_recv_error": policy}))
		conn, err := s.host("stranger", lab.NoNAT).ListenUDP(0)
		check(t, err)
		m := &mockPeer{t: t, conn: conn, to: n.Host.Endpoint()}
		defer m.close()
		for typ := range wire.TypeLaneControl + 1 {
			m.write(append(wire.Header{Type: typ, Index: 7, Counter: 1}.Append(nil), make([]byte, 100)...))
		}
		awaitDrops(n, "unknown_index", 1)
		if got := m.hear(500 * time.Millisecond); got != nil != wantAnswer {
			t.Errorf("under %q the answer was %x", policy, got)
		}
	}
}

func TestHardeningUnsealedPacketsNeitherRoamATunnelNorKeepItAlive(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	n := s.add("n", ours, configured(lab.Settings{"timers.connection_alive_interval": 1, "timers.pending_deletion_interval": 1}))
	m, mock := s.addMock(n)
	elsewhere, err := mock.Host.ListenUDP(0)
	check(t, err)
	defer elsewhere.Close()
	eventually(t, patience, func() error {
		answers(t, n.v4(), mock.Host.Overlay, 20*time.Millisecond) // an unused tunnel is never tested
		for typ := range wire.TypeLaneControl + 1 {
			junk := append(wire.Header{Type: typ, Index: m.header.Index, Counter: m.header.Counter}.Append(nil), make([]byte, 40)...)
			m.write(junk)
			_, err := elsewhere.WriteToUDPAddrPort(junk, m.to)
			check(t, err)
		}
		if n.peer(mock).Tunnels > 0 {
			return errors.New("the silent peer's tunnel lives on")
		}
		return nil
	})
	if roams := n.counter("roams"); roams > 0 {
		t.Errorf("the tunnel roamed %d times", roams)
	}
}
