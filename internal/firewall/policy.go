package firewall

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/gaissmai/bart"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/packet"
)

// policy is the configuration and our own certificate and CAs, ready for use. It does
// not change once it is published.
type policy struct {
	version  uint64
	timeouts config.Conntrack
	reject   [2]bool // by Direction
	rules    [2]ruleSet

	networks []netip.Prefix    // our overlay networks
	local    bart.Lite         // our addresses and unsafe networks
	caNames  map[string]string // by fingerprint. A peer's tunnel can outlive our trust in its CA

	digest    uint64 // of everything that the policy was made from
	rulesHash uint32
}

func newPolicy(cfg config.Firewall, own cert.Certificate, cas []cert.Certificate) (*policy, error) {
	if t := cfg.Conntrack; min(t.TCPTimeout, t.UDPTimeout, t.DefaultTimeout) < 0 {
		return nil, errors.New("firewall.conntrack: a timeout is negative")
	}
	caNames := map[string]string{}
	for _, ca := range cas {
		fingerprint, err := ca.Fingerprint()
		if err != nil {
			return nil, fmt.Errorf("CA %q: %w", ca.Name(), err)
		}
		caNames[fingerprint] = ca.Name()
	}
	p := &policy{
		caNames:  caNames,
		timeouts: cfg.Conntrack,
		reject:   [2]bool{cfg.InboundAction == config.ActionReject, cfg.OutboundAction == config.ActionReject},
		networks: own.Networks(),
		digest:   digest(fmt.Sprintf("%#v %v %v %q", cfg.Conntrack, own.Networks(), own.UnsafeNetworks(), caNames) + describe(cfg)),
	}
	p.rulesHash = uint32(digest(describe(cfg)))
	for _, n := range own.Networks() {
		p.local.Insert(netip.PrefixFrom(n.Addr(), n.Addr().BitLen()))
	}
	for _, n := range own.UnsafeNetworks() {
		p.local.Insert(n)
	}

	// A gateway's rules reach the networks behind it only if they say so.
	var defaultLocal []netip.Prefix
	if len(own.UnsafeNetworks()) > 0 && !cfg.DefaultLocalCIDRAny {
		defaultLocal = own.Networks()
	}
	for dir, rules := range [][]config.Rule{Inbound: cfg.Inbound, Outbound: cfg.Outbound} {
		for i, r := range rules {
			if r.Ports.First > r.Ports.Last {
				return nil, fmt.Errorf("firewall.%v[%d]: port range %d-%d runs backwards", Direction(dir), i, r.Ports.First, r.Ports.Last)
			}
			p.rules[dir].add(r, defaultLocal)
		}
	}
	return p, nil
}

// describe returns a text that differs for any two different sets of rules.
func describe(cfg config.Firewall) string {
	text := fmt.Appendln(nil, uint8(cfg.InboundAction), uint8(cfg.OutboundAction), cfg.DefaultLocalCIDRAny)
	for dir, rules := range [][]config.Rule{cfg.Inbound, cfg.Outbound} {
		for _, r := range rules {
			text = fmt.Appendf(text, "%d %d %d-%d %t %q %q %v %v %t %q %q\n", dir, r.Proto, r.Ports.First, r.Ports.Last,
				r.Fragment, r.Host, r.Groups, r.CIDR, r.LocalCIDR, r.AnyLocal, r.CAName, r.CASha)
		}
	}
	return string(text)
}

func (p *policy) timeout(proto uint8) time.Duration {
	switch proto {
	case packet.TCP:
		return p.timeouts.TCPTimeout
	case packet.UDP:
		return p.timeouts.UDPTimeout
	}
	return p.timeouts.DefaultTimeout
}

// allows reports whether a rule lets c be opened in the given direction.
func (p *policy) allows(dir Direction, c *conn, peer *Peer) bool {
	port := c.remotePort
	if dir == Inbound {
		port = c.localPort
	}
	return p.rules[dir].match(c, port, peer, p.caNames[peer.caSha])
}
