// Package apitest makes statuses for the tests of whatever reads them.
package apitest

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/api"
)

// Healthy returns the status of a host with nothing wrong, and with busy
// Laneway peers named render-1 and upwards. The first is its lighthouse.
func Healthy(peers int) *api.Status {
	now := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	certificate := api.Certificate{Version: 2, Fingerprint: "0f1e2d", NotBefore: now.AddDate(0, -1, 0), NotAfter: now.AddDate(0, 0, 90)}
	s := &api.Status{
		Host: api.Host{
			Name: "files", Version: "1.2.3", Networks: []netip.Prefix{netip.MustParsePrefix("10.42.200.1/16")},
			Device: "nebula1", MTU: 1300, Listen: netip.MustParseAddrPort("0.0.0.0:4242"),
			Certificate: certificate, AuthoritiesEnd: now.AddDate(1, 0, 0), Time: now, UptimeSeconds: 600, ReadBuffer: 32 << 20, WriteBuffer: 32 << 20,
			Offloads: []api.Offload{{Key: "listen.gso", Allowed: true, On: true}},
		},
		Drops:    map[string]uint64{"replay": 3, "in_no_rule": 40, "late": 0},
		Counters: map[string]uint64{"handshakes_initiated": 7},
		Tables:   map[string]int{"peers": peers},
	}
	for n := 1; n <= peers; n++ {
		remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)}), 4242)
		p := api.Peer{
			Name: fmt.Sprintf("render-%d", n), Addrs: []netip.Addr{netip.AddrFrom4([4]byte{10, 42, byte(n >> 8), byte(n)})},
			Software: api.Laneway, Lighthouse: n == 1, Certificate: certificate, AgeSeconds: 30, RTTMillis: 0.25, LanesWanted: 2,
			Traffic: api.Traffic{TxBytes: 5e9, TxRate: 3e9},
			Base:    api.Lane{State: api.LaneUp, LocalPort: 4242, Remote: remote},
		}
		for lane := 1; lane <= p.LanesWanted; lane++ {
			p.Lanes = append(p.Lanes, api.Lane{
				Number: lane, State: api.LaneUp, LocalPort: uint16(50000 + lane), Remote: remote,
				Traffic: api.Traffic{TxRate: float64(lane) * 1e9}, RTTMillis: 0.3, Flows: 1,
			})
		}
		if s.Peers = append(s.Peers, p); p.Lighthouse {
			s.Host.Lighthouses = []api.Lighthouse{{Addr: p.Addrs[0], Connected: true}}
		}
	}
	return s
}
