package wire

import "net/netip"

// Address is one at which a Laneway host can be reached, on its listen.port.
type Address struct {
	Addr netip.Addr
	// Cost is how unwilling the host is to use it, up to MaxCost.
	Cost uint8
}

// Bounds on the addresses in a Hello.
const (
	MaxAddresses = 16
	MaxCost      = 63
)

func appendAddresses(b []byte, addresses []Address) []byte {
	b = append(b, uint8(len(addresses)))
	for _, a := range addresses {
		addr := a.Addr.As16()
		b = append(append(b, addr[:]...), a.Cost)
	}
	return b
}

func (c *cursor) addresses() []Address {
	all := list(c, func() Address { return Address{c.addr(), min(c.u8(), MaxCost)} })
	return all[:min(len(all), MaxAddresses)]
}
