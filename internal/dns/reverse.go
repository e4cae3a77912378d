package dns

import (
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// parseReverse returns the address that a canonical name under in-addr.arpa or ip6.arpa spells, or the zero Addr.
func parseReverse(name string) netip.Addr {
	labels := strings.Split(name, ".")
	labels = labels[:max(0, len(labels)-3)] // without those two, and the root
	slices.Reverse(labels)
	addr, err := netip.ParseAddr(strings.Join(labels, "."))
	if err != nil {
		raw, _ := hex.DecodeString(strings.Join(labels, ""))
		addr, _ = netip.AddrFromSlice(raw)
	}
	if spelt, _ := dns.ReverseAddr(addr.String()); spelt != name {
		return netip.Addr{}
	}
	return addr
}

// nameAt returns the whole name of this host or a connected one, or "".
func (z *zone) nameAt(addr netip.Addr) string {
	var name string
	if z.self.IsOwn(addr) {
		name = z.selfName
	} else if peer := z.peerAt(addr); peer != nil {
		name = queryName(peer.Name)
	}
	if _, fits := dns.IsDomainName(name + z.suffix); !fits || name == "" || strings.HasSuffix(name, "."+z.suffix) {
		return name
	}
	return name + z.suffix
}
