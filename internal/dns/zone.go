package dns

import (
	"container/list"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

const (
	// ttl is short, since a name goes when its host is revoked.
	ttl = 60
	// The name of a host that has left resolves for nameLifetime, and maxDeparted such names are kept.
	nameLifetime = 7 * 24 * time.Hour
	maxDeparted  = 1 << 17
	// maxTXTString is the most that one string of a TXT record holds.
	maxTXTString = 255
)

// zone holds the records. It stays empty until setSelf says that this host is a lighthouse.
type zone struct {
	mu       sync.RWMutex
	self     *pki.Identity
	selfName string
	suffix   string // canonical, or empty
	// The caller's tunnels bound connected, and the names that are not in departed.
	connected map[netip.Addr]*pki.Peer
	names     map[string]*record
	departed  list.List // of *record, first to expire in front
	overflows bound.Counts
}

type record struct {
	name  string
	addrs []netip.Addr
	// fingerprint and notAfter, in Unix seconds, are its certificate's. An earlier release hands over neither.
	fingerprint string
	notAfter    int64
	// expires and place are set once the peer has left.
	expires mono.Time
	place   *list.Element
}

func (r *record) isOf(peer *pki.Peer) bool {
	return r != nil && slices.Index(r.addrs, peer.Addrs[0]) == 0
}

// lapsed is true once a host has left and its certificate has expired, as another may then be given its address.
func (r *record) lapsed() bool {
	return r.place != nil && r.notAfter != 0 && time.Now().Unix() > r.notAfter
}

func (z *zone) setSelf(id *pki.Identity, suffix string) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		z.names, z.connected = map[string]*record{}, map[netip.Addr]*pki.Peer{}
	}
	if z.self != nil && z.self.Trust().BlocklistDigest != id.Trust().BlocklistDigest {
		z.dropBlocked(id)
	}
	z.self, z.selfName, z.suffix = id, queryName(id.Name()), queryName(suffix)
}

func (z *zone) dropBlocked(id *pki.Identity) {
	for name, r := range z.names {
		if id.Blocks(r.fingerprint) {
			delete(z.names, name)
			if r.place != nil {
				z.departed.Remove(r.place)
			}
		}
	}
}

func (z *zone) up(peer *pki.Peer, now mono.Time) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		return
	}
	z.disconnect(peer, now)
	for _, addr := range peer.Addrs {
		if old := z.connected[addr]; old != nil && old.Addrs[0] == addr {
			z.depart(old, now)
		}
		z.connected[addr] = peer
	}
	name := queryName(peer.Name)
	if name == "" {
		return
	}
	r, addrs := z.names[name], peer.Addrs
	if r != nil && r.place != nil {
		z.departed.Remove(r.place)
	}
	// Version 1 cannot hold the IPv6 addresses of the host's other certificate.
	if r.isOf(peer) && peer.Cert.Version() == cert.Version1 {
		addrs = r.addrs
	}
	z.names[name] = &record{name: name, addrs: addrs, fingerprint: peer.Fingerprint, notAfter: peer.Cert.NotAfter().Unix()}
}

func (z *zone) down(peer *pki.Peer, now mono.Time) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.disconnect(peer, now)
}

// disconnect removes whichever certificate of peer's was recorded last, which may
// have other addresses than peer's present one.
func (z *zone) disconnect(peer *pki.Peer, now mono.Time) {
	old := z.connected[peer.Addrs[0]]
	if old == nil {
		return
	}
	for _, addr := range old.Addrs {
		if z.connected[addr] == old {
			delete(z.connected, addr)
		}
	}
	z.depart(old, now)
}

// depart starts the lifetime of peer's name, unless another host has taken it.
func (z *zone) depart(peer *pki.Peer, now mono.Time) {
	if r := z.names[queryName(peer.Name)]; r.isOf(peer) && r.place == nil {
		z.expireAt(r, now.Add(nameLifetime))
	}
}

// expireAt takes times in rising order.
func (z *zone) expireAt(r *record, at mono.Time) {
	if z.overflows.Full(bound.DNSNames, z.departed.Len(), maxDeparted) {
		z.dropOldest()
	}
	r.expires, r.place = at, z.departed.PushBack(r)
}

func (z *zone) sweep(now mono.Time) {
	z.mu.Lock()
	defer z.mu.Unlock()
	for z.departed.Len() > 0 && z.departed.Front().Value.(*record).expires <= now {
		z.dropOldest()
	}
}

func (z *zone) dropOldest() { delete(z.names, z.departed.Remove(z.departed.Front()).(*record).name) }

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
	if reply.Answer == nil && addrs == nil && owner == "" && name != z.suffix {
		reply.Rcode = dns.RcodeNameError
	}
	return reply
}

// resolve takes a canonical name, with or without the suffix.
func (z *zone) resolve(name string) []netip.Addr {
	addrs := z.addrsOf(name)
	if bare, cut := strings.CutSuffix(name, "."+z.suffix); addrs == nil && cut {
		return z.addrsOf(bare + ".")
	}
	return addrs
}

func (z *zone) addrsOf(name string) []netip.Addr {
	if name == z.selfName {
		return z.self.Addrs()
	}
	if r := z.names[name]; r != nil && !r.lapsed() {
		// An address may have been kept from an earlier certificate, and be another host's by now.
		return slices.DeleteFunc(slices.Clone(r.addrs), func(a netip.Addr) bool {
			return a != r.addrs[0] && z.connected[a] != nil && !r.isOf(z.connected[a])
		})
	}
	return nil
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
