// Package netstack is a host's TCP/IP in user space, for machines that have no TUN device. It is gVisor's stack, as a pump.Device.
package netstack

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"laneway/internal/config"
)

const nic = 1

// A connection's buffers begin small, and grow with its rate.
var (
	sendBuffer    = tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: 256 << 10, Max: 4 << 20}
	receiveBuffer = tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: 256 << 10, Max: 8 << 20}
)

var (
	// With RACK, gVisor takes a timeout for every other segment of a flight that is lost whole. The tunnel repeats tails in its place.
	noRACK = tcpip.TCPRecovery(0)
	// An outage doubles the timeout, and then passes for a round trip. So that is bounded, and the retries go on for a quarter of an hour.
	maxTimeout = tcpip.TCPMaxRTOOption(1500 * time.Millisecond)
	maxRetries = tcpip.TCPMaxRetriesOption(15 * time.Minute / time.Duration(maxTimeout))
)

// newTCP has Reno. gVisor's CUBIC takes many seconds over a loss in slow start. See journal/userspace.md.
var newTCP = tcp.NewProtocol

// Stack has the host's overlay addresses, and forwards nothing. All methods but Close are safe from any thread.
type Stack struct {
	*link
	stack    *stack.Stack
	networks []netip.Prefix
	writers  atomic.Int64 // the connections that are in Write
}

// New returns a stack with those addresses, and so many queues.
func New(networks []netip.Prefix, cfg config.Tun, queues int) (*Stack, error) {
	l, err := newLink(queues)
	if err != nil {
		return nil, err
	}
	s := &Stack{link: l, networks: networks, stack: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{newTCP, udp.NewProtocol, icmp.NewProtocol4, icmp.NewProtocol6},
		HandleLocal:        true,
	})}
	var errs []error
	for _, option := range []tcpip.SettableTransportProtocolOption{&sendBuffer, &receiveBuffer, &noRACK, &maxTimeout, &maxRetries} {
		errs = append(errs, translate(s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, option)))
	}
	errs = append(errs, translate(s.stack.CreateNIC(nic, l)))
	for family, endpoint := range map[tcpip.NetworkProtocolNumber]*stack.NetworkEndpoint{ipv4.ProtocolNumber: &l.ipv4, ipv6.ProtocolNumber: &l.ipv6} {
		var err tcpip.Error
		*endpoint, err = s.stack.GetNetworkEndpoint(nic, family)
		errs = append(errs, translate(err))
	}
	for _, n := range networks {
		own := tcpip.ProtocolAddress{Protocol: familyOf(n.Addr()), AddressWithPrefix: withPrefix(n)}
		errs = append(errs, translate(s.stack.AddProtocolAddress(nic, own, stack.AddressProperties{})))
	}
	if err := errors.Join(errs...); err != nil {
		return nil, errors.Join(fmt.Errorf("set up TCP/IP: %w", err), s.Close())
	}
	s.Reconfigure(cfg)
	return s, nil
}

// Reconfigure sets the routes and MTUs of new connections. There is no default route, so nothing outside the overlay is reached.
func (s *Stack) Reconfigure(cfg config.Tun) {
	var routes []tcpip.Route
	add := func(to netip.Prefix, mtu int) {
		route := tcpip.Route{Destination: withPrefix(to).Subnet(), NIC: nic, MTU: uint32(mtu)}
		for _, n := range s.networks {
			if n.Contains(to.Addr()) {
				route.SourceHint = address(n.Addr())
			}
		}
		routes = append(routes, route)
	}
	for _, r := range cfg.Routes {
		add(r.Prefix, r.MTU)
	}
	for _, r := range cfg.UnsafeRoutes {
		add(r.Prefix, r.MTU)
	}
	for _, n := range s.networks {
		add(n, 0)
	}
	s.SetMTU(uint32(cfg.MTU))
	s.stack.SetRouteTable(routes)
}

// Close ends every connection. The threads that use its queues must have stopped.
func (s *Stack) Close() error {
	s.stack.Destroy()
	return s.closeQueues()
}

func address(a netip.Addr) tcpip.Address { return tcpip.AddrFromSlice(a.AsSlice()) }

func withPrefix(p netip.Prefix) tcpip.AddressWithPrefix {
	return tcpip.AddressWithPrefix{Address: address(p.Addr()), PrefixLen: p.Bits()}
}

func familyOf(a netip.Addr) tcpip.NetworkProtocolNumber {
	if a.Is4() {
		return ipv4.ProtocolNumber
	}
	return ipv6.ProtocolNumber
}

// bothFamilies is that of a socket which takes IPv4 too.
const bothFamilies = ipv6.ProtocolNumber

func fullAddress(a netip.AddrPort) tcpip.FullAddress {
	return tcpip.FullAddress{Addr: address(a.Addr()), Port: a.Port()}
}

// The failures of a dial that a caller may tell apart.
var (
	ErrRefused = errors.New("connection refused")
	ErrNoRoute = errors.New("that address is not in the overlay, or in tun.unsafe_routes")
)

func translate(err tcpip.Error) error {
	switch err.(type) {
	case nil:
		return nil
	case *tcpip.ErrConnectionRefused:
		return ErrRefused
	case *tcpip.ErrNetworkUnreachable, *tcpip.ErrHostUnreachable:
		return ErrNoRoute
	}
	return errors.New(err.String())
}
