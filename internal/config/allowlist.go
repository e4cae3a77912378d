package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
)

// AllowList decides on an address by the longest prefix that holds it. The zero value allows everything.
type AllowList struct {
	entries []allowEntry // longest first
}

type allowEntry struct {
	prefix netip.Prefix
	allow  bool
}

// NewAllowList builds a list. A family with no /0 entry gets the opposite of its entries' value
// as its default, so its entries must then all agree.
func NewAllowList(entries map[netip.Prefix]bool) (AllowList, error) {
	var l AllowList
	for prefix, allow := range entries {
		l.entries = append(l.entries, allowEntry{prefix, allow})
	}
	for _, all := range []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")} {
		var allows, denies, hasDefault bool
		for prefix, allow := range entries {
			if prefix.Overlaps(all) {
				allows, denies, hasDefault = allows || allow, denies || !allow, hasDefault || prefix.Bits() == 0
			}
		}
		switch {
		case hasDefault:
		case allows && denies:
			return AllowList{}, fmt.Errorf("mixes true and false, so it needs a default: add an entry for %q", all)
		case allows:
			l.entries = append(l.entries, allowEntry{all, false})
		}
	}
	slices.SortFunc(l.entries, func(a, b allowEntry) int { return longestFirst(a.prefix, b.prefix) })
	return l, nil
}

func longestFirst(a, b netip.Prefix) int {
	return cmp.Or(cmp.Compare(b.Bits(), a.Bits()), a.Addr().Compare(b.Addr()))
}

// Allow reports whether addr passes. An IPv4-mapped address is judged as IPv4.
func (l AllowList) Allow(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	for _, e := range l.entries {
		if e.prefix.Contains(addr) {
			return e.allow
		}
	}
	return true
}

// RemoteAllowList filters peers' underlay addresses. The zero value allows everything.
type RemoteAllowList struct {
	Global AllowList    // lighthouse.remote_allow_list
	Ranges []AllowRange // lighthouse.remote_allow_ranges, longest first
}

// AllowRange is a further list for the peers whose overlay address is in Overlay.
type AllowRange struct {
	Overlay netip.Prefix
	List    AllowList
}

// AllowUnknown reports whether an underlay address passes for a peer that is not yet identified.
func (l RemoteAllowList) AllowUnknown(underlay netip.Addr) bool { return l.Global.Allow(underlay) }

// Allow reports whether the peer with an overlay address may be reached at an underlay address.
func (l RemoteAllowList) Allow(overlay, underlay netip.Addr) bool {
	for _, r := range l.Ranges {
		if r.Overlay.Contains(overlay) {
			return r.List.Allow(underlay) && l.Global.Allow(underlay)
		}
	}
	return l.Global.Allow(underlay)
}

// AllowAll is Allow for every overlay address of one peer.
func (l RemoteAllowList) AllowAll(overlays []netip.Addr, underlay netip.Addr) bool {
	return l.Global.Allow(underlay) &&
		!slices.ContainsFunc(overlays, func(a netip.Addr) bool { return !l.Allow(a, underlay) })
}

// LocalAllowList filters the addresses that this host advertises. The zero value allows everything.
type LocalAllowList struct {
	AllowList
	interfaces []string // anchored patterns, known to compile
	allowMatch bool     // the verdict for a name that matches; other names get the opposite
}

// NamesInterfaces reports whether AllowInterface can refuse any.
func (l LocalAllowList) NamesInterfaces() bool { return len(l.interfaces) > 0 }

// AllowInterface reports whether the addresses of the named interface are considered at all.
func (l LocalAllowList) AllowInterface(name string) bool {
	matches := slices.ContainsFunc(l.interfaces, func(p string) bool { return regexp.MustCompile(p).MatchString(name) })
	return matches == l.allowMatch
}
