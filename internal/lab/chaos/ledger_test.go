package chaos

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

var client, server = netip.MustParseAddrPort("100.64.0.2:5000"), netip.MustParseAddrPort("100.64.0.1:8000")

// ipv4 returns the headers of a packet from client to server, as a tap gives them.
func ipv4(proto uint8, l4 []byte, payload int) []byte {
	b := slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, proto, 0, 0}, client.Addr().AsSlice(), server.Addr().AsSlice(), l4)
	binary.BigEndian.PutUint16(b[2:], uint16(len(b)+payload))
	return b
}

func ports() []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, client.Port()), server.Port())
}

func segment(flags uint8, seq, ack uint32, payload int) []byte {
	l4 := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(ports(), seq), ack)
	return ipv4(unix.IPPROTO_TCP, append(l4, 5<<4, flags|flagACK, 1, 0, 0, 0, 0, 0), payload)
}

func udp(payload int) []byte { return ipv4(unix.IPPROTO_UDP, append(ports(), 0, 0, 0, 0), payload) }

func icmp(kind byte) []byte { return ipv4(unix.IPPROTO_ICMP, []byte{kind, 0, 0, 0, 0, 0, 0, 0}, 0) }

// judge records the two ends on machines of their own, as the drill does.
func judge(exactEvery uint16, sent, delivered [][]byte) Verdict {
	var all Ledger
	for i, packets := range [][][]byte{sent, delivered} {
		r := newRecorder(time.Time{}, exactEvery)
		for _, p := range packets {
			r.see(time.Time{}, i == 0, p, 0)
		}
		all.Add(r.result())
	}
	all.forgetLosses()
	return all.transparent()
}

func TestBigTCPHasTheLengthThatTheTapGives(t *testing.T) {
	headers := segment(0, 100, 7, 0)
	headers[2], headers[3] = 0, 0
	if p := parseInner(headers, len(headers)+200_000); !p.Data || p.length != 200_000 {
		t.Errorf("it reads as %+v", p)
	}
}

func TestLedgerFindsWhatNoHostSent(t *testing.T) {
	type packets = [][]byte
	sent := packets{segment(0, 100, 7, 3000), segment(flagFIN, 3100, 7, 0), segment(0, 3101, 8, 0), udp(50), udp(50), icmp(8)}
	for name, c := range map[string]struct {
		delivered    packets
		exact, rough bool // whether each form of the ledger finds a fault
	}{
		"all of it":                 {delivered: sent},
		"cut, with a piece lost":    {delivered: packets{segment(0, 100, 7, 1000), segment(flagPSH|flagFIN, 2100, 7, 1000)}},
		"joined datagrams":          {delivered: packets{udp(100)}},
		"a router's error":          {delivered: packets{icmp(icmpUnreachable)}},
		"a keep-alive":              {packets{segment(0, 99, 7, 0)}, true, true},
		"a keep-alive in lost data": {packets{segment(0, 1099, 7, 0)}, true, true},
		"a reset":                   {packets{segment(0x04, 3101, 8, 0)}, true, true},
		"another acknowledgement":   {packets{segment(0, 3101, 9, 0)}, true, false},
		"an acknowledgement twice":  {packets{sent[2], sent[2]}, true, true},
		"a piece twice":             {packets{sent[0], segment(0, 1100, 7, 1000)}, true, true},
		"a byte too many":           {packets{segment(0, 99, 7, 1000)}, true, true},
		"a third datagram":          {packets{udp(100), udp(50)}, true, true},
		"an echo's reply":           {packets{icmp(0)}, true, true},
		"not IPv4":                  {packets{{0x60, 1, 2}}, true, true},
	} {
		for every, want := range map[uint16]bool{1: c.exact, 7919: c.rough} {
			if v := judge(every, sent, c.delivered); (len(v.Violations) > 0) != want {
				t.Errorf("%s, with one connection in %d exact: %q", name, every, v.Violations)
			}
		}
	}
}

func TestLedgerAgreesWithCountingEachByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.SampledFrom([]uint32{0, 1000, 1<<32 - 10}).Draw(t, "first")
		var sides [2][][]byte
		var balance [40]int
		for range rapid.IntRange(1, 12).Draw(t, "packets") {
			side, at, length := rapid.IntRange(0, 1).Draw(t, "side"), rapid.IntRange(0, 20).Draw(t, "at"), rapid.IntRange(1, 20).Draw(t, "length")
			sides[side] = append(sides[side], segment(0, first+uint32(at), 1, length))
			for i := range length {
				balance[at+i] += 1 - 2*side
			}
		}
		if v := judge(1, sides[0], sides[1]); (len(v.Violations) > 0) != (slices.Min(balance[:]) < 0) {
			t.Fatalf("the balances are %v, but the verdict is %q", balance, v.Violations)
		}
	})
}

func TestRealClientsWaitUntilTheyAcknowledgeMore(t *testing.T) {
	r := newRecorder(time.Time{}, 1)
	for _, s := range []struct {
		at  time.Duration
		ack uint32
	}{{sec, 1}, {1100 * ms, 500}, {3 * sec, 500}, {5 * sec, 900}} {
		r.see(time.Time{}.Add(s.at), true, segment(0, 1, s.ack, 0), 0)
	}
	if got := r.gaps(server, Span{sec, 5100 * ms}); got.Longest.At != 100*ms || got.Longest.Length != 3900*ms || len(got.Long) != 1 {
		t.Errorf("the gaps are %+v", got)
	}
}

func FuzzRecorder(f *testing.F) {
	f.Add(segment(0, 1, 1, 10))
	f.Add(udp(1))
	f.Fuzz(func(t *testing.T, b []byte) {
		if v := judge(1, [][]byte{b}, [][]byte{b}); len(v.Violations) > 0 {
			t.Fatal(v.Violations)
		}
	})
}

func TestOnlyAResetOfAHalfOpenConnectionEndsARealClientsWait(t *testing.T) {
	for name, c := range map[string]struct {
		port      uint16
		delivered bool
		received  uint32
		at, want  time.Duration
	}{
		"its stream":           {client.Port(), true, 0, 4 * sec, 2 * sec},
		"an older connection":  {client.Port() - 2, true, 0, 4 * sec, 118 * sec},
		"lost on the way":      {client.Port(), false, 0, 4 * sec, 118 * sec},
		"before its last data": {client.Port(), true, 0, 1500 * ms, 118 * sec},
		"a stream with data":   {client.Port(), true, 1, 4 * sec, 118 * sec},
	} {
		start, syn, reset := time.Time{}, segment(0, 0, 0, 0), segment(0, 0, 0, 0)
		syn[33], reset[33] = flagSYN, flagRST
		copy(reset[12:], slices.Concat(server.Addr().AsSlice(), client.Addr().AsSlice()))
		binary.BigEndian.PutUint32(reset[20:], uint32(server.Port())<<16|uint32(c.port))
		r := newRecorder(start, 1)
		r.see(start.Add(sec), true, syn, 0)
		r.see(start.Add(sec), true, segment(0, 1, 1, 0), 0)
		for n, at := range []time.Duration{sec, 2 * sec} {
			control := segment(0, 1, uint32(n), 0)
			binary.BigEndian.PutUint16(control[20:], client.Port()-2)
			r.see(start.Add(at), true, control, 0)
		}
		r.see(start.Add(2*sec), true, segment(0, 1, 1+c.received, 0), 0)
		r.see(start.Add(c.at), !c.delivered, reset, 0)
		if got := r.gaps(server, r.untilReset(server, Span{0, 120 * sec})).Longest.Length; got != c.want {
			t.Errorf("%s: the longest wait is %v, want %v", name, got, c.want)
		}
	}
}
