package fabric

import "github.com/cilium/ebpf/asm"

// Sites divides the hosts, in their order, among sites of one size. Each pair of sites has a trunk, and so has each
// site with itself. The fabric's paths are numbered trunk by trunk.
type Sites struct {
	Count int
	Hosts int // in each
}

func (s Sites) trunks() int { return Trunk(0, s.Count) }

// Trunk returns the number of the trunk between two sites.
func Trunk(a, b int) int {
	low, high := min(a, b), max(a, b)
	return high*(high+1)/2 + low
}

// addTrunk is Trunk's twin. To the path in R0 it adds those of the trunks before the packet's, which came by port from.
func (s Sites) addTrunk(skb, from asm.Register, paths int) asm.Instructions {
	const high, low, sum = asm.R1, asm.R2, asm.R3
	site := func(port asm.Register) asm.Instructions {
		return ins(asm.Sub.Imm(port, portBase), asm.Div.Imm(port, int32(MaxLinks*s.Hosts)))
	}
	return join(
		ins(asm.LoadMem(high, skb, skbIndex, asm.Word), asm.Mov.Reg(low, from)), site(high), site(low),
		ins(
			asm.JGE.Reg(high, low, "trunk"), asm.Mov.Reg(sum, high), asm.Mov.Reg(high, low), asm.Mov.Reg(low, sum),
			asm.Mov.Reg(sum, high).WithSymbol("trunk"), asm.Add.Imm(sum, 1), asm.Mul.Reg(sum, high), asm.RSh.Imm(sum, 1),
			asm.Add.Reg(sum, low), asm.Mul.Imm(sum, int32(paths)), asm.Add.Reg(asm.R0, sum),
		),
	)
}
