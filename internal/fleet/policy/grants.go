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

// Find returns a machine's, or nil.
func (all Grants) Find(addr netip.Addr, name string) *Grant {
	if i := slices.IndexFunc(all[addr], func(g Grant) bool { return g.Name == name }); i >= 0 {
		return &all[addr][i]
	}
	return nil
}

// Merge keeps the later of two for one machine.
func (all Grants) Merge(more Grants) {
	for addr, grants := range more {
		for _, g := range grants {
			if ours := all.Find(addr, g.Name); ours == nil {
				all[addr] = append(all[addr], g)
			} else if g.At > ours.At {
				*ours = g
			}
		}
	}
}

func (all Grants) exceededBy(c cert.Certificate) bool {
	return len(c.Networks()) > 0 && slices.ContainsFunc(all[c.Networks()[0].Addr()], func(g Grant) bool {
		return g.Name == c.Name() && c.NotBefore().Unix() <= g.At &&
			slices.ContainsFunc(c.Groups(), func(group string) bool { return !slices.Contains(g.Groups, group) })
	})
}
