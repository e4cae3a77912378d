package daemon

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/config"
	"laneway/internal/doctor"
)

func TestOnlyALighthouseThatWasCalledCanBeMissing(t *testing.T) {
	hosts := []netip.Addr{netip.MustParseAddr("10.0.0.1")}
	failed := []api.Pending{{Addr: hosts[0], Failed: true}}
	for name, c := range map[string]struct {
		config  config.Lighthouse
		peers   []api.Peer
		pending []api.Pending
		missing bool
	}{
		"on a lighthouse":         {config: config.Lighthouse{AmLighthouse: true, Interval: time.Second}, pending: failed},
		"no updates":              {},
		"no updates, and a call":  {pending: failed, missing: true},
		"no updates, and silence": {peers: []api.Peer{{Addrs: hosts, Silent: true}}, missing: true},
		"updates":                 {config: config.Lighthouse{Interval: time.Second}, missing: true},
	} {
		s := apitest.Healthy(1)
		c.config.Hosts = hosts
		s.Host.Lighthouses = describeLighthouses(&c.config, c.peers, c.pending)
		if got := doctor.Problems(s); slices.ContainsFunc(got, func(f api.Finding) bool { return f.Check == "lighthouse" }) != c.missing {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
