package udp

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// egressFilter is an nftables table that drops our datagrams on some links.
//
// The kernel announces a change of routes only after it has made it, so nothing but the kernel can keep every datagram off a link.
// The table belongs to the netlink socket that made it (Linux 5.12). It goes however the process ends, and 'nft flush ruleset' passes it by.
type egressFilter struct {
	owner *nftables.Conn // nil while there is no table
	// names are compared with the start of a link's. One that ends in a NUL matches only a whole name.
	names []string
}

// Forbid has the kernel drop what these ports send by any link whose name fits a shell pattern, in place of the last call's.
// links are the names of those that exist now. It is for one thread at a time. After an error the last call still holds.
func (p *Ports) Forbid(patterns, links []string) error {
	next := egressFilter{names: kernelNames(patterns, links)}
	if slices.Equal(next.names, p.filter.names) {
		return nil
	}
	if len(next.names) > 0 {
		if err := next.install(p.host, p.numbers); err != nil {
			next.close()
			return fmt.Errorf("add an nftables table (needs Linux 5.12 and CAP_NET_ADMIN): %w", err)
		}
	}
	p.filter.close()
	p.filter = next
	return nil
}

// kernelNames turns patterns into what nftables can compare. Whole names and prefixes cover links that have yet to appear.
func kernelNames(patterns, links []string) (names []string) {
	for _, pattern := range patterns {
		switch stem, isPrefix := strings.CutSuffix(pattern, "*"); {
		case stem == "" || strings.ContainsAny(stem, `*?[\`):
			for _, link := range links {
				if fits, _ := path.Match(pattern, link); fits { // the configuration has checked it
					names = append(names, link+"\x00")
				}
			}
		case len(stem) >= unix.IFNAMSIZ: // no link has such a name
		case isPrefix:
			names = append(names, stem)
		default:
			names = append(names, stem+"\x00")
		}
	}
	return names
}

func (f *egressFilter) install(host netip.Addr, ports []uint16) (err error) {
	if f.owner, err = nftables.New(nftables.AsLasting()); err != nil {
		return err
	}
	// The socket's number tells the table from the one that it replaces, and from another daemon's.
	// nft reads the name back without its last space. Otherwise a saved ruleset would add to our table, and be refused whole.
	id, err := f.owner.GetPortID()
	if err != nil {
		return err
	}
	table := f.owner.CreateTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: fmt.Sprintf("laneway-%d ", id), Flags: nftables.TableFlagOwner})
	// Here a mark has already changed the route, and source NAT has yet to change the port.
	chain := f.owner.AddChain(&nftables.Chain{
		Table: table, Name: "never", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRaw,
	})
	ours := &nftables.Set{Table: table, Name: "ports", KeyType: nftables.TypeInetService}
	var elements []nftables.SetElement
	for _, port := range ports {
		elements = append(elements, nftables.SetElement{Key: binary.BigEndian.AppendUint16(nil, port)})
	}
	if err := f.owner.AddSet(ours, elements); err != nil {
		return err
	}
	for _, name := range f.names {
		f.owner.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: slices.Concat(
			metaIs(expr.MetaKeyOIFNAME, []byte(name)),
			metaIs(expr.MetaKeySKUID, binary.NativeEndian.AppendUint32(nil, uint32(os.Geteuid()))), // which no forwarded datagram has
			sentFrom(host),
			metaIs(expr.MetaKeyL4PROTO, []byte{unix.IPPROTO_UDP}),
			[]expr.Any{
				&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Len: 2}, // the source port
				&expr.Lookup{SourceRegister: 1, SetName: ours.Name, SetID: ours.ID},
				&expr.Counter{},
				&expr.Verdict{Kind: expr.VerdictDrop},
			},
		)})
	}
	return f.owner.Flush()
}

// sentFrom matches the source addresses of a socket that is bound to host. On any other, its port may be another program's.
func sentFrom(host netip.Addr) []expr.Any {
	if host == netip.IPv6Unspecified() { // which is dual stack
		return nil
	}
	family, sourceOffset := byte(unix.NFPROTO_IPV6), uint32(8)
	if host.Is4() {
		family, sourceOffset = unix.NFPROTO_IPV4, 12
	}
	match := metaIs(expr.MetaKeyNFPROTO, []byte{family})
	if host.IsUnspecified() {
		return match
	}
	return append(match,
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceOffset, Len: uint32(host.BitLen() / 8)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: host.AsSlice()})
}

func metaIs(key expr.MetaKey, value []byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value}}
}

func (f *egressFilter) close() {
	if f.owner != nil {
		_ = f.owner.CloseLasting() // the descriptor goes whatever the outcome
	}
}
