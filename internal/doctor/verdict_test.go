package doctor

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/lanes"
)

// transfer is what both ends know of a download, as the server sees it.
type transfer struct {
	server, client api.Condition
	lane           api.Lane // each of four
	bottlenecks    int
	connections    int
	rate           float64 // of each
	change         func(*api.Peer)
}

// seenFrom returns the verdict's inputs at one end.
func (tr transfer) seenFrom(server bool) (api.Host, api.Peer, *api.Sample) {
	s := apitest.Healthy(1)
	h, p, sample := s.Host, s.Peers[0], new(api.Sample)
	h.Load.Condition, p.Condition, p.Bottlenecks, p.Lanes = tr.server, api.UnpackCondition(tr.client.Pack()), tr.bottlenecks, nil
	lane := tr.lane
	lane.TxRate = tr.rate * float64(max(1, tr.connections/4))
	if !server {
		h.Load.Condition, p.Condition, p.Bottlenecks, p.RxBottlenecks = tr.client, api.UnpackCondition(tr.server.Pack()), 0, tr.bottlenecks
		lane = api.Lane{Traffic: api.Traffic{RxRate: lane.TxRate}, RTTMillis: lane.RTTMillis, RxLoss: lane.Loss, RxFull: lane.Full}
	}
	for n := 1; n <= 4; n++ {
		lane.Number, lane.State = n, api.LaneUp
		p.Lanes = append(p.Lanes, lane)
	}
	for n := range tr.connections {
		data := api.Flow{Connection: api.Connection{PeerAddr: p.Addrs[0], Proto: "tcp", Outbound: server, To: netip.AddrPortFrom(p.Addrs[0], 2049)}, Lane: 1 + n%4, Rate: tr.rate, PacketRate: tr.rate / 8 / 1300}
		acks := data
		acks.Outbound, acks.Lane, acks.Rate = !server, 0, 8*52*data.PacketRate
		sample.Flows = append(sample.Flows, data, acks)
	}
	if tr.change != nil {
		tr.change(&p)
	}
	return h, p, sample
}

