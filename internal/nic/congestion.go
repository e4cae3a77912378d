package nic

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
)

// socketAnswerLen is the size of inet_diag_msg, which attributes follow.
const socketAnswerLen = 72

// BBRMinRTT returns the least round trip that a connection's BBR remembers. It is 0 if this host has no such socket, or that does not use BBR.
func (s *Sockets) BBRMinRTT(local, remote netip.AddrPort) time.Duration {
	if s.unsupported() {
		return 0
	}
	query := s.lookup(local, remote)
	query.Extensions = 1 << (netlink.INET_DIAG_VEGASINFO - 1) // stands for BBR's too, whose bit does not fit
	messages, err := query.send(0, nil)
	if err != nil || len(messages) == 0 || len(messages[0]) < socketAnswerLen {
		return 0
	}
	attributes, _ := nl.ParseRouteAttrAsMap(messages[0][socketAnswerLen:])
	var info netlink.TCPBBRInfo
	_, _ = binary.Decode(attributes[netlink.INET_DIAG_BBRINFO].Value, binary.NativeEndian, &info) // without one, it stays 0
	return time.Duration(info.BBRMinRTT) * time.Microsecond
}
