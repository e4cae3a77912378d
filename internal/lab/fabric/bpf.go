package fabric

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
)

// The programs are assembled here so that building the lab needs no C compiler.

// Offsets in the kernel's struct __sk_buff.
const (
	skbQueueMapping = 12
	skbIngressIndex = 36
	skbIndex        = 40
	skbHash         = 68
	skbWireLen      = 160
	skbSegments     = 164
)

const (
	actionPass = 0 // TC_ACT_OK
	actionDrop = 2 // TC_ACT_SHOT
)

func ins(list ...asm.Instruction) asm.Instructions { return list }

func join(parts ...asm.Instructions) asm.Instructions { return slices.Concat(parts...) }

func label(name string, code asm.Instructions) asm.Instructions {
	code[0] = code[0].WithSymbol(name)
	return code
}

func verdict(name string, action int32) asm.Instructions {
	return label(name, ins(asm.Mov.Imm(asm.R0, action), asm.Return()))
}

func stackPointer(to asm.Register, offset int32) asm.Instructions {
	return ins(asm.Mov.Reg(to, asm.RFP), asm.Add.Imm(to, offset))
}

// lookup points R0 at the value for the key on the stack, or jumps to missing.
func lookup(m *ebpf.Map, key int32, missing string) asm.Instructions {
	return join(stackPointer(asm.R2, key),
		ins(asm.LoadMapPtr(asm.R1, m.FD()), asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, missing)))
}

// update stores a key and value from the stack.
func update(m *ebpf.Map, key, value int32) asm.Instructions {
	return join(stackPointer(asm.R2, key), stackPointer(asm.R3, value),
		ins(asm.LoadMapPtr(asm.R1, m.FD()), asm.Mov.Imm(asm.R4, 0), asm.FnMapUpdateElem.Call()))
}

func loadProgram(name string, code asm.Instructions) (*ebpf.Program, error) {
	p, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS, Instructions: code, License: "MIT"})
	if err != nil {
		return nil, fmt.Errorf("load eBPF program %s: %w", name, err)
	}
	return p, nil
}

// attach runs p on a device's ingress or egress for as long as the device lives.
func attach(d netns.Device, hook uint32, p *ebpf.Program) error {
	return d.Do(func(link netlink.Link) error {
		index := link.Attrs().Index
		qdisc := netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}
		filter := netlink.FilterAttrs{LinkIndex: index, Parent: hook, Handle: 1, Protocol: unix.ETH_P_ALL, Priority: 1}
		return cmp.Or(
			netlink.QdiscReplace(&netlink.GenericQdisc{QdiscAttrs: qdisc, QdiscType: "clsact"}),
			netlink.FilterAdd(&netlink.BpfFilter{FilterAttrs: filter, Fd: p.FD(), Name: "lanelab", DirectAction: true}),
		)
	})
}
