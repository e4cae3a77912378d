package policy

import (
	"net/netip"
	"slices"

	"laneway/internal/config"
)

// SectionTrunks is the caps that a group's hosts share.
const SectionTrunks Section = "trunks"

// Sharing is what hosts must agree on to share those caps. It is zero while the rules have none.
type Sharing struct {
	// Hosts and Dealers are as in config.SiteCaps.
	Hosts   map[string]int `json:"hosts"`
	Dealers []netip.Addr   `json:"dealers"`
}

// CapsOn returns those that a host with some groups shares.
func (r *Rules) CapsOn(groups []string) (caps []config.SiteCap) {
	for _, c := range r.Trunks {
		if slices.Contains(groups, c.From) {
			caps = append(caps, c)
		}
	}
	return caps
}

// IsCapped reports whether there is any.
func (r *Rules) IsCapped(groups []string) bool { return len(r.CapsOn(groups)) > 0 }

// addTraffic gives a host the fleet's caps and boosts.
func (p *Policy) addTraffic(cfg *config.Config) {
	cfg.SiteCaps = config.SiteCaps{Caps: p.Rules.Trunks, Hosts: p.Sharing.Hosts, Dealers: p.Sharing.Dealers}
	cfg.Traffic.Boosts = p.Boosts
}
