package config

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var ruleFields = []string{"proto", "port", "code", "host", "group", "groups", "cidr", "local_cidr", "ca_name", "ca_sha"}

// ruleRemarks are the fields that people add to a rule for each other, and that mean nothing.
var ruleRemarks = []string{"comment", "description", "desc", "note", "name"}

var protocol = choice(map[string]Proto{"any": ProtoAny, "tcp": ProtoTCP, "udp": ProtoUDP, "icmp": ProtoICMP})

func rule(v value) (Rule, error) {
	o, err := narrowingObject(v, "rule", ruleFields...)
	if err != nil {
		return Rule{}, err
	}
	var r Rule
	required(o, "proto", &r.Proto, protocol)
	readPorts(o, &r)

	listed := listsPeers(o.fields["host"]) || listsPeers(o.fields["cidr"])
	peerVoid := dropVoid(o, "host", "group", "groups", "cidr")
	caVoid, localVoid := dropVoid(o, "ca_name", "ca_sha"), dropVoid(o, "local_cidr")
	peerGiven := readPeer(o, &r, listed)
	optional(o, "ca_name", &r.CAName, text)
	optional(o, "ca_sha", &r.CASha, text)
	r.CASha = strings.ToLower(r.CASha)
	caGiven := r.CAName != "" || r.CASha != ""
	local, localGiven := o.field("local_cidr")
	if r.AnyLocal = localGiven && local.word() == "any"; !r.AnyLocal {
		optional(o, "local_cidr", &r.LocalCIDR, prefix)
	}

	switch {
	case peerVoid && !peerGiven, caVoid && !caGiven, localVoid:
		return r, errReported
	case !peerGiven && !caGiven && !localGiven && !o.bad:
		o.check(o.errorf(`say whom the rule admits, with host, group, groups, cidr, local_cidr, ca_name or ca_sha ("host: any" for everyone)`))
	}
	refuseBlank(o, peerGiven, "host", "group", "groups", "cidr")
	refuseBlank(o, caGiven, "ca_name", "ca_sha")
	refuseBlank(o, localGiven, "local_cidr")
	return r, o.err()
}

// narrowingObject reads a rule or a cap. It refuses a field that would be lost, since each one narrows what that applies to.
func narrowingObject(v value, noun string, fields ...string) (*object, error) {
	if v.kind != yaml.MappingNode {
		return v.object(fields...)
	}
	for name, field := range v.entries() {
		switch {
		case slices.Contains(ruleRemarks, name.text), strings.HasPrefix(name.text, "x-"):
		case !slices.Contains(fields, name.text):
			field.refuseUnknown(nearest(name.text, fields))
		case field.replaces != nil:
			field.record(field.errorf(`is given twice in one %[1]s: is the "- " that starts the next %[1]s missing?`, noun))
		}
	}
	return &object{value: v, fields: maps.Clone(v.fields)}, nil
}

// refuseBlank fails if all that stands for one of a rule's conditions is "" or [], as when a template's
// variable is empty. Nebula drops the condition, and so admits everybody.
func refuseBlank(o *object, given bool, names ...string) {
	for _, name := range names {
		if v, _ := o.field(name); !given && !o.bad && v.node != nil {
			o.check(v.errorf("is empty, which would admit any: fill it in, or remove it"))
		}
	}
}

// listsPeers reports whether a field is a list or a map that names particular peers.
func listsPeers(field *node) bool {
	particular := func(item *node) bool { return item.text != "any" && !strings.HasSuffix(item.text, "/0") }
	return field != nil && (len(field.names) > 0 || slices.ContainsFunc(field.items, particular))
}

// dropVoid takes out the fields that match nothing under Nebula, such as a "host:" that a template left
// blank, and reports whether there were any. Merely reading them as absent would admit everybody.
func dropVoid(o *object, names ...string) bool {
	found := false
	for _, name := range names {
		v, _ := o.field(name)
		switch {
		case v.node == nil:
			continue
		case v.isNull():
			v.warnf("has no value, so it matches nothing")
		case v.kind != yaml.ScalarNode && !strings.HasPrefix(name, "group"):
			v.warnf("takes one value, so this matches nothing: write a rule for each")
		default:
			continue
		}
		delete(o.fields, name)
		found = true
	}
	return found
}

