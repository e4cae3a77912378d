package tun

import (
	"errors"
	"maps"
	"net/netip"
	"reflect"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// TCP takes its first window from its route. So a peer that is to have a larger one gets a host route, which is otherwise a copy of the route that it hides.
// It follows each change of that, and goes if that leads elsewhere or has a first window of its own. See journal/first-window.md.

const (
	// FirstWindow, in segments, leaves the start to the reader's window, which grows severalfold in each round trip. The send buffer begins at twice as much.
	FirstWindow = 256
	// peerMetric ranks a peer's route below any of the operator's for the same address, and tells it from them.
	peerMetric = 1_000_000_000 + routeProtocol
)

// peerRoutes is guarded by Device.mu.
type peerRoutes struct {
	wanted map[netip.Addr]bool
	// installed has those in the kernel, and hidden the other routes into the overlay, as of the last table.
	installed map[netip.Addr]netlink.Route
	hidden    []netlink.Route
}

// SetFarPeers gives a FirstWindow to new connections with these overlay addresses, and with no others.
func (d *Device) SetFarPeers(addrs []netip.Addr) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.peers.wanted = map[netip.Addr]bool{}
	for _, addr := range addrs {
		d.peers.wanted[addr] = true
	}
	return d.placePeers()
}

// followTable is placePeers after a new look at the table.
func (d *Device) followTable(t *table) error {
	d.peers.installed, d.peers.hidden = t.peers, t.overlay
	return d.placePeers()
}

func (d *Device) placePeers() (err error) {
	p := &d.peers
	maps.DeleteFunc(p.installed, func(addr netip.Addr, have netlink.Route) bool {
		if want, ok := d.peerRoute(addr); ok && reflect.DeepEqual(want, have) {
			return false
		}
		failure := d.netlink.RouteDel(&netlink.Route{LinkIndex: d.Index(), Dst: have.Dst, Priority: peerMetric, Scope: netlink.SCOPE_NOWHERE})
		if !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, failure)
		}
		return true
	})
	for addr := range p.wanted {
		if _, present := p.installed[addr]; present {
			continue
		}
		if want, ok := d.peerRoute(addr); ok {
			p.installed[addr] = want
			err = errors.Join(err, d.netlink.RouteReplace(&want))
		}
	}
	return err
}

// peerRoute returns the route that an address is to have, if any.
func (d *Device) peerRoute(addr netip.Addr) (r netlink.Route, ok bool) {
	if !d.peers.wanted[addr] {
		return r, false
	}
	bits := -1
	for _, other := range d.peers.hidden { // of equal prefixes, the kernel lists first the one that it uses
		if prefix := toPrefix(other); prefix.Bits() > bits && prefix.Contains(addr) {
			r, bits = other, prefix.Bits()
		}
	}
	plain := r.Type == unix.RTN_UNICAST && r.LinkIndex == d.Index() && r.Gw == nil && r.Via == nil && r.Encap == nil && r.Tos == 0
	if !plain || r.InitCwnd != 0 || bits == addr.BitLen() {
		return r, false
	}
	r.Dst, r.Priority, r.Protocol, r.InitCwnd, r.Flags = toIPNet(netip.PrefixFrom(addr, addr.BitLen())), peerMetric, routeProtocol, FirstWindow, 0
	return r, true
}

// removePeerRoutes also takes those of a process that has crashed.
func (d *Device) removePeerRoutes() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.prefixes.CompareAndSwap(nil, prefixesOf(nil))
	d.peers.wanted = nil
	t, _ := d.readTable() // what it lacks stays, and only tunes
	_ = d.followTable(t)
}
