// Package uplinktest has a routing table for tests.
package uplinktest

import (
	"slices"

	"laneway/internal/uplink"
)

// AnyLink is a routing table in which each link leads everywhere, from its own address.
type AnyLink []uplink.Interface

// Rules returns none.
func (AnyLink) Rules() uplink.Rules { return uplink.Rules{} }

// LookUp returns the link that is asked for, or else the first.
func (links AnyLink) LookUp(q uplink.Query) uplink.Route {
	l := links[max(0, slices.IndexFunc(links, func(l uplink.Interface) bool { return l.Index == q.Link || l.Addrs[0] == q.Source }))]
	return uplink.Route{Links: []int{l.Index}, Source: l.Addrs[0]}
}
