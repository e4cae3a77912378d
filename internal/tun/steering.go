package tun

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"laneway/internal/packet"
)

const (
	// maxFragmented bounds the datagrams whose queue is remembered. The oldest
	// goes first, and an entry matters only until its last fragment has passed.
	maxFragmented = 8192
	// maxExtensions bounds the IPv6 extension headers that the program steps
	// over. Beyond that it hashes by addresses alone.
	maxExtensions = 16
)

// The registers that survive packet loads and calls. Whole packets never touch
// the stack, where each store costs a speculation barrier unless the loader has
// CAP_PERFMON.
const (
	rPacket   = asm.R6 // the kernel's packet loads read this one
	rOffset   = asm.R7 // of the next header
	rProto    = asm.R8
	rFragment = asm.R9 // 0 in a whole packet, else id<<2 with one of the bits below

	// Once the headers are parsed:
	rTurn  = rOffset
	rSum   = rProto
	rQueue = rOffset

	firstFragment = 1
	laterFragment = 2
)

// The fragment map's key and value, as offsets on the stack.
const (
	keyAt    = -40 // both addresses, padded with zeros
	keyIDAt  = -8
	keySize  = 40
	valueAt  = -44
	wordSize = 4
)

// Where the addresses lie in each IP header.
const (
	ipv4AddrsAt, ipv4AddrLen = 12, 4
	ipv6AddrsAt, ipv6AddrLen = 8, 16
)

// attachSteering makes the device choose each packet's queue as queueOf does.
// The device keeps the program and its map alive from then on.
func attachSteering(fd, queues int) error {
	fragments, err := ebpf.NewMap(&ebpf.MapSpec{
		Name: "laneway_frags", Type: ebpf.LRUHash, KeySize: keySize, ValueSize: wordSize, MaxEntries: maxFragmented,
	})
	if errors.Is(err, unix.EPERM) {
		return errors.New("loading the eBPF program needs CAP_BPF")
	} else if err != nil {
		return fmt.Errorf("create the eBPF map: %w", err)
	}
	defer func() { _ = fragments.Close() }()
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "laneway_steer", Type: ebpf.SocketFilter,
		Instructions: slices.Concat(parseIPv4(), parseIPv6(), hashFlow(queues), followFirstFragment(fragments.FD())),
	})
	if err != nil {
		return fmt.Errorf("load the eBPF program: %w", err)
	}
	defer func() { _ = program.Close() }()
	if err := unix.IoctlSetPointerInt(fd, unix.TUNSETSTEERINGEBPF, program.FD()); err != nil {
		return fmt.Errorf("attach the eBPF program: %w", err)
	}
	return nil
}

// load reads big-endian bytes at rOffset+offset into R0, and clobbers R1 to R5.
// Past the packet's end it stops the program, which then chooses queue 0.
func load(offset int32, size asm.Size) asm.Instruction {
	return asm.LoadInd(asm.R0, rOffset, offset, size)
}

// ifIPv6 jumps to label for an IPv6 packet, and leaves the first byte in R0.
func ifIPv6(label string) asm.Instructions {
	return asm.Instructions{asm.LoadAbs(0, asm.Byte), asm.JGE.Imm(asm.R0, 6<<4, label)}
}

func labelled(label string, code asm.Instructions) asm.Instructions {
	code[0] = code[0].WithSymbol(label)
	return code
}

// parseIPv4 and parseIPv6 set rOffset, rProto and rFragment as packet.Parse
// would, and go on to "transport".
func parseIPv4() asm.Instructions {
	const moreFragments, offsetMask = 0x2000, 0x1fff
	return slices.Concat(
		asm.Instructions{asm.Mov.Reg(rPacket, asm.R1), asm.Mov.Imm(rFragment, 0)},
		ifIPv6("ipv6"),
		asm.Instructions{
			asm.And.Imm(asm.R0, 0x0f),
			asm.LSh.Imm(asm.R0, 2),
			asm.Mov.Reg(rOffset, asm.R0),
			asm.LoadAbs(9, asm.Byte),
			asm.Mov.Reg(rProto, asm.R0),
			asm.LoadAbs(4, asm.Word), // id, flags and offset
			asm.Mov.Reg(asm.R1, asm.R0),
			asm.And.Imm(asm.R1, moreFragments|offsetMask),
			asm.JEq.Imm(asm.R1, 0, "transport"),

			// An IPv4 id is unique only within its protocol.
			asm.Mov.Reg(rFragment, asm.R0),
			asm.RSh.Imm(rFragment, 16),
			asm.LSh.Imm(rFragment, 8),
			asm.Or.Reg(rFragment, rProto),
			asm.LSh.Imm(rFragment, 2),
			asm.JSet.Imm(asm.R1, offsetMask, "later"),
			asm.Or.Imm(rFragment, firstFragment),
			asm.Ja.Label("transport"),
		})
}

