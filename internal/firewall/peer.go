package firewall

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/pki"
)

// Peer is what the firewall knows of the certificate at the far end of one
// tunnel. It never changes.
type Peer struct {
	// host stands for the name and first address. Flows belong to it, so they
	// outlast a new tunnel or a renewed certificate, and no other host sees them.
	host uint64
	// version stands for everything below. When it changes, the host's flows
	// are judged again.
	version uint64

	key    string // the public key
	name   string
	groups []string // sorted
	addrs  []netip.Addr
	unsafe []netip.Prefix
	caSha  string
}

// PeerOf returns the view of a certificate that package pki has verified.
func PeerOf(c *pki.Peer) *Peer {
	return &Peer{
		host:    digest(fmt.Sprintf("%q %v", c.Name, c.Addrs[:1])),
		version: digest(c.Fingerprint),
		key:     string(c.Cert.PublicKey()),
		name:    c.Name, groups: sortedSet(c.Groups), addrs: c.Addrs, unsafe: c.UnsafeNetworks, caSha: c.CASha,
	}
}

// Groups returns those of its certificate, which must not be changed.
func (p *Peer) Groups() []string { return p.groups }

// owns reports whether the peer may use addr, seen from a host with the given
// overlay networks.
func (p *Peer) owns(addr netip.Addr, overlay []netip.Prefix) bool {
	if slices.Contains(p.addrs, addr) {
		// An address in an overlay that we are not part of is refused even if a
		// wider unsafe network holds it, as in Nebula.
		return contains(overlay, addr) || slices.Contains(p.unsafe, netip.PrefixFrom(addr, addr.BitLen()))
	}
	// An exit node's 0.0.0.0/0 holds the overlay too, where only a host's own certificate vouches for its address.
	return contains(p.unsafe, addr) && !contains(overlay, addr)
}

func contains(networks []netip.Prefix, addr netip.Addr) bool {
	for _, n := range networks {
		if n.Contains(addr) {
			return true
		}
	}
	return false
}

// digest shortens text to a word that nobody can choose.
func digest(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}
