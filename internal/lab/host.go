package lab

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"laneway/internal/lab/fabric"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
)

// Port is every daemon's listen.port, unless its settings say otherwise.
const Port = 4242

// The overlay's networks.
var (
	OverlayNet  = netip.MustParsePrefix("100.64.0.0/16")
	OverlayNet6 = netip.MustParsePrefix("fd42::/64")
)

// HostOptions describes a host.
type HostOptions struct {
	Name string // "host" and its index, if empty
	// Absent gives it only its number and addresses, since another machine's lab has it. See Lab.Uplink.
	Absent bool
	NAT    NAT
	// NATTimeout, if set, is how long the NAT keeps an idle UDP session, in whole seconds.
	NATTimeout time.Duration
	// Beside, if set, is a host behind a NAT, whose NAT and public addresses this one shares.
	Beside *Host

	// Links are its network cards, up to 4; one of unlimited rate if empty.
	// A host behind a NAT has only one.
	Links []LinkOptions
	// OneSubnet puts all the links in the first one's subnet. OwnSubnets gives each its own, which it shares
	// with the link of that number on other hosts. With neither, only default routes lead to other hosts.
	OneSubnet, OwnSubnets bool
	Routing               Routing
	// EqualMetrics gives all the links' routes one metric.
	EqualMetrics bool
}

// Host is a machine on the fabric. Its first link is called eth0.
type Host struct {
	Machine
	Name  string
	Index int // in Lab.Hosts
	// Overlay and Overlay6 are the addresses for its certificate.
	Overlay, Overlay6 netip.Addr

	Links []*Link

	options HostOptions
	edge    netns.Device // has the first link's public addresses: eth0, or the NAT's outside

	mu    sync.Mutex
	moves byte // how often the public addresses have changed
	lans  int
}

// AddHost attaches another host to the fabric.
func (l *Lab) AddHost(o HostOptions) (*Host, error) {
	if len(o.Links) > fabric.MaxLinks || len(o.Links) > 1 && o.NAT != NoNAT {
		return nil, fmt.Errorf("a host has at most %d links, and one behind a NAT", fabric.MaxLinks)
	}
	if o.Beside != nil {
		if o.NAT = o.Beside.options.NAT; o.NAT == NoNAT {
			return nil, errors.New(o.Beside.Name + " is not behind a NAT")
		}
	}
	h := l.numberHost(o)
	return h, h.build()
}

func (l *Lab) numberHost(o HostOptions) *Host {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := &Host{Machine: Machine{lab: l}, Index: len(l.Hosts), options: o}
	h.Name = cmp.Or(o.Name, fmt.Sprint("host", h.Index))
	h.Overlay, h.Overlay6 = h.numbered(OverlayNet.Addr()), h.numbered(OverlayNet6.Addr())
	if len(o.Links) == 0 {
		o.Links = []LinkOptions{{}}
	}
	for i, options := range o.Links {
		h.Links = append(h.Links, &Link{Host: h, Index: i, Name: fmt.Sprint("eth", i), options: options})
	}
	l.Hosts = append(l.Hosts, h)
	return h
}

func (h *Host) build() error {
	if h.options.Absent {
		return nil
	}
	m, err := h.lab.newMachine()
	if err != nil {
		return err
	}
	h.ns, h.edge = m.ns, netns.Device{NS: m.ns, Name: "eth0"}
	if other := h.options.Beside; other != nil {
		h.edge, h.Links = other.edge, other.Links
		return h.hangOnNAT()
	}
	if h.options.NAT != NoNAT {
		if err := h.hideBehindNAT(); err != nil {
			return fmt.Errorf("build the NAT of %s: %w", h.Name, err)
		}
	}
	for _, k := range h.Links {
		edge := h.edge
		if k.Index > 0 {
			edge.Name = k.Name
		}
		if err := k.attach(edge); err != nil {
			return fmt.Errorf("attach %s: %w", h.Name, err)
		}
	}
	return h.routeOut()
}

// numbered returns the host's address in a network of at least 16 bits.
func (h *Host) numbered(network netip.Addr) netip.Addr {
	b := network.AsSlice()
	b[len(b)-2], b[len(b)-1] = byte((h.Index+1)>>8), byte(h.Index+1)
	addr, _ := netip.AddrFromSlice(b)
	return addr
}

func (h *Host) moveCount() byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.moves
}

// Underlay4 returns the public IPv4 address of the host's first link: its own, or its NAT's.
func (h *Host) Underlay4() netip.Addr { return h.Links[0].Addr4() }

