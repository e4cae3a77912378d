package config

import (
	"maps"
	"net/netip"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// mapOf parses a mapping whose names are data. Bad entries are recorded and left out.
func mapOf[K comparable, T any](v value, parseName parser[K], parse parser[T]) (map[K]T, error) {
	if v.kind != yaml.MappingNode {
		return nil, v.expected(`a map, with a "key: value" on each line`)
	}
	m := map[K]T{}
	for name, child := range v.entries() {
		k, err := parseName(name)
		if !name.record(err) {
			continue
		}
		_, twice := m[k]
		if (twice || child.replaces != nil) && restricts(v.key) {
			child.record(child.errorf("is listed twice, and only one can count"))
		}
		if t, err := parse(child); child.record(err) {
			m[k] = t
		}
	}
	return m, nil
}

func staticHosts(v value) ([]StaticHost, error) {
	if v.kind != yaml.MappingNode {
		if v.kind == yaml.SequenceNode && len(v.items) == 0 {
			return nil, nil
		}
		v.overlooked = true
	}
	m, err := mapOf(v, addr, oneOrMore(hostPort))
	if !v.record(err) {
		return nil, errReported
	}
	var hosts []StaticHost
	for _, a := range slices.SortedFunc(maps.Keys(m), netip.Addr.Compare) {
		hosts = append(hosts, StaticHost{Addr: a, Remotes: m[a]})
	}
	return hosts, nil
}

func allowList(v value) (AllowList, error) {
	entries, err := mapOf(v, prefix, boolean)
	if err != nil {
		return AllowList{}, err
	}
	list, err := NewAllowList(entries)
	if err != nil {
		return list, v.errorf("%v", err)
	}
	return list, nil
}

func allowRanges(v value) ([]AllowRange, error) {
	m, err := mapOf(v, prefix, allowList)
	var ranges []AllowRange
	for _, p := range slices.SortedFunc(maps.Keys(m), longestFirst) {
		ranges = append(ranges, AllowRange{Overlay: p, List: m[p]})
	}
	return ranges, err
}

func localAllowList(v value) (LocalAllowList, error) {
	var l LocalAllowList
	if n := v.fields["interfaces"]; n != nil {
		if interfaces := v.with(n, v.key+".interfaces"); !n.isNull() {
			interfaces.record(l.readInterfaces(interfaces))
		}
		networks := *v.node
		networks.names = slices.DeleteFunc(slices.Clone(v.names), func(name string) bool { return name == "interfaces" })
		v.node = &networks
	}
	var err error
	l.AllowList, err = allowList(v)
	return l, err
}

// maxPatterns bounds the time spent compiling regular expressions.
const maxPatterns = 256

func (l *LocalAllowList) readInterfaces(v value) error {
	if len(v.names) > maxPatterns {
		return v.errorf("has more than %d patterns", maxPatterns)
	}
	m, err := mapOf(v, interfacePattern, boolean)
	if err != nil {
		return err
	}
	for i, pattern := range slices.Sorted(maps.Keys(m)) {
		if i > 0 && m[pattern] != l.allowMatch {
			return v.errorf("the patterns must be all true or all false")
		}
		l.interfaces, l.allowMatch = append(l.interfaces, pattern), m[pattern]
	}
	return nil
}

func interfacePattern(v value) (string, error) {
	pattern := "^" + v.text + "$"
	if _, err := regexp.Compile(pattern); err != nil {
		return "", v.expected("a regular expression, such as docker.*")
	}
	return pattern, nil
}

func calculatedRemotes(v value) ([]CalculatedRemote, error) {
	m, err := mapOf(v, prefix, listOf(calculatedRemote))
	var all []CalculatedRemote
	for _, overlay := range slices.SortedFunc(maps.Keys(m), longestFirst) {
		for _, c := range m[overlay] {
			if c.Overlay = overlay; overlay.Addr().Is4() != c.Mask.Addr().Is4() {
				return nil, v.errorf("mask %s and network %s are of different address families", c.Mask, overlay)
			}
			all = append(all, c)
		}
	}
	return all, err
}

func calculatedRemote(v value) (CalculatedRemote, error) {
	var c CalculatedRemote
	o, err := v.object("mask", "port")
	if err != nil {
		return c, err
	}
	required(o, "mask", &c.Mask, prefix)
	required(o, "port", &c.Port, port)
	return c, o.err()
}
