package policy

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
)

// Grant describes a machine whose groups have been set, so that its earlier certificates with others are refused even if they are not on record.
type Grant struct {
	Name   string   `json:"name"`
	Groups []string `json:"groups,omitempty"`
	At     int64    `json:"at"` // the Unix time of the latest change
	Nanos  int64    `json:"nanos,omitempty"`
	// Digest takes the place of Groups in directions that have no room for those. It fits a certificate with just the same.
	Digest []byte `json:"digest,omitempty"`
}

// Time returns At and Nanos.
func (g Grant) Time() time.Time { return time.Unix(g.At, g.Nanos).UTC() }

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
			} else if g.Time().After(ours.Time()) {
				*ours = g
			}
		}
	}
}

// Missing returns those of some others that are later than any in all, or nil.
func (all Grants) Missing(others ...Grants) (missing Grants) {
	for _, other := range others {
		for addr, grants := range other {
			for _, g := range grants {
				if ours := all.Find(addr, g.Name); ours != nil && !g.Time().After(ours.Time()) {
					continue
				}
				if missing == nil {
					missing = Grants{}
				}
				missing.Merge(Grants{addr: {g}})
			}
		}
	}
	return missing
}

func digestOfGroups(groups []string) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%+q", slices.Compact(slices.Sorted(slices.Values(groups)))))
	return sum[:]
}

func (g *Grant) lacksGroupOf(c cert.Certificate) bool {
	if g.Digest != nil {
		return !bytes.Equal(g.Digest, digestOfGroups(c.Groups()))
	}
	return slices.ContainsFunc(c.Groups(), func(group string) bool { return !slices.Contains(g.Groups, group) })
}

// exceededBy reports whether c has a group that its machine has lost since c began, and that no later one of others gives back.
func (all Grants) exceededBy(c cert.Certificate, others Grants) bool {
	if len(c.Networks()) == 0 {
		return false
	}
	addr := c.Networks()[0].Addr()
	g := all.Find(addr, c.Name())
	if g == nil || c.NotBefore().Unix() > g.At || !g.lacksGroupOf(c) {
		return false
	}
	other := others.Find(addr, c.Name())
	return other == nil || !other.Time().After(g.Time()) || other.lacksGroupOf(c)
}
