package fabric

import (
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"laneway/internal/wire"
)

// A slot is one direction of one path: 2×path, plus 1 in reverse. The router's
// interface indexes say what a device is, so a packet's ingress index tells
// steerProgram which stages it has passed.
const (
	lineBase   = 1000 // + slot
	shaperBase = 2000 // + slot
	portBase   = 3000 // + MaxLinks×host + link
)

// rule is what the kernel knows of a slot.
type rule struct {
	Blackhole uint32
	Shaper    uint32 // interface indexes to redirect to, or 0
	Line      uint32
	_         uint32
	Cost      uint64 // the policer's, or 0
	Burst     uint64 // how many nanoseconds ahead of its rate it lets traffic run
}

const (
	// A cost is nanoseconds a byte, in fixed point with this many bits of fraction.
	costShift    = 16
	policerBurst = 5 * time.Millisecond
)

// police sets the policer, with a bucket that holds at least one super-packet.
func (r *rule) police(rate Rate) {
	r.Cost = uint64(8e9 * (1 << costShift) / rate)
	r.Burst = max(uint64(policerBurst), superPacket*r.Cost>>costShift)
}

// tables are the maps that the programs share with Go.
type tables struct {
	rules     *ebpf.Map // slot: rule
	counters  *ebpf.Map // slot: Counters, per CPU
	pathDue   *ebpf.Map // slot: when its policer's bucket will be full again
	cuts      *ebpf.Map // source host: a byte for each destination, set if cut
	deadPorts *ebpf.Map // port: a byte, set if it passes nothing
	routes    *ebpf.Map // 0: how often they have changed
	fragments *ebpf.Map // datagram: its ports
}

