package policy

import (
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"
)

// Grant describes a machine whose groups have been set, so that its earlier certificates with others are refused even if they are not on record.
type Grant struct {
	Name   string   `json:"name"`
	Groups []string `json:"groups,omitempty"`
	At     int64    `json:"at"` // the Unix time of the latest change
}

// Grants has them by the machine's first address.
type Grants map[netip.Addr][]Grant

func (all Grants) exceededBy(c cert.Certificate) bool {
	return len(c.Networks()) > 0 && slices.ContainsFunc(all[c.Networks()[0].Addr()], func(g Grant) bool {
		return g.Name == c.Name() && c.NotBefore().Unix() <= g.At &&
			slices.ContainsFunc(c.Groups(), func(group string) bool { return !slices.Contains(g.Groups, group) })
	})
}
