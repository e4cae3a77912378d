package config

import (
	"net/netip"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// validate checks what no single key can show.
func (f *File) validate(r *report) {
	for _, key := range []string{"pki.ca", "pki.cert", "pki.key"} {
		if !f.Sets(key) {
			r.fail(f.Problem(key, "is missing: give a path or inline PEM"))
		}
	}
	if r.closedState != nil && f.Config.Fleet.Policy == "" {
		r.fail(Problem{File: f.path, Cause: r.closedState.Error()})
	}
	f.validateLighthouse(r)
	f.validateStats(r)
	f.validateUserspace(r)
	if c := f.Config; len(c.Firewall.Inbound)+len(c.Firewall.Outbound) == 0 && !c.Tun.Disabled && len(r.errors) == 0 {
		r.warn(f.Problem("firewall", "has no rules, so no packet will pass"))
	}
}

func (f *File) validateLighthouse(r *report) {
	c := f.Config
	if c.Lighthouse.AmLighthouse && c.Listen.Port == 0 {
		r.fail(f.Problem("lighthouse.am_lighthouse", "a lighthouse needs a fixed listen.port"))
	}
	if c.Lighthouse.AmLighthouse && len(c.Lighthouse.Hosts) > 0 {
		r.warn(f.Problem("lighthouse.hosts", "should be empty on a lighthouse"))
	}
	if c.Lighthouse.ServeDNS && !c.Lighthouse.AmLighthouse {
		r.warn(f.Problem("lighthouse.serve_dns", "has no effect: only a lighthouse serves DNS"))
	}
	hosts := f.found["lighthouse.hosts"]
	c.Lighthouse.Hosts = slices.DeleteFunc(c.Lighthouse.Hosts, func(a netip.Addr) bool {
		_, ok := slices.BinarySearchFunc(c.StaticHosts, a, func(h StaticHost, a netip.Addr) int { return h.Addr.Compare(a) })
		if !ok {
			hosts.overlooked = hosts.overlooked || hosts.kind != yaml.SequenceNode
			hosts.record(hosts.errorf("%s has no entry in static_host_map, so it cannot be reached", a))
		}
		return !ok
	})
}

func (f *File) validateStats(r *report) {
	s := &f.Config.Stats
	need := func(key string, ok bool) {
		if !ok {
			r.fail(f.Problem("stats.type", "%s needs %s", s.Type, key))
		}
	}
	switch s.Type {
	case StatsNone:
	case StatsGraphite:
		need("stats.host", s.Host != "")
		need("stats.interval, such as 10s", s.Interval > 0)
	case StatsPrometheus:
		need("stats.listen", s.Listen != "")
		need("stats.path, such as /metrics", strings.HasPrefix(s.Path, "/"))
	}
}

// CheckOverlay checks the addresses and routes against the networks of this host's certificate.
// It returns warnings, and an error if the routes cannot be installed, or a cap could never apply.
func (f *File) CheckOverlay(networks []netip.Prefix) ([]Problem, error) {
	var r report
	inside := func(a netip.Addr, bits int) bool {
		return slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Contains(a) && bits >= n.Bits() })
	}
	for _, h := range f.Config.StaticHosts {
		if !inside(h.Addr, h.Addr.BitLen()) {
			r.warn(f.Problem("static_host_map", "%s is outside this host's overlay %v", h.Addr, networks))
		}
	}
	f.checkCaps(&r, networks)
	if f.Config.Tun.Disabled {
		return r.warnings, r.err()
	}
	if f.Config.shutsOutDNS(networks) {
		r.warn(f.Problem("lighthouse.serve_dns", "no peer can ask it over the overlay: add {proto: udp, port: %d, host: any} to firewall.inbound, "+
			"or set lighthouse.dns.host to an address outside the overlay", f.Config.Lighthouse.DNS.Port))
	}
	for _, route := range f.Config.Tun.Routes {
		if !inside(route.Prefix.Addr(), route.Prefix.Bits()) {
			r.fail(f.Problem("tun.routes", "%s is outside the overlay %v: use tun.unsafe_routes", route.Prefix, networks))
		}
	}
	for _, route := range f.Config.Tun.UnsafeRoutes {
		if inside(route.Prefix.Addr(), route.Prefix.Bits()) {
			r.fail(f.Problem("tun.unsafe_routes", "%s is inside the overlay %v, which needs no gateway", route.Prefix, networks))
		}
		for _, g := range route.Via {
			if !inside(g.Addr, g.Addr.BitLen()) {
				r.warn(f.Problem("tun.unsafe_routes", "gateway %s is outside this host's overlay %v", g.Addr, networks))
			}
		}
	}
	return r.warnings, r.err()
}

// checkCaps looks for a range of inner addresses. A cap goes by the address that datagrams are sent to.
func (f *File) checkCaps(r *report, networks []netip.Prefix) {
	const instead = "A cap goes by the peers' real addresses, which 'laneway status' shows"
	for _, c := range f.Config.Listen.RateCaps {
		for _, capped := range c.Ranges {
			covers := func(p netip.Prefix) bool { return p.Contains(capped.Addr()) && p.Bits() <= capped.Bits() }
			routed := func(u UnsafeRoute) bool { return u.Install && u.Prefix.Bits() > 0 && covers(u.Prefix) }
			if slices.ContainsFunc(networks, covers) {
				r.fail(f.Problem("listen.rate_caps", "%s is inside the overlay %v, so it would limit nothing. %s", capped, networks, instead))
			} else if slices.ContainsFunc(f.Config.Tun.UnsafeRoutes, routed) {
				r.warn(f.Problem("listen.rate_caps", "%s is an unsafe route's, and what goes there by a gateway is not limited. %s", capped, instead))
			}
		}
	}
}

// shutsOutDNS reports whether the DNS server listens on the overlay, where no rule admits a query.
func (c *Config) shutsOutDNS(networks []netip.Prefix) bool {
	dns := c.Lighthouse.DNS
	listen, _ := dns.AddrPort()
	onOverlay := dns.Host == "" || listen.Addr().IsUnspecified() || slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Addr() == listen.Addr() })
	return c.Lighthouse.ServeDNS && c.Lighthouse.AmLighthouse && onOverlay && !c.Firewall.opens(ProtoUDP, dns.Port)
}

// CheckGateway warns if the certificate has unsafe networks that no rule opens. That is how a
// gateway's file written for Nebula 1.9 or earlier stops forwarding.
func (f *File) CheckGateway(unsafeNetworks []netip.Prefix) []Problem {
	fw := f.Config.Firewall
	opens := func(r Rule) bool { return r.AnyLocal || slices.ContainsFunc(unsafeNetworks, r.LocalCIDR.Overlaps) }
	if len(unsafeNetworks) == 0 || fw.DefaultLocalCIDRAny || slices.ContainsFunc(fw.Inbound, opens) {
		return nil
	}
	return []Problem{f.Problem("firewall.inbound",
		"no rule lets peers reach %v through this gateway: add local_cidr to a rule", unsafeNetworks)}
}
