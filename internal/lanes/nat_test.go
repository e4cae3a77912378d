package lanes

import (
	"net/netip"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// Or else a search would go on drawing from our pool, which the peer's NAT keeps out.
func TestAPathThatThePeerOpenedSaysNothingOfOurPool(t *testing.T) {
	ps := newPathSet()
	punched := plane.Path{Port: 3, Addr: netip.AddrPortFrom(ps.primary.Addr.Addr(), 10017)}
	ps.learn(punched, 0, mono.Start)
	ps.pairs[0].poolLost = batchLanes + 1
	if ps.answered(punched); !ps.filtered() {
		t.Error("the pool is taken to get through")
	}
	if ps.answered(plane.Path{Port: 3, Addr: ps.primary.Addr}); ps.filtered() {
		t.Error("the pool has been answered, and is still taken to be filtered")
	}
}
