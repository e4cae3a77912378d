package uplink

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

var addr = netip.MustParseAddr

func port(index int, name string, kind Kind, mbit int, addrs ...string) Interface {
	ifc := Interface{Name: name, Index: index, Kind: kind, Mbit: mbit, Carrier: true}
	for _, a := range addrs {
		ifc.Addrs = append(ifc.Addrs, addr(a))
	}
	return ifc
}

// server has two fast ports, a management port, and much that is no link.
func server() []Interface {
	unplugged := port(9, "eth3", Wired, 100000, "10.3.0.1")
	unplugged.Carrier = false
	return []Interface{
		port(1, "lo", Loopback, 0, "10.255.0.1"),
		port(2, "eth0", Wired, 25000, "10.0.0.1", "10.0.0.7", "2001:db8::1", "fd00::1", "2001:db8::7"),
		port(3, "eth1", Wired, 10000, "10.1.0.1"),
		port(4, "mgmt", Wired, 1000, "10.2.0.1"),
		port(5, "wwan0", Mobile, 0, "100.64.0.1"),
		port(6, "docker0", Virtual, 0, "172.17.0.1"),
		port(7, "wg0", Virtual, 0, "10.50.0.1"),
		port(8, "nebula1", Overlay, 0, "192.168.100.1"),
		unplugged,
	}
}

// table is a main table in the kernel's order of choice. Package nic tests rules, on the real kernel.
type table []struct {
	prefix, link string
	metric       int64
}

func (table) Rules() Rules { return Rules{} }

func (t table) LookUp(q Query) Route {
	for _, r := range t {
		prefix, ifc := netip.MustParsePrefix(r.prefix), server()[slices.IndexFunc(server(), func(i Interface) bool { return i.Name == r.link })]
		if prefix.Contains(q.To.Addr()) && (q.Link == 0 || q.Link == ifc.Index) {
			return Route{Links: []int{ifc.Index}, Table: mainTable, Bits: prefix.Bits(), Metric: r.metric, Source: cmp.Or(q.Source, ifc.Addrs[0])}
		}
	}
	return Route{Missing: true}
}

var routes = table{
	{"172.17.0.0/16", "docker0", 0},
	{"10.50.0.0/16", "wg0", 0},
	{"10.60.0.0/16", "nebula1", 0},
	{"10.3.0.0/16", "eth3", 0},
	{"10.1.0.0/16", "eth1", 0},
	{"0.0.0.0/0", "mgmt", 0},
	{"0.0.0.0/0", "eth0", 0},
	{"0.0.0.0/0", "wwan0", 0},
}

func TestOffer(t *testing.T) {
	noTen, _ := config.NewAllowList(map[netip.Prefix]bool{netip.MustParsePrefix("10.0.0.0/8"): false})
	for name, c := range map[string]struct {
		host  string
		marks config.Links
		allow config.AllowList
		want  string
	}{
		"by default":         {host: "::", want: "[{10.0.0.1 0} {2001:db8::1 0} {fd00::1 0} {10.1.0.1 0} {10.2.0.1 1} {100.64.0.1 20}]"},
		"on IPv4":            {host: "0.0.0.0", want: "[{10.0.0.1 0} {10.1.0.1 0} {10.2.0.1 1} {100.64.0.1 20}]"},
		"on one address":     {host: "10.2.0.1", want: "[{10.2.0.1 0}]"},
		"with an allow list": {host: "0.0.0.0", allow: noTen, want: "[{100.64.0.1 20}]"},
		"with marks": {
			host: "0.0.0.0", marks: config.Links{Use: []string{"*"}, Backup: []string{"eth[01]"}, Never: []string{"eth0", "w*", "docker0", "lo"}},
			want: "[{10.2.0.1 0} {10.1.0.1 26}]",
		},
	} {
		var cfg config.Config
		cfg.Lanes.Links, cfg.Lighthouse.LocalAllow.AllowList = c.marks, c.allow
		s := New(server(), routes, &cfg, addr(c.host))
		if got := fmt.Sprint(s.Offer(nil)); got != c.want {
			t.Errorf("%s, the offer is %s, want %s", name, got, c.want)
		}
		for _, l := range s.Links() {
			if (l.Role == Used) != (l.Why == "") {
				t.Errorf("%s, %s is %s because %q", name, l.Name, l.Role, l.Why)
			}
		}
	}
}

