package dns

import (
	"bytes"
	"container/list"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

// The name of a host that has left resolves for nameLifetime, and maxDeparted such names are kept.
const (
	nameLifetime = 7 * 24 * time.Hour
	maxDeparted  = 1 << 17
)

// record is one host's claim to a name and to some addresses. Others may claim the same.
type record struct {
	name  string       // empty if DNS cannot carry it
	addrs []netip.Addr // nil once the claim has ended
	// These are its certificate's, with the times in Unix seconds.
	fingerprint         string
	notBefore, notAfter int64
	// recalled says that the host has not connected since the lighthouse started, so it may have another certificate by now.
	recalled bool
	presence presence
	// certPEM is nil only for a host that 0.2.0 has handed over.
	certPEM []byte
	// peer is set while the host is connected, and the rest once it has left.
	peer    *pki.Peer
	expires mono.Time
	place   *list.Element
}

func (r *record) connected() bool { return r.peer != nil }

// outranks prefers the host that is likelier to be running, and then the newer certificate.
func (r *record) outranks(other *record) bool {
	if r.presence != other.presence {
		return r.presence > other.presence
	}
	return r.notBefore > other.notBefore
}

// trustedBy reports whether the host may keep its tunnel, or could make another.
func (r *record) trustedBy(id *pki.Identity) bool {
	switch {
	case id.Blocks(r.fingerprint):
		return false
	case r.connected():
		return true
	case time.Now().Unix() > r.notAfter:
		return false
	case r.certPEM == nil:
		return true
	}
	c, _, err := cert.UnmarshalCertificateFromPEM(r.certPEM)
	return err == nil && !id.Disowns(c)
}

// hasKeyOf reports whether peer is the machine that made the claim, and not one that has replaced it.
func (r *record) hasKeyOf(peer *pki.Peer) bool {
	c, _, err := cert.UnmarshalCertificateFromPEM(r.certPEM)
	return err == nil && bytes.Equal(c.PublicKey(), peer.Cert.PublicKey())
}

// claims lists records by what they claim, the latest last.
type claims[K comparable] map[K][]*record

func (c claims[K]) add(key K, r *record) { c[key] = append(c[key], r) }

func (c claims[K]) remove(key K, r *record) {
	if c[key] = slices.DeleteFunc(c[key], func(other *record) bool { return other == r }); len(c[key]) == 0 {
		delete(c, key)
	}
}

// hostAt returns the record whose first address, which is a host's identity, is addr, or nil.
func (z *zone) hostAt(addr netip.Addr) *record {
	for _, r := range z.addrs[addr] {
		if r.addrs[0] == addr {
			return r
		}
	}
	return nil
}

// ownerOf returns the latest connected host that claims addr, or else the latest of all, or nil.
func (z *zone) ownerOf(addr netip.Addr) (owner *record) {
	for _, r := range z.addrs[addr] {
		if owner == nil || r.connected() || !owner.connected() {
			owner = r
		}
	}
	return owner
}

// peerAt returns the connected host that has addr, or nil.
func (z *zone) peerAt(addr netip.Addr) *pki.Peer {
	if r := z.ownerOf(addr); r != nil {
		return r.peer
	}
	return nil
}

func (z *zone) ownedBy(r *record) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(r.addrs), func(a netip.Addr) bool { return z.ownerOf(a) != r || z.self.IsOwn(a) })
}

// addrsOf judges the holders of a name, and returns the addresses of the best, or nil.
func (z *zone) addrsOf(name string) (addrs []netip.Addr) {
	if name == z.selfName {
		return z.self.Addrs()
	}
	var best *record
	for _, r := range slices.Backward(z.names[name]) {
		if best != nil && !r.outranks(best) {
			continue
		}
		if owned := z.ownedBy(r); len(owned) > 0 && r.trustedBy(z.self) {
			best, addrs = r, owned
		}
	}
	return addrs
}

func (z *zone) up(peer *pki.Peer, now mono.Time) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		return
	}
	name, addrs := queryName(peer.Name), peer.Addrs
	r := z.hostAt(addrs[0])
	if r != nil && r.name != name {
		z.end(r, now)
		r = nil
	}
	if r == nil {
		r = z.vacantRecord(name)
	} else if peer.Cert.Version() == cert.Version1 && r.hasKeyOf(peer) { // which cannot hold the IPv6 addresses of the host's other certificate
		addrs = slices.Concat(addrs, slices.DeleteFunc(z.ownedBy(r), netip.Addr.Is4))
	}
	if r.place != nil {
		z.departed.Remove(r.place)
	}
	z.setAddrs(r, addrs)
	r.fingerprint, r.notBefore, r.notAfter = peer.Fingerprint, peer.Cert.NotBefore().Unix(), peer.Cert.NotAfter().Unix()
	r.peer, r.certPEM, r.place, r.recalled, r.presence = peer, peer.PEM(), nil, false, answering
	for _, other := range z.rivalsFor(name) {
		if other.presence == awaited {
			other.presence = gone
		}
	}
}

// vacantRecord returns one of a name with no addresses. Two machines that take turns at one address so add no more than two.
func (z *zone) vacantRecord(name string) *record {
	if i := slices.IndexFunc(z.names[name], func(r *record) bool { return r.addrs == nil }); i >= 0 {
		return z.names[name][i]
	}
	r := &record{name: name}
	z.add(r)
	return r
}

func (z *zone) add(r *record) {
	if z.names.add(r.name, r); len(z.names[r.name]) > 1 && r.name != "" {
		z.shared[r.name] = struct{}{}
	}
	z.countUnderParents(r.name, 1)
}

func (z *zone) countUnderParents(name string, change int) {
	for i, end := dns.NextLabel(name, 0); !end; i, end = dns.NextLabel(name, i) {
		if z.parents[name[i:]] += change; z.parents[name[i:]] == 0 {
			delete(z.parents, name[i:])
		}
	}
}

func (z *zone) setAddrs(r *record, addrs []netip.Addr) {
	for _, addr := range r.addrs {
		z.addrs.remove(addr, r)
	}
	for _, addr := range addrs {
		z.addrs.add(addr, r)
	}
	r.addrs = addrs
	z.changes++
}

func (z *zone) down(peer *pki.Peer, now mono.Time) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if r := z.hostAt(peer.Addrs[0]); r != nil {
		z.depart(r, now)
	}
}

func (z *zone) depart(r *record, now mono.Time) {
	if r.connected() {
		r.peer, r.presence = nil, gone
		z.expireAt(r, now.Add(nameLifetime))
		z.changes++
	}
}

// end keeps the record, by which a lighthouse that is still learning knows that the name has gone.
func (z *zone) end(r *record, now mono.Time) {
	z.depart(r, now)
	z.setAddrs(r, nil)
}

// endBlocked keeps a revoked host's name from coming back when its entry leaves the blocklist.
func (z *zone) endBlocked(id *pki.Identity, now mono.Time) {
	var blocked []*record
	for _, holders := range z.names {
		for _, r := range holders {
			if id.Blocks(r.fingerprint) {
				blocked = append(blocked, r)
			}
		}
	}
	for _, r := range blocked {
		z.end(r, now)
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

func (z *zone) dropOldest() {
	r := z.departed.Remove(z.departed.Front()).(*record)
	z.setAddrs(r, nil)
	if z.names.remove(r.name, r); len(z.names[r.name]) < 2 {
		delete(z.shared, r.name)
	}
	z.countUnderParents(r.name, -1)
}
