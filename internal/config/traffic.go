package config

import (
	"math"
	"time"

	"go.yaml.in/yaml/v3"

	"laneway/internal/qos"
)

// Traffic says who goes first.
type Traffic struct {
	// Classes is in order: the first that matches a flow gives it its class.
	Classes []ClassRule
	// Boosts come from a fleet. No file sets them.
	Boosts []Boost
}

// Boost makes all the traffic of the host with a name urgent, at least. It travels as JSON.
type Boost struct {
	Host  string    `json:"host"`
	Until time.Time `json:"until"`
}

// Boosted returns a rule for the flows of each boost that has not ended, at the host with a name.
func (t *Traffic) Boosted(own string, now time.Time) (rules []Rule) {
	for _, b := range t.Boosts {
		switch {
		case !now.Before(b.Until):
		case b.Host == own:
			rules = append(rules, Rule{})
		default:
			rules = append(rules, Rule{Host: b.Host})
		}
	}
	return rules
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
	refuseEmpty(o, conditions...)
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

// refuseEmpty fails for each of some narrowing fields that is there with no value, as when a template's variable is empty.
func refuseEmpty(o *object, names ...string) {
	for _, name := range names {
		if v, given := o.field(name); v.node != nil && (!given || v.kind == yaml.SequenceNode && len(v.items) == 0) {
			o.check(v.errorf("is empty, which would match everything: fill it in, or remove it"))
		}
	}
}