func TestVerdictSuggestsEarlyAckWhereThatWouldHelp(t *testing.T) {
	far, early := api.Lane{RTTMillis: 80}, api.Condition{EarlyAck: true}
	for name, c := range map[string]struct {
		transfer
		want bool
	}{
		"small buffers": {transfer{connections: 4, rate: 3e8, lane: far}, true},
		"slow start":    {transfer{connections: 4, rate: 1e7, lane: far}, true},
		"near":          {transfer{connections: 4, rate: 1e7, lane: api.Lane{RTTMillis: 1}}, false},
		"already on":    {transfer{connections: 4, rate: 1e7, lane: far, server: early}, false},
		"Nebula":        {transfer{connections: 4, rate: 3e8, lane: far, change: func(p *api.Peer) { p.Software = api.Nebula }}, false},
		"forwarded":     {transfer{connections: 4, rate: 3e8, lane: far, change: func(p *api.Peer) { p.Addrs = append(p.Addrs[:0:0], p.Addrs[0].Next()) }}, false},
	} {
		if got := Verdict(c.seenFrom(true))[0]; strings.Contains(got.Message+got.Fix, "lanes.early_ack") != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestVerdictNamesAShareOfATrunkOnlyIfThatIsUsed(t *testing.T) {
	for share, want := range map[float64]bool{4e6: true, 40e6: false} {
		tr := transfer{lane: api.Lane{RTTMillis: 20}, connections: 4, rate: 1e6, change: func(p *api.Peer) { p.TxShare, p.RxShare = share, share }}
		for _, server := range []bool{true, false} {
			if found := Verdict(tr.seenFrom(server)); (found[0].Check == "trunk_share") != want {
				t.Errorf("4 Mbit/s under a share of %v: %+v", share, found)
			}
		}
	}
}

func TestVerdictIsTheSameAtBothEnds(t *testing.T) {
	congested, far := api.Lane{Full: true, Loss: 0.06, RTTMillis: 10}, api.Lane{RTTMillis: 80}
	wan, overrun := api.Lane{RTTMillis: 40}, api.Condition{SocketDrops: true}
	lossy := func(p *api.Peer) { p.TxLoss, p.RxLoss = 0.002, 0.002 }
	large, early := api.Condition{TCPSendBuffer: 64 << 20, TCPReceiveBuffer: 64 << 20}, api.Condition{EarlyAck: true}
	for _, c := range []struct {
		want string
		transfer
	}{
		{"idle", transfer{}},
		{"unlimited", transfer{connections: 4, rate: 1e8}},
		{"tcp_buffers", transfer{connections: 4, rate: 3e8, lane: far}},
		{"tcp_buffers", transfer{connections: 1, rate: 3e8, lane: far, server: large}},
		{"unlimited", transfer{connections: 4, rate: 3e8, lane: far, server: large, client: large}},
		{"unlimited", transfer{connections: 4, rate: 1e7, lane: far}},
		{"unlimited", transfer{connections: 4, rate: 3e8, lane: far, server: early, client: early}},
		{"tcp_buffers", transfer{connections: 4, rate: 3e8, lane: far, client: early}},
		{"host_link", transfer{connections: 4, rate: 1e9, lane: congested, bottlenecks: 1, server: api.Condition{SendLinkFull: true}}},
		{"host_link", transfer{connections: 1, rate: 1e9, lane: congested, bottlenecks: 1, client: api.Condition{ReceiveLinkFull: true}}},
		{"unlimited", transfer{connections: 4, rate: 1e8, client: api.Condition{SendLinkFull: true}}},
		{"shared_link", transfer{connections: 4, rate: 1e9, lane: congested, bottlenecks: 1}},
		{"paths_full", transfer{connections: 4, rate: 1e9, lane: congested, bottlenecks: 4}},
		{"cpu", transfer{connections: 4, rate: 1e9, lane: api.Lane{Loss: 0.06}, client: api.Condition{ShortOfCPU: true, SocketDrops: true}}},
		{"cpu", transfer{connections: 4, rate: 1e9, server: api.Condition{ShortOfCPU: true}}},
		{"cpu", transfer{connections: 4, rate: 3e9, lane: api.Lane{RTTMillis: 6.5}, server: api.Condition{ShortOfCPU: true}}},
		{"cpu", transfer{connections: 4, rate: 1e8, server: api.Condition{ShortOfCPU: true}, change: func(p *api.Peer) {
			p.Lanes[0].Loss, p.Lanes[0].RxLoss = 0.2, 0.2
		}}},
		{"path_loss", transfer{connections: 4, rate: 1e7, lane: api.Lane{Loss: 0.08}}},
		{"path_loss", transfer{connections: 4, rate: 1e6, lane: api.Lane{Loss: 0.08}, change: func(p *api.Peer) { p.TxLoss, p.RxLoss = 0.08, 0.08 }}},
		{"path_loss", transfer{connections: 8, rate: 7e6, lane: wan, change: lossy}},
		{"unlimited", transfer{connections: 8, rate: 1e6, lane: wan, change: lossy}},
		{"unlimited", transfer{connections: 8, rate: 1e8, lane: wan, change: lossy}},
		{"unlimited", transfer{connections: 8, rate: 7e6, lane: wan, change: lossy, client: overrun, server: overrun}},
		{"paths_full", transfer{connections: 8, rate: 7e6, lane: api.Lane{Full: true, RTTMillis: 40}, bottlenecks: 4, change: lossy}},
		{"unlimited", transfer{connections: 1, rate: 1e8}},
		{"tcp_buffers", transfer{connections: 4, rate: 3e8, lane: far, server: api.Condition{ShortOfCPU: true}}},
		{"paths_full", transfer{connections: 4, rate: 1e9, lane: congested, bottlenecks: 4, server: api.Condition{ShortOfCPU: true}}},
		{"one_connection", transfer{connections: 1, rate: 2e9, lane: congested, bottlenecks: 1}},
		{"nebula", transfer{connections: 4, rate: 1e8, change: func(p *api.Peer) { p.Software = api.Nebula }}},
		{"relayed", transfer{connections: 4, rate: 1e8, change: func(p *api.Peer) { p.Relay = p.Addrs[0].Next() }}},
		{"peer_silent", transfer{connections: 4, rate: 1e8, change: func(p *api.Peer) { p.Silent = true }}},
	} {
		for _, server := range []bool{true, false} {
			h, p, sample := c.seenFrom(server)
			got := Verdict(h, p, sample)
			if len(got) != 1 || got[0].Check != c.want || (got[0].Fix == "") != (got[0].Severity == api.OK) || strings.Contains(got[0].Message+got[0].Fix, "%!") {
				t.Errorf("%s, at the server %v: got %+v", c.want, server, got)
			}
			if blamed := Trouble(h, p) == "lane_loss"; blamed != (c.want == "path_loss" && c.lane.Loss >= heavyLoss) {
				t.Errorf("%s, at the server %v: a path is blamed: %v", c.want, server, blamed)
			}
		}
	}
}

func TestVerdictNamesADeadPathAndBlamesNoSingleUplink(t *testing.T) {
	for ago, want := range map[time.Duration][]string{time.Minute: {"paths_left", "path_failed"}, time.Hour: {"shared_link"}} {
		h, p, sample := transfer{connections: 4, rate: 1e9, lane: api.Lane{Full: true, RTTMillis: 10}, bottlenecks: 1}.seenFrom(true)
		p.Moves = []api.Move{{Time: h.Time.Add(-ago), From: ":61000->192.0.2.1:4242", Reason: lanes.ReasonDead}, {Time: h.Time, Reason: "shared a bottleneck"}}
		got := Verdict(h, p, sample)
		if !slices.EqualFunc(got, want, func(f api.Finding, check string) bool { return f.Check == check }) {
			t.Errorf("%v after a path died: got %+v, want %v", ago, got, want)
		} else if len(got) > 1 && !strings.Contains(got[1].Message, ":61000->192.0.2.1:4242 died") {
			t.Errorf("the path is not named: %s", got[1].Message)
		}
	}
}

func TestVerdictOnRefusals(t *testing.T) {
	h, p, _ := transfer{}.seenFrom(true)
	to := api.Connection{Peer: "a; reboot", PeerAddr: p.Addrs[0], Proto: "udp", To: netip.MustParseAddrPort("172.16.0.1:53")}
	to.From = netip.AddrPortFrom(p.Addrs[0], 999)
	own, out, piece := to, to, to
	own.To, out.Outbound = netip.AddrPortFrom(h.Networks[0].Addr(), 53), true
	piece.To, piece.Peer = netip.AddrPortFrom(h.Networks[0].Addr(), 0), "any"
	for says, r := range map[string]api.Refusal{
		`{proto: udp, port: 53, host: "a; reboot"} to firewall.inbound`:                              {Connection: own, Reason: "no_rule"},
		`{proto: udp, port: 53, host: "a; reboot", local_cidr: "172.16.0.1/32"} to firewall.inbound`: {Connection: to, Reason: "no_rule"},
		`{proto: udp, port: 53, host: "a; reboot", local_cidr: "10.42.0.1/32"} to firewall.outbound`: {Connection: out, Reason: "no_rule"},
		`{proto: udp, port: fragment, cidr: "10.42.0.1/32"}`:                                         {Connection: piece, Reason: "no_rule"},
		"this host's certificate does not cover 172.16.0.1":                                          {Connection: to, Reason: "bad_local_addr"},
		"No transfer": {Connection: to, Reason: "no_rule", AgoSeconds: 100},
	} {
		if got := Verdict(h, p, &api.Sample{Refusals: []api.Refusal{r}}); len(got) != 1 || !strings.Contains(got[0].Message+got[0].Fix, says) {
			t.Errorf("got %+v, want %q", got, says)
		}
	}
}

func TestKernelsThatCorruptGSO(t *testing.T) {
	for release, bad := range map[string]bool{
		"6.19.9": false, "7.0.0-14-generic": true, "7.0-rc1": true, "7.0.14-pve": true, "7.1.4-arch1-1": true,
		"7.1.5": false, "7.1.40": false, "7.10.0": false, "": false,
	} {
		if (kernel(release, true).Severity == api.Warning) != bad || kernel(release, false).Severity != api.OK {
			t.Errorf("%q: got %+v", release, kernel(release, true))
		}
	}
}

func TestASmallBufferIsNamedBesideCPU(t *testing.T) {
	small := transfer{connections: 1, rate: 2.1e9, lane: api.Lane{RTTMillis: 0.03}, server: api.Condition{ShortOfCPU: true, TCPSendBuffer: 8 << 10}}
	for _, server := range []bool{true, false} {
		if got := Verdict(small.seenFrom(server)); len(got) != 2 || got[0].Check != "tcp_buffers" || got[1].Check != "cpu" {
			t.Errorf("at the server %v: got %+v", server, got)
		}
	}
}
