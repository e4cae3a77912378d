package fabric

import (
	"math"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

// Neighbouring ports and seeds must spread no better and no worse than chance,
// or the lab would flatter or punish daemons that use runs of ports.
func TestHashSpreadsLikeChance(t *testing.T) {
	const seeds, paths = 20_000, 8
	src, dst := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	for _, step := range []uint16{0, 1} {
		used := 0
		for seed := range uint64(seeds) {
			seen := map[uint32]bool{}
			for i := range uint16(paths) {
				seen[flowHash(seed, unix.IPPROTO_UDP, netip.AddrPortFrom(src, 4242+i), netip.AddrPortFrom(dst, 4242+i*step))%paths] = true
			}
			used += len(seen)
		}
		want := paths * (1 - math.Pow(1-1.0/paths, paths))
		if got := float64(used) / seeds; math.Abs(got-want) > 0.03 {
			t.Errorf("8 port pairs cover %.3f paths, want %.3f", got, want)
		}
	}
}
