package policy

import "slices"

// Section names a part of the shared rules that came after 0.2.0.
//
// Such a part travels in a field of its own, which an older host skips, and passes on with the signed bytes. So the
// format number stays, the fields that it does read keep their meaning, and no section may take a right away.
// Each host reports the sections that it knows, from which the authority tells who goes without one.
type Section string

// section is one row of sections.
type section struct {
	name Section
	// concerns reports whether the rules have anything in it for a host with some groups.
	concerns func(r *Rules, groups []string) bool
}

// sections are those that this program applies.
var sections = []section{
	{SectionSettings, func(r *Rules, groups []string) bool { return len(r.SettingsFor(groups)) > 0 }},
	{SectionTrunks, (*Rules).IsCapped},
}

// KnownSections returns what a host reports.
func KnownSections() (names []Section) {
	for _, s := range sections {
		names = append(names, s.name)
	}
	return names
}

// Skipped returns the sections that concern a host with some groups, and are not among those that it knows.
func (r *Rules) Skipped(groups []string, known []Section) (names []Section) {
	for _, s := range sections {
		if !slices.Contains(known, s.name) && s.concerns(r, groups) {
			names = append(names, s.name)
		}
	}
	return names
}
