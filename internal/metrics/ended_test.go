package metrics

import (
	"context"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
)

func TestEachTunnelIsCountedOnceToItsEnd(t *testing.T) {
	var l ledger
	tunnel := func(index uint32, packets uint64) api.Peer {
		p := apitest.Healthy(1).Peers[0]
		p.LocalIndex, p.TxPackets, p.Certificate.Groups = index, packets, nil
		return p
	}
	read := func(why string, want uint64, listed api.Peer, endMeanwhile ...api.Peer) {
		t.Helper()
		err := l.read(t.Context(), func(context.Context) (*api.Status, error) {
			for _, p := range endMeanwhile {
				l.end(p)
			}
			return &api.Status{Peers: []api.Peer{listed}}, nil
		}, func(s *api.Status) { l.samples(s, nil) })
		if got := l.groups[noGroup].packets[0]; err != nil || got != want {
			t.Errorf("%s: %d packets (%v), want %d", why, got, err, want)
		}
	}
	read("the first reading", 10, tunnel(1, 10))
	read("a replaced tunnel lingers", 15, tunnel(2, 5))
	l.end(tunnel(1, 30))
	l.end(tunnel(3, 100))
	read("it ends, and so does one that was never read", 135, tunnel(2, 5))
	read("one ends after the status was taken", 139, tunnel(2, 7), tunnel(2, 9))
	if len(l.tunnels) > 0 {
		t.Errorf("ended tunnels are remembered: %v", l.tunnels)
	}
}
