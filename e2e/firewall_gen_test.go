package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"

	"laneway/internal/config"
	"laneway/internal/lab"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// fwGenerator makes rules and packets from small sets of values, so that they
// often meet.
type fwGenerator struct {
	*rand.Rand
	caShas []string
	pairs  []fwPair
	strays []fwPair // pairs that no peer would send, so outbound only
	serial uint32
}

// fwPair is a pair of addresses, and the peer that carries packets between them.
type fwPair struct {
	peer          int
	local, remote netip.Addr
}

// fwFlow can make packets in either direction.
type fwFlow struct {
	fwPair
	proto                 uint8
	localPort, remotePort uint16
}

func fwPick[T any](g *fwGenerator, values ...T) T { return values[g.IntN(len(values))] }

func (g *fwGenerator) settings(generation int) lab.Settings {
	rules := func() (list []map[string]any) {
		for range fwPick(g, 1, 2, 4, 8, 16) {
			list = append(list, g.rule())
		}
		return list
	}
	return lab.Settings{
		"firewall.inbound": rules(), "firewall.inbound_action": fwPick(g, "drop", "reject"),
		"firewall.outbound": rules(), "firewall.outbound_action": fwPick(g, "drop", "reject"),
		"firewall.default_local_cidr_any": fwPick(g, false, false, true),
		// Nebula reloads only a section that has changed.
		"firewall.conntrack.tcp_timeout": fmt.Sprintf("%dh", generation+1),
	}
}

// rule returns one that Laneway takes: it refuses some that Nebula reads as wider than they look.
func (g *fwGenerator) rule() map[string]any {
	for {
		r := g.anyRule()
		text, _ := json.Marshal(r)
		if _, err := config.Parse("rule", fmt.Appendf(nil, "pki: {ca: a, cert: b, key: c}\nfirewall: {inbound: [%s]}", text)); err == nil {
			return r
		} else if !fwTooWide.MatchString(err.Error()) {
			panic(err)
		}
	}
}

var fwTooWide = regexp.MustCompile(`admits every peer|admits all ICMP|means every port`)

func (g *fwGenerator) anyRule() map[string]any {
	r := map[string]any{"proto": fwPick(g, "any", "any", "tcp", "udp", "icmp")}
	if r["proto"] != "icmp" || g.IntN(2) == 0 {
		r[fwPick(g, "port", "port", "port", "code")] = fwPick[any](g, "any", "any", 0, "fragment", 80, "81", "80-81", "81 - 443", "0-80", "0-65535", "443-65535")
	}
	pair := fwPick(g, g.pairs...)
	around := func(a netip.Addr) string { return netip.PrefixFrom(a, a.BitLen()-fwPick(g, 0, 8)).String() }
	for range fwPick(g, 1, 1, 2, 3) {
		switch g.IntN(7) {
		case 0:
			r["host"] = fwPick(g, "any", "web", "db", "Web")
		case 1:
			delete(r, "groups")
			r["group"] = fwPick[any](g, "any", "prod", "web", "admin", []string{"db"})
		case 2:
			delete(r, "group")
			r["groups"] = fwPick(g, []string{"prod", "web"}, []string{"web", "db"}, []string{"prod"}, []string{"admin", "any"})
		case 3:
			r["cidr"] = fwPick(g, "any", "0.0.0.0/0", "::/0", around(pair.remote), around(pair.remote))
		case 4:
			r["local_cidr"] = fwPick(g, "any", "any", "0.0.0.0/0", "::/0", around(pair.local), around(pair.local))
		case 5:
			r["ca_name"] = fwPick(g, "first", "second", "third")
		case 6:
			r["ca_sha"] = fwPick(g, g.caShas...)
		}
	}
	return r
}

func (g *fwGenerator) flow(pairs []fwPair) fwFlow {
	const gre, sctp, mobility = 47, 132, 135
	port := func() uint16 { return fwPick[uint16](g, 0, 79, 80, 80, 81, 443, 444, 65535) }
	f := fwFlow{fwPair: fwPick(g, pairs...), localPort: port(), remotePort: port()}
	f.proto = fwPick[uint8](g, packet.TCP, packet.TCP, packet.TCP, packet.UDP, packet.UDP, packet.ICMP, packet.ICMPv6, gre, sctp, mobility)
	return f
}

// packet returns a packet of f, which may be fragmented, padded with options or
// extension headers, or cut short.
func (g *fwGenerator) packet(f fwFlow, inbound bool) []byte {
	b := g.plainPacket(f, inbound)
	v6 := f.local.Is6()
	if g.IntN(5) == 0 {
		b = fwPick(g, packettest.Fragments(b, g.serial, 24)...)
	}
	switch {
	case g.IntN(5) != 0:
	case v6:
		for range fwPick(g, 1, 1, 2, 10) {
			b = packettest.WithExtension(b, fwPick[uint8](g, 0, 43, 51, 60, 60, 132, 135), fwPick(g, 8, 24))
		}
		if g.IntN(5) == 0 {
			b = packettest.WithExtension(b, 60, 2048)
		}
	default:
		b = packettest.WithOptions(b, fwPick(g, 4, 40))
	}
	if info := new(packet.Info); g.IntN(12) == 0 && packet.Parse(b, info) == nil {
		b = packettest.Finish(b[:min(len(b), info.L4+fwPick(g, 0, 3, 4, 5, 6, 8, 19))])
	}
	return b
}

func (g *fwGenerator) plainPacket(f fwFlow, inbound bool) []byte {
	src, dst := netip.AddrPortFrom(f.local, f.localPort), netip.AddrPortFrom(f.remote, f.remotePort)
	if inbound {
		src, dst = dst, src
	}
	g.serial++
	data := binary.BigEndian.AppendUint32(make([]byte, fwPick(g, 28, 29, 28, 1100)), g.serial)
	switch {
	case f.proto == packet.TCP:
		flags := fwPick[uint8](g, packet.SYN, packet.ACK, packet.SYN|packet.ACK, packet.FIN, packet.RST, 0)
		return packettest.TCP(src, dst, packettest.Segment{
			Seq: g.Uint32(), Ack: g.Uint32(), Flags: flags, Options: make([]byte, fwPick(g, 0, 12)), Payload: data,
		})
	case f.proto == packet.UDP:
		return packettest.UDP(src, dst, data)
	case f.proto == packet.ICMP && f.local.Is4():
		return packettest.ICMP(src.Addr(), dst.Addr(), fwPick[uint8](g, 0, 0, 8, 8, 3, 4, 5, 11, 12, 13), f.localPort, 1, data)
	case f.proto == packet.ICMPv6 && f.local.Is6():
		return packettest.ICMP(src.Addr(), dst.Addr(), fwPick[uint8](g, 128, 128, 129, 129, 1, 4, 100, 135), f.localPort, 1, data)
	}
	// Other protocols, and ICMP of the wrong family, start with what looks like ports.
	udp := packettest.UDP(src, dst, data)
	return packettest.IP(src.Addr(), dst.Addr(), f.proto, udp[len(udp)-len(data)-packet.UDPHeaderLen:])
}
