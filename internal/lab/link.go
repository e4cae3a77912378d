package lab

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lab/fabric"
	"laneway/internal/lab/netns"
)

// LinkOptions describes one of a host's network cards.
type LinkOptions struct {
	Rate  Rate          // in each direction; 0 is unlimited
	Queue time.Duration // the longest wait for Rate; 5 ms if 0
	// Filtered makes the router drop IPv4 that comes over this link from another
	// link's address, as a provider does with an uplink.
	Filtered bool
	// ReceiveQueues is how many it has in a lab that splits super-packets: at least 2, or 64 if 0.
	ReceiveQueues int
}

// Routing is how a host with several links chooses among them.
type Routing int

// The kinds of Routing.
const (
	// Metrics gives each link a route to any subnet and a default route. Unless the metrics
	// are equal, an earlier link's have the lower. The source address plays no part.
	Metrics Routing = iota
	// SourceRules adds a rule for each link, so that what comes from its address leaves by it.
	SourceRules
	// ECMP has only one default route, over all the links, as with uplinks to other sites.
	ECMP
)

func (r Routing) String() string { return [...]string{"metrics", "source rules", "ECMP"}[r] }

// Failure is a way for a link to stop working.
type Failure int

// The kinds of Failure.
const (
	Silent    Failure = iota + 1 // packets vanish both ways, and the host sees no change
	NoCarrier                    // the cable is pulled; as in a bare kernel, the routes stay and are still used
	NoAddress                    // both addresses are removed, and with them the routes
)

func (f Failure) String() string { return [...]string{"none", "silent", "no carrier", "no address"}[f] }

// Link is one of a host's wires to the router. Behind a NAT, it is the NAT's.
// One goroutine at a time may change a host's links.
type Link struct {
	Host  *Host
	Index int    // in Host.Links
	Name  string // of the device: eth0, eth1 and so on

	options LinkOptions
	port    *fabric.Port
	failure Failure
	mtu     int
}

const (
	subnetBits4, subnetBits6 = 16, 64
	firstMetric              = 100
	firstTable               = 100
)

// Addr4 returns the link's public IPv4 address.
func (k *Link) Addr4() netip.Addr {
	b := k.Host.numbered(netip.AddrFrom4([4]byte{10, k.Host.moveCount()})).As4()
	if k.Host.options.OneSubnet {
		b[2] += byte(64 * k.Index)
	} else if k.Index > 0 {
		b[1] = byte(200 + k.Index)
	}
	return netip.AddrFrom4(b)
}

// Addr6 returns the link's public IPv6 address.
func (k *Link) Addr6() netip.Addr {
	b := [16]byte{0xfd, 0x10, 13: k.Host.moveCount()}
	if k.Host.options.OneSubnet {
		b[11] = byte(k.Index)
	} else {
		b[3] = byte(k.Index)
	}
	return k.Host.numbered(netip.AddrFrom16(b))
}

// Addr returns the address of the family that the lab's daemons use.
func (k *Link) Addr() netip.Addr {
	if k.Host.lab.Options.IPv6 {
		return k.Addr6()
	}
	return k.Addr4()
}

// Endpoint returns Addr with Port.
func (k *Link) Endpoint() netip.AddrPort { return netip.AddrPortFrom(k.Addr(), Port) }

// prefixes returns the link's addresses as its device has them.
func (k *Link) prefixes() []netip.Prefix {
	if h := k.Host; len(h.Links) == 1 || h.options.Routing == ECMP || !h.options.OneSubnet && !h.options.OwnSubnets {
		return []netip.Prefix{netns.Single(k.Addr4()), netns.Single(k.Addr6())}
	}
	return []netip.Prefix{netip.PrefixFrom(k.Addr4(), subnetBits4), netip.PrefixFrom(k.Addr6(), subnetBits6)}
}

