package lanes

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"laneway/internal/candidates"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/uplink/uplinktest"
	"laneway/internal/wire"
)

// The echo could leave by another link, and would still tell the peer that this one works.
func TestAProbeOnANeverLinkIsNotEchoed(t *testing.T) {
	links := uplinktest.AnyLink{
		{Name: "eth0", Index: 1, Carrier: true, Addrs: []netip.Addr{netip.MustParseAddr("10.0.0.1")}},
		{Name: "eth1", Index: 2, Carrier: true, Addrs: []netip.Addr{netip.MustParseAddr("10.1.0.1")}},
	}
	var cfg config.Config
	cfg.Lanes.Links.Never = []string{"eth1"}
	h := &host{Host: candidates.Host{Pool: []uint16{4242}, Random: rand.New(rand.NewPCG(1, 1)), Links: uplink.New(links, links, &cfg, netip.IPv4Unspecified())}}
	for _, l := range links {
		from := plane.Path{Local: l.Addrs[0], Link: l.Index, Addr: netip.MustParseAddrPort("10.0.0.2:4242")}
		k := driver{env: env{host: &shard{host: h}, lanes: []*lane{{}}, paths: candidates.New(&h.Host, from, func(netip.Addr) bool { return true })}}
		k.join()
		k.reporter.heardProbe(&wire.Probe{ID: 1}, plane.Event{From: from}, mono.Start)
		if echoed := k.echoes.owed > 0; echoed != (l.Name == "eth0") {
			t.Errorf("a probe on %s is echoed: %t", l.Name, echoed)
		}
	}
}
