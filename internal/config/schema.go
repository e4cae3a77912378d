package config

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"
)

// schema is the set of names that a file may use, as dotted paths.
type schema struct {
	keys     map[string]bool
	sections map[string]bool
	all      []string // both, sorted
}

var known = sync.OnceValue(func() schema {
	s := schema{keys: map[string]bool{}, sections: map[string]bool{}}
	keys := slices.Clone(inertKeys)
	for _, setting := range append(settings(&Config{}), new(legacy).settings()...) {
		keys = append(keys, setting.key)
	}
	for _, key := range keys {
		s.keys[key] = true
		for section, _ := splitKey(key); section != ""; section, _ = splitKey(section) {
			s.sections[section] = true
		}
	}
	s.all = slices.AppendSeq(keys, maps.Keys(s.sections))
	slices.Sort(s.all)
	return s
})

func splitKey(key string) (section, name string) {
	i := strings.LastIndexByte(key, '.')
	return key[:max(i, 0)], key[i+1:]
}

// collect walks a section and files each value under its key. A key with nothing after it is unset.
func (s schema) collect(section value, found map[string]value) {
	for name, v := range section.entries() {
		isSection, isKey := s.sections[v.key], s.keys[v.key]
		if (isSection || isKey) && strings.Contains(name.text, ".") {
			v.overlooked = true
			v.warnf("read as nested keys, but Nebula ignores a key with a dot in it")
		}
		switch {
		case !isSection && !isKey:
			switch meant := s.suggest(section.key, name.text); {
			case strings.HasPrefix(name.text, "x-"): // by custom, a place to define anchors
			case strayRestriction(v, section.key, name.text, meant):
				v.refuseUnknown(meant)
			default:
				v.warnf("unknown key; ignored%s", didYouMean(meant))
			}
		case v.isNull(), v.kind == yaml.ScalarNode && v.text == "" && v.key != "stats.prefix":
		case isSection && v.kind == yaml.MappingNode:
			s.collect(v, found)
		case isKey:
			if _, taken := found[v.key]; !taken || !v.overlooked {
				v.overlooked = v.overlooked && !restricts(v.key)
				found[v.key] = v
			}
		default:
			v.overlooked = true
			v.record(v.expected("a section, with its keys indented below it"))
		}
	}
}

// suggest prefers a misspelling within the section to the same name in another, which is a slip of indentation.
func (s schema) suggest(section, name string) string {
	var siblings []string
	var elsewhere string
	for _, key := range s.all {
		switch keySection, keyName := splitKey(key); {
		case keySection == section:
			siblings = append(siblings, keyName)
		case keyName == name && strings.HasSuffix(keySection, "."+section):
			return key
		case keyName == name && (elsewhere == "" || strings.Count(key, ".") < strings.Count(elsewhere, ".")):
			elsewhere = key
		}
	}
	if near := nearest(name, siblings); near != "" {
		return joinKey(section, near)
	}
	return elsewhere
}

func (v value) refuseUnknown(meant string) {
	v.report.fail(v.problem(v.key, "unknown key. "+admitsMore+didYouMean(meant)))
}

func didYouMean(key string) string {
	if key == "" {
		return ""
	}
	return ". Did you mean " + key + "?"
}

// nearest returns the candidate that name is most likely a typo of, or "".
func nearest(name string, candidates []string) string {
	name = strings.ToLower(name)
	best, bestDistance := "", min(len(name)/4+2, 4)
	for _, c := range candidates {
		if len(name) > len(c)+bestDistance {
			continue
		}
		if d := editDistance(name, c); d < bestDistance {
			best, bestDistance = c, d
		}
	}
	return best
}

// editDistance is the Levenshtein distance.
func editDistance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0] = i + 1
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(diagonal, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
