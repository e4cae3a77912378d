package doctor

import (
	"net/netip"
	"testing"

	"laneway/internal/api"
	"laneway/internal/nstest"
)

func TestOnlyALinkThatCarriesIPv6IsChargedItsHeader(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip link add four type veth peer name six")
	var s api.Status
	for name, local := range map[string]netip.Addr{"four": netip.MustParseAddr("192.0.2.1"), "six": netip.MustParseAddr("2001:db8::1")} {
		peer := api.Peer{Pairs: []api.Pair{{Local: local, Remote: local.Next(), State: api.PairUsed}}}
		peer.Base.Remote = netip.AddrPortFrom(local.Next(), 4242)
		s.Peers = append(s.Peers, peer)
		s.Host.Links = append(s.Host.Links, api.Uplink{Name: name, Addrs: []netip.Addr{local}, Role: api.LinkUsed, Peers: 1})
	}
	nics, err := FindNICs(&s, 0)
	if err != nil || len(nics) != 2 {
		t.Fatal(nics, err)
	}
	for _, nic := range nics {
		if nic.IPv6 != (nic.Name == "six") {
			t.Errorf("%+v", nic)
		}
	}
}
