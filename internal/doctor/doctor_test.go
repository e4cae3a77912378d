package doctor

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
)

func TestEachFaultGivesOneFindingWithItsFix(t *testing.T) {
	stranger := netip.MustParseAddr("10.42.9.9")
	for _, c := range []struct {
		fault    func(*api.Status, *NIC)
		check    string
		severity api.Severity
		says     string
	}{
		{func(s *api.Status, _ *NIC) { s.Host.Time = s.Host.Time.AddDate(0, 0, 85) }, "certificate", api.Warning, "expires in 5 days"},
		{func(s *api.Status, _ *NIC) { s.Host.Time = s.Host.Time.AddDate(0, 0, 93) }, "certificate", api.Failure, "expired 3 days ago"},
		{func(s *api.Status, _ *NIC) {
			s.Host.Time, s.Host.AuthoritiesEnd = s.Host.Time.AddDate(0, 0, 85), s.Host.Certificate.NotAfter.Add(time.Second)
		}, "certificate", api.Warning, "laneway cert ca"},
		{func(s *api.Status, _ *NIC) { s.Host.NotInForce = []string{"stats.listen: busy"} }, "config", api.Warning, "stats.listen: busy"},
		{func(s *api.Status, _ *NIC) { s.Host.Offloads[0] = api.Offload{Key: "tun.uso"} }, "offloads", api.Warning, "tun.use_offloads"},
		{func(s *api.Status, _ *NIC) { s.Host.Offloads[0] = api.Offload{Key: "listen.gro"} }, "offloads", api.Warning, "listen.udp_offloads"},
		{func(s *api.Status, _ *NIC) { s.Host.Time = time.Unix(0, 0) }, "certificate", api.Failure, "timedatectl"},
		{func(s *api.Status, _ *NIC) { s.Host.ReloadError = "bad\nport" }, "config", api.Warning, "bad port"},
		{func(s *api.Status, _ *NIC) { s.Host.NeedRestart = []string{"cipher"} }, "config", api.Warning, "cipher"},
		{func(s *api.Status, _ *NIC) {
			s.Host.Lighthouses[0].Connected = false
			s.Pending = []api.Pending{{Addr: s.Peers[0].Addrs[0], AgeSeconds: 5, LastError: "certificate is expired"}}
		}, "lighthouse", api.Failure, "certificate is expired"},
		{func(s *api.Status, _ *NIC) {
			s.Host.Lighthouses = append(s.Host.Lighthouses, api.Lighthouse{Addr: stranger})
		}, "lighthouse", api.Warning, "Only 1 of 2"},
		{func(s *api.Status, _ *NIC) { s.Pending = []api.Pending{{Addr: stranger, AgeSeconds: 5}} }, "handshake", api.Warning, "has an address for 10.42.9.9"},
		{func(s *api.Status, _ *NIC) {
			s.Peers[0].Addrs = append(s.Peers[0].Addrs, stranger)
			s.Pending = []api.Pending{{Addr: stranger, Failed: true}, {Addr: stranger.Next(), Failed: true}}
		}, "handshake", api.Warning, "Cannot make a tunnel to 10.42.9.10, or renew the tunnel to 10.42.9.9."},
		{func(s *api.Status, _ *NIC) {
			for i := range s.Peers {
				s.Peers[i].Silent, s.Peers[i].Lanes[0].State = true, api.LaneDown
			}
		}, "peer_silent", api.Warning, "render-3 and 997 more"},
		{func(s *api.Status, _ *NIC) {
			s.Peers[4].Duplicate = &api.Duplicate{Remotes: []string{"192.0.2.1:4242", "192.0.2.2:4242"}, AgoSeconds: 12}
		}, "peer_duplicate", api.Warning, "render-5 (from 192.0.2.1:4242, 192.0.2.2:4242, last 12 s ago)"},
		{func(s *api.Status, _ *NIC) { s.Peers[4].Dropping = "no_epoch" }, "peer_dropped", api.Warning, "from render-5 (no_epoch)"},
		{func(s *api.Status, _ *NIC) { s.Peers[4].Lanes[1].State = api.LaneDown }, "lane_down", api.Warning, "laneway status 10.42.0.5"},
		{func(s *api.Status, _ *NIC) { s.Peers[4].Lanes[1].Loss = 0.3 }, "lane_loss", api.Warning, "5% or more of the packets to or from render-5"},
		{func(s *api.Status, _ *NIC) { s.Peers[4].PathMTU = 1200 }, "path_mtu", api.Warning, "render-5"},
		{func(s *api.Status, _ *NIC) { s.Host.MTU = 1441 }, "mtu", api.Failure, "tun.mtu: 1440"},
		{func(s *api.Status, n *NIC) { s.Host.MTU, n.IPv6 = 1440, true }, "mtu", api.Failure, "tun.mtu: 1420"},
		{func(s *api.Status, _ *NIC) { s.Host.Offloads[0] = api.Offload{Key: "tun.tso"} }, "offloads", api.Warning, "tun.tso: true"},
		{func(s *api.Status, _ *NIC) { s.Host.Offloads[0] = api.Offload{Key: "tun.steering", Allowed: true} }, "offloads", api.Warning, "CAP_BPF"},
		{func(s *api.Status, _ *NIC) {
			s.Host.Load.SuperPackets = api.SuperPackets{Rate: 2e5, MeanBytes: 4200, MinSegments: 2}
		}, "short_super_packets", api.Warning, "tcp_min_tso_segs=32"},
		{func(s *api.Status, n *NIC) {
			n.NoUDPSegmentation, s.Host.Load.CPUs, s.Host.Load.Links = true, 3, []api.Link{{Name: n.Name, TxRate: 8e9}}
		}, "jumbo_frames", api.Warning, "an MTU of 9000"},
		{func(s *api.Status, _ *NIC) { s.Host.ReadBuffer = 212992 }, "socket_buffers", api.Warning, "net.core.wmem_max=33554432"},
		{func(_ *api.Status, n *NIC) { n.Portless = []string{"udp4"} }, "nic_hash", api.Warning, "ethtool -N eth0 rx-flow-hash udp4 sdfn"},
	} {
		s, nic := apitest.Healthy(1000), NIC{Name: "eth0", MTU: 1500, Queues: 8, HashKnown: true}
		c.fault(s, &nic)
		found := slices.DeleteFunc(Examine(s, []NIC{nic}), func(f api.Finding) bool { return f.Severity == api.OK })
		if len(found) != 1 {
			t.Errorf("%s (%s): got %+v", c.check, c.says, found)
			continue
		}
		if f := found[0]; f.Check != c.check || f.Severity != c.severity || f.Fix == "" || !strings.Contains(f.Message+f.Fix, c.says) {
			t.Errorf("%s (%s): got %+v", c.check, c.says, f)
		}
	}
}

func TestWhatIsNotYetAProblem(t *testing.T) {
	s := apitest.Healthy(1)
	s.Host.UptimeSeconds, s.Host.Lighthouses[0].Connected = 0.1, false
	s.Host.Certificate.NotBefore, s.Host.Certificate.NotAfter = s.Host.Time.Add(-time.Hour), s.Host.Time.Add(23*time.Hour)
	s.Pending = []api.Pending{{Addr: netip.MustParseAddr("10.42.9.9"), AgeSeconds: 0.3}}
	if problems := Problems(s); problems == nil || len(problems) > 0 {
		t.Errorf("got %#v, want an empty list", problems)
	}
}