func (k *Link) attach(edge netns.Device) (err error) {
	h := k.Host
	if k.port, err = h.lab.fabric.Attach(h.Index, k.Index, k.options.ReceiveQueues, edge); err != nil {
		return err
	}
	if k.options.Rate > 0 {
		err = k.SetRate(k.options.Rate)
	}
	if k.options.Filtered {
		err = cmp.Or(err, k.port.Router.NS.Sysctl("net.ipv4.conf."+k.port.Router.Name+".rp_filter=1"))
	}
	if len(h.Links) > 1 && h.options.Routing == SourceRules {
		err = cmp.Or(err, h.ns.RouteBySource(firstTable+k.Index, k.Addr4(), k.Addr6()))
	}
	return cmp.Or(err, k.publish())
}

// publish gives the link its addresses, and the router its routes to them.
func (k *Link) publish() error {
	return cmp.Or(k.port.Edge.AddPrefixes(k.prefixes()...), k.routeHere())
}

func (k *Link) routeHere() error {
	return k.port.Router.RouteWith(netns.RouteOptions{MTU: k.mtu}, netns.Single(k.Addr4()), netns.Single(k.Addr6()))
}

// routeOut gives the host its routes over the links that have addresses.
func (h *Host) routeOut() (err error) {
	if len(h.Links) == 1 {
		return h.edge.RouteDefault()
	}
	var uplinks []netns.Device
	for _, k := range h.Links {
		if k.failure == NoAddress {
			continue
		}
		edge, subnets := k.port.Edge, k.prefixes()
		if h.options.Routing == ECMP {
			uplinks = append(uplinks, edge)
			continue
		}
		main := netns.RouteOptions{Metric: firstMetric + k.Index}
		if h.options.EqualMetrics {
			main = netns.RouteOptions{Metric: firstMetric, Beside: true}
		}
		subnets = slices.DeleteFunc(subnets, netip.Prefix.IsSingleIP)
		err = cmp.Or(err, edge.RouteWith(main, subnets...), edge.RouteWith(main, netns.Defaults()...))
		if h.options.Routing == SourceRules {
			err = cmp.Or(err, edge.RouteWith(netns.RouteOptions{Table: firstTable + k.Index}, netns.Defaults()...))
		}
	}
	if len(uplinks) > 0 {
		return netns.RouteOver(uplinks, netns.RouteOptions{Metric: firstMetric}, netns.Defaults()...)
	}
	return err
}

// SetRate changes the link's rate in each direction. 0 is unlimited.
func (k *Link) SetRate(rate Rate) error { return k.port.SetRate(rate, k.options.Queue) }

// SetRouterMTU narrows the last hop toward the link, as a router with working
// ICMP does: it fragments a larger packet if it may, and otherwise tells the
// sender. 0 restores the lab's MTU.
func (k *Link) SetRouterMTU(mtu int) error {
	k.mtu = mtu
	return k.routeHere()
}

// Fail breaks a working link until Restore.
func (k *Link) Fail(f Failure) error {
	if k.failure != 0 {
		return fmt.Errorf("%s of %s has failed already: %v", k.Name, k.Host.Name, k.failure)
	}
	k.failure = f
	router := k.port.Router
	switch f {
	case NoCarrier:
		return cmp.Or(router.NS.Discard(k.Addr4()), router.NS.Discard(k.Addr6()), router.Down())
	case NoAddress:
		return cmp.Or(k.port.SetDead(true), k.port.Edge.RemovePrefixes(k.prefixes()...), k.port.Edge.FlushRoutes())
	default:
		return k.port.SetDead(true)
	}
}

// Restore ends the link's failure, if it has one.
func (k *Link) Restore() error {
	f := k.failure
	k.failure = 0
	switch f {
	case NoCarrier:
		return cmp.Or(k.port.Router.Reopen(), k.port.Router.AwaitCarrier(), k.port.Edge.AwaitCarrier(), k.routeHere())
	case NoAddress:
		return cmp.Or(k.port.SetDead(false), k.publish(), k.Host.routeOut())
	default:
		return k.port.SetDead(false)
	}
}

// Carried returns the bytes that the link's device has sent and received.
func (k *Link) Carried() (sent, received uint64, err error) { return k.port.Edge.Bytes() }

// ReceiveOn has the given CPUs take the link's packets, as a network card's interrupts would.
func (k *Link) ReceiveOn(cpus []int) error { return k.port.Edge.ReceiveOn(cpus) }
