package dns

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"
)

// NXDOMAIN would have a resolver cache that the name has no record of any type, and for some addresses alone it would show which are in use.
func TestAStrangersTXTQueryGetsAnEmptyAnswer(t *testing.T) {
	s := start(t, serving())
	s.PeerUp(newPeer("web", "10.0.0.2/24"))
	for _, name := range []string{"10.0.0.2.", "10.0.0.9.", "web.", "nobody."} {
		reply := s.zone.answer(new(dns.Msg).SetQuestion(name, dns.TypeTXT), netip.MustParseAddr("10.0.0.2"))
		if reply.Rcode != dns.RcodeSuccess || len(reply.Answer) > 0 {
			t.Errorf("%s got %v", name, reply)
		}
	}
}
