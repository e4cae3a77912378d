package nic

import (
	"encoding/binary"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
)

// WindowScales returns those of an established connection's own windows, and of its peer's. ok is false if this host has no such socket.
func (s *Sockets) WindowScales(local, remote netip.AddrPort) (own, far uint8, ok bool) {
	const scalesAt = 6 // in tcp_info: tcpi_snd_wscale and tcpi_rcv_wscale, of four bits each
	info := s.extension(local, remote, netlink.INET_DIAG_INFO, netlink.INET_DIAG_INFO)
	if len(info) <= scalesAt || info[0] != netlink.TCP_ESTABLISHED && info[0] != netlink.TCP_CLOSE_WAIT {
		return 0, 0, false
	}
	own, far = info[scalesAt]>>4, info[scalesAt]&0x0f
	if binary.NativeEndian.Uint16([]byte{0, 1}) == 1 { // C's bit fields follow the byte order
		own, far = far, own
	}
	return own, far, true
}

// extension asks for one of a socket's, and returns an attribute of the answer, or nil.
func (s *Sockets) extension(local, remote netip.AddrPort, ask, attribute uint16) []byte {
	if s.unsupported() {
		return nil
	}
	query := s.lookup(local, remote)
	query.Extensions = 1 << (ask - 1)
	messages, err := query.send(0, nil)
	if err != nil || len(messages) == 0 || len(messages[0]) < socketAnswerLen {
		return nil
	}
	attributes, _ := nl.ParseRouteAttrAsMap(messages[0][socketAnswerLen:])
	return attributes[attribute].Value
}
