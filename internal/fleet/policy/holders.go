package policy

import "slices"

// Holders says, by fingerprint, whose certificates the entries of a host's own blocklist are.
type Holders map[string]Holder

// Holder is enough of a certificate to know its renewals by.
type Holder struct {
	Key    string   `json:"key"` // the public one, in hex
	Name   string   `json:"name"`
	Groups []string `json:"groups,omitempty"`
}

// RenewedBy is false for a certificate with fewer groups, as listing the old one is how a host is demoted.
func (h Holder) RenewedBy(next Holder) bool {
	lost := func(group string) bool { return !slices.Contains(next.Groups, group) }
	return h.Key == next.Key && h.Name == next.Name && !slices.ContainsFunc(h.Groups, lost)
}
