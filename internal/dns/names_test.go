package dns

import (
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"

	"laneway/internal/mono"
)

func TestSuffixReverseAndTCP(t *testing.T) {
	cfg := serving()
	cfg.Lighthouse.DNSSuffix = "Farm.Internal"
	s := start(t, cfg)
	s.PeerUp(newPeer("files", "10.0.0.2/24", "fd00::2/64"))
	s.PeerUp(newPeer("whole.farm.internal", "10.0.0.3/24"))
	reverse6, _ := dns.ReverseAddr("fd00::2")
	for _, c := range []struct {
		name  string
		qtype uint16
		want  string
	}{
		{"FILES.farm.internal.", dns.TypeA, "10.0.0.2"},
		{"files.", dns.TypeA, "10.0.0.2"},
		{"beacon.farm.internal.", dns.TypeA, "10.0.0.1"},
		{"whole.farm.internal.", dns.TypeA, "10.0.0.3"},
		{"filesfarm.internal.", dns.TypeA, "NXDOMAIN"},
		{"farm.internal.", dns.TypeA, "NOERROR"},
		{"2.0.0.10.in-addr.arpa.", dns.TypePTR, "files.farm.internal."},
		{"1.0.0.10.IN-ADDR.arpa.", dns.TypePTR, "beacon.farm.internal."},
		{"3.0.0.10.in-addr.arpa.", dns.TypePTR, "whole.farm.internal."},
		{reverse6, dns.TypePTR, "files.farm.internal."},
		{"2.0.0.10.in-addr.arpa.", dns.TypeA, "NOERROR"},
		{"9.0.0.10.in-addr.arpa.", dns.TypePTR, "NXDOMAIN"},
	} {
		if got := ask(t, s, c.name, c.qtype); got != c.want {
			t.Errorf("%s %s = %s, want %s", dns.TypeToString[c.qtype], c.name, got, c.want)
		}
	}
	if reply, _, err := (&dns.Client{Net: "tcp"}).Exchange(new(dns.Msg).SetQuestion("files.", dns.TypeA), s.listener.tcp.Listener.Addr().String()); err != nil || len(reply.Answer) != 1 {
		t.Errorf("over TCP: %v, %v", reply, err)
	}
	if reply := s.zone.answer(new(dns.Msg).SetQuestion("2.0.0.10.in-addr.arpa.", dns.TypePTR), netip.MustParseAddr("192.0.2.1")); len(reply.Answer) > 0 {
		t.Error("a stranger can list the hosts' names")
	}
}

func TestTheNameOfARevokedHostGoes(t *testing.T) {
	before, after := start(t, serving()), start(t, serving())
	lost := newPeer("lost", "10.0.0.2/24")
	before.PeerUp(lost)
	before.PeerUp(newPeer("kept", "10.0.0.3/24"))
	after.Inherit(before.Save(mono.Now()), mono.Now())
	for _, s := range []*Server{before, after} {
		s.SetHost(serving(), self.Blocking([]string{lost.Fingerprint}))
		s.SetHost(serving(), self) // as when the entry has expired
		if lost, kept := ask(t, s, "lost.", dns.TypeA), ask(t, s, "kept.", dns.TypeA); lost != "NXDOMAIN" || kept != "10.0.0.3" {
			t.Errorf("the answers are %s and %s", lost, kept)
		}
	}
}

func TestTheNameOfAnExpiredHostDoesNotLeadToItsSuccessor(t *testing.T) {
	s, gone := start(t, serving()), newPeer("gone", "10.0.0.2/24")
	s.PeerUp(gone)
	s.PeerDown(gone)
	s.zone.mu.Lock()
	s.zone.names["gone."][0].notAfter = time.Now().Unix() - 1
	s.zone.mu.Unlock()
	if got := ask(t, s, "gone.", dns.TypeA); got != "NXDOMAIN" {
		t.Errorf("the answer is %s", got)
	}
}

func FuzzReverseName(f *testing.F) {
	f.Add("2.0.0.10.in-addr.arpa.")
	f.Add("2.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.d.f.ip6.arpa.")
	f.Fuzz(func(t *testing.T, name string) {
		if addr := parseReverse(name); addr.IsValid() {
			if again, _ := dns.ReverseAddr(addr.String()); again != name {
				t.Errorf("%q is read as %v", name, addr)
			}
		}
	})
}
