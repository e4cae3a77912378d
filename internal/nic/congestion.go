package nic

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
)

// socketAnswerLen is the size of inet_diag_msg, which attributes follow.
const socketAnswerLen = 72

// BBRMinRTT returns the least round trip that a connection's BBR remembers. It is 0 if this host has no such socket, or that does not use BBR.
func (s *Sockets) BBRMinRTT(local, remote netip.AddrPort) time.Duration {
	raw := s.extension(local, remote, netlink.INET_DIAG_VEGASINFO, netlink.INET_DIAG_BBRINFO) // BBR's own bit does not fit
	var info netlink.TCPBBRInfo
	_, _ = binary.Decode(raw, binary.NativeEndian, &info) // without one, it stays 0
	return time.Duration(info.BBRMinRTT) * time.Microsecond
}
