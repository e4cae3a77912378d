package firewall

import (
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/packet"
)

// conn is a flow as rules see it, the same for both of its directions.
type conn struct {
	local, remote         netip.Addr
	localPort, remotePort uint16       // 0 for ICMP and later fragments
	proto                 config.Proto // ICMPv6 counts as ICMP
	fragment              bool         // a later fragment that "port: fragment" covers
}

func newConn(dir Direction, info *packet.Info) conn {
	c := conn{
		local: info.DstAddr(), localPort: info.FilterDstPort,
		remote: info.SrcAddr(), remotePort: info.FilterSrcPort,
		proto: config.Proto(info.Proto), fragment: info.LaterFragment,
	}
	if dir == Outbound {
		c.local, c.remote = c.remote, c.local
		c.localPort, c.remotePort = c.remotePort, c.localPort
	}
	// Only "port: any" covers ICMP, even its fragments.
	if info.Proto == packet.ICMP || info.Proto == packet.ICMPv6 {
		c.proto, c.localPort, c.remotePort, c.fragment = config.ProtoICMP, 0, 0, false
	}
	return c
}

// ruleSet is the rules of one direction. Most rules name a single port, and
// indexing those keeps a new flow's cost nearly the same however many there are.
type ruleSet struct {
	byPort map[uint16][]rule
	others []rule
}

type rule struct {
	config.Rule
	local []netip.Prefix // empty means any
}

func (s *ruleSet) add(cfg config.Rule, defaultLocal []netip.Prefix) error {
	if cfg.Ports.First > cfg.Ports.Last {
		return fmt.Errorf("port range %d-%d runs backwards", cfg.Ports.First, cfg.Ports.Last)
	}
	r := rule{Rule: cfg}
	switch {
	case cfg.LocalCIDR.IsValid():
		r.local = []netip.Prefix{cfg.LocalCIDR}
	case !cfg.AnyLocal:
		r.local = defaultLocal
	}
	if port := cfg.Ports.First; port != 0 && port == cfg.Ports.Last {
		if s.byPort == nil {
			s.byPort = make(map[uint16][]rule)
		}
		s.byPort[port] = append(s.byPort[port], r)
	} else {
		s.others = append(s.others, r)
	}
	return nil
}

// match reports whether any rule covers c, opened towards port.
func (s *ruleSet) match(c *conn, port uint16, peer *Peer) bool {
	for _, rules := range [...][]rule{s.byPort[port], s.others} {
		for i := range rules {
			if r := &rules[i]; r.coversService(c, port) && r.coversCA(peer) && r.coversRemote(c, peer) && r.coversLocal(c) {
				return true
			}
		}
	}
	return false
}

func (r *rule) coversService(c *conn, port uint16) bool {
	switch {
	case r.Proto != config.ProtoAny && r.Proto != c.proto:
		return false
	case r.Fragment:
		return c.fragment
	}
	return r.Ports.First == 0 || r.Ports.First <= port && port <= r.Ports.Last
}

func (r *rule) coversCA(peer *Peer) bool {
	return r.CASha == "" && r.CAName == "" || names(r.CASha, peer.caSha) || names(r.CAName, peer.caName)
}

func (r *rule) coversRemote(c *conn, peer *Peer) bool {
	if r.Host == "" && len(r.Groups) == 0 && !r.CIDR.IsValid() {
		return true
	}
	if names(r.Host, peer.name) || r.CIDR.Contains(c.remote) {
		return true
	}
	for _, g := range r.Groups {
		if !slices.Contains(peer.groups, g) {
			return false
		}
	}
	return len(r.Groups) > 0
}

func (r *rule) coversLocal(c *conn) bool { return len(r.local) == 0 || contains(r.local, c.local) }

// names reports whether a rule's field is set to value. An unset field must not
// match a certificate's empty name.
func names(field, value string) bool { return field != "" && field == value }