func parseIPv6() asm.Instructions {
	code := asm.Instructions{
		asm.LoadAbs(6, asm.Byte).WithSymbol("ipv6"),
		asm.Mov.Reg(rProto, asm.R0),
		asm.Mov.Imm(rOffset, packet.IPv6HeaderLen),
	}
	for i := range maxExtensions {
		code = append(code, skipExtension(strconv.Itoa(i))...)
	}
	return append(code,
		asm.Ja.Label("transport"),
		load(0, asm.Byte).WithSymbol("later ipv6"),
		asm.Mov.Reg(rProto, asm.R0),
		asm.Or.Imm(rFragment, laterFragment).WithSymbol("later"),
	)
}

// skipExtension is one turn of a loop, unrolled for the verifier's sake.
func skipExtension(turn string) asm.Instructions {
	const hopByHop, routing, fragment, auth, destination = 0, 43, 44, 51, 60
	const moreFragments, offsetMask, minLen = 0x0001, 0xfff8, 8
	const rExtra = rProto // the header's length beyond minLen
	return asm.Instructions{
		asm.JEq.Imm(rProto, hopByHop, "options"+turn),
		asm.JEq.Imm(rProto, routing, "options"+turn),
		asm.JEq.Imm(rProto, destination, "options"+turn),
		asm.JEq.Imm(rProto, auth, "auth"+turn),
		asm.JNE.Imm(rProto, fragment, "transport"),

		load(2, asm.Half),
		asm.And.Imm(asm.R0, moreFragments|offsetMask),
		asm.JEq.Imm(asm.R0, 0, "next"+turn), // the datagram's only fragment
		asm.Mov.Reg(rProto, asm.R0),
		load(4, asm.Word),
		asm.LSh.Imm(asm.R0, 2),
		asm.Mov.Reg(rFragment, asm.R0),
		asm.JSet.Imm(rProto, offsetMask, "later ipv6"),
		asm.Or.Imm(rFragment, firstFragment),
		asm.Mov.Imm(asm.R0, 0),
		asm.Ja.Label("next" + turn),

		load(1, asm.Byte).WithSymbol("auth" + turn),
		asm.LSh.Imm(asm.R0, 2),
		asm.Ja.Label("next" + turn),

		load(1, asm.Byte).WithSymbol("options" + turn),
		asm.LSh.Imm(asm.R0, 3),

		asm.Mov.Reg(rExtra, asm.R0).WithSymbol("next" + turn),
		load(0, asm.Byte),
		asm.Add.Reg(rOffset, rExtra),
		asm.Add.Imm(rOffset, minLen),
		asm.Mov.Reg(rProto, asm.R0),
	}
}

// hashFlow is queueOf. It leaves the answer in rQueue.
func hashFlow(queues int) asm.Instructions {
	return slices.Concat(
		asm.Instructions{
			asm.JEq.Imm(rProto, packet.TCP, "ports").WithSymbol("transport"),
			asm.JEq.Imm(rProto, packet.UDP, "ports"),
			asm.Mov.Imm(rSum, 0),
			asm.Mov.Imm(rTurn, 0).WithSymbol("no ports"),
			asm.Ja.Label("addresses"),

			asm.JSet.Imm(rFragment, laterFragment, "no ports").WithSymbol("ports"),
			load(0, asm.Word),
			asm.Mov.Reg(rTurn, asm.R0),
			asm.RSh.Imm(rTurn, 16),
			asm.And.Imm(asm.R0, 0xffff),
			asm.JLE.Reg(asm.R0, rTurn, "sorted"),
			asm.Xor.Reg(asm.R0, rTurn),
			asm.Xor.Reg(rTurn, asm.R0),
			asm.Xor.Reg(asm.R0, rTurn),
			asm.Mul.Imm32(asm.R0, lowPortTurn).WithSymbol("sorted"),
			asm.Mul.Imm32(rTurn, signed(highPortTurn)),
			asm.Add.Reg32(rTurn, asm.R0),
		},
		labelled("addresses", ifIPv6("ipv6 addresses")),
		sumAddresses(ipv4AddrsAt, ipv4AddrLen),
		asm.Instructions{asm.Ja.Label("summed")},
		labelled("ipv6 addresses", sumAddresses(ipv6AddrsAt, ipv6AddrLen)),
		labelled("summed", mixRegister(rSum)),
		asm.Instructions{
			asm.Add.Reg32(rQueue, rSum),
			asm.Mul.Imm(rQueue, int32(queues)),
			asm.RSh.Imm(rQueue, 32),
		})
}

