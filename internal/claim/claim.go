// Package claim settles an overlay address that several peers' certificates have: the latest to claim it holds it, and when that one leaves, the one before.
package claim

import (
	"net/netip"
	"slices"
)

// Displaced keeps those who have lost an address in a map of holders, the latest last. Its zero value is empty, and it takes no room for an address that has one claim.
type Displaced[T comparable] map[netip.Addr][]T

// Take makes t the holder of addr.
func (d *Displaced[T]) Take(holders map[netip.Addr]T, addr netip.Addr, t T) {
	d.Release(holders, addr, t)
	if old, held := holders[addr]; held {
		if *d == nil {
			*d = Displaced[T]{}
		}
		(*d)[addr] = append((*d)[addr], old)
	}
	holders[addr] = t
}

// Release ends t's claim to addr, if it has one.
func (d *Displaced[T]) Release(holders map[netip.Addr]T, addr netip.Addr, t T) {
	earlier := slices.DeleteFunc((*d)[addr], func(other T) bool { return other == t })
	if holders[addr] == t {
		delete(holders, addr)
		if last := len(earlier) - 1; last >= 0 {
			holders[addr] = earlier[last]
			earlier = slices.Delete(earlier, last, last+1)
		}
	}
	if delete(*d, addr); len(earlier) > 0 {
		(*d)[addr] = earlier
	}
}