// readPeer fills in Host, Groups and CIDR, and reports whether any was given. listed says
// that the rule named particular peers in a field that dropVoid took out.
func readPeer(o *object, r *Rule, listed bool) bool {
	optional(o, "host", &r.Host, text)
	optional(o, "group", &r.Groups, groupNames)
	if len(r.Groups) > 1 {
		o.check(o.errorf("group takes one name: use groups for several"))
	}
	var groups []string
	if optional(o, "groups", &groups, groupNames); len(groups) > 0 {
		if len(r.Groups) > 0 {
			o.check(o.errorf("give group or groups, not both"))
		}
		r.Groups = groups
	}
	cidr, cidrGiven := o.field("cidr")
	anyCIDR := cidrGiven && cidr.word() == "any"
	if !anyCIDR {
		optional(o, "cidr", &r.CIDR, prefix)
	}

	names := append([]string{r.Host}, r.Groups...)
	anyPeer := anyCIDR || slices.Contains(names, "any")
	narrow := listed || r.CIDR.Bits() > 0 || slices.ContainsFunc(names, func(s string) bool { return s != "" && s != "any" })
	if narrow && (anyPeer || r.CIDR.Bits() == 0) {
		o.check(o.errorf(`a peer need match only one of host, groups and cidr, so the "any" or /0 here admits every peer: remove it, or the others`))
	}
	if !anyPeer {
		return cidrGiven || r.Host != "" || len(r.Groups) > 0
	}
	r.Host, r.Groups, r.CIDR = "", nil, Rule{}.CIDR
	return true
}

// groupNames fails as a whole if one name does, since a rule with fewer groups admits more peers.
func groupNames(v value) ([]string, error) {
	names, err := oneOrMore(groupName)(v)
	if len(names) < len(v.items) {
		return nil, errReported
	}
	return names, err
}

// groupName keeps a name as it is written. Nebula reads an unquoted one as a YAML value, and prints that.
func groupName(v value) (string, error) {
	var number int64
	if v.tag == "!!int" && (&yaml.Node{Kind: yaml.ScalarNode, Value: v.text}).Decode(&number) == nil && strconv.FormatInt(number, 10) != v.text {
		v.warnf(`matches the group %s here, but "%d" in Nebula: put the one that is meant in quotes`, quote(v.text), number)
	}
	return text(v)
}

func readPorts(o *object, r *Rule) {
	v, given := o.field("port")
	if code, ok := o.field("code"); ok {
		if given {
			o.check(o.errorf("give port or code, not both"))
		}
		v, given = code, true
	}
	switch {
	case r.Proto == ProtoICMP:
		if given && !slices.Contains([]string{"any", "0", "0-65535", "1-65535"}, strings.ReplaceAll(v.text, " ", "")) {
			o.check(v.errorf(`an icmp rule admits all ICMP, whatever its port or code: write "port: any"`))
		}
	case !given:
		o.check(o.errorf(`port is missing ("port: any" for all ports)`))
	case v.word() == "fragment":
		r.Fragment = true
	case v.word() != "any":
		var err error
		r.Ports, err = rulePorts(v)
		o.check(err)
	}
}

var leadingZero = regexp.MustCompile(`^0\d`)

// rulePorts allows what older Nebula versions do: ports above 65535, which match nothing.
func rulePorts(v value) (PortRange, error) {
	first, last, ok := span(v)
	switch {
	case v.kind == yaml.SequenceNode || strings.Contains(v.text, ","):
		return PortRange{}, v.errorf("takes one port or one range: write a rule for each")
	case ok && first == 0 && (last == 0 || last >= math.MaxUint16):
		return PortRange{}, nil
	case ok && first == 0:
		return PortRange{}, v.errorf("to Nebula a range that starts at 0 means every port: start it at 1, or write any")
	case ok && v.tag == "!!int" && first > 7 && leadingZero.MatchString(v.text):
		return PortRange{}, v.errorf("the leading 0 makes this port %d: remove it", first)
	case !ok || first > last:
		return PortRange{}, v.expected("a port, a rising range such as 200-901, any or fragment")
	case first > math.MaxUint16:
		v.warnf("there is no such port, so the rule matches nothing; ignored")
		return PortRange{}, errReported
	}
	return PortRange{uint16(first), uint16(min(last, math.MaxUint16))}, nil
}

func lanePorts(v value) (PortRange, error) {
	first, last, ok := span(v)
	if !ok || first < 1 || first > last || last > math.MaxUint16 {
		return PortRange{}, v.expected("a rising range of ports, such as 50000-50127")
	}
	return PortRange{uint16(first), uint16(last)}, nil
}

// span reads "a" or "a-b".
func span(v value) (first, last int64, ok bool) {
	a, b, isRange := strings.Cut(v.text, "-")
	if !isRange {
		first, ok = v.whole()
		return first, first, ok
	}
	first, errA := strconv.ParseInt(strings.TrimSpace(a), 10, 32)
	last, errB := strconv.ParseInt(strings.TrimSpace(b), 10, 32)
	return first, last, errA == nil && errB == nil && last >= 0
}
