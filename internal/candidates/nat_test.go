package candidates

import (
	"net/netip"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

// Or else a search would go on drawing from our pool, which the peer's NAT keeps out.
func TestAPathThatThePeerOpenedSaysNothingOfOurPool(t *testing.T) {
	ps := newSet()
	punched := underlay.Path{Port: 3, Addr: netip.AddrPortFrom(ps.Primary.Addr.Addr(), 10017)}
	ps.Learn(punched, 0, mono.Start)
	ps.Pairs[0].poolLost = maxPoolLost + 1
	if ps.Answered(punched, 1); !ps.Filtered() {
		t.Error("the pool is taken to get through")
	}
	if ps.Answered(underlay.Path{Port: 3, Addr: ps.Primary.Addr}, 1); ps.Filtered() {
		t.Error("the pool has been answered, and is still taken to be filtered")
	}
}