func TestRoutes(t *testing.T) {
	s := New(server(), routes, &config.Config{}, addr("::"))
	for to, want := range map[string]string{
		"203.0.113.1": "10.0.0.1@2 10.2.0.1@4 100.64.0.1@5", // eth1 has no way there
		"10.1.0.2":    "10.1.0.1@3",                         // not around a longer prefix
		"10.3.0.2":    "",                                   // even when its cable is pulled
		"10.50.0.2":   "10.50.0.1@7",                        // not around the VPN
		"10.60.0.2":   "",                                   // and never through the overlay
		"2001:db8::9": "",
	} {
		var got []string
		for _, r := range s.Routes(netip.AddrPortFrom(addr(to), 4242)) {
			if got = append(got, fmt.Sprintf("%s@%d", r.Local, r.Link)); r != s.Answer(r) {
				t.Errorf("an answer on %v would count as another path", r)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("to %s: %v, want %s", to, got, want)
		}
	}
}

func TestAnswer(t *testing.T) {
	s := New(server(), routes, &config.Config{}, addr("::"))
	for name, c := range map[string]struct {
		from, called string
		in, out      int
	}{
		"by its own link":             {"203.0.113.1", "10.0.0.7", 2, 2},
		"by a link with no way back":  {"203.0.113.1", "10.1.0.1", 3, 0},
		"from a guest to the outside": {"172.17.0.2", "10.0.0.1", 6, 6},
		"to the loopback device":      {"203.0.113.1", "10.255.0.1", 2, 0},
	} {
		call := underlay.Path{Local: addr(c.called), Link: c.in, Addr: netip.AddrPortFrom(addr(c.from), 4242)}
		if got := s.Answer(call); got.Local != call.Local || got.Link != c.out {
			t.Errorf("a call %s is answered from %s by link %d, want link %d", name, got.Local, got.Link, c.out)
		}
	}
}

func TestNoGuessOutranksTheMetrics(t *testing.T) {
	ranked := table{{"0.0.0.0/0", "wwan0", 600}, {"0.0.0.0/0", "mgmt", 700}, {"0.0.0.0/0", "eth0", 20000}}
	to := netip.MustParseAddrPort("203.0.113.1:4242")
	for use, want := range map[string]string{
		"":     "wwan0 used 20, mgmt backup 21, eth0 backup 22",
		"eth0": "eth0 used 0, wwan0 backup 20, mgmt backup 21",
	} {
		var cfg config.Config
		cfg.Lanes.Links.Use = []string{use}
		s := New(server(), ranked, &cfg, addr("0.0.0.0"))
		var got []string
		for _, r := range s.Routes(to) {
			got = append(got, fmt.Sprint(s.link(r.Link).Name, " ", s.link(r.Link).Role, " ", s.Cost(r)))
			if offer := s.Offer([]netip.AddrPort{to}); !slices.Contains(offer, wire.Address{Addr: r.Local, Cost: uint8(s.Cost(r))}) {
				t.Errorf("the offer %v does not give the cost of %v", offer, r)
			}
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("with %q promoted: %v, want %s", use, got, want)
		}
	}
}

func TestAPrivateLinkComesBeforeAPublicOneUnlessItIsSlow(t *testing.T) {
	for mbit, wantPrivate := range map[int]bool{10000: true, 1000: false} {
		links := []Interface{port(2, "eth0", Wired, 25000, "198.51.100.1"), port(3, "eth1", Wired, mbit, "10.1.0.1")}
		s := New(links, table{{"10.1.0.0/16", "eth1", 0}, {"0.0.0.0/0", "eth0", 0}}, &config.Config{}, addr("::"))
		private := s.PairCost(underlay.Path{Local: addr("10.1.0.1"), Link: 3, Addr: netip.MustParseAddrPort("10.1.0.2:4242")}, 0)
		public := s.PairCost(underlay.Path{Local: addr("198.51.100.1"), Link: 2, Addr: netip.MustParseAddrPort("203.0.113.1:4242")}, 0)
		if private == public || private < public != wantPrivate || max(private, public) == Unusable {
			t.Errorf("at %d Mbit/s the private link costs %d and the public one %d", mbit, private, public)
		}
	}
}
