package dns

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

var (
	ca   = pkitest.NewCA("dns")
	self = ca.Identity(pkitest.Host{Name: "Beacon", Networks: []string{"10.0.0.1/24"}})
)

func newPeer(name string, networks ...string) *pki.Peer {
	return ca.Peer(pkitest.Host{Name: name, Networks: networks})
}

func serving() *config.Config {
	cfg := config.Default()
	cfg.Lighthouse.AmLighthouse, cfg.Lighthouse.ServeDNS = true, true
	cfg.Lighthouse.DNS = config.HostPort{Host: "127.0.0.1"}
	return cfg
}

func start(t *testing.T, cfg *config.Config) *Server {
	s := NewServer(slog.New(slog.DiscardHandler))
	t.Cleanup(s.Close)
	if err := s.Reload(cfg, self); err != nil {
		t.Fatal(err)
	}
	return s
}

// ask returns the answer's data, or the response code if there is no answer.
func ask(t *testing.T, s *Server, name string, qtype uint16) string {
	t.Helper()
	client := dns.Client{UDPSize: 4096}
	reply, _, err := client.Exchange(new(dns.Msg).SetQuestion(name, qtype), s.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if len(reply.Answer) == 0 {
		return dns.RcodeToString[reply.Rcode]
	}
	if txt, ok := reply.Answer[0].(*dns.TXT); ok {
		text, err := strconv.Unquote(`"` + strings.Join(txt.Txt, "") + `"`)
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	return dns.Field(reply.Answer[0], 1)
}

func TestNamesResolve(t *testing.T) {
	s := start(t, serving())
	gone := newPeer("gone", "10.0.0.4/24")
	for _, peer := range []*pki.Peer{
		newPeer("Render.Site", "10.0.0.2/24", "fd00::2/64"), newPeer("moved", "10.0.0.3/24"), newPeer("moved", "10.0.0.5/24"),
		gone, newPeer("two words", "10.0.0.6/24"), newPeer("beacon", "10.0.0.7/24"), newPeer("a..b", "10.0.0.8/24"),
	} {
		s.PeerUp(peer)
	}
	s.PeerDown(gone)
	for _, c := range []struct {
		name  string
		qtype uint16
		want  string
	}{
		{"render.SITE.", dns.TypeA, "10.0.0.2"},
		{"render.site.", dns.TypeAAAA, "fd00::2"},
		{"moved.", dns.TypeA, "10.0.0.5"},
		{"moved.", dns.TypeAAAA, "NOERROR"},
		{"gone.", dns.TypeA, "10.0.0.4"},
		{"10.0.0.4.", dns.TypeTXT, "NXDOMAIN"},
		{"two words.", dns.TypeA, "10.0.0.6"},
		{"beacon.", dns.TypeA, "10.0.0.1"},
		{"stranger.", dns.TypeA, "NXDOMAIN"},
		{".", dns.TypeA, "NXDOMAIN"},
		{".", dns.TypeTXT, "NXDOMAIN"},
	} {
		if got := ask(t, s, c.name, c.qtype); got != c.want {
			t.Errorf("%s %s = %s, want %s", dns.TypeToString[c.qtype], c.name, got, c.want)
		}
	}
}

func TestVersionOneCertificateLeavesAHostItsIPv6Address(t *testing.T) {
	s := start(t, serving())
	both := ca.Issue(pkitest.Host{Name: "dual", Networks: []string{"10.0.0.2/24", "fd00::2/64"}, Versions: []cert.Version{cert.Version1, cert.Version2}})
	v1, err1 := self.Readmit(both.Certs[0])
	v2, err2 := self.Readmit(both.Certs[1])
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	s.PeerUp(v2)
	s.PeerUp(v1)
	if got := ask(t, s, "dual.", dns.TypeAAAA); got != "fd00::2" {
		t.Errorf("AAAA is %s", got)
	}
	heir := newPeer("heir", "10.0.0.3/24", "fd00::2/64")
	s.PeerUp(heir)
	if got := ask(t, s, "dual.", dns.TypeAAAA); got != "NOERROR" {
		t.Errorf("AAAA is %s, which another host has taken", got)
	}
	s.PeerDown(heir)
	s.PeerDown(v1)
	if s.Sweep(mono.Now().Add(nameLifetime)); s.Names() != 0 {
		t.Error("the name outlives its lifetime")
	}
}

func TestARebuiltHostDoesNotGetItsPredecessorsIPv6Address(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		s, old := start(t, serving()), newPeer("db", "10.0.0.2/24", "fd00::2/64")
		if s.PeerUp(old); hasLeft {
			s.PeerDown(old)
		}
		s.PeerUp(ca.Peer(pkitest.Host{Name: "db", Networks: []string{"10.0.0.2/24"}, Versions: []cert.Version{cert.Version1}}))
		if got := ask(t, s, "db.", dns.TypeAAAA); got != "NOERROR" {
			t.Errorf("AAAA is %s", got)
		}
	}
}

// glibc and Go take an empty answer that is not authoritative for a referral, and wait for their next server.
func TestAnEmptyAnswerIsFinal(t *testing.T) {
	s := start(t, serving())
	s.PeerUp(newPeer("db", "10.0.0.2/24"))
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, s.Addr().String())
	}}
	_, err := resolver.LookupIP(t.Context(), "ip6", "db.")
	if failure, ok := errors.AsType[*net.DNSError](err); !ok || !failure.IsNotFound {
		t.Errorf("Go's resolver says: %v", err)
	}
}

