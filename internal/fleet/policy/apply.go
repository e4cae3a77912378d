package policy

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
)

// Apply lays the policy over a host's own configuration and credentials, and changes neither.
// It adds to what they say, and takes away only the CAs that the fleet has retired or dropped.
func (s *Signed) Apply(own *config.Config, m pki.Material) (*config.Config, pki.Material) {
	cfg := *own
	m.CAs = slices.Concat(s.Trusted, s.otherCAs(m.CAs))
	m.Expelled = s.Expels
	// Listing a CA is an error in a host's own file. Here it must not keep the other entries from the host.
	listed := slices.Clone(s.Blocklist)
	for _, ca := range m.CAs {
		if i, found := slices.BinarySearch(listed, pki.Fingerprint(ca)); found {
			listed = slices.Delete(listed, i, i+1)
		}
	}
	m.Blocklist = append(listed, m.Blocklist...)

	var groups []string
	var addrs []netip.Addr
	for _, c := range m.Certs {
		groups = append(groups, c.Groups()...)
		for _, n := range c.Networks() {
			addrs = append(addrs, n.Addr())
		}
	}
	s.Rules.addRoles(&cfg, addrs)
	s.addTraffic(&cfg)
	if cfg.Fleet.SharedRules {
		shared := s.Rules.For(groups)
		cfg.Firewall.Inbound = slices.Concat(cfg.Firewall.Inbound, shared.Inbound)
		cfg.Firewall.Outbound = slices.Concat(cfg.Firewall.Outbound, shared.Outbound)
	}
	cfg.Firewall.Inbound, cfg.Firewall.Outbound = s.followCAs(cfg.Firewall.Inbound), s.followCAs(cfg.Firewall.Outbound)
	return &cfg, m
}

// otherCAs returns those of a host's own of which the policy says nothing.
func (s *Signed) otherCAs(own []cert.Certificate) []cert.Certificate {
	return slices.DeleteFunc(slices.Clone(own), func(ca cert.Certificate) bool {
		return pki.Among(s.Trusted, ca) || slices.Contains(s.Lineage, pki.Fingerprint(ca)) || !s.Dropped[pki.Fingerprint(ca)].IsZero()
	})
}

// For returns the shared rules of a host in some groups.
func (r *Rules) For(groups []string) (set config.RuleSet) {
	for _, g := range r.Firewall {
		if g.Group == "" || slices.Contains(groups, g.Group) {
			set.Inbound, set.Outbound = append(set.Inbound, configRules(g.Inbound)...), append(set.Outbound, configRules(g.Outbound)...)
		}
	}
	return set
}

func configRules(rules []Rule) (converted []config.Rule) {
	for _, r := range rules {
		converted = append(converted, config.Rule(r))
	}
	return converted
}

// addRoles makes a lighthouse or a relay of the host with some addresses, or gives it those of the fleet.
func (r *Rules) addRoles(cfg *config.Config, own []netip.Addr) {
	isOwn := func(a netip.Addr) bool { return slices.Contains(own, a) }
	if slices.ContainsFunc(r.Relays, isOwn) {
		cfg.Relay.AmRelay, cfg.Relay.UseRelays, cfg.Relay.Relays = true, false, nil
	}
	r.addTCP(&cfg.Relay, own)
	lighthouses, relays := union(cfg.Lighthouse.Hosts, r.addStaticHosts(cfg, own)), cfg.Relay.Relays
	if cfg.Relay.UseRelays {
		relays = union(relays, r.Relays)
	}
	if i := slices.IndexFunc(r.Lighthouses, func(l Lighthouse) bool { return isOwn(l.Addr) }); i >= 0 {
		cfg.Lighthouse.AmLighthouse, cfg.Listen.Port = true, cmp.Or(cfg.Listen.Port, r.Lighthouses[i].Remotes[0].Port)
		cfg.UntilRestart = config.UntilRestart{Lighthouses: lighthouses, Relays: relays}
	} else { // one that is a lighthouse all the same may have clients of its own, but the fleet's hosts do not report to it
		cfg.Lighthouse.Hosts, cfg.Relay.Relays, cfg.Lighthouse.AlsoClient = lighthouses, relays, true
	}
}

// addTCP has a host listen where the rules say that it does, unless it has its own port, and tells it where the others do.
func (r *Rules) addTCP(relay *config.Relay, own []netip.Addr) {
	remotes := map[netip.Addr][]config.HostPort{}
	maps.Copy(remotes, relay.TCPRemotes)
	for _, l := range r.TCP {
		if !slices.Contains(own, l.Addr) {
			remotes[l.Addr] = union(remotes[l.Addr], l.Remotes)
			relay.TCPRemotes = remotes
		} else if relay.TCPListen == "" {
			relay.TCPListen = config.HostPort{Port: l.Remotes[0].Port}.String()
		}
	}
}

// addStaticHosts says where the other lighthouses are, and returns them.
func (r *Rules) addStaticHosts(cfg *config.Config, own []netip.Addr) (others []netip.Addr) {
	cfg.StaticHosts = slices.Clone(cfg.StaticHosts)
	for _, l := range r.Lighthouses {
		if slices.Contains(own, l.Addr) {
			continue
		}
		i, found := slices.BinarySearchFunc(cfg.StaticHosts, l.Addr, func(h config.StaticHost, a netip.Addr) int { return h.Addr.Compare(a) })
		if !found {
			cfg.StaticHosts = slices.Insert(cfg.StaticHosts, i, config.StaticHost{Addr: l.Addr})
		}
		cfg.StaticHosts[i].Remotes = union(cfg.StaticHosts[i].Remotes, l.Remotes)
		others = append(others, l.Addr)
	}
	return others
}

// followCAs repeats each rule that names one of the fleet's CAs for the others, so that it outlasts a change of CA.
func (s *Signed) followCAs(rules []config.Rule) []config.Rule {
	all := slices.Clip(rules)
	for _, rule := range rules {
		named := rule.CASha
		if !slices.Contains(s.Lineage, named) {
			continue
		}
		for _, ca := range s.Lineage {
			if ca != named {
				rule.CASha = ca
				all = append(all, rule)
			}
		}
	}
	return all
}

// union returns a, followed by what only b has. It does not write to a's array.
func union[T comparable](a, b []T) []T {
	a = slices.Clip(a)
	for _, item := range b {
		if !slices.Contains(a, item) {
			a = append(a, item)
		}
	}
	return a
}
