package report

import (
	"path"
	"slices"
	"strings"

	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/summary"
)

const (
	// ByNetwork takes the place of a pattern. It tells hosts apart by the underlay network that they call the authority from.
	ByNetwork = "network"
	// siteGroups is the pattern by default, if any host has such a group.
	siteGroups = "site*"
	// maxSites bounds their number. Any more are otherSite, as are peers that a summary had no room for.
	maxSites = 40
)

// site is an index into sites.names.
type site uint8

const (
	otherSite site = iota
	noSite
)

// sites sorts hosts into those that a report has pairs of.
type sites struct {
	// by has patterns of groups, or ByNetwork. A host's site is named by all that it has of them.
	by    []string
	names []string
}

func newSites(by []string, members []Member) *sites {
	s := &sites{by: by, names: []string{otherSite: "(other)", noSite: "(none)"}}
	if len(by) == 0 {
		s.by = []string{siteGroups}
		if !slices.ContainsFunc(members, func(m Member) bool { return slices.ContainsFunc(m.Groups, s.matches) }) {
			s.by = []string{ByNetwork}
		}
	}
	return s
}

func (s *sites) matches(group string) bool {
	return slices.ContainsFunc(s.by, func(pattern string) bool {
		matched, _ := path.Match(pattern, group) // Options.Check has seen it
		return matched
	})
}

func (s *sites) of(h *archive.Host) site {
	parts := slices.DeleteFunc(slices.Sorted(slices.Values(h.Groups)), func(group string) bool { return !s.matches(group) })
	if slices.Contains(s.by, ByNetwork) && h.Underlay.IsValid() {
		parts = slices.Insert(parts, 0, summary.NetworkOf(h.Underlay).String())
	}
	name := strings.Join(parts, "+")
	switch i := slices.Index(s.names, name); {
	case name == "":
		return noSite
	case i >= 0:
		return site(i)
	case len(s.names) >= maxSites+2:
		return otherSite
	}
	s.names = append(s.names, name)
	return site(len(s.names) - 1)
}
