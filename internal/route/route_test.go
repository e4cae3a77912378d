package route_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/config"
	"laneway/internal/packet"
	"laneway/internal/route"
)

var (
	addr    = netip.MustParseAddr
	prefix  = netip.MustParsePrefix
	overlay = []netip.Prefix{prefix("10.0.0.1/24"), prefix("fd00::1/64")}
)

func to(dst netip.Addr, srcPort uint16) *packet.Flow {
	return &packet.Flow{Dst: dst.As16(), V6: dst.Is6(), Proto: packet.TCP, SrcPort: srcPort, DstPort: 443}
}

func via(network, gateway string) config.UnsafeRoute {
	return config.UnsafeRoute{Prefix: prefix(network), Via: []config.Gateway{{Addr: addr(gateway), Weight: 1}}}
}

func TestLookup(t *testing.T) {
	table := route.New(overlay, config.Tun{UnsafeRoutes: []config.UnsafeRoute{
		via("0.0.0.0/0", "10.0.0.10"),
		via("192.168.1.0/24", "10.0.0.11"),
		via("192.168.0.0/16", "10.0.0.12"),
		via("192.168.1.0/24", "10.0.0.13"),
		via("172.16.0.0/12", "10.0.0.14"),
		via("2001:db8::/32", "10.0.0.15"),
	}}, []config.UnsafeRoute{via("172.16.0.0/12", "fd00::16")})

	for dst, want := range map[string]string{
		"10.0.0.7":        "10.0.0.7", // the overlay wins over the default route
		"fd00::7":         "fd00::7",
		"8.8.8.8":         "10.0.0.10",
		"192.168.2.1":     "10.0.0.12",
		"192.168.1.1":     "10.0.0.13", // the longest, and the last of equals
		"172.16.0.1":      "fd00::16",
		"2001:db8::1":     "10.0.0.15",
		"2001:db9::1":     "invalid IP",
		"::ffff:10.0.0.7": "invalid IP", // an IPv6 packet never takes an IPv4 route
	} {
		f := to(addr(dst), 1)
		got, others, ok := table.Lookup(f)
		if got.String() != want || ok != got.IsValid() || len(others) != 0 || table.Ignores(f) {
			t.Errorf("%s: got %v, %v, %v; want %s", dst, got, others, ok, want)
		}
	}
}

func TestIgnoredDestinations(t *testing.T) {
	networks := append([]netip.Prefix{prefix("10.9.0.0/31")}, overlay...)
	everything := []config.UnsafeRoute{via("0.0.0.0/0", "10.0.0.9"), via("::/0", "10.0.0.9")}
	for _, c := range []struct {
		tun     config.Tun
		ignored []string
	}{
		{config.Tun{}, nil},
		{config.Tun{DropMulticast: true}, []string{"224.0.0.251", "ff02::1"}},
	} {
		table := route.New(networks, c.tun, everything)
		for _, dst := range []string{"10.0.0.1", "fd00::1", "10.0.0.2", "10.9.0.1", "10.0.0.255", "224.0.0.251", "ff02::1"} {
			want := dst == "10.0.0.1" || dst == "fd00::1" || dst == "10.0.0.255" || slices.Contains(c.ignored, dst)
			f := to(addr(dst), 1)
			if _, _, ok := table.Lookup(f); ok == want || table.Ignores(f) != want {
				t.Errorf("%+v, %s: routed %v, ignored %v", c.tun, dst, ok, table.Ignores(f))
			}
		}
	}
}

func weighted(weights ...int) (*route.Table, []config.Gateway) {
	r := config.UnsafeRoute{Prefix: prefix("192.168.0.0/16")}
	for i, w := range weights {
		r.Via = append(r.Via, config.Gateway{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(10 + i)}), Weight: w})
	}
	return route.New(overlay, config.Tun{UnsafeRoutes: []config.UnsafeRoute{r}}, nil), r.Via
}

func TestGatewaysShareFlowsByWeight(t *testing.T) {
	const flows = 8000
	for _, weights := range [][]int{{1, 1}, {1, 2, 5}, {math.MaxInt32, math.MaxInt32, math.MaxInt32}} {
		table, gateways := weighted(weights...)
		got, total := map[netip.Addr]float64{}, 0.0
		for port := range uint16(flows) {
			// Linux gives connect() even ports.
			gateway, _, _ := table.Lookup(to(addr("192.168.0.1"), 32768+2*port))
			got[gateway] += 1.0 / flows
		}
		for _, w := range weights {
			total += float64(w)
		}
		for _, g := range gateways {
			if want := float64(g.Weight) / total; math.Abs(got[g.Addr]-want) > 0.02 {
				t.Errorf("weights %v: %v got %.3f of the flows, want %.3f", weights, g.Addr, got[g.Addr], want)
			}
		}
	}
}

func TestEveryGatewayIsOfferedOnceAndTheChoiceIsStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		weights := rapid.SliceOfN(rapid.IntRange(1, math.MaxInt32), 1, 8).Draw(t, "weights")
		f := to(addr("192.168.0.1"), rapid.Uint16().Draw(t, "port"))
		table, gateways := weighted(weights...)
		first, others, _ := table.Lookup(f)
		all := append([]netip.Addr{first}, others...)
		slices.SortFunc(all, netip.Addr.Compare)
		if !slices.EqualFunc(all, gateways, func(a netip.Addr, g config.Gateway) bool { return a == g.Addr }) {
			t.Fatalf("got %v and %v of %v", first, others, gateways)
		}
		rebuilt, _ := weighted(weights...)
		if again, _, _ := rebuilt.Lookup(f); again != first {
			t.Fatalf("moved from %v to %v", first, again)
		}
	})
}

func TestLookupDoesNotAllocate(t *testing.T) {
	table, _ := weighted(1, 2, 3)
	for _, dst := range []string{"10.0.0.7", "192.168.0.1", "8.8.8.8"} {
		f := to(addr(dst), 1)
		if allocs := testing.AllocsPerRun(100, func() { table.Lookup(f) }); allocs != 0 {
			t.Errorf("%s: %v allocations", dst, allocs)
		}
	}
}

func BenchmarkLookup(b *testing.B) {
	table, _ := weighted(1, 2, 3)
	for name, dst := range map[string]string{"overlay": "10.0.0.7", "gateways": "192.168.0.1"} {
		b.Run(name, func(b *testing.B) {
			f := to(addr(dst), 1)
			for b.Loop() {
				table.Lookup(f)
			}
		})
	}
}
