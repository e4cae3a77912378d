package config

import (
	"math"

	"go.yaml.in/yaml/v3"

	"laneway/internal/qos"
)

// Traffic says who goes first.
type Traffic struct {
	// Classes is in order: the first that matches a flow gives it its class.
	Classes []ClassRule
}

// ClassRule gives a class to the connections that its Rule covers, whichever end has opened them.
type ClassRule struct {
	Rule
	Class qos.Class
}

func class(v value) (qos.Class, error) {
	names := map[string]qos.Class{}
	for _, c := range qos.Named() {
		names[c.String()] = c
	}
	return choice(names)(v)
}

// classRule reads the fields of a firewall's rule, of which any may be left out. Nebula has no such rules, so nothing here is passed over for its sake.
func classRule(v value) (ClassRule, error) {
	conditions := []string{"group", "groups", "host", "cidr", "proto", "port"}
	o, err := narrowingObject(v, "rule", append([]string{"class"}, conditions...)...)
	if err != nil {
		return ClassRule{}, err
	}
	var r ClassRule
	required(o, "class", &r.Class, class)
	for _, name := range conditions {
		if field, given := o.field(name); field.node != nil && (!given || field.isEmptyList()) {
			o.check(field.errorf("is empty, which would match everything: fill it in, or remove it"))
		}
	}
	optional(o, "proto", &r.Proto, protocol)
	if port, given := o.field("port"); given {
		if first, _, ok := span(port); ok && first > math.MaxUint16 {
			return r, port.errorf("there is no such port")
		}
		readPorts(o, &r.Rule)
	}
	readPeer(o, &r.Rule, false)
	return r, o.err()
}

func (v value) isEmptyList() bool { return v.kind == yaml.SequenceNode && len(v.items) == 0 }
