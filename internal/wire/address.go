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
