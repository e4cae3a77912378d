package dns

import (
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

const (
	ttl = 3600
	// maxNames bounds the names, which outlive their tunnels. The first one
	// recorded makes way.
	maxNames = 1 << 17
	// maxTXTString is the most that one string of a TXT record holds.
	maxTXTString = 255
)

// zone holds the records. It stays empty until setSelf says that this host is a lighthouse.
type zone struct {
	mu        sync.RWMutex
	self      *pki.Identity
	selfName  string
	names     map[string][]netip.Addr
	nameOrder []string
	connected map[netip.Addr]*pki.Peer // bounded by the caller's limit on tunnels
}

func (z *zone) setSelf(id *pki.Identity) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		z.names, z.connected = map[string][]netip.Addr{}, map[netip.Addr]*pki.Peer{}
	}
	z.self, z.selfName = id, queryName(id.Name())
}

func (z *zone) up(peer *pki.Peer) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		return
	}
	z.disconnect(peer)
	for _, addr := range peer.Addrs {
		z.connected[addr] = peer
	}
	name := queryName(peer.Name)
	if name == "" {
		return
	}
	if z.names[name] == nil {
		if len(z.nameOrder) == maxNames {
			delete(z.names, z.nameOrder[0])
			z.nameOrder = z.nameOrder[1:]
		}
		z.nameOrder = append(z.nameOrder, name)
	}
	z.names[name] = peer.Addrs
}

func (z *zone) down(peer *pki.Peer) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.disconnect(peer)
}

// disconnect removes whichever certificate of peer's was recorded last, which may
// have other addresses than peer's present one.
func (z *zone) disconnect(peer *pki.Peer) {
	old := z.connected[peer.Addrs[0]]
	if old == nil {
		return
	}
	for _, addr := range old.Addrs {
		if z.connected[addr] == old {
			delete(z.connected, addr)
		}
	}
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
	q := query.Question[0]
	header := dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: dns.ClassINET, Ttl: ttl}

	z.mu.RLock()
	defer z.mu.RUnlock()
	addrs := z.addrsOf(dns.CanonicalName(q.Name))
	switch q.Qtype {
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
		if client.IsLoopback() || z.self.IsOwn(client) {
			if text := z.certText(q.Name); text != nil {
				reply.Answer = []dns.RR{&dns.TXT{Hdr: header, Txt: text}}
			}
		}
	}
	// Resolvers take NXDOMAIN to cover every type, so a known name never gets it.
	if reply.Answer == nil && addrs == nil {
		reply.Rcode = dns.RcodeNameError
	}
	return reply
}

func (z *zone) addrsOf(name string) []netip.Addr {
	if name == z.selfName {
		return z.self.Addrs()
	}
	return z.names[name]
}

// certText returns the JSON of the certificate for the address that name spells,
// as the strings of a TXT record, or nil.
func (z *zone) certText(name string) []string {
	addr, err := netip.ParseAddr(strings.TrimSuffix(name, "."))
	if err != nil {
		return nil
	}
	var c cert.Certificate
	switch peer := z.connected[addr]; {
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
