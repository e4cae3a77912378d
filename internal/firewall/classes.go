package firewall

import (
	"laneway/internal/config"
	"laneway/internal/packet"
	"laneway/internal/pki"
	"laneway/internal/qos"
)

// classRules is traffic.classes, ready for use. Neighbouring rules of one class share a ruleSet, as their order does not matter.
type classRules struct {
	runs []classRun
	// boosted covers the flows that are urgent at least.
	boosted ruleSet
}

type classRun struct {
	rules ruleSet
	class qos.Class
}

// SetClasses puts the rules of traffic.classes in force, with those for boosts. Open connections are judged again.
func (f *Firewall) SetClasses(rules []config.ClassRule, boosts ...config.Rule) {
	if len(rules)+len(boosts) == 0 && f.classes.Load() == nil {
		return
	}
	var runs []classRun
	for i, r := range rules {
		if i == 0 || r.Class != rules[i-1].Class {
			runs = append(runs, classRun{class: r.Class})
		}
		runs[len(runs)-1].rules.add(r.Rule, nil)
	}
	next := &classRules{runs: runs}
	for _, r := range boosts {
		next.boosted.add(r, nil)
	}
	f.classes.Store(next)
}

// Classed is the class of one flow, and what that was found from. Its zero value is that of a host which has never had a rule.
type Classed struct {
	Class qos.Class
	rules *classRules
	peer  *Peer
}

// Judged reports whether the host has, or has had, any rule.
func (c *Classed) Judged() bool { return c.rules != nil }

// Classify brings c up to date for the flow of a packet that has passed Check. Unless the rules or the peer have changed, that is two comparisons.
func (f *Firewall) Classify(c *Classed, dir Direction, info *packet.Info, peer *Peer) {
	if rules := f.classes.Load(); rules != nil && (rules != c.rules || peer != c.peer) && !info.LaterFragment {
		flow := newConn(dir, info)
		*c = Classed{rules.match(&flow, f.servicePorts(&flow, dir, info, peer), peer), rules, peer}
	}
}

// ClassOf returns the class that the rules give a flow.
func (f *Firewall) ClassOf(dir Direction, flow packet.Flow, peer *Peer) qos.Class {
	var c Classed
	f.Classify(&c, dir, &packet.Info{Flow: flow, FilterSrcPort: flow.SrcPort, FilterDstPort: flow.DstPort}, peer)
	return c.Class
}

// ClassOfPeer returns the class of those of a peer's connections that no rule covers by their protocol or port.
func (f *Firewall) ClassOfPeer(p *pki.Peer) qos.Class {
	rules := f.classes.Load()
	if rules == nil {
		return qos.Unmatched
	}
	return rules.match(&conn{remote: p.Addrs[0]}, [2]uint16{}, PeerOf(p))
}

func (rules *classRules) match(c *conn, ports [2]uint16, peer *Peer) qos.Class {
	if rules.boosted.match(c, 0, peer, "") {
		return max(qos.Urgent, rules.first(c, ports, peer))
	}
	return rules.first(c, ports, peer)
}

func (rules *classRules) first(c *conn, ports [2]uint16, peer *Peer) qos.Class {
	for _, run := range rules.runs {
		if run.rules.match(c, ports[0], peer, "") || run.rules.match(c, ports[1], peer, "") {
			return run.class
		}
	}
	return qos.Unmatched
}

// servicePorts returns the ports that a rule may name. Where a connection was seen to open that is the one it was opened to, so a caller gains nothing by its own.
func (f *Firewall) servicePorts(c *conn, dir Direction, info *packet.Info, peer *Peer) [2]uint16 {
	var k key
	k.set(dir, info, peer)
	switch s, known := f.flows.peek(f.flows.hash(&k), &k); {
	case !known || s.guessed || info.Proto != packet.TCP:
		return [2]uint16{c.localPort, c.remotePort}
	case s.opener == Inbound:
		return [2]uint16{c.localPort, c.localPort}
	}
	return [2]uint16{c.remotePort, c.remotePort}
}
