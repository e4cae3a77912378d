package udp

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// egressFilter is an nftables table that drops our datagrams on some links.
//
// The kernel announces a change of routes only after it has made it, so nothing but the kernel can keep every datagram off a link.
// The table belongs to the netlink socket that made it (Linux 5.12). It goes however the process ends, and 'nft flush ruleset' passes it by.
type egressFilter struct {
	owner *nftables.Conn // nil while there is no table
	rules []nameRule
}

// nameRule is a shell pattern in a form that nftables can compare.
type nameRule struct {
	// start is compared with that of a link's name. One that ends in a NUL matches only a whole name.
	start string
	// except has the links that begin so, and yet do not fit the pattern.
	except []string
}

// Forbid has the kernel drop what these ports send by any link whose name fits a shell pattern, in place of the last call's.
// links are the names of those that exist now. A newer one that may fit carries nothing until the next call names it.
// It is for one thread at a time. After an error the last call still holds.
func (p *Ports) Forbid(patterns, links []string) error {
	next := egressFilter{rules: nameRules(patterns, links)}
	if reflect.DeepEqual(next.rules, p.filter.rules) {
		return nil
	}
	if len(next.rules) > 0 {
		if err := next.install(p.host, p.numbers); err != nil {
			next.close()
			return fmt.Errorf("add an nftables table (needs Linux 5.12 and CAP_NET_ADMIN): %w", err)
		}
	}
	p.filter.close()
	p.filter = next
	return nil
}

// nameRules covers links that have yet to appear. The kernel compares only whole names and prefixes, so any other
// pattern forbids all that begin as it does, but for those that are known not to fit.
func nameRules(patterns, links []string) (rules []nameRule) {
	for _, pattern := range patterns {
		rule := nameRule{start: pattern + "\x00"}
		if wild := strings.IndexAny(pattern, `*?[\`); wild >= 0 {
			rule.start = pattern[:wild]
		}
		if len(strings.TrimSuffix(rule.start, "\x00")) >= unix.IFNAMSIZ { // no link has such a name
			continue
		}
		for _, link := range links {
			if fits, _ := path.Match(pattern, link); !fits && strings.HasPrefix(link, rule.start) { // the configuration has checked it
				rule.except = append(rule.except, link)
			}
		}
		rules = append(rules, rule)
	}
	return rules
}

// match returns what picks out the rule's links, and adds any set that this needs to a table.
func (r nameRule) match(conn *nftables.Conn, table *nftables.Table) (match []expr.Any, err error) {
	if r.start != "" {
		match = metaIs(expr.MetaKeyOIFNAME, []byte(r.start))
	}
	if r.except == nil {
		return match, nil
	}
	others := &nftables.Set{Table: table, Anonymous: true, Constant: true, KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}
	var elements []nftables.SetElement
	for _, link := range r.except {
		var name [unix.IFNAMSIZ]byte
		copy(name[:], link)
		elements = append(elements, nftables.SetElement{Key: name[:]})
	}
	if err := conn.AddSet(others, elements); err != nil {
		return nil, err
	}
	return append(match,
		&expr.Meta{Key: expr.MetaKeyOIFNAME, Register: 1},
		&expr.Lookup{SourceRegister: 1, SetName: others.Name, SetID: others.ID, Invert: true}), nil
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
	for _, rule := range f.rules {
		links, err := rule.match(f.owner, table)
		if err != nil {
			return err
		}
		f.owner.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: slices.Concat(
			links,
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
