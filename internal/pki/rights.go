package pki

import (
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"
)

// Covers reports whether c has the name of other, and all its groups and networks.
// A version 1 certificate needs no IPv6, which its version 2 partner carries.
func Covers(c, other cert.Certificate) bool {
	return HasAll(c.Groups(), other.Groups()) && CoversButForGroups(c, other)
}

// CoversButForGroups is Covers for the name and the networks alone.
func CoversButForGroups(c, other cert.Certificate) bool {
	hasNetworks := func(have, want []netip.Prefix) bool {
		if c.Version() == cert.Version1 {
			want = slices.DeleteFunc(slices.Clone(want), IsIPv6)
		}
		return HasAll(have, want)
	}
	return c.Name() == other.Name() && hasNetworks(c.Networks(), other.Networks()) && hasNetworks(c.UnsafeNetworks(), other.UnsafeNetworks())
}

// SameRights reports whether two certificates cover each other, and have the same first address.
func SameRights(a, b cert.Certificate) bool {
	return Covers(a, b) && Covers(b, a) && a.Networks()[0] == b.Networks()[0]
}

// HasAll reports whether have lacks nothing of want.
func HasAll[T comparable](have, want []T) bool {
	return !slices.ContainsFunc(want, func(item T) bool { return !slices.Contains(have, item) })
}

// IsIPv6 reports whether a network is one that a version 1 certificate cannot hold.
func IsIPv6(p netip.Prefix) bool { return p.Addr().Is6() }
