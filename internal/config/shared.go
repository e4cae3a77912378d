package config

import (
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// shareable has the keys that a fleet's authority may set, and the sections, which end in a dot. Each host checks it for itself.
//
// No key belongs here that names a file or a socket, or says who the host is, whom it trusts or whom it admits. Nor does one that
// makes it send chosen text to a chosen address, as Graphite's do: a service on loopback might take that for commands.
// Nor does one that could cut it off at its next restart, such as listen.port, since only a running host can undo a change.
var shareable = []string{
	"lanes.", "traffic.", "punchy.", "static_map.", "tunnels.", "firewall.conntrack.",
	"tun.mtu", "tun.routes", "tun.unsafe_routes", "tun.tx_queue", "tun.drop_multicast", "tun.tso", "tun.uso", "tun.steering",
	"listen.rate_caps", "listen.read_buffer", "listen.write_buffer", "listen.gso", "listen.gro", "listen.ecn", "listen.dscp",
	"lighthouse.serve_dns", "lighthouse.dns.", "lighthouse.interval", "lighthouse.local_allow_list",
	"stats.type", "stats.listen", "stats.path", "stats.interval", "stats.namespace", "stats.subsystem", "stats.peers",
	"stats.message_metrics", "stats.lighthouse_metrics",
	"logging.level", "logging.format", "preferred_ranges", "routines",
}

// formerNames has the legacy keys by which a host's own file may set a shareable one.
var formerNames = map[string][]string{
	"punchy.punch": {"punchy"}, "punchy.respond": {"punch_back"}, "preferred_ranges": {"local_range"},
	"routines":   {"tun.routines", "listen.routines"},
	"listen.gso": {"listen.udp_offloads"}, "listen.gro": {"listen.udp_offloads"},
	"tun.tso": {"tun.use_offloads"}, "tun.uso": {"tun.use_offloads"},
}

// sharedName stands for a file's name in the problems of Shared.
const sharedName = "the fleet's settings"

// Shared is some settings from a fleet: by dotted key, each value as one line of YAML. It is not changed once made.
type Shared map[string]string

// Keys returns them in order.
func (s Shared) Keys() []string { return slices.Sorted(maps.Keys(s)) }

// Digest is equal for equal settings, and empty for none.
func (s Shared) Digest() string {
	if len(s) == 0 {
		return ""
	}
	var lines []string
	for _, key := range s.Keys() {
		lines = append(lines, key+": "+s[key])
	}
	return Digest(lines...)
}

// sharedSettings returns the rows of settings that a fleet may set, by key.
func sharedSettings(c *Config) map[string]setting {
	rows := map[string]setting{}
	for _, s := range settings(c) {
		covers := func(entry string) bool {
			return entry == s.key || strings.HasSuffix(entry, ".") && strings.HasPrefix(s.key, entry)
		}
		if slices.ContainsFunc(shareable, covers) {
			rows[s.key] = s
		}
	}
	return rows
}

// NeedsRestart reports whether a shareable key is read only as a host starts.
func NeedsRestart(key string) bool { return sharedSettings(&Config{})[key].restart }

// shared parses a "settings" section of the shared rules.
func shared(v value) (Shared, error) {
	if v.kind != yaml.MappingNode {
		return nil, v.expected("a host's own keys, such as tun: and lanes:, indented below it")
	}
	s := Shared{}
	s.collect(v, "", sharedSettings(Default()))
	if len(s) == 0 {
		return nil, nil
	}
	return s, nil
}

// collect walks the part of a host's configuration that is at the dotted path section.
func (s Shared) collect(v value, section string, rows map[string]setting) {
	for name, child := range v.entries() {
		key := joinKey(section, name.text)
		row, allowed := rows[key]
		switch {
		case strings.HasPrefix(name.text, "x-"):
		case !known().keys[key] && !known().sections[key]:
			child.record(child.errorf("unknown key%s", didYouMean(known().suggest(section, name.text))))
		case child.isNull():
		case allowed && s[key] != "":
			child.record(child.errorf("is given twice"))
		case allowed:
			row.read(child)
			s[key] = child.oneLine()
		case known().sections[key] && child.kind == yaml.MappingNode:
			s.collect(child, key, rows)
		case known().sections[key]:
			child.record(child.expected("a section, with its keys indented below it"))
		default:
			child.record(child.errorf("a fleet cannot set this key: put it in each host's own file"))
		}
	}
}

func (n *node) oneLine() string {
	text, _ := yaml.Marshal(n.flowing()) // the parser has made sure that it is UTF-8
	return strings.TrimSpace(string(text))
}

func (n *node) flowing() *yaml.Node {
	y := &yaml.Node{Kind: n.kind, Tag: n.tag, Value: n.text}
	switch {
	case n.kind != yaml.ScalarNode:
		y.Style = yaml.FlowStyle
	case n.isNull():
		y.Value = "null"
	case strings.ContainsFunc(n.text, func(r rune) bool { return !unicode.IsPrint(r) }):
		y.Style = yaml.DoubleQuotedStyle
	}
	for _, item := range n.items {
		y.Content = append(y.Content, item.flowing())
	}
	for _, name := range n.names {
		y.Content = append(y.Content, (&node{kind: yaml.ScalarNode, text: name, tag: "!!str"}).flowing(), n.fields[name].flowing())
	}
	return y
}

// Skipped has the keys of some Shared that a host passes over. Each list is sorted.
type Skipped struct {
	Own     []string // its own files have another value
	Unknown []string // this program does not take them from a fleet
}

// With returns the configuration of the host that has some networks, with a fleet's settings for the keys that its own files do not set.
// It fails if that would not load.
func (f *File) With(s Shared, networks []netip.Prefix) (*File, Skipped, error) {
	r, cfg := &report{}, *f.Config
	next := *f
	next.Config, next.found = &cfg, maps.Clone(f.found)
	ours, theirs := sharedSettings(&cfg), sharedSettings(Default())
	var skipped Skipped
	for _, key := range s.Keys() {
		row, allowed := theirs[key]
		if !allowed {
			skipped.Unknown = append(skipped.Unknown, key)
			continue
		}
		v, err := s.parse(r, key)
		if err != nil {
			return nil, skipped, err
		}
		row.read(v)
		switch {
		case f.Config.Fleet.SharedRules && !f.Sets(key) && !slices.ContainsFunc(formerNames[key], f.Sets):
			ours[key].field.Set(row.field)
			next.found[key] = v
		case !reflect.DeepEqual(ours[key].field.Interface(), row.field.Interface()):
			skipped.Own = append(skipped.Own, key)
		}
	}
	cfg.Lanes.CountSet = next.Sets("lanes.count")
	if !f.Sets("tun.unsafe_routes") {
		cfg.Tun.UnsafeRoutes = withoutOwnLANs(cfg.Tun.UnsafeRoutes, networks)
	}
	next.validateStats(r)
	if err := r.err(); err != nil {
		return nil, skipped, err
	}
	_, err := next.CheckOverlay(networks)
	return &next, skipped, err
}

// Check makes the checks of With for a host whose own files set nothing.
func (s Shared) Check(networks []netip.Prefix) error {
	_, _, err := (&File{Config: Default(), path: sharedName, found: map[string]value{}}).With(s, networks)
	return err
}

func (s Shared) parse(r *report, key string) (value, error) {
	root, err := (&treeBuilder{report: r}).parse(sharedName, []byte("value: "+s[key]))
	if err != nil {
		return value{}, err
	}
	n := root.fields["value"]
	n.forgetLines()
	return value{node: n, key: key, report: r}, nil
}

func (n *node) forgetLines() {
	n.line = 0
	for _, child := range slices.AppendSeq(slices.Clip(n.items), maps.Values(n.fields)) {
		child.forgetLines()
	}
}

// withoutOwnLANs leaves out the routes for which a host is itself a gateway, since it reaches those networks without the overlay.
func withoutOwnLANs(routes []UnsafeRoute, own []netip.Prefix) (kept []UnsafeRoute) {
	isOwn := func(g Gateway) bool {
		return slices.ContainsFunc(own, func(n netip.Prefix) bool { return n.Addr() == g.Addr })
	}
	for _, route := range routes {
		if !slices.ContainsFunc(route.Via, isOwn) {
			kept = append(kept, route)
		}
	}
	return kept
}
