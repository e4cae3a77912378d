package tun

import (
	"net/netip"
	"slices"

	"laneway/internal/packet"
)

// Ends is the two addresses of a packet. All that a flow sends has the same, its fragments too.
type Ends struct{ src, dst netip.Addr }

// HeadersOf returns the part of a write that begins with its IP header.
func HeadersOf(parts [][]byte) []byte {
	ip := parts[0][min(HeaderLen, len(parts[0])):]
	if len(ip) == 0 && len(parts) > 1 {
		return parts[1]
	}
	return ip
}

// EndsOf reads those of a write whose IP header lies in one part. They are zero if it has none.
func EndsOf(parts [][]byte) Ends {
	switch ip := HeadersOf(parts); {
	case len(ip) >= packet.IPv6HeaderLen && ip[0]>>4 == 6:
		return Ends{netip.AddrFrom16([16]byte(ip[ipv6AddrsAt:])), netip.AddrFrom16([16]byte(ip[ipv6AddrsAt+ipv6AddrLen:]))}
	case len(ip) >= packet.IPv4HeaderLen:
		return Ends{netip.AddrFrom4([4]byte(ip[ipv4AddrsAt:])), netip.AddrFrom4([4]byte(ip[ipv4AddrsAt+ipv4AddrLen:]))}
	}
	return Ends{}
}

// Among picks one of n, and the same in every process.
func (e Ends) Among(n int) int {
	return queueOf(&packet.Flow{Src: e.src.As16(), Dst: e.dst.As16(), V6: e.src.Is6()}, n)
}

// Owns reports whether a packet is for one of the device's own addresses.
func (d *Device) Owns(e Ends) bool {
	return slices.ContainsFunc(d.networks, func(n netip.Prefix) bool { return n.Addr() == e.dst })
}