// Underlay6 is Underlay4's IPv6 twin.
func (h *Host) Underlay6() netip.Addr { return h.Links[0].Addr6() }

// Underlay returns the public address of the family that the lab's daemons use.
func (h *Host) Underlay() netip.Addr { return h.Links[0].Addr() }

// Endpoint returns Underlay with Port.
func (h *Host) Endpoint() netip.AddrPort { return h.Links[0].Endpoint() }

// Bare is the host as an end of traffic that uses no tunnel.
func (h *Host) Bare() traffic.Endpoint { return h.At(h.Underlay()) }

// Tunnelled is the host as an end of traffic over the IPv4 overlay.
func (h *Host) Tunnelled() traffic.Endpoint { return h.At(h.Overlay) }

// ChangeAddress gives the host, or its NAT, new public addresses. Packets to the
// old ones vanish. The host must have one link.
func (h *Host) ChangeAddress() error {
	if len(h.Links) > 1 {
		return errors.New(h.Name + " has several links, so its addresses cannot change")
	}
	k := h.Links[0]
	old, router := k.prefixes(), k.port.Router.NS
	h.mu.Lock()
	h.moves++
	h.mu.Unlock()
	// A device that loses its last IPv4 address loses its routes, so add first.
	return cmp.Or(k.publish(), h.edge.RemovePrefixes(old...), router.Discard(old[0].Addr()), router.Discard(old[1].Addr()))
}

// AddNetwork gives a host with no NAT a whole prefix of underlay addresses.
func (h *Host) AddNetwork(p netip.Prefix) error {
	return cmp.Or(h.ns.Own(p), h.Links[0].port.Router.Route(p))
}

// KeepOverlay keeps the host's overlay address its own while no daemon runs. Otherwise Linux drops a half-open
// connection when it cannot repeat its SYN-ACK, and resets that once the daemon is back.
func (h *Host) KeepOverlay() error { return h.ns.Own(netns.Single(h.Overlay)) }

// AddRoute gives a host with no NAT one more route over its first link.
func (h *Host) AddRoute(p netip.Prefix) error { return h.edge.Route(p) }

// LANHost is a machine that reaches the world only through its gateway.
type LANHost struct {
	Machine
	Addr, Addr6 netip.Addr
}

// LAN returns the network of the machines behind h, for its certificate and for
// its peers' unsafe_routes.
func (h *Host) LAN() netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16 + byte(h.Index>>8), byte(h.Index)}), 24)
}

// LAN6 is LAN's IPv6 twin.
func (h *Host) LAN6() netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom16([16]byte{0xfd, 0x72, 6: byte(h.Index >> 8), 7: byte(h.Index)}), 64)
}

// AddLANHost puts a machine behind h, which becomes its gateway.
func (h *Host) AddLANHost() (*LANHost, error) { return h.AddLANHostIn(h.LAN(), h.LAN6()) }

// AddLANHostIn is AddLANHost in networks of the caller's choice. The gateway
// takes the first address of each.
func (h *Host) AddLANHostIn(v4, v6 netip.Prefix) (*LANHost, error) {
	m, err := h.lab.newMachine()
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	h.lans++
	n := h.lans
	h.mu.Unlock()
	gateway4, gateway6 := v4.Addr().Next(), v6.Addr().Next()
	lan := &LANHost{Machine: m, Addr: gateway4, Addr6: gateway6}
	for range n {
		lan.Addr, lan.Addr6 = lan.Addr.Next(), lan.Addr6.Next()
	}
	if !v4.Contains(lan.Addr) || !v6.Contains(lan.Addr6) {
		return nil, errors.New("the LAN is full")
	}
	up, down := netns.Device{NS: h.ns, Name: fmt.Sprint("lan", n)}, netns.Device{NS: m.ns, Name: "eth0"}
	return lan, cmp.Or(h.hang(up, down, lan.Addr, lan.Addr6), up.AddAddrs(gateway4, gateway6))
}

// hang wires a machine's only link, down, to its gateway's device, up.
func (h *Host) hang(up, down netns.Device, v4, v6 netip.Addr) error {
	return cmp.Or(
		netns.Wire{A: up, B: down, MTU: h.lab.Options.MTU}.Connect(),
		down.AddAddrs(v4, v6), down.RouteDefault(),
		up.Route(netns.Single(v4), netns.Single(v6)), up.NS.Forward(),
	)
}
