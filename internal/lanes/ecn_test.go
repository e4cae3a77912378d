package lanes

import (
	"log/slog"
	"net/netip"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

func TestLaneThatHasLeftAFaultyPathTriesECNAgain(t *testing.T) {
	tunnel, err := plane.New(plane.Config{NewIO: func() plane.IO { return sink{} }}).AddTunnel(
		plane.TunnelSpec{LocalIndex: 1, Initiator: true, Addrs: []netip.Addr{netip.IPv6Loopback()}, Offer: &wire.Offer{Epoch: 1}}, mono.Start)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		fault, want ECNFault
		why         string
	}{
		{fault: ECNBleached},
		{fault: ECNUnconfirmed, why: string(path.Narrow)},
		{fault: ECNUnconfirmed, want: ECNUnconfirmed}, // another try would lose data
		{fault: ECNBleached, why: reasonRekey, want: ECNBleached},
	} {
		peer := netip.MustParseAddrPort("192.0.2.1:4242")
		l := &lane{Lane: tunnel.Lanes().Base(), path: &path.Path{Route: plane.Path{Addr: peer}}}
		l.ecn = ecnCheck{fault: c.fault, since: mono.Start}
		to := &path.Path{Route: plane.Path{Port: 1, Addr: peer}}
		if c.why == reasonRekey {
			to = l.path
		}
		k := &env{host: &shard{host: &host{Options: Options{Ports: []uint16{4242, 61000}, Log: slog.New(slog.DiscardHandler)}}}, tunnel: tunnel.Lanes(), lanes: []*lane{l}}
		k.host.MTU, k.host.Links = func([]netip.Addr) int { return 1300 }, new(uplink.Set)
		k.record, k.mtu.MTU = new(path.Record), new(path.MTU)
		if k.migrate(l, to, c.why, 0, mono.Start.Add(slowInterval)); l.path != to {
			t.Fatal("the lane has not moved")
		}
		if l.validateECN(mono.Start.Add(ecnHoldDown / 2)); l.ecn.fault != c.fault {
			t.Errorf("%+v: the hold-down was cut short", c)
		}
		if l.validateECN(mono.Start.Add(ecnHoldDown)); l.ecn.fault != c.want {
			t.Errorf("%+v: after the hold-down the fault is %q", c, l.ecn.fault)
		}
	}
}
