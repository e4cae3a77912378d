package udp

import (
	"cmp"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"laneway/internal/rawcall"
)

// fitsAnyPath is Linux's least path MTU, 552, less the headers of IPv4 and UDP.
const fitsAnyPath = 524

// fragmenting is how a send socket treats a datagram that is too long for its path. The numbers are handed over at an upgrade.
type fragmenting int

const (
	// byPathMTU leaves it to the kernel, which learns from ICMP.
	byPathMTU fragmenting = iota
	never
	// byRouters needs no ICMP. IPv6 has nothing like it.
	byRouters
	// anyWay leaves the socket as it is. It is for datagrams that fit any path, and for a socket that only stands in.
	anyWay
)

// SetNarrow takes the destinations for which the kernel has learnt a path MTU. It files that under
// the route that it would choose, so datagrams that are held to another link would go on being too long.
func (p *Ports) SetNarrow(narrow map[netip.Addr]int) { p.sendSockets.narrow.Store(&narrow) }

func (t GSOBatch) mayNotFit() bool { return cmp.Or(t.Segment, len(t.Data)) > fitsAnyPath }

func (o *sendSockets) fragmenting(r *Route, batches []GSOBatch) fragmenting {
	switch narrow := o.narrow.Load(); {
	case !slices.ContainsFunc(batches, GSOBatch.mayNotFit):
		return anyWay
	case r.DontFragment:
		return never
	case r.Link != 0 && r.To.Addr().Is4() && narrow != nil && (*narrow)[r.To.Addr()] != 0:
		return byRouters
	}
	return byPathMTU
}

// suits is called with mu held.
func (o *sendSocket) suits(how fragmenting) bool {
	return o.how == how || o.how == anyWay || how == anyWay
}

// adapt makes the socket suit a send, as the kernel has no such option for one send. It is called with mu held exclusively.
// The probing mode sets DF and ignores ICMP: a path's MTU is found by probes (RFC 8899).
func (o *sendSocket) adapt(how fragmenting) {
	if o.suits(how) {
		return
	}
	o.how = how
	set := func(level, option int, values [anyWay]int) {
		_ = rawcall.SetOption(o.fd, level, option, values[how]) // it fails only for a closed socket
	}
	if o.ipv6 {
		set(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, [anyWay]int{byPathMTU: unix.IPV6_PMTUDISC_WANT, never: unix.IPV6_PMTUDISC_PROBE})
		set(unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, [anyWay]int{never: 1})
	} else {
		set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, [anyWay]int{byPathMTU: o.usualDiscovery, never: unix.IP_PMTUDISC_PROBE, byRouters: unix.IP_PMTUDISC_DONT})
	}
}
