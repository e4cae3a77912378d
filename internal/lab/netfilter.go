package lab

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
	"laneway/internal/nldump"
)

// NAT is a kind of address translation. All kinds cover IPv4 and IPv6, and admit
// only packets from an address and port that the host has sent to.
type NAT int

// The kinds of NAT.
const (
	NoNAT          NAT = iota
	PortPreserving     // the public port is the host's own
	RandomPorts        // a random public port for each destination
	PortBlock          // the same from a block of 64, as a cloud gateway gives a host
)

// Firewall filters what arrives on a host's links. It drops silently.
type Firewall struct {
	Open []uint16 // UDP ports that anyone may reach
	// Stateful also admits answers to what the host sent. Without it, only Open passes.
	Stateful bool
}

// SetFirewall replaces the host's firewall.
func (h *Host) SetFirewall(f Firewall) error {
	var rules [][]expr.Any
	if f.Stateful {
		rules = append(rules, []expr.Any{
			&expr.Ct{Register: 1, Key: expr.CtKeySTATE},
			&expr.Bitwise{
				SourceRegister: 1, DestRegister: 1, Len: 4, Xor: make([]byte, 4),
				Mask: binary.NativeEndian.AppendUint32(nil, expr.CtStateBitESTABLISHED|expr.CtStateBitRELATED),
			},
			&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: make([]byte, 4)},
			&expr.Verdict{Kind: expr.VerdictAccept},
		})
	}
	for _, port := range f.Open {
		rules = append(rules, append(metaIs(expr.MetaKeyL4PROTO, []byte{unix.IPPROTO_UDP}),
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
			&expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)},
			&expr.Verdict{Kind: expr.VerdictAccept},
		))
	}
	for _, k := range h.Links {
		rules = append(rules, dropFrom(k.Name))
	}
	return setChain(h.ns, inputChain(), rules...)
}

// RemoveFirewall lets everything in again.
func (h *Host) RemoveFirewall() error { return setChain(h.ns, inputChain()) }

func (h *Host) hideBehindNAT() error {
	box, err := h.lab.newMachine()
	if err != nil {
		return err
	}
	h.edge = netns.Device{NS: box.ns, Name: "outside"}
	var timeouts []string
	if seconds := int(h.options.NATTimeout.Seconds()); seconds > 0 {
		timeouts = []string{fmt.Sprint("net.netfilter.nf_conntrack_udp_timeout=", seconds), fmt.Sprint("net.netfilter.nf_conntrack_udp_timeout_stream=", seconds)}
	}
	return cmp.Or(
		box.ns.Sysctl(timeouts...),
		h.hangOnNAT(),
		// A stray packet that reached the box itself would be remembered, and
		// would take the public port that the host's own punch is about to need.
		setChain(box.ns, inputChain(), dropFrom("outside")),
		h.masquerade(h.options.NAT),
	)
}

func (h *Host) hangOnNAT() error {
	inside, eth0 := netns.Device{NS: h.edge.NS, Name: fmt.Sprint("inside", h.Index)}, netns.Device{NS: h.ns, Name: "eth0"}
	return h.hang(inside, eth0, h.numbered(netip.MustParseAddr("192.168.0.0")), h.numbered(netip.MustParseAddr("fd92::")))
}

func (h *Host) masquerade(kind NAT) error {
	chain := &nftables.Chain{Name: "nat", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource}
	masq := []expr.Any{&expr.Masq{FullyRandom: kind == RandomPorts}}
	if kind == PortBlock {
		const first, last = 20000, 20063
		masq = []expr.Any{
			&expr.Immediate{Register: 1, Data: binary.BigEndian.AppendUint16(nil, first)},
			&expr.Immediate{Register: 2, Data: binary.BigEndian.AppendUint16(nil, last)},
			&expr.Masq{FullyRandom: true, ToPorts: true, RegProtoMin: 1, RegProtoMax: 2},
		}
	}
	return setChain(h.edge.NS, chain, append(metaIs(expr.MetaKeyOIFNAME, []byte("outside\x00")), masq...))
}

