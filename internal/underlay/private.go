package underlay

import "net/netip"

// shared is the range of carriers' NATs (RFC 6598), which pod networks use too.
var shared = netip.MustParsePrefix("100.64.0.0/10")

// Private reports whether an address needs a NAT to reach the Internet.
func Private(a netip.Addr) bool { return a.IsPrivate() || shared.Contains(a) }
