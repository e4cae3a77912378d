package doctor

import (
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/api"
)

func TestVerdictOnAStripedTransfer(t *testing.T) {
	oneFar := func(p *api.Peer) { p.Lanes[3].RTTMillis = 80 }
	for _, c := range []struct {
		port       uint16
		want, says string
		transfer
	}{
		{873, "paths_full", "striped over 4 lanes", transfer{rate: 2e9, lane: api.Lane{Full: true, RTTMillis: 10}, bottlenecks: 4}},
		{873, "tcp_buffers", "tcp_wmem", transfer{rate: 3e8, lane: api.Lane{RTTMillis: 1}, change: oneFar}},
		{22, "ssh_window", "2 MiB", transfer{rate: 2e8, lane: api.Lane{RTTMillis: 80}}},
		{22, "unlimited", "not known", transfer{rate: 1e7, lane: api.Lane{RTTMillis: 80}}},
	} {
		for _, server := range []bool{true, false} {
			c.connections = 1
			h, p, sample := c.seenFrom(server)
			sample.Flows[0].Lanes, sample.Flows[0].From = []int{1, 2, 3, 4}, netip.AddrPortFrom(p.Addrs[0], c.port)
			if got := Verdict(h, p, sample); len(got) != 1 || got[0].Check != c.want || !strings.Contains(got[0].Message+got[0].Fix, c.says) {
				t.Errorf("%s, at the server %v: got %+v", c.want, server, got)
			}
		}
	}
}
