package config

import (
	"math"

	"go.yaml.in/yaml/v3"
)

var routeMTU = integer(500, math.MaxUint16)

func route(v value) (Route, error) {
	o, err := v.object("route", "mtu")
	if err != nil {
		return Route{}, err
	}
	var r Route
	required(o, "route", &r.Prefix, prefix)
	required(o, "mtu", &r.MTU, routeMTU)
	return r, o.err()
}

func unsafeRoute(v value) (UnsafeRoute, error) {
	o, err := v.object("route", "via", "mtu", "metric", "install")
	if err != nil {
		return UnsafeRoute{}, err
	}
	r := UnsafeRoute{Install: true}
	required(o, "route", &r.Prefix, prefix)
	required(o, "via", &r.Via, oneOrMore(gateway))
	if mtu, ok := o.field("mtu"); ok && mtu.word() != "0" {
		optional(o, "mtu", &r.MTU, routeMTU)
	}
	optional(o, "metric", &r.Metric, natural)
	optional(o, "install", &r.Install, boolean)
	if !o.bad && len(r.Via) == 0 {
		o.warnf("via lists no gateway; ignored")
		return r, errReported
	}
	return r, o.err()
}

func gateway(v value) (Gateway, error) {
	g := Gateway{Weight: 1}
	if v.kind != yaml.MappingNode {
		var err error
		g.Addr, err = addr(v)
		return g, err
	}
	o, err := v.object("gateway", "weight")
	if err != nil {
		return g, err
	}
	required(o, "gateway", &g.Addr, addr)
	optional(o, "weight", &g.Weight, positive)
	return g, o.err()
}