func TestCertificatesAreShownOnlyToThisMachine(t *testing.T) {
	const name = `odd "name" \ here`
	s := start(t, serving())
	s.PeerUp(newPeer(name, "10.0.0.2/24"))
	var got struct{ Details struct{ Name string } }
	if err := json.Unmarshal([]byte(ask(t, s, "10.0.0.2.", dns.TypeTXT)), &got); err != nil || got.Details.Name != name {
		t.Errorf("certificate names %q (%v), want %q", got.Details.Name, err, name)
	}
	for client, want := range map[string]int{"10.0.0.1": 1, "10.0.0.2": 0, "192.0.2.1": 0} {
		reply := s.zone.answer(new(dns.Msg).SetQuestion("10.0.0.2.", dns.TypeTXT), netip.MustParseAddr(client))
		if len(reply.Answer) != want {
			t.Errorf("%s got %d answers, want %d", client, len(reply.Answer), want)
		}
	}
}

func TestReloadStartsMovesAndStops(t *testing.T) {
	off, moved, taken := serving(), serving(), serving()
	off.Lighthouse.ServeDNS = false
	moved.Lighthouse.DNS.Host = "127.0.0.2"
	holder, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	taken.Lighthouse.DNS.Port = holder.LocalAddr().(*net.UDPAddr).AddrPort().Port()

	s := start(t, off)
	s.PeerUp(newPeer("early", "10.0.0.2/24"))
	if err := s.Reload(taken, self); err == nil || !strings.Contains(err.Error(), "lighthouse.dns") {
		t.Errorf("listening on a port in use: %v", err)
	}
	for _, cfg := range []*config.Config{serving(), moved} {
		if err := s.Reload(cfg, self); err != nil {
			t.Fatal(err)
		}
		if got := ask(t, s, "early.", dns.TypeA); got != "10.0.0.2" || s.Addr().Addr().String() != cfg.Lighthouse.DNS.Host {
			t.Errorf("got %s from %s", got, s.Addr())
		}
	}
	before := s.Addr()
	if err := s.Reload(moved, self); err != nil || s.Addr() != before {
		t.Errorf("an unchanged reload moved %s to %s (%v)", before, s.Addr(), err)
	}
	if err := s.Reload(off, self); err != nil || s.Addr().IsValid() {
		t.Errorf("still listening on %s (%v)", s.Addr(), err)
	}
}

func FuzzAnswer(f *testing.F) {
	var z zone
	z.setSelf(self, "")
	z.up(newPeer("a", "10.0.0.2/24"), mono.Start)
	for name, qtype := range map[string]uint16{"a.": dns.TypeA, "10.0.0.2.": dns.TypeTXT, ".": dns.TypeAAAA} {
		packed, _ := new(dns.Msg).SetQuestion(name, qtype).Pack()
		f.Add(packed)
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		var query dns.Msg
		if query.Unpack(packed) != nil {
			return
		}
		if reply := z.answer(&query, netip.IPv6Loopback()); reply.Id != query.Id || !reply.Response {
			t.Errorf("%v does not answer %v", reply, query)
		}
	})
}

func TestOnlyTheNamesOfDepartedHostsAreForgotten(t *testing.T) {
	s := start(t, serving())
	stays, returns := newPeer("stays", "10.0.0.2/24"), newPeer("returns", "10.0.0.3/24")
	s.PeerUp(stays)
	s.PeerUp(returns)
	s.PeerDown(returns)
	s.PeerUp(returns)
	visitor := *newPeer("visitor", "10.0.0.4/24")
	for i := range maxDeparted + 1 {
		visitor.Name = strconv.Itoa(i)
		s.PeerUp(&visitor)
		s.PeerDown(&visitor)
	}
	if held, evicted := s.Names(), s.Overflows().Of(bound.DNSNames); held != maxDeparted+2 || evicted != 1 {
		t.Errorf("%d names are held, and %d were evicted", held, evicted)
	}
	s.Sweep(mono.Now().Add(nameLifetime))
	if a, b := ask(t, s, "stays.", dns.TypeA), ask(t, s, "returns.", dns.TypeA); a != "10.0.0.2" || b != "10.0.0.3" || s.Names() != 2 {
		t.Errorf("got %s and %s, of %d names", a, b, s.Names())
	}
}
