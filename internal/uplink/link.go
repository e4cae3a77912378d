// Package uplink decides which of a host's network interfaces carry tunnels, what each
// costs, and which of them lead to an address. It makes no system call: package nic
// tells it of the interfaces, and answers its questions about routes.
package uplink

import (
	"cmp"
	"fmt"
	"net/netip"
	"path"
	"slices"

	"laneway/internal/config"
	"laneway/internal/wire"
)

// Kind is what an interface is made of.
type Kind uint8

// The kinds of interface.
const (
	Wired Kind = iota
	Wireless
	Mobile
	// Virtual is a tunnel, or a bridge with only guests on it.
	Virtual
	// Loopback includes dummy devices. Routing daemons keep a host's own address there.
	Loopback
	// Overlay is this daemon's own device, or a tunnel that is known to run over it.
	Overlay
)

// Interface is what the kernel says of one. Addrs has only global unicast addresses, the lasting ones first.
type Interface struct {
	Name    string
	Index   int
	Kind    Kind
	Addrs   []netip.Addr
	Carrier bool
	// MTU is 0 if it is unknown.
	MTU int
	// Mbit is the speed of its port, or 0 if that is unknown.
	Mbit int
	// Member says that it is a card in a bridge or a bond, whose address it serves.
	Member bool
	// Bare says that it is a veth with no address and no master. It carries what is routed to it, but a host may have hundreds, one for each container.
	Bare bool
	// Own says that it is the daemon's own device.
	Own bool
}

// Carriers returns the indexes of the interfaces that a tunnel's packets can pass through. A container's veth is not one.
func Carriers(interfaces []Interface) (indexes []int) {
	for _, i := range interfaces {
		if i.Member || i.Kind < Virtual && !i.Bare || i.Kind == Virtual && len(i.Addrs) > 0 {
			indexes = append(indexes, i.Index)
		}
	}
	return indexes
}

// Role is how a link is used. Its values are those of the status.
type Role string

// The roles.
const (
	Used Role = "used"
	// Backup carries a peer's traffic only while no cheaper link reaches that peer.
	Backup Role = "backup"
	// Unused is not offered to peers, but serves one that calls it or that nothing else reaches.
	Unused Role = "unused"
	Never  Role = "never"
	Down   Role = "down"
)

// A pair of addresses costs the sum of its ends, and a tunnel uses the cheapest pairs that work. Each step
// below outweighs the ones before it at both ends together.
const (
	// maxSlowCost bounds the count of steps in speed. A port is a step down if it has under 1/slowRatio of the speed.
	maxSlowCost, slowRatio = 2, 4
	wirelessCost           = 3
	unusedCost             = 4
	// notPreferredCost is added for a remote address outside preferred_ranges.
	notPreferredCost = 10
	mobileCost       = 20
	// metricCost is that of the first link that the routing table ranks below another, and so outweighs every guess.
	metricCost = 21
	// backupCost is that of lanes.links.backup.
	backupCost = 26
	// strayCost is that of an address whose link does not lead to the destination. It only answers calls.
	strayCost = 36
	// Gone is the cost of a link or a route that must carry nothing.
	Gone = wire.MaxCost
)

// Link is an interface and the decision about it.
type Link struct {
	Interface
	Role Role
	// Why is empty for a link that is Used.
	Why string
	// Cost is that of leaving by it, whether or not it has an address to send from.
	Cost int
	// offered is the addresses that pairs are made from.
	offered []netip.Addr
	// promoted says that it is in lanes.links.use.
	promoted bool
	// leftOut says that lighthouse.local_allow_list leaves out its name, which Role shows only if it has an address.
	leftOut bool
}

// Listed reports whether an operator would want to know of the link.
func (l *Link) Listed() bool {
	return l.Kind < Virtual && (!l.Bare || l.Role == Used) || l.Kind != Overlay && len(l.Addrs) > 0
}

// judge gives each interface its role. host is the address that the sockets are bound to.
func judge(interfaces []Interface, cfg *config.Config, host netip.Addr) []Link {
	links := make([]Link, len(interfaces))
	var wired []*Link
	for i, ifc := range interfaces {
		l := &links[i]
		l.Interface = ifc
		l.decide(cfg, host)
		if l.Role == Used && l.Mbit > 0 {
			wired = append(wired, l)
		}
	}
	slices.SortStableFunc(wired, func(a, b *Link) int { return cmp.Compare(b.Mbit, a.Mbit) })
	var head *Link
	for steps := 0; len(wired) > 0; wired = wired[1:] {
		l := wired[0]
		if head = cmp.Or(head, l); l.Mbit*slowRatio < head.Mbit {
			head, steps = l, min(steps+1, maxSlowCost)
		}
		if steps > 0 && !l.promoted {
			l.Role, l.Cost, l.Why = Backup, steps, fmt.Sprintf("its port, at %d Mbit/s, has under a quarter of another's speed", l.Mbit)
		}
	}
	return links
}

func (l *Link) decide(cfg *config.Config, host netip.Addr) {
	marks, allow := cfg.Lanes.Links, cfg.Lighthouse.LocalAllow
	bound := slices.DeleteFunc(slices.Clone(l.Addrs), func(a netip.Addr) bool { return !listensOn(host, a) })
	allowed := slices.DeleteFunc(slices.Clone(bound), func(a netip.Addr) bool { return !allow.Allow(a) })
	role, cost, why := Used, 0, ""
	l.leftOut = !allow.AllowInterface(l.Name)
	switch {
	case l.Kind == Overlay:
		role, cost, why = Never, Gone, "it is the overlay's own device, or runs over it"
	case matches(marks.Never, l.Name):
		role, cost, why = Never, Gone, "it is in lanes.links.never"
	case !l.Carrier && !l.Bare && (l.Kind < Virtual || matches(marks.Use, l.Name) || matches(marks.Backup, l.Name)):
		role, cost, why = Down, Gone, "it is down, or has no carrier"
	case len(bound) > 0 && (len(allowed) == 0 || l.leftOut):
		role, cost, why = Unused, unusedCost, "lighthouse.local_allow_list leaves it out"
	case matches(marks.Backup, l.Name):
		role, cost, why = Backup, backupCost, "it is in lanes.links.backup"
	case matches(marks.Use, l.Name):
		l.promoted = true
	case l.Kind == Loopback:
		role, why = Unused, "it is a loopback or dummy device"
	case l.Kind == Virtual:
		role, cost, why = Unused, unusedCost, "it is a tunnel, or a bridge for guests"
	case l.Kind == Mobile:
		role, cost, why = Backup, mobileCost, "it is a mobile link"
	case l.Kind == Wireless:
		role, cost, why = Backup, wirelessCost, "it is wireless"
	}
	// With no address to send from it makes no pairs, but the kernel may route another's through it.
	if cost != Gone && len(l.Addrs) == 0 {
		role, why = Down, "it has no address"
	} else if cost != Gone && len(bound) == 0 {
		role, why = Never, "listen.host leaves out its addresses"
	}
	if l.Role, l.Cost, l.Why = role, cost, why; role == Used || role == Backup {
		l.offered = allowed
	}
}

func listensOn(host, addr netip.Addr) bool {
	return host == netip.IPv6Unspecified() || host == netip.IPv4Unspecified() && addr.Is4() || host.WithZone("") == addr
}

func matches(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		ok, _ := path.Match(pattern, name) // the configuration has checked it
		return ok
	})
}
