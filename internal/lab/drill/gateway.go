package drill

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

const (
	forwarding = "/proc/sys/net/ipv4/ip_forward"
	// Offsets in the IPv4 and UDP headers.
	sourceAddr, destAddr = 12, 16
	checksum             = 10
	destPort             = 2
)

// insideNet holds the hosts' private addresses. It is set aside for benchmarks.
var insideNet = netip.MustParsePrefix("198.18.0.0/24")

// gateway puts namespaces behind this machine's one address. Each has a block of
// its UDP ports, translated one to one, so to its peers it has no NAT.
type gateway struct {
	lab *lab.Lab
	// maker is the lab's host at whose side the namespaces are first wired.
	maker   *lab.Host
	addr    netip.Addr
	machine *os.File // this process's namespace
	table   *nftables.Table
	links   int
	chains  atomic.Int32
	wasOn   []byte
}

type rule []expr.Any

func newGateway(addr netip.Addr) (_ *gateway, err error) {
	g := &gateway{addr: addr, table: &nftables.Table{Name: "lanelab_drill", Family: nftables.TableFamilyIPv4}}
	defer func() {
		if err != nil {
			err = errors.Join(err, g.close())
		}
	}()
	if g.lab, err = lab.New(lab.Options{Hosts: 1, Paths: 1}); err != nil {
		return nil, err
	}
	g.maker = g.lab.Hosts[0]
	if g.machine, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return nil, err
	}
	if g.wasOn, err = os.ReadFile(forwarding); err != nil {
		return nil, err
	}
	// A drill that was killed outright has left its table.
	return g, cmp.Or(g.deleteTable(), os.WriteFile(forwarding, []byte("1"), 0))
}

func (g *gateway) deleteTable() error {
	var c nftables.Conn
	c.DelTable(c.AddTable(g.table))
	return c.Flush()
}

// close ends the namespaces and their processes, and leaves the machine as it was.
func (g *gateway) close() (err error) {
	if g.lab != nil {
		err = g.lab.Close()
	}
	if g.machine != nil {
		err = errors.Join(err, g.machine.Close())
	}
	if g.wasOn != nil {
		err = errors.Join(err, g.deleteTable(), os.WriteFile(forwarding, g.wasOn, 0))
	}
	return err
}

// add makes a namespace that owns the block of ports from first.
func (g *gateway) add(first uint16) (*lab.LANHost, error) {
	h, err := g.maker.AddLANHostIn(insideNet, g.maker.LAN6())
	if err != nil {
		return nil, err
	}
	g.links++
	if err := g.takeLink(fmt.Sprint("lan", g.links), fmt.Sprint("lanelab", g.links), h.Addr); err != nil {
		return nil, fmt.Errorf("wire a namespace to this machine: %w", err)
	}
	port := func(n uint16) []byte { return binary.BigEndian.AppendUint16(nil, n) }
	in := slices.Concat(isUDP(), headerIs(destAddr, g.addr), rule{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: destPort, Len: 2},
		&expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: port(first), ToData: port(first + poolPorts)},
	}, rewrite(destAddr, h.Addr))
	out := slices.Concat(headerIs(sourceAddr, h.Addr), rewrite(sourceAddr, g.addr))
	return h, cmp.Or(
		g.addRules(&nftables.Chain{Name: "in", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw}, slices.Concat(in, untracked())),
		g.addRules(&nftables.Chain{Name: "inside", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw}, slices.Concat(headerIs(sourceAddr, h.Addr), untracked())),
		g.addRules(&nftables.Chain{Name: "out", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource}, out),
	)
}

