package udp

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAge is the longest wait in a socket that is believed. Beyond it, the wall clock has stepped.
const maxAge = 10 * time.Second

// control is room for the control messages of one send or receive, aligned as they must be.
type control [20]uint64

func (c *control) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Sizeof(*c)) }

// appendControl adds one control message to b, which is part of a control.
func appendControl[T unix.Inet4Pktinfo | unix.Inet6Pktinfo | int32 | uint16](b []byte, level, kind int32, value T) []byte {
	start, size := len(b), int(unsafe.Sizeof(value))
	b = b[:start+unix.CmsgSpace(size)]
	hdr := (*unix.Cmsghdr)(unsafe.Pointer(&b[start]))
	hdr.Level, hdr.Type = level, kind
	hdr.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&b[start+unix.CmsgLen(0)])) = value
	return b
}

// ipv6FlowInfo is IPV6_FLOWINFO, which package unix lacks.
const ipv6FlowInfo = 11

// flowLabel returns the IPv6 flow label from one of our ports to a peer's, in network order. Routers hash it, often in place of the
// ports. The kernel would give each connected socket its own, so that one port pair would have two routes, and others in the next process.
func flowLabel(port uint16, to netip.AddrPort) int32 {
	addr := to.Addr().As16()
	high, low := binary.BigEndian.Uint64(addr[:]), binary.BigEndian.Uint64(addr[8:])
	hash := rand.NewPCG(high^uint64(port)<<16^uint64(to.Port()), low).Uint64()
	const stateless = 1 << 19 // the half that Linux keeps for labels that are not leased
	var label [4]byte
	binary.BigEndian.PutUint32(label[:], uint32(stateless|hash%stateless))
	return int32(binary.NativeEndian.Uint32(label[:]))
}

// appendControl adds the source, the link and the TOS byte.
func (r *Route) appendControl(b []byte) []byte {
	level, tos := int32(unix.IPPROTO_IP), int32(unix.IP_TOS)
	if r.To.Addr().Is6() {
		level, tos = unix.IPPROTO_IPV6, unix.IPV6_TCLASS
		b = appendControl(b, level, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: r.Local.As16(), Ifindex: uint32(r.Link)})
	} else {
		info := unix.Inet4Pktinfo{Ifindex: int32(r.Link)}
		if r.Local.Is4() {
			info.Spec_dst = r.Local.As4()
		}
		b = appendControl(b, level, unix.IP_PKTINFO, info)
	}
	if r.TOS != 0 {
		b = appendControl(b, level, tos, int32(r.TOS))
	}
	return b
}

// askForControl makes the kernel give what readControl reads, but for GRO's size.
func (p *Ports) askForControl() (err error) {
	// Arrivals are timed by the kernel, so a busy reader adds nothing to a path's delay.
	options := [][2]int{{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS}, {unix.IPPROTO_IP, unix.IP_RECVTOS}}
	if p.host.Is6() {
		options = append(options, [2]int{unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO}, [2]int{unix.IPPROTO_IPV6, unix.IPV6_RECVTCLASS})
	} else {
		options = append(options, [2]int{unix.IPPROTO_IP, unix.IP_PKTINFO})
	}
	for _, o := range options {
		err = errors.Join(err, p.setAll(o[0], o[1], 1))
	}
	return err
}

// readControl fills m from the control messages that the kernel wrote. The kernel
// stamps by the wall clock, which read wall at m.Stamp.
func (m *Message) readControl(b []byte, wall int64) {
	for len(b) > unix.SizeofCmsghdr {
		hdr := (*unix.Cmsghdr)(unsafe.Pointer(&b[0]))
		body := b[unix.CmsgLen(0):hdr.Len]
		switch [2]int32{hdr.Level, hdr.Type} {
		case [2]int32{unix.SOL_UDP, unix.UDP_GRO}:
			m.Segment = int(binary.NativeEndian.Uint32(body))
		case [2]int32{unix.SOL_SOCKET, unix.SCM_TIMESTAMPNS}:
			if age := time.Duration(wall - (*unix.Timespec)(unsafe.Pointer(&body[0])).Nano()); age > 0 && age < maxAge {
				m.Stamp = m.Stamp.Add(-age)
			}
		case [2]int32{unix.IPPROTO_IP, unix.IP_PKTINFO}:
			info := (*unix.Inet4Pktinfo)(unsafe.Pointer(&body[0]))
			m.To, m.Link = netip.AddrFrom4(info.Addr), int(info.Ifindex)
		case [2]int32{unix.IPPROTO_IPV6, unix.IPV6_PKTINFO}:
			info := (*unix.Inet6Pktinfo)(unsafe.Pointer(&body[0]))
			m.To, m.Link = netip.AddrFrom16(info.Addr).Unmap(), int(info.Ifindex)
		case [2]int32{unix.IPPROTO_IP, unix.IP_TOS}:
			m.TOS = body[0]
		case [2]int32{unix.IPPROTO_IPV6, unix.IPV6_TCLASS}:
			m.TOS = uint8(binary.NativeEndian.Uint32(body))
		}
		b = b[min(unix.CmsgSpace(len(body)), len(b)):]
	}
}
