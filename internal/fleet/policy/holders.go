package policy

import (
	"net/netip"
	"slices"

	"laneway/internal/pki"
)

// Holders says, by fingerprint, whose certificates the entries of a host's own blocklist are.
type Holders map[string]Holder

// Holder is enough of a certificate to know its renewals by.
type Holder struct {
	Key     string         `json:"key"` // the public one, in hex
	Name    string         `json:"name"`
	Groups  []string       `json:"groups,omitempty"`
	Addrs   []netip.Addr   `json:"addrs,omitempty"`
	Subnets []netip.Prefix `json:"subnets,omitempty"`
}

// RenewedBy is false for a certificate with fewer rights, as listing the old one is how a host is demoted.
// One with no IPv6 address may be the version 1 partner of one that has them.
func (h Holder) RenewedBy(next Holder) bool {
	addrs, subnets := h.Addrs, h.Subnets
	if !slices.ContainsFunc(next.Addrs, netip.Addr.Is6) {
		addrs, subnets = slices.DeleteFunc(slices.Clone(addrs), netip.Addr.Is6), slices.DeleteFunc(slices.Clone(subnets), pki.IsIPv6)
	}
	return h.Key == next.Key && h.Name == next.Name && pki.HasAll(next.Groups, h.Groups) && pki.HasAll(next.Addrs, addrs) && pki.HasAll(next.Subnets, subnets)
}