// takeLink moves the maker's end of a wire to this machine, and routes addr along it.
func (g *gateway) takeLink(name, newName string, addr netip.Addr) error {
	if err := g.maker.Do(func() error {
		link, err := netlink.LinkByName(name)
		if err != nil {
			return err
		}
		return cmp.Or(netlink.LinkSetDown(link), netlink.LinkSetName(link, newName), netlink.LinkSetNsFd(link, int(g.machine.Fd())))
	}); err != nil {
		return err
	}
	link, err := netlink.LinkByName(newName)
	if err != nil {
		return err
	}
	// Both ends of one of the lab's wires have the same MAC address.
	at := link.Attrs()
	return cmp.Or(
		netlink.LinkSetUp(link),
		netlink.NeighSet(&netlink.Neigh{LinkIndex: at.Index, IP: addr.AsSlice(), HardwareAddr: at.HardwareAddr, State: netlink.NUD_PERMANENT}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: at.Index, Scope: netlink.SCOPE_LINK, Dst: &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(32, 32)}}),
	)
}

// drop discards what this machine's hosts send, if it matches a rule, until heal.
func (g *gateway) drop(rules []rule) (heal func() error, err error) {
	chain := &nftables.Chain{
		Name: fmt.Sprint("fault", g.chains.Add(1)), Type: nftables.ChainTypeFilter,
		// After fragments are joined, and before any address is translated.
		Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityMangle,
	}
	fromInside := rule{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceAddr, Len: 3},
		&expr.Cmp{Register: 1, Data: insideNet.Addr().AsSlice()[:3]},
	}
	var drops []rule
	for _, r := range rules {
		drops = append(drops, slices.Concat(fromInside, r, rule{&expr.Verdict{Kind: expr.VerdictDrop}}))
	}
	return func() error {
		var c nftables.Conn
		c.FlushChain(chain)
		c.DelChain(chain)
		return c.Flush()
	}, g.addRules(chain, drops...)
}

func (g *gateway) addRules(chain *nftables.Chain, rules ...rule) error {
	var c nftables.Conn
	chain.Table = c.AddTable(g.table)
	c.AddChain(chain)
	for _, r := range rules {
		c.AddRule(&nftables.Rule{Table: g.table, Chain: chain, Exprs: r})
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("set nftables chain %s: %w", chain.Name, err)
	}
	return nil
}

// onPath matches the UDP whose destination and ports hash to one path.
func onPath(path, seed uint32) rule {
	return slices.Concat(isUDP(), rule{
		&expr.Payload{DestRegister: unix.NFT_REG32_00, Base: expr.PayloadBaseNetworkHeader, Offset: destAddr, Len: 4},
		&expr.Payload{DestRegister: unix.NFT_REG32_01, Base: expr.PayloadBaseTransportHeader, Len: 4},
		&expr.Hash{SourceRegister: unix.NFT_REG32_00, DestRegister: 1, Length: 8, Modulus: paths, Seed: seed | 1, Type: expr.HashTypeJenkins},
		&expr.Cmp{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, path)},
	})
}

func toAny(addrs []netip.Addr) []rule {
	rules := make([]rule, len(addrs))
	for i, addr := range addrs {
		rules[i] = headerIs(destAddr, addr)
	}
	return rules
}

func isUDP() rule {
	return rule{&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}}}
}

func headerIs(offset uint32, addr netip.Addr) rule {
	return rule{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4},
		&expr.Cmp{Register: 1, Data: addr.AsSlice()},
	}
}

// rewrite changes an address, and keeps no state. The kernel's own NAT also changes ports when two ends' first datagrams cross,
// and a host then seems to be at a port that belongs to another.
func rewrite(offset uint32, to netip.Addr) rule {
	return rule{&expr.Immediate{Register: 1, Data: to.AsSlice()}, &expr.Payload{
		OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4,
		CsumType: expr.CsumTypeInet, CsumOffset: checksum, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
	}}
}

// untracked keeps a packet out of conntrack. It still asks for its state, as that makes the kernel join fragments, of which only the first has ports.
func untracked() rule {
	return rule{&expr.Notrack{}, &expr.Ct{Key: expr.CtKeySTATE, Register: 1}}
}
