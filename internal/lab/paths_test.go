package lab_test

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func sendUDP(t *testing.T, from, to *lab.Host, o traffic.UDPOptions) *traffic.UDPResult {
	return must(traffic.UDP(t.Context(), from.Bare(), to.Bare(), o))
}

func listen(t *testing.T, m lab.Machine, port uint16) *net.UDPConn {
	conn := must(m.ListenUDP(port))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// arrival sends a datagram and returns its source as the receiver saw it, or the
// zero address if it did not come within wait.
func arrival(from, to *net.UDPConn, dst netip.AddrPort, size int, wait time.Duration) netip.AddrPort {
	must(from.WriteToUDPAddrPort(make([]byte, size), dst))
	check(to.SetReadDeadline(time.Now().Add(wait)))
	_, src, _ := to.ReadFromUDPAddrPort(make([]byte, size))
	return netip.AddrPortFrom(src.Addr().Unmap(), src.Port())
}

// How long to wait for a datagram that should come, and for one that should not.
const (
	long  = 10 * time.Second
	short = 50 * time.Millisecond
)

func expect(t *testing.T, what string, want bool, from, to *net.UDPConn, dst netip.AddrPort) netip.AddrPort {
	t.Helper()
	wait := short
	if want {
		wait = long
	}
	src := arrival(from, to, dst, 100, wait)
	if src.IsValid() != want {
		t.Fatalf("%s: arrived = %v, want %v", what, src.IsValid(), want)
	}
	return src
}

func bothFamilies(t *testing.T, f func(t *testing.T, ipv6 bool)) {
	t.Parallel()
	for _, ipv6 := range []bool{false, true} {
		t.Run(fmt.Sprint("ipv6=", ipv6), func(t *testing.T) {
			t.Parallel()
			f(t, ipv6)
		})
	}
}

func TestPathOfNamesThePathOfWholeAndFragmentedDatagrams(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 5, IPv6: ipv6})
		for i, direction := range []lab.Direction{lab.Forward, lab.Reverse} {
			from, to := l.Hosts[i], l.Hosts[1-i]
			sink, want := listen(t, to.Machine, lab.Port), make([]uint64, 5)
			for port := uint16(5000); port < 5200; port++ {
				source := listen(t, from.Machine, port)
				if !arrival(source, sink, to.Endpoint(), 100, long).IsValid() || !arrival(source, sink, to.Endpoint(), 4000, long).IsValid() {
					t.Fatal("a datagram was lost on a perfect path")
				}
				want[l.PathOf(netip.AddrPortFrom(from.Underlay(), port), to.Endpoint())] += 1 + 3
			}
			for path, c := range must(l.Counters(direction)) {
				if c.Packets != want[path] || c.Packets == 0 || c.Delivered != c.Bytes {
					t.Errorf("direction %d, path %d: %+v, want %d packets", direction, path, c, want[path])
				}
			}
		}
	})
}

func TestFlowsKeepTheirOrderWhileConditionsChange(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 2, IPv6: ipv6, Split: ipv6})
		done := make(chan struct{})
		go func() {
			defer close(done)
			for _, p := range []lab.Path{
				{Rate: 20 * lab.Mbit},
				{Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond},
				{},
				{Rate: lab.Gbit, Loss: 0.01},
				{Rate: 20 * lab.Mbit, Policer: true},
				{},
			} {
				time.Sleep(100 * time.Millisecond)
				check(l.SetPaths(p))
			}
		}()
		r := sendUDP(t, l.Hosts[0], l.Hosts[1], traffic.UDPOptions{Flows: 8, Rate: 10_000, Duration: 1500 * time.Millisecond, Sizes: []int{64, 1200, 64, 3000}})
		<-done
		if r.Err() != nil || r.Received == 0 {
			t.Fatalf("%v: %+v", r.Err(), r.FlowCounts)
		}
	})
}

