package traffic

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestUDP(t *testing.T) {
	for _, e := range []Endpoint{loop4, loop6} {
		r := must(UDP(t.Context(), e, e, UDPOptions{Flows: 3, Count: 200, Rate: 10_000, Sizes: []int{24, 1200, 5000}, Linger: 50 * time.Millisecond}))
		if want := (FlowCounts{Sent: 600, Received: 600}); r.FlowCounts != want {
			t.Errorf("%v: got %+v", e.Addr, r.FlowCounts)
		}
	}
}

func TestSinkCatchesPlantedFaults(t *testing.T) {
	o := UDPOptions{Flows: 2, Seed: 3}
	flows, sink := must(o.flows()), must(ListenUDP(loop4, loop4.Addr, o))
	send := func(from string, f flow, number uint64, damage func([]byte) []byte) {
		c := must(net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(from)}, net.UDPAddrFromAddrPort(sink.Addrs[0])))
		b := make([]byte, 64)
		if f.fill(b, number); damage != nil {
			b = damage(b)
		}
		must(c.Write(b))
		_ = c.Close()
	}
	for _, number := range []uint64{0, 2, 1, 2, 0, 5} {
		send("127.0.0.1", flows[0], number, nil)
	}
	send("127.0.0.1", flows[0], 6, func(b []byte) []byte { b[63] ^= 1; return b })
	send("127.0.0.1", flows[0], 6, func(b []byte) []byte { b[15] ^= 1; return b })
	send("127.0.0.1", flows[0], 6, func(b []byte) []byte { return b[:63] })
	send("127.0.0.1", flows[0], 6, func(b []byte) []byte { return append(b, 0) })
	send("127.0.0.1", flows[1], 7, nil)
	send("127.0.0.2", flows[0], 7, nil)
	time.Sleep(50 * time.Millisecond)

	r := sink.Finish(Offered{Elapsed: time.Hour, Flows: []FlowCounts{{Sent: 8}, {}}})
	want := FlowCounts{Sent: 8, Received: 4, Lost: 4, Duplicates: 2, Reordered: 1, Corrupt: 4, WrongSender: 2}
	if r.FlowCounts != want || r.Err() == nil || len(r.Flows[0].ReorderedAt) != 1 {
		t.Errorf("got %+v, want %+v", r.FlowCounts, want)
	}
	if r.Flows[0].Longest.Length < 59*time.Minute {
		t.Errorf("a flow that never resumed has a longest gap of %v", r.Flows[0].Longest.Length)
	}
}

func TestSocketDropsAreCounted(t *testing.T) {
	full := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loop4.Addr, 0))))
	_ = full.SetReadBuffer(1)
	to := full.LocalAddr().(*net.UDPAddr).AddrPort()
	s := must(detach(full))
	defer s.close()
	must(SendUDP(t.Context(), loop4, []netip.AddrPort{to}, UDPOptions{Count: 100}))
	if s.drops() == 0 {
		t.Fatal("an overflowing socket reports no drops")
	}
}

func TestBadUDPOptions(t *testing.T) {
	for _, o := range []UDPOptions{{Sizes: []int{23}}, {Sizes: []int{70000}}, {Flows: -1}, {Port: 65535, Flows: 2}} {
		if _, err := UDP(t.Context(), loop4, loop4, o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
}

func TestSegmentedUDP(t *testing.T) {
	r := must(UDP(t.Context(), loop4, loop4, UDPOptions{Count: 150, Sizes: []int{1200}, Segment: true, Linger: 50 * time.Millisecond}))
	if want := (FlowCounts{Sent: 150, Received: 150}); r.FlowCounts != want {
		t.Errorf("got %+v", r.FlowCounts)
	}
}

func BenchmarkUDP(b *testing.B) {
	for name, segment := range map[string]bool{"plain": false, "segmented": true} {
		b.Run(name, func(b *testing.B) {
			r := must(UDP(b.Context(), loop4, loop4, UDPOptions{Flows: 16, Duration: 2 * time.Second, Segment: segment}))
			b.ReportMetric(r.OfferedPPS/1e6, "offered-Mpps")
			b.ReportMetric(r.DeliveredPPS/1e6, "delivered-Mpps")
		})
	}
}
