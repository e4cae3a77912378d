package lab

import (
	"testing"

	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
)

func TestEachPairOfSitesHasItsOwnTrunk(t *testing.T) {
	const sites, perSite, count = 3, 2, 5
	l := ForTest(t, Options{Hosts: sites * perSite, Paths: 1, Plain: true, Sites: Sites{Count: sites, Hosts: perSite}, Apart: netns.CPUs()[:1]})
	for from := range sites {
		for to := range sites {
			sender, receiver := l.Hosts[from*perSite], l.Hosts[to*perSite+1]
			r, err := traffic.UDP(t.Context(), sender.Bare(), receiver.Bare(), traffic.UDPOptions{Count: count, Linger: 1})
			if err != nil || r.Sent != count {
				t.Fatalf("sent %+v: %v", r, err)
			}
			path, d := l.TrunkPath(from, to, 0)
			counters, err := l.Counters(d)
			if err != nil || counters[path].Packets < count {
				t.Errorf("from site %d to %d, path %d should have %d packets: %+v, %v", from, to, path, count, counters, err)
			}
		}
	}
}
