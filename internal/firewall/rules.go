package firewall

import (
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"laneway/internal/config"
	"laneway/internal/packet"
)

// conn is a flow as rules see it, the same for both of its directions.
type conn struct {
	local, remote         netip.Addr
	localPort, remotePort uint16       // 0 for ICMP and later fragments
	proto                 config.Proto // ICMPv6 counts as ICMP
	fragment              bool         // a later fragment that "port: fragment" covers
}

func newConn(dir Direction, info *packet.Info) conn {
	c := conn{
		local: info.DstAddr(), localPort: info.FilterDstPort,
		remote: info.SrcAddr(), remotePort: info.FilterSrcPort,
		proto: config.Proto(info.Proto), fragment: info.LaterFragment,
	}
	if dir == Outbound {
		c.local, c.remote = c.remote, c.local
		c.localPort, c.remotePort = c.remotePort, c.localPort
	}
	// Only "port: any" covers ICMP, even its fragments.
	if info.Proto == packet.ICMP || info.Proto == packet.ICMPv6 {
		c.proto, c.localPort, c.remotePort, c.fragment = config.ProtoICMP, 0, 0, false
	}
	return c
}

// ruleSet is the rules of one direction, as a tree with a level for each thing that a rule may ask: the CA, the peer,
// the local address and the service. A search follows only the branches that fit, so its cost does not grow with the rules.
type ruleSet map[issuer]*remotes

// issuer has one field set, or none for any CA.
type issuer struct{ name, sha string }

// remotes branches by the peer. A rule that names a host, groups and a network is under each, as any of them will do.
type remotes struct {
	hosts    map[string]*locals
	groups   groupTrie
	networks networks[locals]
}

// groupTrie holds a rule at the end of the path that its sorted groups spell. Those for any peer are at the root.
type groupTrie struct {
	locals
	next map[string]*groupTrie
}

// locals branches by the local address.
type locals struct {
	any      services
	networks networks[services]
}

func (s *ruleSet) add(r config.Rule, defaultLocal []netip.Prefix) {
	var local []netip.Prefix // empty means any
	switch {
	case r.LocalCIDR.IsValid():
		local = []netip.Prefix{r.LocalCIDR}
	case !r.AnyLocal:
		local = defaultLocal
	}
	issuers := []issuer{{r.CAName, r.CASha}}
	if r.CAName != "" && r.CASha != "" {
		issuers = []issuer{{name: r.CAName}, {sha: r.CASha}}
	}
	for _, ca := range issuers {
		for _, l := range branch(s, ca).branches(&r) {
			if len(local) == 0 {
				l.any.add(&r)
			}
			for _, network := range local {
				l.networks.branch(network).add(&r)
			}
		}
	}
}

func (m *remotes) branches(r *config.Rule) (found []*locals) {
	if r.Host != "" {
		found = append(found, branch(&m.hosts, r.Host))
	}
	if r.CIDR.IsValid() {
		found = append(found, m.networks.branch(r.CIDR))
	}
	if len(r.Groups) > 0 || found == nil {
		node := &m.groups
		for _, group := range sortedSet(r.Groups) {
			node = branch(&node.next, group)
		}
		found = append(found, &node.locals)
	}
	return found
}

// match reports whether any rule covers c, opened towards port.
func (s ruleSet) match(c *conn, port uint16, peer *Peer, caName string) bool {
	q := query{c.local, c.proto, uint32(port)}
	if c.fragment {
		q.port = fragmentPort
	}
	for _, ca := range [...]issuer{{}, {name: caName}, {sha: peer.caSha}} {
		m := s[ca]
		if m != nil && (m.groups.match(q, peer.groups) || m.hosts[peer.name].match(q) || m.networks.match(c.remote, q, (*locals).match)) {
			return true
		}
	}
	return false
}

// query is what is left to match below the peer.
type query struct {
	local netip.Addr
	proto config.Proto
	port  uint32
}

// match visits the paths that are made of the peer's groups, which are sorted.
func (t *groupTrie) match(q query, groups []string) bool {
	if t.locals.match(q) {
		return true
	}
	for i, group := range groups {
		if next := t.next[group]; next != nil && next.match(q, groups[i+1:]) {
			return true
		}
	}
	return false
}

func (l *locals) match(q query) bool {
	return l != nil && (l.any.match(q) || l.networks.match(q.local, q, (*services).match))
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// branch returns the value of a key, which it adds if need be.
func branch[M ~map[K]*V, K comparable, V any](m *M, key K) *V {
	if *m == nil {
		*m = M{}
	}
	if (*m)[key] == nil {
		(*m)[key] = new(V)
	}
	return (*m)[key]
}

// networks branches by address.
type networks[V any] struct{ table *bart.Table[*V] }

func (n *networks[V]) branch(network netip.Prefix) *V {
	if n.table == nil {
		n.table = new(bart.Table[*V])
	}
	v, ok := n.table.Get(network.Masked())
	if !ok {
		v = new(V)
		n.table.Insert(network, v)
	}
	return v
}

// match tries the branch of each network that holds addr.
func (n networks[V]) match(addr netip.Addr, q query, match func(*V, query) bool) bool {
	for bits := addr.BitLen(); n.table != nil && bits >= 0; {
		network, v, ok := n.table.LookupPrefixLPM(netip.PrefixFrom(addr, bits))
		if !ok || match(v, q) {
			return ok
		}
		bits = network.Bits() - 1
	}
	return false
}
