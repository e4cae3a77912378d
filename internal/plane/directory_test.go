package plane

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/route"
)

func TestOnlyASharedGatewayOrAddressVoidsOtherPeersRoutes(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, n}) }
	p := new(Plane)
	d := &p.peers
	d.init()
	p.SetRoutes(route.New(nil, config.Tun{}, []config.UnsafeRoute{
		{Prefix: netip.MustParsePrefix("172.16.0.0/16"), Via: []config.Gateway{{Addr: addr(1)}, {Addr: addr(2)}}},
	}))
	arrive := func(addrs ...netip.Addr) *Tunnel {
		tunnel := &Tunnel{plane: p, addrs: addrs, peer: p.join(addrs[0])}
		tunnel.path.Store(new(Path))
		d.promote(tunnel)
		return tunnel
	}
	arrive(addr(3))
	for name, c := range map[string]struct {
		addrs []netip.Addr
		voids bool
	}{
		"a new peer":          {[]netip.Addr{addr(4)}, false},
		"one of two gateways": {[]netip.Addr{addr(2)}, true},
		"another's address":   {[]netip.Addr{addr(5), addr(3)}, true},
	} {
		before := d.version.Load()
		if d.leave(arrive(c.addrs...)); (d.version.Load() != before) != c.voids {
			t.Errorf("%s: voiding the routes is %t", name, !c.voids)
		}
	}
}