// ChangeMappings makes the host's NAT forget its mappings and hand out random
// ports from now on, so that every flow comes from a new public port.
func (h *Host) ChangeMappings() error {
	if h.options.NAT == NoNAT {
		return errors.New(h.Name + " is not behind a NAT")
	}
	return cmp.Or(h.masquerade(RandomPorts), h.ForgetFlows())
}

// BlockUDP has the host's NAT drop all of it, silently.
func (h *Host) BlockUDP() error {
	if h.options.NAT == NoNAT {
		return errors.New(h.Name + " is not behind a NAT")
	}
	chain := inputChain()
	chain.Name, chain.Hooknum = "forward", nftables.ChainHookForward
	return setChain(h.edge.NS, chain, append(metaIs(expr.MetaKeyL4PROTO, []byte{unix.IPPROTO_UDP}), &expr.Verdict{Kind: expr.VerdictDrop}))
}

// ForgetFlows empties the state of the host's NAT or, if it has none, its firewall.
func (h *Host) ForgetFlows() error {
	return h.edge.NS.Do(func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) })
}

// NATSessions counts the UDP sessions in the host's NAT, by their destination.
func (h *Host) NATSessions() (map[netip.AddrPort]int, error) {
	sessions := map[netip.AddrPort]int{}
	return sessions, h.edge.NS.Do(func() error {
		flows, err := nldump.Whole(func() ([]*netlink.ConntrackFlow, error) {
			return netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_UNSPEC)
		})
		for _, f := range flows {
			if to, _ := netip.AddrFromSlice(f.Forward.DstIP); f.Forward.Protocol == unix.IPPROTO_UDP {
				sessions[netip.AddrPortFrom(to.Unmap(), f.Forward.DstPort)]++
			}
		}
		return err
	})
}

// ThrottleFlows does as some carriers do. UDP flows that have carried some bytes are policed, together, as they reach the host.
// It must come before those flows begin.
func (h *Host) ThrottleFlows(after uint64, rate Rate) error {
	chain := inputChain()
	chain.Name = "throttle"
	return cmp.Or(h.Sysctl("net.netfilter.nf_conntrack_acct=1"), setChain(h.ns, chain, append(metaIs(expr.MetaKeyL4PROTO, []byte{unix.IPPROTO_UDP}),
		&expr.Ct{Register: 1, Key: expr.CtKeyBYTES},
		&expr.Byteorder{SourceRegister: 1, DestRegister: 1, Op: expr.ByteorderHton, Len: 8, Size: 8},
		&expr.Cmp{Op: expr.CmpOpGt, Register: 1, Data: binary.BigEndian.AppendUint64(nil, after)},
		&expr.Limit{Type: expr.LimitTypePktBytes, Over: true, Rate: uint64(rate / 8), Unit: expr.LimitTimeSecond},
		&expr.Verdict{Kind: expr.VerdictDrop},
	)))
}

func inputChain() *nftables.Chain {
	return &nftables.Chain{Name: "input", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter}
}

func metaIs(key expr.MetaKey, value []byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Register: 1, Data: value}}
}

func dropFrom(device string) []expr.Any {
	return slices.Concat(metaIs(expr.MetaKeyIIFNAME, []byte(device+"\x00")), []expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}})
}

// setChain replaces a chain's rules in one step.
func setChain(ns *netns.NS, chain *nftables.Chain, rules ...[]expr.Any) error {
	return ns.Do(func() error {
		var c nftables.Conn
		chain.Table = c.AddTable(&nftables.Table{Name: "lab", Family: nftables.TableFamilyINet})
		c.FlushChain(c.AddChain(chain))
		for _, rule := range rules {
			c.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: rule})
		}
		if err := c.Flush(); err != nil {
			return fmt.Errorf("set nftables chain %s: %w", chain.Name, err)
		}
		return nil
	})
}
