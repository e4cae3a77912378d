package udp

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"laneway/internal/packet"
)

// Try returns the interface that netfilter steers a port's datagrams to, which no route look-up shows. held is the one that they first take, or 0.
//
// It sends a punch, whose TTL ends at the first router. The kernel's transmit stamp names the interface.
// It is 0 if the punch was refused, or waits for its next hop.
func (p *Ports) Try(from, to netip.AddrPort, held int) (link int, err error) {
	r := Route{Slot: max(0, slices.Index(p.numbers, from.Port())), Local: from.Addr(), Link: held, To: to}
	p.sendSockets.mu.Lock()
	out, err := p.openSendSocket(&r)
	p.sendSockets.mu.Unlock()
	if err != nil {
		return 0, err
	}
	defer unix.Close(out.fd)
	const stamps = unix.SOF_TIMESTAMPING_TX_SCHED | unix.SOF_TIMESTAMPING_OPT_CMSG
	level, info, ttl := unix.IPPROTO_IP, unix.IP_PKTINFO, unix.IP_TTL
	if out.ipv6 {
		level, info, ttl = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, unix.IPV6_UNICAST_HOPS
	}
	for _, o := range [][3]int{{unix.SOL_SOCKET, unix.SO_TIMESTAMPING, stamps}, {level, info, 1}, {level, ttl, 1}} {
		if err := unix.SetsockoptInt(out.fd, o[0], o[1], o[2]); err != nil {
			return 0, err
		}
	}
	var c control
	_ = unix.Sendmsg(out.fd, []byte{packet.TrialByte}, r.appendControl(c.bytes()[:0]), toSockaddr(to.Addr(), to.Port()), 0) // a refusal leaves no stamp
	var stamp Message
	if _, n, _, _, err := unix.Recvmsg(out.fd, nil, c.bytes(), unix.MSG_ERRQUEUE); err == nil {
		stamp.readControl(c.bytes()[:n], 0)
	}
	return stamp.Link, nil
}
