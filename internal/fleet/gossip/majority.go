package gossip

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// leastWitnesses is two, so that no revoked host opens a lighthouse for itself.
	leastWitnesses = 2
	// witnessTime leaves the other hosts the time to make their tunnels, and to show a newer policy.
	witnessTime = 2 * time.Second
)

// witnesses are the hosts that have told a lighthouse that they are confirmed, with its own policy.
type witnesses struct {
	addrs []netip.Addr // leastWitnesses at most
	since time.Time    // when the last was added
}

func (w *witnesses) add(host netip.Addr, now time.Time) {
	if len(w.addrs) < leastWitnesses && !slices.Contains(w.addrs, host) {
		w.addrs, w.since = append(w.addrs, host), now
	}
}

func (w *witnesses) suffice(now time.Time) bool {
	return len(w.addrs) == leastWitnesses && now.Sub(w.since) >= witnessTime
}

// Listens reports whether the host is a lighthouse that lets any sound peer make a tunnel, though it may carry no packet of theirs.
// The hosts that are running then find each other through it, and it may take their word.
func (n *Node) Listens() bool {
	return n.freshness == Waiting && n.role.IsLighthouse && len(n.current.Quorum) > 0
}

// agrees reports whether a voter has stored this host's very policy. A lower serial is no proof: the higher one may be
// from a database that was lost before it was confirmed, and lack what a majority has stored since.
func (n *Node) agrees(voter netip.Addr) bool {
	if slices.Contains(n.role.Own, voter) {
		return !n.role.Blank
	}
	return n.remembers(voter) && n.answers[voter].header == n.current.Header
}

// Lacks returns how many more of the Awaited lighthouses a host that waits must agree with, or 0 if it needs them all.
func (n *Node) Lacks() int {
	if n.freshness > Waiting {
		return 0
	}
	return n.current.Quorum.Lacks(n.agrees)
}

// comparedEnough reports whether one of the lighthouses that have shown their policies must have stored any confirmed change.
func (n *Node) comparedEnough() bool {
	if len(n.current.Quorum) > 0 {
		return n.current.Quorum.Lacks(n.agrees) == 0
	}
	oneRemembers := n.role.IsLighthouse && !n.role.Blank || slices.ContainsFunc(n.role.Required, n.remembers)
	return oneRemembers && len(n.uncompared()) == 0
}

// uncompared lists the other lighthouses that would bring comparedEnough nearer.
func (n *Node) uncompared() []netip.Addr {
	required := slices.Clone(n.role.Required)
	if len(n.current.Quorum) == 0 {
		return slices.DeleteFunc(required, n.compared)
	}
	voters := slices.Concat(n.current.Quorum...)
	return slices.DeleteFunc(required, func(addr netip.Addr) bool { return !slices.Contains(voters, addr) || n.agrees(addr) })
}

// believed returns the lighthouses whose claims count.
func (n *Node) believed() []netip.Addr {
	return slices.DeleteFunc(slices.Clone(n.role.Lighthouses), func(addr netip.Addr) bool {
		return n.knownBefore != nil && !slices.Contains(n.knownBefore, addr)
	})
}
