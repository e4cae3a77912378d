package config

import (
	"net/netip"
	"slices"
)

// SiteCaps is the "trunks" of a fleet's shared rules, with what it takes to deal them.
type SiteCaps struct {
	Caps []SiteCap
	// Hosts has, for the From of each cap, no fewer than the hosts of that group that follow the fleet.
	Hosts map[string]int
	// Dealers are the lighthouses that deal leases.
	Dealers []netip.Addr
}

// SiteCap limits what all the hosts of one group send to those of another. It travels as JSON.
type SiteCap struct {
	From     string   `json:"from"`
	To       string   `json:"to"`
	Rate     float64  `json:"rate"` // as in RateCap
	Schedule Schedule `json:"schedule,omitempty"`
}

// maxSiteCaps bounds the messages that a host sends.
const maxSiteCaps = 64

func siteCaps(v value) ([]SiteCap, error) {
	if len(v.items) > maxSiteCaps {
		return nil, v.errorf("has %d caps, and there may be %d", len(v.items), maxSiteCaps)
	}
	var always []SiteCap
	return oneOrMore(func(v value) (SiteCap, error) {
		c, err := siteCap(v)
		if err != nil {
			return c, err
		}
		if slices.ContainsFunc(always, func(earlier SiteCap) bool { return earlier.From == c.From && earlier.To == c.To }) {
			return c, v.errorf("would never apply, as an earlier cap from %s to %s has no schedule: put that one last", quote(c.From), quote(c.To))
		}
		if len(c.Schedule) == 0 {
			always = append(always, c)
		}
		return c, nil
	})(v)
}

func siteCap(v value) (c SiteCap, err error) {
	o, err := narrowingObject(v, "cap", "from", "to", "rate", "schedule")
	if err != nil {
		return c, err
	}
	required(o, "from", &c.From, oneGroup)
	required(o, "to", &c.To, oneGroup)
	required(o, "rate", &c.Rate, rate)
	refuseEmpty(o, "schedule")
	optional(o, "schedule", &c.Schedule, func(v value) (Schedule, error) { return oneOrMore(period)(v) })
	return c, o.err()
}

func oneGroup(v value) (string, error) {
	name, err := word(v)
	if err == nil && (name == "" || name == "any") {
		return "", v.expected("the name of a group")
	}
	return name, err
}
