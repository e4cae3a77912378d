package netstack

import (
	"net"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// udpBuffer is how many bytes of datagrams may wait for their reader.
const udpBuffer = 1 << 20

// DialUDP returns a socket that hears only from that address and port.
func (s *Stack) DialUDP(to netip.AddrPort) (net.Conn, error) {
	return s.openUDP(familyOf(to.Addr()), func(e tcpip.Endpoint) tcpip.Error { return e.Connect(fullAddress(to)) })
}

// ListenUDP opens a port of all this host's overlay addresses.
func (s *Stack) ListenUDP(port uint16) (net.PacketConn, error) {
	return s.openUDP(bothFamilies, func(e tcpip.Endpoint) tcpip.Error { return e.Bind(tcpip.FullAddress{Port: port}) })
}

func (s *Stack) openUDP(family tcpip.NetworkProtocolNumber, place func(tcpip.Endpoint) tcpip.Error) (*gonet.UDPConn, error) {
	events := new(waiter.Queue)
	e, err := s.stack.NewEndpoint(udp.ProtocolNumber, family, events)
	if err != nil {
		return nil, translate(err)
	}
	e.SocketOptions().SetReceiveBufferSize(udpBuffer, false)
	e.SocketOptions().SetSendBufferSize(udpBuffer, false)
	if err := place(e); err != nil {
		e.Close()
		return nil, translate(err)
	}
	return gonet.NewUDPConn(events, e), nil
}
