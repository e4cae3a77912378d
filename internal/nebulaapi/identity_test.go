package nebulaapi

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

// twoSenders is a Host whose peer's address has a second tunnel.
type twoSenders struct {
	oneTunnel
	spare *pki.Peer
}

func (h twoSenders) Senders(context.Context, netip.Addr) ([]cert.Certificate, error) {
	return []cert.Certificate{h.spare.Cert, h.peer.Cert}, nil
}

func TestAHostThatIsSignedAgainHasItsLesserIdentity(t *testing.T) {
	ca := pkitest.NewCA("ca")
	self := ca.Identity(pkitest.Host{Name: "self", Networks: []string{"10.0.0.1/24"}})
	host := func(name string, groups ...string) pkitest.Host {
		return pkitest.Host{Name: name, Networks: []string{"10.0.0.2/24"}, Groups: groups}
	}
	less, more := ca.Peer(host("files", "a")), ca.Peer(host("files", "a", "b"))
	for name, c := range map[string]struct{ primary, spare, want *pki.Peer }{
		"a group more":  {more, less, less},
		"a group less":  {less, more, less},
		"another order": {more, ca.Peer(host("files", "b", "a")), more},
		"other groups":  {less, ca.Peer(host("files", "b")), nil},
		"another name":  {more, ca.Peer(host("guest", "a")), nil},
		"another CA":    {more, pkitest.NewCA("partner").Peer(host("files", "a")), nil},
	} {
		got, err := holder(t.Context(), twoSenders{oneTunnel{self, c.primary}, c.spare}, "10.0.0.2")
		if c.want == nil && !errors.Is(err, errTwoHolders) || c.want != nil && got != c.want.Cert {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}
