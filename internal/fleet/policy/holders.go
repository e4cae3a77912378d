package policy

import (
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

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
	Version cert.Version   `json:"version,omitempty"` // 0 if it is not known
}

// RenewedBy is false for a certificate with fewer rights, as listing the old one is how a host is demoted.
// One of version 1 needs no IPv6, which its version 2 partner carries.
func (h Holder) RenewedBy(next Holder) bool {
	addrs, subnets := h.Addrs, h.Subnets
	if next.Version < cert.Version2 {
		addrs, subnets = slices.DeleteFunc(slices.Clone(addrs), netip.Addr.Is6), slices.DeleteFunc(slices.Clone(subnets), pki.IsIPv6)
	}
	return h.Key == next.Key && h.Name == next.Name && pki.HasAll(next.Groups, h.Groups) && pki.HasAll(next.Addrs, addrs) && pki.HasAll(next.Subnets, subnets)
}
