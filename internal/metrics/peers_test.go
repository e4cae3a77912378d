package metrics

import (
	"fmt"
	"strings"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/config"
)

func TestGroupCountersOnlyRise(t *testing.T) {
	s, l := apitest.Healthy(3), new(ledger)
	for i := range s.Peers {
		s.Peers[i].LocalIndex, s.Peers[i].TxBytes, s.Peers[i].Certificate.Groups = uint32(i), 100, []string{"render", "render"}
	}
	read := func(lines ...string) {
		t.Helper()
		wantLines(t, strings.ReplaceAll(strings.Join(graphiteLines(s, config.Stats{Peers: []string{"render-[2]"}}, l), ""), " 1772366400", ""), lines...)
	}
	s.Peers[0].TxLost = 5
	read("laneway.group_bytes_total.render.tx 300", "laneway.peer_bytes_total.render_2.10_42_0_2.tx 100", "laneway.group_peers.render 3")

	s.Peers[0].TxLost, s.Peers[0].TxBytes = 4, 110    // a lost datagram turns up
	s.Peers[1].LocalIndex, s.Peers[1].TxBytes = 99, 7 // a new tunnel
	s.Peers = s.Peers[:2]                             // a peer goes
	read("laneway.group_bytes_total.render.tx 317", "laneway.peer_bytes_total.render_2.10_42_0_2.tx 107", "laneway.group_lost_packets_total.render.tx 5")
}

func TestSeriesAreBoundedWhateverPeersAreCalled(t *testing.T) {
	l := new(ledger)
	for round := range 3 {
		s := apitest.Healthy(1000)
		for i := range s.Peers {
			p := &s.Peers[i]
			p.Name, p.LocalIndex = fmt.Sprint("\xff", round, strings.Repeat("é", 500)), uint32(i)
			p.Certificate = api.Certificate{Groups: []string{fmt.Sprint("g\xff\n", round, i), "", otherGroups}}
		}
		all := convert(s, config.Stats{Peers: []string{"*"}}, l)
		if limit := 200 + 11*(maxGroups+1) + 10*maxPeers; len(all) > limit || l.groups[labelValue(s.Peers[0].Certificate.Groups[0])] == nil {
			t.Errorf("round %d: %d series, want %d at most, and room for new groups", round, len(all), limit)
		}
		text := scrapeOf(t, config.Stats{Peers: []string{"*"}}, s)
		wantLines(t, text, fmt.Sprint("laneway_peers_left_out ", 1000-maxPeers))
	}
}
