package dns

import (
	"container/list"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

const (
	// ttl is short, since a name goes when its host is revoked.
	ttl = 60
	// maxTXTString is the most that one string of a TXT record holds.
	maxTXTString = 255
)

// zone holds the records. It stays empty until setSelf says that this host is a lighthouse.
type zone struct {
	mu       sync.RWMutex
	self     *pki.Identity
	selfName string
	suffix   string // canonical, or empty
	// The caller's tunnels bound the records that are not in departed.
	names     claims[string]
	addrs     claims[netip.Addr]
	shared    map[string]struct{} // the names that have several records
	parents   map[string]int      // how many records have a name below each
	departed  list.List           // of *record, first to expire in front
	overflows bound.Counts
	changes   uint64
	// learnsUntil is when every running host should have connected.
	learnsUntil mono.Time
}

func (z *zone) setSelf(id *pki.Identity, suffix string) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		z.names, z.addrs, z.parents = claims[string]{}, claims[netip.Addr]{}, map[string]int{}
		z.shared = map[string]struct{}{}
	} else if z.self.Trust().BlocklistDigest != id.Trust().BlocklistDigest {
		z.endBlocked(id, mono.Now())
	}
	z.countUnderParents(z.selfName, -1)
	z.self, z.selfName, z.suffix = id, queryName(id.Name()), queryName(suffix)
	z.countUnderParents(z.selfName, 1)
}

// queryName spells a certificate's name as package dns spells a query for it, with
// odd bytes escaped. It is empty for a name that DNS cannot carry.
func queryName(certName string) string {
	var packed [256]byte
	n, err := dns.PackDomainName(dns.Fqdn(escape(certName)), packed[:], 0, nil, false)
	if err != nil || certName == "" {
		return ""
	}
	name, _, err := dns.UnpackDomainName(packed[:n], 0)
	if err != nil {
		return ""
	}
	return dns.CanonicalName(name)
}

// escape keeps package dns from reading a backslash in s as the start of an escape.
func escape(s string) string { return strings.ReplaceAll(s, `\`, `\\`) }

func (z *zone) answer(query *dns.Msg, client netip.Addr) *dns.Msg {
	reply := new(dns.Msg)
	if query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 {
		return reply.SetRcode(query, dns.RcodeNotImplemented)
	}
	reply.SetReply(query)
	reply.Authoritative = true // or resolvers take an empty answer for a referral, and wait for their next server
	q := query.Question[0]
	header := dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: dns.ClassINET, Ttl: ttl}

	z.mu.RLock()
	defer z.mu.RUnlock()
	name := dns.CanonicalName(q.Name)
	addrs, owner := z.resolve(name), ""
	if client.IsLoopback() || z.self.InOverlay(client) { // or a stranger could list the hosts
		owner = z.nameAt(parseReverse(name))
	}
	switch q.Qtype {
	case dns.TypePTR:
		if owner != "" {
			reply.Answer = []dns.RR{&dns.PTR{Hdr: header, Ptr: owner}}
		}
	case dns.TypeA:
		if i := slices.IndexFunc(addrs, netip.Addr.Is4); i >= 0 {
			reply.Answer = []dns.RR{&dns.A{Hdr: header, A: addrs[i].AsSlice()}}
		}
	case dns.TypeAAAA:
		if i := slices.IndexFunc(addrs, netip.Addr.Is6); i >= 0 {
			reply.Answer = []dns.RR{&dns.AAAA{Hdr: header, AAAA: addrs[i].AsSlice()}}
		}
	case dns.TypeTXT:
		// Certificates list groups and networks, so only this machine may read them.
		if !client.IsLoopback() && !z.self.IsOwn(client) {
			return reply
		}
		if text := z.certText(q.Name); text != nil {
			reply.Answer = []dns.RR{&dns.TXT{Hdr: header, Txt: text}}
		}
	}
	// Resolvers take NXDOMAIN to cover every type, so a known name never gets it.
	if reply.Answer == nil && addrs == nil && owner == "" {
		reply.Rcode = z.codeForNoHost(name)
	}
	return reply
}

// codeForNoHost says NXDOMAIN only where that is sure, since a resolver then asks no other server, and for no name below.
func (z *zone) codeForNoHost(name string) int {
	bare := z.withoutSuffix(name)
	switch {
	case z.parents[name]+z.parents[bare] > 0 || strings.HasSuffix("."+z.suffix, "."+name):
		return dns.RcodeSuccess
	case mono.Now() < z.learnsUntil && !z.hasMet(name) && !z.hasMet(bare):
		return dns.RcodeServerFailure
	}
	return dns.RcodeNameError
}

// hasMet reports whether a holder of a name has connected since the lighthouse started.
func (z *zone) hasMet(name string) bool {
	return slices.ContainsFunc(z.names[name], func(r *record) bool { return !r.recalled })
}

func (z *zone) withoutSuffix(name string) string {
	if bare, cut := strings.CutSuffix(name, "."+z.suffix); cut {
		return bare + "."
	}
	return name
}

// resolve takes a canonical name, with or without the suffix.
func (z *zone) resolve(name string) []netip.Addr {
	if addrs := z.addrsOf(name); addrs != nil {
		return addrs
	}
	return z.addrsOf(z.withoutSuffix(name))
}

// certText returns the JSON of the certificate for the address that name spells,
// as the strings of a TXT record, or nil.
func (z *zone) certText(name string) []string {
	addr, err := netip.ParseAddr(strings.TrimSuffix(name, "."))
	if err != nil {
		return nil
	}
	var c cert.Certificate
	switch peer := z.peerAt(addr); {
	case z.self.IsOwn(addr):
		c = z.self.Initiating().Cert
	case peer != nil:
		c = peer.Cert
	default:
		return nil
	}
	json, err := c.MarshalJSON()
	if err != nil {
		return nil
	}
	var text []string
	for part := range slices.Chunk(json, maxTXTString) {
		text = append(text, escape(string(part)))
	}
	return text
}
