package wire

import "net/netip"

// Service is the kind of a lane control message that is about neither lanes nor paths. The daemon hands it to the part that it names.
type Service uint8

// The kinds of LaneMessage are below these.
const (
	// ServiceGossip spreads a fleet's policy. Package gossip reads the bytes after it.
	ServiceGossip Service = 64 + iota
	// ServiceNameQuery is followed by a host's name, and a lighthouse sends a ServiceNameReply, which is a NameReply.
	ServiceNameQuery
	ServiceNameReply
	// ServiceLostLANs is followed by the Networks that a gateway has lost its link to.
	ServiceLostLANs
	// ServiceLease deals a cap that many hosts share. Package lease reads the bytes after it.
	ServiceLease
)

// MaxNameLen is the longest name that DNS has room for.
const MaxNameLen = 255

// NameReply gives the first overlay address of the host that has a name, or the zero Addr.
type NameReply struct {
	Addr netip.Addr
	Name string
}

// Append adds the reply to b.
func (r NameReply) Append(b []byte) []byte {
	addr := r.Addr.As16()
	return append(append(b, addr[:]...), r.Name...)
}

// ParseNameReply reads what Append wrote.
func ParseNameReply(b []byte) (r NameReply, err error) {
	if len(b) < 16 {
		return r, ErrShortLaneMessage
	}
	if addr := [16]byte(b); addr != [16]byte{} {
		r.Addr = netip.AddrFrom16(addr).Unmap()
	}
	r.Name = string(b[16:])
	return r, nil
}

// Networks is a list of (address 16, prefix length 1). An IPv4 one has its own length, beside a mapped address.
type Networks []netip.Prefix

const (
	// MaxNetworks fit any path.
	MaxNetworks = 24
	networkLen  = 17
)

// Append adds the first MaxNetworks to b.
func (n Networks) Append(b []byte) []byte {
	for _, p := range n[:min(len(n), MaxNetworks)] {
		addr := p.Addr().As16()
		b = append(append(b, addr[:]...), byte(p.Bits()))
	}
	return b
}

// ParseNetworks reads what Append wrote, and passes over what is no network.
func ParseNetworks(b []byte) (n Networks) {
	for ; len(b) >= networkLen && len(n) < MaxNetworks; b = b[networkLen:] {
		if p := netip.PrefixFrom(netip.AddrFrom16([16]byte(b)).Unmap(), int(b[networkLen-1])); p.IsValid() {
			n = append(n, p.Masked())
		}
	}
	return n
}
