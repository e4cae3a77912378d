package doctor

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lanes"
)

func TestLatelyNamesOnlyThePeersWhosePathHasJustDied(t *testing.T) {
	now := time.Now()
	moved := func(name, reason string, ago time.Duration) api.Peer {
		return api.Peer{Name: name, Addrs: []netip.Addr{netip.IPv6Loopback()}, Moves: []api.Move{{Time: now.Add(-ago), Reason: reason}}}
	}
	found := Lately(&api.Status{Host: api.Host{Time: now}, Peers: []api.Peer{
		moved("long-ago", lanes.ReasonDead, time.Hour), moved("files", lanes.ReasonDead, time.Minute), moved("by-choice", "a free path", time.Minute),
	}})
	if len(found) != 1 || !strings.Contains(found[0].Message, "traffic to files has") {
		t.Errorf("got %v", found)
	}
}