func sumAddresses(at, addrLen int) (code asm.Instructions) {
	for offset := 0; offset < 2*addrLen; offset += wordSize {
		code = append(code,
			asm.LoadAbs(int32(at+offset), asm.Word),
			asm.Add.Imm32(asm.R0, signed(wordSalt(offset%addrLen/wordSize))))
		code = append(code, mixRegister(asm.R0)...)
		code = append(code, asm.Add.Reg32(rSum, asm.R0))
	}
	return code
}

// mixRegister is mix. It clobbers R1.
func mixRegister(x asm.Register) asm.Instructions {
	fold := func(shift int32) asm.Instructions {
		return asm.Instructions{asm.Mov.Reg32(asm.R1, x), asm.RSh.Imm32(asm.R1, shift), asm.Xor.Reg32(x, asm.R1)}
	}
	return slices.Concat(
		fold(16), asm.Instructions{asm.Mul.Imm32(x, signed(mixFactor1))},
		fold(13), asm.Instructions{asm.Mul.Imm32(x, signed(mixFactor2))},
		fold(16))
}

func signed(x uint32) int32 { return int32(x) }

// followFirstFragment returns rQueue, except that a first fragment records it
// and a later one, having no ports, takes what was recorded.
func followFirstFragment(mapFD int) asm.Instructions {
	code := asm.Instructions{asm.JEq.Imm(rFragment, 0, "done"), asm.Mov.Imm(asm.R0, 0)}
	for at := int16(keyAt); at < keyIDAt; at += 8 {
		code = append(code, asm.StoreMem(asm.RFP, at, asm.R0, asm.DWord))
	}
	return slices.Concat(code, ifIPv6("ipv6 key"), asm.Instructions{
		asm.Mov.Imm(asm.R2, ipv4AddrsAt),
		asm.Mov.Imm(asm.R4, 2*ipv4AddrLen),
		asm.Ja.Label("key"),
		asm.Mov.Imm(asm.R2, ipv6AddrsAt).WithSymbol("ipv6 key"),
		asm.Mov.Imm(asm.R4, 2*ipv6AddrLen),
		asm.Mov.Reg(asm.R1, rPacket).WithSymbol("key"),
		asm.Mov.Reg(asm.R3, asm.RFP),
		asm.Add.Imm(asm.R3, keyAt),
		asm.FnSkbLoadBytes.Call(),
		asm.Mov.Reg(asm.R0, rFragment),
		asm.RSh.Imm(asm.R0, 2),
		asm.StoreMem(asm.RFP, keyIDAt, asm.R0, asm.DWord),

		asm.LoadMapPtr(asm.R1, mapFD),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, keyAt),
		asm.JSet.Imm(rFragment, laterFragment, "follow"),
		asm.StoreMem(asm.RFP, valueAt, rQueue, asm.Word),
		asm.Mov.Reg(asm.R3, asm.RFP),
		asm.Add.Imm(asm.R3, valueAt),
		asm.Mov.Imm(asm.R4, int32(ebpf.UpdateAny)),
		asm.FnMapUpdateElem.Call(),
		asm.Ja.Label("done"),

		asm.FnMapLookupElem.Call().WithSymbol("follow"),
		asm.JEq.Imm(asm.R0, 0, "done"),
		asm.LoadMem(rQueue, asm.R0, 0, asm.Word),

		asm.Mov.Reg(asm.R0, rQueue).WithSymbol("done"),
		asm.Return(),
	})
}
