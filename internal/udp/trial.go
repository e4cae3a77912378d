package udp

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// loopbackIndex is that of lo, in every namespace.
const loopbackIndex = 1

// Try returns the interface that netfilter steers the listen port's IPv4 datagrams to, which no route look-up shows.
//
// It sends a punch that is routed to lo, and so stays in this host unless netfilter routes it again. If it leaves, its TTL
// ends at the first router. The kernel's transmit stamp names the interface. It is 0 if the punch was refused, or waits for its next hop.
func (p *Ports) Try(source netip.Addr, to netip.AddrPort) (link int, err error) {
	r := Route{Local: source, Link: loopbackIndex, To: to}
	p.sendSockets.mu.Lock()
	out, err := p.openSendSocket(&r, byPathMTU)
	p.sendSockets.mu.Unlock()
	if err != nil {
		return 0, err
	}
	defer unix.Close(out.fd)
	const stamps = unix.SOF_TIMESTAMPING_TX_SCHED | unix.SOF_TIMESTAMPING_OPT_CMSG
	for _, o := range [][3]int{{unix.SOL_SOCKET, unix.SO_TIMESTAMPING, stamps}, {unix.IPPROTO_IP, unix.IP_PKTINFO, 1}, {unix.IPPROTO_IP, unix.IP_TTL, 1}} {
		if err := unix.SetsockoptInt(out.fd, o[0], o[1], o[2]); err != nil {
			return 0, err
		}
	}
	var c control
	_ = unix.Sendmsg(out.fd, []byte{1}, r.appendControl(c.bytes()[:0]), toSockaddr(to.Addr(), to.Port()), 0) // a refusal leaves no stamp
	var stamp Message
	if _, n, _, _, err := unix.Recvmsg(out.fd, nil, c.bytes(), unix.MSG_ERRQUEUE); err == nil {
		stamp.readControl(c.bytes()[:n], 0)
	}
	return stamp.Link, nil
}
