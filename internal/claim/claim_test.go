package claim_test

import (
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/claim"
)

func TestTheLatestClaimThatStandsHolds(t *testing.T) {
	addr := netip.MustParseAddr("fd00::1")
	rapid.Check(t, func(t *rapid.T) {
		var displaced claim.Displaced[int]
		holders, standing := map[netip.Addr]int{}, []int{0}
		for range 30 {
			peer := rapid.IntRange(1, 4).Draw(t, "peer")
			if standing = slices.DeleteFunc(standing, func(p int) bool { return p == peer }); rapid.Bool().Draw(t, "claims") {
				standing = append(standing, peer)
				displaced.Take(holders, addr, peer)
			} else {
				displaced.Release(holders, addr, peer)
			}
			if claims := len(standing) - 1; holders[addr] != standing[claims] || len(holders) != min(claims, 1) || (len(displaced) > 0) != (claims > 1) {
				t.Fatalf("with the claims %v, the holders are %v and the displaced %v", standing[1:], holders, displaced)
			}
		}
	})
}