// steerProgram runs as a packet leaves by a port. The router has forwarded it by
// then, which releases the sender's socket buffer as a real wire would. A packet
// redirected to a shaper or a line is forwarded again, and comes back here.
func steerProgram(t *tables, paths int, sites Sites) asm.Instructions {
	const (
		slot, key, arrival = -4, -8, -16

		skb, from, rules, counters = asm.R6, asm.R7, asm.R8, asm.R9
		due                        = from // once the source has been checked
	)
	var (
		r rule
		c Counters
	)
	count := func(field uintptr) asm.Instructions { // adds R1
		return ins(
			asm.LoadMem(asm.R2, counters, int16(field), asm.DWord), asm.Add.Reg(asm.R2, asm.R1),
			asm.StoreMem(counters, int16(field), asm.R2, asm.DWord),
		)
	}
	dropIfDead := func(port int16) asm.Instructions { // the field of the skb that has its index
		return join(
			ins(asm.LoadMem(asm.R1, skb, port, asm.Word), asm.Sub.Imm(asm.R1, portBase), asm.StoreMem(asm.RFP, key, asm.R1, asm.Word)),
			lookup(t.deadPorts, key, "drop"), ins(asm.LoadMem(asm.R0, asm.R0, 0, asm.Byte), asm.JNE.Imm(asm.R0, 0, "drop")),
		)
	}
	return join(
		ins(
			asm.Mov.Reg(skb, asm.R1), asm.LoadMem(from, skb, skbIngressIndex, asm.Word),
			asm.JLT.Imm(from, lineBase, "pass"), // the router's own ICMP
			asm.Mov.Reg(asm.R0, from), asm.Mod.Imm(asm.R0, lineBase), asm.JLT.Imm(from, portBase, "slot"),
			asm.StoreImm(asm.RFP, key, 0, asm.Word),
		),
		lookup(t.routes, key, "drop"),
		ins(
			asm.LoadMem(asm.R1, asm.R0, 0, asm.Word), asm.LoadMem(asm.R0, skb, skbHash, asm.Word), asm.JEq.Imm(asm.R1, 0, "path"),
			asm.LSh.Imm(asm.R1, 32), asm.Or.Reg(asm.R0, asm.R1), asm.LoadImm(asm.R2, multiplier, asm.DWord), asm.Mul.Reg(asm.R0, asm.R2),
			asm.Mov.Reg(asm.R1, asm.R0), asm.RSh.Imm(asm.R1, 32), asm.Xor.Reg(asm.R0, asm.R1), asm.Mul.Reg(asm.R0, asm.R2), asm.RSh.Imm(asm.R0, 32),
			asm.Mod.Imm(asm.R0, int32(paths)).WithSymbol("path"),
		),
		sites.addTrunk(skb, from, paths),
		ins(
			asm.LSh.Imm(asm.R0, 1), asm.LoadMem(asm.R1, skb, skbIndex, asm.Word), asm.JLE.Reg(from, asm.R1, "slot"), asm.Add.Imm(asm.R0, 1),
			asm.StoreMem(asm.RFP, slot, asm.R0, asm.Word).WithSymbol("slot"),
		),
		lookup(t.rules, slot, "drop"), ins(asm.Mov.Reg(rules, asm.R0)),
		lookup(t.counters, slot, "drop"), ins(asm.Mov.Reg(counters, asm.R0)),
		ins(asm.JLT.Imm(from, shaperBase, "deliver"), asm.JLT.Imm(from, portBase, "line")),
		dropIfDead(skbIngressIndex), dropIfDead(skbIndex),

		ins(asm.LoadMem(asm.R1, skb, skbSegments, asm.Word), asm.JNE.Imm(asm.R1, 0, "count"), asm.Mov.Imm(asm.R1, 1)),
		label("count", count(unsafe.Offsetof(c.Packets))),
		ins(asm.LoadMem(asm.R1, skb, skbWireLen, asm.Word)), count(unsafe.Offsetof(c.Bytes)),
		unlessControl(skb, "counted"), ins(asm.LoadMem(asm.R1, skb, skbWireLen, asm.Word)), count(unsafe.Offsetof(c.Control)),
		ins(asm.LoadMem(asm.R0, rules, int16(unsafe.Offsetof(r.Blackhole)), asm.Word).WithSymbol("counted"), asm.JNE.Imm(asm.R0, 0, "drop")),

		ins(asm.Sub.Imm(from, portBase), asm.Div.Imm(from, MaxLinks), asm.StoreMem(asm.RFP, key, from, asm.Word)),
		lookup(t.cuts, key, "drop"),
		ins(
			asm.LoadMem(asm.R1, skb, skbIndex, asm.Word), asm.Sub.Imm(asm.R1, portBase), asm.Div.Imm(asm.R1, MaxLinks), asm.And.Imm(asm.R1, MaxPorts-1),
			asm.Add.Reg(asm.R0, asm.R1), asm.LoadMem(asm.R0, asm.R0, 0, asm.Byte), asm.JNE.Imm(asm.R0, 0, "drop"),
		),

		// The policer charges the packet to its due time. Only catching up with the
		// clock can race, and then the bucket is full anyway.
		ins(asm.LoadMem(asm.R0, rules, int16(unsafe.Offsetof(r.Cost)), asm.DWord), asm.JEq.Imm(asm.R0, 0, "shaper")),
		lookup(t.pathDue, slot, "drop"),
		ins(
			asm.Mov.Reg(due, asm.R0), asm.FnKtimeGetNs.Call(), asm.LoadMem(asm.R1, due, 0, asm.DWord),
			asm.JGE.Reg(asm.R1, asm.R0, "charge"), asm.StoreMem(due, 0, asm.R0, asm.DWord), asm.Mov.Reg(asm.R1, asm.R0),
			asm.Sub.Reg(asm.R1, asm.R0).WithSymbol("charge"),
			asm.LoadMem(asm.R2, skb, skbWireLen, asm.Word), asm.LoadMem(asm.R3, rules, int16(unsafe.Offsetof(r.Cost)), asm.DWord),
			asm.Mul.Reg(asm.R2, asm.R3), asm.RSh.Imm(asm.R2, costShift), asm.Add.Reg(asm.R1, asm.R2),
			asm.LoadMem(asm.R3, rules, int16(unsafe.Offsetof(r.Burst)), asm.DWord), asm.JGT.Reg(asm.R1, asm.R3, "drop"),
			asm.StoreXAdd(due, asm.R2, asm.DWord),
		),

		label("shaper", ins(asm.LoadMem(asm.R1, rules, int16(unsafe.Offsetof(r.Shaper)), asm.Word), asm.JNE.Imm(asm.R1, 0, "redirect"))),
		label("line", ins(asm.LoadMem(asm.R1, rules, int16(unsafe.Offsetof(r.Line)), asm.Word), asm.JEq.Imm(asm.R1, 0, "deliver"))),
		// The line learns when the packet came, however late it reads it.
		ins(asm.FnKtimeGetNs.Call(), asm.HostTo(asm.LE, asm.R0, asm.DWord), asm.StoreMem(asm.RFP, arrival, asm.R0, asm.DWord)),
		stackPointer(asm.R3, arrival),
		ins(
			asm.Mov.Reg(asm.R1, skb), asm.Mov.Imm(asm.R2, arrivalOffset), asm.Mov.Imm(asm.R4, arrivalLen), asm.Mov.Imm(asm.R5, 0),
			asm.FnSkbStoreBytes.Call(), asm.LoadMem(asm.R1, rules, int16(unsafe.Offsetof(r.Line)), asm.Word),
		),
		label("redirect", ins(asm.Mov.Imm(asm.R2, 0), asm.FnRedirect.Call(), asm.Return())),
		label("deliver", ins(asm.LoadMem(asm.R1, skb, skbWireLen, asm.Word))), count(unsafe.Offsetof(c.Delivered)),
		verdict("pass", actionPass),
		verdict("drop", actionDrop),
	)
}

// unlessControl jumps away unless the packet is whole UDP with a Nebula header that is not for data.
func unlessControl(skb asm.Register, otherwise string) asm.Instructions {
	const (
		ip             = -72 // on the stack
		start4, start6 = 20 + 8, 40 + 8
		version        = 1 << 4
	)
	load := func(offset int16) asm.Instruction { return asm.LoadMem(asm.R0, asm.RFP, ip+offset, asm.Byte) }
	return join(stackPointer(asm.R3, ip), ins(
		asm.Mov.Reg(asm.R1, skb), asm.Mov.Imm(asm.R2, frameOverhead-vnetLen), asm.Mov.Imm(asm.R4, start6+1),
		asm.FnSkbLoadBytes.Call(), asm.JNE.Imm(asm.R0, 0, otherwise),
		load(0), asm.JGE.Imm(asm.R0, 6<<4, "control6"),
		load(9), asm.JNE.Imm(asm.R0, unix.IPPROTO_UDP, otherwise),
		load(7), asm.JNE.Imm(asm.R0, 0, otherwise), // a later fragment
		load(start4), asm.Ja.Label("type"),
		load(6).WithSymbol("control6"), asm.JNE.Imm(asm.R0, unix.IPPROTO_UDP, otherwise), load(start6),
		asm.Xor.Imm(asm.R0, version).WithSymbol("type"), asm.JGE.Imm(asm.R0, version, otherwise),
		asm.JEq.Imm(asm.R0, int32(wire.TypeData), otherwise), asm.JEq.Imm(asm.R0, int32(wire.TypeLaneData), otherwise),
	))
}