func TestRandomFaultsApplyToEachSegment(t *testing.T) {
	t.Parallel()
	const n = 6400
	for name, c := range map[string]struct {
		path  lab.Path
		count func(traffic.FlowCounts) uint64
	}{
		"loss":      {lab.Path{Loss: 0.1}, func(c traffic.FlowCounts) uint64 { return c.Lost }},
		"reorder":   {lab.Path{Reorder: 0.1}, func(c traffic.FlowCounts) uint64 { return c.Reordered }},
		"duplicate": {lab.Path{Duplicate: 0.1}, func(c traffic.FlowCounts) uint64 { return c.Duplicates }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 1, Path: c.path})
			r := sendUDP(t, l.Hosts[0], l.Hosts[1], traffic.UDPOptions{Count: n, Segment: true, Linger: time.Second})
			if got := c.count(r.FlowCounts); got < n*7/100 || got > n*13/100 || got != r.Lost+r.Reordered+r.Duplicates {
				t.Fatalf("want about %d of that fault and no other: %+v", n/10, r.FlowCounts)
			}
		})
	}
}

func TestSizeLimitSeesSegments(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 1, Path: lab.Path{MaxSize: 1000}})
	for size, want := range map[int]uint64{972: 128, 973: 0} {
		if r := sendUDP(t, l.Hosts[0], l.Hosts[1], traffic.UDPOptions{Count: 128, Sizes: []int{size}, Segment: true, Linger: time.Second}); r.Received != want {
			t.Errorf("%d datagrams of %d bytes arrived, want %d", r.Received, size, want)
		}
	}
}

func TestDelayIsPerDirection(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 1})
	check(l.SetPath(0, lab.Forward, lab.Path{Delay: 200 * time.Millisecond}))
	check(l.SetPath(0, lab.Reverse, lab.Path{Delay: 20 * time.Millisecond}))
	r := must(traffic.Ping(t.Context(), l.Hosts[0].Bare(), l.Hosts[1].Underlay(), traffic.PingOptions{Count: 20}))
	if r.RTT.Min < 220*time.Millisecond || r.RTT.Min >= 400*time.Millisecond {
		t.Fatalf("least round trip %v, want 220 ms", r.RTT.Min)
	}
}

func TestRatesAreNeverExceededAndTCPIsExact(t *testing.T) {
	t.Parallel()
	const rate = 100 * lab.Mbit
	for name, o := range map[string]lab.Options{
		"queue":    {Path: lab.Path{Rate: rate}},
		"split":    {Path: lab.Path{Rate: rate}, Split: true},
		"delayed":  {Path: lab.Path{Rate: rate, Delay: time.Millisecond}},
		"policer":  {Path: lab.Path{Rate: rate, Policer: true}},
		"flow cap": {FlowCap: rate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o.Hosts, o.Paths = 2, 1
			l := lab.ForTest(t, o)
			start := time.Now()
			r := must(traffic.Bulk(t.Context(), l.Hosts[0].Bare(), l.Hosts[1].Bare(), traffic.BulkOptions{Bytes: 4 << 20, Congestion: "cubic"}))
			const burst = 200 << 10
			carried := must(l.Counters(lab.Forward))[0].Delivered
			if o.FlowCap > 0 { // the cap comes after the path, which so counts what the cap drops
				_, received, err := l.Hosts[1].Links[0].Carried()
				check(err)
				carried = received
			}
			got := lab.Rate(float64(carried-burst) * 8 / time.Since(start).Seconds())
			if r.Err() != nil || got > rate {
				t.Fatalf("carried %v on a path of %v: %v", got, rate, r.Err())
			}
		})
	}
}

func TestBlackholesAndPartitions(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 3})
	a, b, c := l.Hosts[0], l.Hosts[1], l.Hosts[2]
	sa, sb, sc := listen(t, a.Machine, lab.Port), listen(t, b.Machine, lab.Port), listen(t, c.Machine, lab.Port)

	path := l.PathOf(a.Endpoint(), b.Endpoint())
	check(l.Blackhole(path, lab.Forward, true))
	expect(t, "into the blackhole", false, sa, sb, b.Endpoint())
	expect(t, "against the blackhole", true, sb, sa, a.Endpoint())
	check(l.Blackhole(path, lab.Forward, false))
	expect(t, "on the revived path", true, sa, sb, b.Endpoint())

	check(l.Partition([]*lab.Host{a}, []*lab.Host{b}))
	expect(t, "across the partition", false, sa, sb, b.Endpoint())
	expect(t, "back across the partition", false, sb, sa, a.Endpoint())
	expect(t, "beside the partition", true, sa, sc, c.Endpoint())
	check(l.Heal())
	expect(t, "after healing", true, sb, sa, a.Endpoint())
}
