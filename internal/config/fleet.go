package config

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Fleet makes this host follow an authority. The zero Policy means that it follows none.
type Fleet struct {
	Policy      string     // as PEM: the one that the host joined under, which pins the key of all later ones
	Authorities []HostPort // beside those that the policy names
	SharedRules bool
	// AdmitUnconfirmed lets a host that reaches neither the authority nor a confirmed lighthouse admit peers 10 s after its start. It
	// is off as one of them may have been revoked. It is for a site that must come up alone: see journal/starting-gate.md.
	AdmitUnconfirmed bool
}

// SharedRules is the file that "laneway fleet policy" publishes. It gives hosts by name or by overlay address.
type SharedRules struct {
	Lighthouses map[string][]HostPort
	Relays      []string              // the lighthouses, if the file does not say
	TCP         map[string][]HostPort // where hosts with no UDP connect to a lighthouse or relay
	Cipher      Cipher
	Firewall    RuleSet            // for every host
	Groups      map[string]RuleSet // for the hosts of one group
	Identities  []Identity
	Trunks      []SiteCap
	Settings    Shared // for every host
	// GroupSettings are in the order of the file, and have only the groups with any.
	GroupSettings []GroupSettings
}

// GroupSettings are those under one group.
type GroupSettings struct {
	Group    string
	Settings Shared
}

// RuleSet is some firewall rules.
type RuleSet struct{ Inbound, Outbound []Rule }

// ParseSharedRules reads the text of a file. Problems call it name. The rules go to every host,
// where nobody would see a warning, so what a host's own file is only warned of is an error.
func ParseSharedRules(name string, data []byte) (*SharedRules, error) {
	r := &report{}
	root, err := (&treeBuilder{report: r}).parse(name, data)
	if err != nil {
		return nil, err
	}
	s := &SharedRules{Cipher: CipherAES}
	readers, keys := map[string]func(value){}, []string{}
	for _, key := range []setting{
		live("lighthouses", &s.Lighthouses, func(v value) (map[string][]HostPort, error) { return mapOf(v, word, oneOrMore(lighthouseAddress)) }),
		live("relays", &s.Relays, oneOrMore(word)),
		live("tcp", &s.TCP, func(v value) (map[string][]HostPort, error) { return mapOf(v, word, oneOrMore(tcpRemote)) }),
		live("cipher", &s.Cipher, oneOf(CipherAES, CipherChaChaPoly)),
		live("firewall", &s.Firewall, ruleSet),
		live("groups", &s.Groups, s.groups),
		live("identities", &s.Identities, listOf(identity)),
		live("trunks", &s.Trunks, siteCaps),
		live("settings", &s.Settings, shared),
	} {
		readers[key.key], keys = key.read, append(keys, key.key)
	}
	namesRelays := false
	for key, v := range (value{node: root, report: r}).entries() {
		if read := readers[key.text]; read == nil {
			r.fail(v.problem(v.key, "unknown key: the shared rules have "+strings.Join(keys, ", ")+didYouMean(nearest(key.text, keys))))
		} else if !v.isNull() {
			read(v)
			namesRelays = namesRelays || key.text == "relays"
		}
	}
	if !namesRelays {
		s.Relays = slices.Sorted(maps.Keys(s.Lighthouses))
	}
	for _, w := range r.warnings {
		w.Cause = strings.Replace(w.Cause, "; ignored", "", 1)
		r.fail(w)
	}
	sortProblems(r.errors)
	return s, r.err()
}

func word(v value) (string, error) {
	t, err := text(v)
	return strings.TrimSpace(t), err
}

// groups returns the firewall rules of each, and fills in GroupSettings.
func (s *SharedRules) groups(v value) (map[string]RuleSet, error) {
	for name, group := range v.entries() {
		var settings Shared
		optional(&object{value: group, fields: group.fields}, "settings", &settings, shared)
		if settings != nil {
			s.GroupSettings = append(s.GroupSettings, GroupSettings{strings.TrimSpace(name.text), settings})
		}
	}
	return mapOf(v, word, func(group value) (RuleSet, error) { return rulesBeside(group, "settings") })
}

func ruleSet(v value) (RuleSet, error) { return rulesBeside(v) }

// rulesBeside passes over some other fields.
func rulesBeside(v value, others ...string) (s RuleSet, err error) {
	if v.isNull() {
		return s, nil
	}
	o, err := v.object(append([]string{"inbound", "outbound"}, others...)...)
	if err != nil {
		return s, err
	}
	optional(o, "inbound", &s.Inbound, listOf(rule))
	optional(o, "outbound", &s.Outbound, listOf(rule))
	return s, o.err()
}

func lighthouseAddress(v value) (HostPort, error) {
	h, err := hostPort(v)
	if err == nil && !h.Reachable() {
		err = v.errorf("other hosts cannot send to %s: give the lighthouse's real address and port", quote(v.text))
	}
	return h, err
}

// Reachable reports whether h has the form of an address that another machine can send to.
func (h HostPort) Reachable() bool {
	if addr, err := netip.ParseAddr(h.Host); err == nil {
		return h.Port != 0 && !addr.IsUnspecified()
	}
	return h.Port != 0 && hostName.MatchString(h.Host) && strings.Trim(h.Host, "0123456789.") != "" // digits alone are a mistyped address
}

// MarshalText returns what String does.
func (h HostPort) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads HOST:PORT.
func (h *HostPort) UnmarshalText(text []byte) (err error) {
	if *h, err = hostPort(value{node: &node{text: string(text)}, report: &report{}}); err != nil {
		return &net.AddrError{Err: "expected HOST:PORT", Addr: quote(string(text))}
	}
	return nil
}
