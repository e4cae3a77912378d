package lanes

import (
	"errors"
	"net/netip"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

func TestLaneThatHasLeftAFaultyPathTriesECNAgain(t *testing.T) {
	tunnel, err := plane.New(plane.Config{NewIO: func() plane.IO { return sink{} }}).AddTunnel(
		plane.TunnelSpec{LocalIndex: 1, Initiator: true, Addrs: []netip.Addr{netip.IPv6Loopback()}, Offer: &wire.Offer{Epoch: 1}}, mono.Start)
	if err != nil {
		t.Fatal(err)
	}
	l := &lane{Lane: tunnel.Base(), path: new(path.Path)}
	l.ecn = ecnCheck{fault: ECNBleached, since: mono.Start}
	sound := &path.Path{Route: plane.Path{Port: 1, Addr: netip.MustParseAddrPort("192.0.2.1:4242")}}
	k := &driver{tunnel: tunnel, lanes: []*lane{l}}
	if k.migrate(l, sound, "", 0, mono.Start.Add(slowInterval)); l.path != sound {
		t.Fatal("the lane has not moved")
	}
	var symptom error
	if l.validateECN(mono.Start.Add(10 * ecnHoldDown)); l.ecn.fault != "" {
		symptom = errors.New("ECN is still off, long after the hold-down")
	}
	knownbug.Always(t, "ecn-fault-names-the-wrong-path", symptom)
}
