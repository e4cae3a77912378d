package config

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// merge lays a later file over an earlier one, by Nebula's rules: maps merge, lists join with the
// later file first, and a later scalar wins unless it is a zero value. It may change earlier.
func merge(r *report, key string, earlier, later *node) *node {
	switch {
	case later.isNull():
		return earlier
	case earlier.isNull():
		return later
	case earlier.kind == yaml.MappingNode && later.kind == yaml.MappingNode:
		for _, name := range later.names {
			child := later.fields[name]
			if old := earlier.fields[name]; old != nil {
				child = merge(r, joinKey(key, name), old, child)
			}
			earlier.set(name, child)
		}
		return earlier
	case known().sections[key] && isOwnKey(key+".") && (earlier.kind == yaml.MappingNode || later.kind == yaml.MappingNode):
		section, mistake := earlier, later
		if later.kind == yaml.MappingNode {
			section, mistake = later, earlier
		}
		r.warn(mistake.problem(key, "expected a section, with its keys indented below it; ignored"))
		return section
	case earlier.kind == yaml.SequenceNode && later.kind == yaml.SequenceNode,
		key == "pki.blocklist", key == "pki.blacklist": // written as single strings, one revocation must not replace another
		return &node{kind: yaml.SequenceNode, file: later.file, line: later.line, items: slices.Concat(asItems(later), asItems(earlier))}
	case later.isZero() && !isOwnKey(key):
		// Working fleets lean on this: conf.d/role.yml sorts before a config.yml full of "false".
		if !earlier.isZero() {
			tell := r.warn
			if later.tag == "!!bool" && (restricts(key) || key == "firewall.default_local_cidr_any") {
				tell = r.fail
			}
			tell(later.problem(key, fmt.Sprintf(
				"as in Nebula, a later file's false, 0 or empty value does not override: change the value at %s:%d", earlier.file, earlier.line)))
		}
		return earlier
	}
	return later
}

func asItems(n *node) []*node {
	if n.kind == yaml.SequenceNode {
		return n.items
	}
	return []*node{n}
}

func (n *node) isZero() bool {
	switch n.tag {
	case "!!bool":
		return strings.EqualFold(n.text, "false")
	case "!!int":
		return n.text == "0"
	case "!!str":
		return n.text == ""
	}
	return false
}

// isOwnKey reports whether only Laneway reads a key, so that Nebula's habits need not bind it.
func isOwnKey(key string) bool {
	return strings.HasPrefix(key, "lanes.") || strings.HasPrefix(key, "control.") || strings.HasPrefix(key, "fleet.") || strings.HasPrefix(key, "state.") ||
		slices.Contains([]string{"listen.ecn", "listen.dscp", "listen.gso", "listen.gro", "tun.tso", "tun.uso", "tun.tunnel_gso", "tun.steering", "stats.peers"}, key)
}
