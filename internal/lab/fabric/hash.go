package fabric

import (
	"encoding/binary"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// The hash covers a key of source address (16 bytes), destination address (16),
// ports (4) and protocol (4). IPv4 addresses fill the start of their fields.
const (
	keySize    = 40
	multiplier = 0x2545f4914f6cdd1d
)

// flowHash is the twin of stampProgram.
func flowHash(seed uint64, protocol uint8, src, dst netip.AddrPort) uint32 {
	var key [keySize]byte
	copy(key[0:], src.Addr().Unmap().AsSlice())
	copy(key[16:], dst.Addr().Unmap().AsSlice())
	binary.BigEndian.PutUint16(key[32:], src.Port())
	binary.BigEndian.PutUint16(key[34:], dst.Port())
	key[36] = protocol
	h := seed
	for i := 0; i < keySize; i += 4 {
		h = (h ^ uint64(binary.NativeEndian.Uint32(key[i:]))) * multiplier
		h ^= h >> 32
	}
	return uint32(h * multiplier >> 32)
}

// reroute is the twin of the start of steerProgram. It mixes in how often the routes have changed.
func reroute(hash, changes uint32) uint32 {
	if changes == 0 {
		return hash
	}
	h := (uint64(hash) | uint64(changes)<<32) * multiplier
	return uint32((h ^ h>>32) * multiplier >> 32)
}

// stampProgram writes a packet's 5-tuple hash into its skb, where both RPS and
// the choice of path read it. Later fragments carry no ports, so the first
// leaves them in the fragments map, and a datagram stays with its flow.
func stampProgram(seed uint64, fragments *ebpf.Map) asm.Instructions {
	const (
		key      = -keySize
		ports    = key + 32
		protocol = key + 36
		scratch  = key - 8
		id       = scratch - 8
		ip       = 14 // the Ethernet header's length

		skb, transport, fragment = asm.R6, asm.R7, asm.R8 // fragment: offset<<1 | more
	)
	// load copies n bytes from the packet offset in R2 to the stack.
	load := func(to, n int32) asm.Instructions {
		return join(stackPointer(asm.R3, to), asm.Instructions{
			asm.Mov.Reg(asm.R1, skb), asm.Mov.Imm(asm.R4, n), asm.FnSkbLoadBytes.Call(), asm.JNE.Imm(asm.R0, 0, "pass"),
		})
	}
	loadAt := func(from, to, n int32) asm.Instructions { return join(ins(asm.Mov.Imm(asm.R2, from)), load(to, n)) }
	read16 := func(to asm.Register, from int32) asm.Instructions {
		return join(loadAt(from, scratch, 2), ins(asm.LoadMem(to, asm.RFP, scratch, asm.Half), asm.HostTo(asm.BE, to, asm.Half)))
	}

	p := ins(asm.Mov.Reg(skb, asm.R1), asm.Mov.Imm(asm.R0, 0), asm.Mov.Imm(fragment, 0))
	for at := int16(id); at < 0; at += 8 {
		p = append(p, asm.StoreMem(asm.RFP, at, asm.R0, asm.DWord))
	}
	p = join(p,
		read16(asm.R0, 12),
		ins(asm.JEq.Imm(asm.R0, unix.ETH_P_IPV6, "ipv6"), asm.JNE.Imm(asm.R0, unix.ETH_P_IP, "pass")),

		loadAt(ip+12, key, 4), loadAt(ip+16, key+16, 4), loadAt(ip+9, protocol, 1), loadAt(ip+4, id, 2),
		read16(transport, ip),
		ins(asm.RSh.Imm(transport, 6), asm.And.Imm(transport, 0x3c), asm.Add.Imm(transport, ip)),
		read16(fragment, ip+6),
		ins(
			asm.Mov.Reg(asm.R0, fragment), asm.RSh.Imm(asm.R0, 13), asm.And.Imm(asm.R0, 1),
			asm.And.Imm(fragment, 0x1fff), asm.LSh.Imm(fragment, 1), asm.Or.Reg(fragment, asm.R0),
			asm.Ja.Label("ports"),
		),

		label("ipv6", loadAt(ip+8, key, 32)), loadAt(ip+6, protocol, 1),
		ins(
			asm.Mov.Imm(transport, ip+40),
			asm.LoadMem(asm.R0, asm.RFP, protocol, asm.Byte), asm.JNE.Imm(asm.R0, unix.IPPROTO_FRAGMENT, "ports"),
			asm.Mov.Imm(transport, ip+48),
		),
		loadAt(ip+40, protocol, 1), loadAt(ip+44, id, 4), read16(fragment, ip+42),

		label("ports", ins(
			asm.LoadMem(asm.R0, asm.RFP, protocol, asm.Byte),
			asm.JEq.Imm(asm.R0, unix.IPPROTO_UDP, "ported"), asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "hash"),
		)),
		label("ported", ins(asm.JEq.Imm(fragment, 0, "whole"))),
		// A datagram is named by the key with its ID in place of the ports.
		ins(
			asm.LoadMem(asm.R0, asm.RFP, id, asm.Word), asm.StoreMem(asm.RFP, ports, asm.R0, asm.Word),
			asm.JEq.Imm(fragment, 1, "first"),
		),
		lookup(fragments, key, "hash"),
		ins(asm.LoadMem(asm.R0, asm.R0, 0, asm.Word), asm.StoreMem(asm.RFP, ports, asm.R0, asm.Word), asm.Ja.Label("hash")),
		label("first", ins(asm.Mov.Reg(asm.R2, transport))), load(scratch, 4),
		update(fragments, key, scratch),
		label("whole", ins(asm.Mov.Reg(asm.R2, transport))), load(ports, 4),

		label("hash", ins(asm.LoadImm(asm.R2, int64(seed), asm.DWord), asm.LoadImm(asm.R3, multiplier, asm.DWord))),
	)
	for at := int16(key); at < 0; at += 4 {
		p = append(p,
			asm.LoadMem(asm.R0, asm.RFP, at, asm.Word), asm.Xor.Reg(asm.R2, asm.R0), asm.Mul.Reg(asm.R2, asm.R3),
			asm.Mov.Reg(asm.R0, asm.R2), asm.RSh.Imm(asm.R0, 32), asm.Xor.Reg(asm.R2, asm.R0),
		)
	}
	return join(p,
		ins(asm.Mul.Reg(asm.R2, asm.R3), asm.RSh.Imm(asm.R2, 32), asm.Mov.Reg(asm.R1, skb), asm.FnSetHash.Call()),
		// Forget the queue that the packet came by, so that the hash picks the next.
		ins(asm.Mov.Imm(asm.R0, 0), asm.StoreMem(skb, skbQueueMapping, asm.R0, asm.Word)),
		verdict("pass", actionPass),
	)
}
