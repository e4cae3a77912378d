package plane

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mono"
)

// A relayed Nebula's datagrams are framed under its pacer's lock, which SetPrimary waits for with the directory locked.
func TestAChannelFindsItsHopWhileTheDirectoryIsLocked(t *testing.T) {
	p, addrs := new(Plane), []netip.Addr{netip.MustParseAddr("10.0.0.1")}
	p.peers.init()
	hop := &Tunnel{plane: p, addrs: addrs, peer: p.join(addrs[0])}
	p.peers.mu.Lock()
	defer p.peers.mu.Unlock()
	found := make(chan *Tunnel, 1)
	go func() { found <- new(flow).hopFor(&Relay{hop: hop}, mono.Start) }()
	select {
	case got := <-found:
		if got != hop {
			t.Error("with no primary, the channel left the entry's own tunnel")
		}
	case <-time.After(20 * time.Second):
		t.Error("the channel waits for the directory")
	}
}
