package nic

import (
	"encoding/binary"
	"math"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// socketQuery is the kernel's inet_diag_req_v2. It is sent big-endian: the fields in the host's order are all zeros or all ones.
type socketQuery struct {
	Family, Protocol      uint8
	_                     [6]byte
	LocalPort, RemotePort uint16
	Local, Remote         [16]byte
	Link                  uint32
	Cookie                uint64
}

// Listens reports whether the kernel has a TCP listener for addr. It is one lookup, however many sockets there are.
func Listens(addr netip.AddrPort) bool {
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, LocalPort: addr.Port(), Cookie: math.MaxUint64}
	if addr.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	copy(query.Local[:], addr.Addr().AsSlice())
	body, _ := binary.Append(nil, binary.BigEndian, query) // its size is fixed
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(body)
	found, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	return err == nil && len(found) > 0
}
