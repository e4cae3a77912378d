package lighthouse

import (
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mono"
	"laneway/internal/pki"
)

// tunnel is what is known at first hand of a host that has a tunnel to this one.
// It is all that a lighthouse serves.
type tunnel struct {
	peer       *pki.Peer
	ownVersion cert.Version
	// The last source address of each family that the peer was seen at.
	seen4, seen6 netip.AddrPort
	// From the peer's last update. Only a lighthouse has these.
	reported []netip.AddrPort
	relays   []netip.Addr
	updated  bool
	// lastUpdate is its digest, or 0 if the next must be recorded.
	lastUpdate atomic.Uint64

	// repeats is how many more times this lighthouse is sent our first update, unless it acknowledges one.
	repeats int

	laneway bool
	queries queryBucket
}

// tunnelTable lists a tunnel under each of its peer's addresses. The caller's own
// limit on tunnels bounds it.
type tunnelTable map[netip.Addr]*tunnel

// tunnelOf finds a peer's tunnel by its first address, which is its identity, though another may have that one second.
func (d *Discovery) tunnelOf(peer *pki.Peer) *tunnel {
	identity := peer.Addrs[0]
	isOwn := func(t *tunnel) bool { return t != nil && t.peer.Addrs[0] == identity }
	if t := d.tunnels[identity]; isOwn(t) {
		return t
	}
	if i := slices.IndexFunc(d.displaced[identity], isOwn); i >= 0 {
		return d.displaced[identity][i]
	}
	return nil
}

func (t *tunnel) see(remote netip.AddrPort) {
	if remote.Addr().Is4() {
		t.seen4 = remote
	} else if remote.IsValid() {
		t.seen6 = remote
	}
}

// appendAddrs puts the seen addresses first, since receivers keep only ten of a family.
func (t *tunnel) appendAddrs(addrs []netip.AddrPort) []netip.AddrPort {
	for _, seen := range [...]netip.AddrPort{t.seen4, t.seen6} {
		if seen.IsValid() {
			addrs = append(addrs, seen)
		}
	}
	for _, a := range t.reported {
		if a != t.seen4 && a != t.seen6 {
			addrs = append(addrs, a)
		}
	}
	return addrs
}

// TunnelUp records peer's primary tunnel, new or replaced. ownVersion is that of
// the certificate that this host sent on it, and remote is zero if it is relayed.
func (d *Discovery) TunnelUp(now mono.Time, peer *pki.Peer, ownVersion cert.Version, remote netip.AddrPort) Output {
	d.served.Lock()
	defer d.served.Unlock()
	t := d.tunnelOf(peer)
	if t == nil {
		t = &tunnel{}
	} else {
		d.unlist(now, t)
	}
	t.peer, t.ownVersion = peer, ownVersion
	t.lastUpdate.Store(0)
	t.see(remote)
	for _, addr := range peer.Addrs {
		d.displaced.Take(d.tunnels, addr, t)
		d.hints.pin(addr)
	}

	// A new tunnel may mean that the lighthouse has restarted and knows nothing.
	var out Output
	if i := slices.IndexFunc(peer.Addrs, d.IsLighthouse); i >= 0 && d.reports() {
		d.update(&out, peer.Addrs[i])
		t.repeats, d.nextRepeat = maxRepeats, now.Add(repeatGap)
	}
	return out
}

// SendsUpdates reports whether this host is a lighthouse, and has had an update from peer.
func (d *Discovery) SendsUpdates(peer *pki.Peer) bool {
	t := d.tunnelOf(peer)
	return t != nil && t.updated
}

// Roamed records that peer's base tunnel has moved to remote. Lane ports must
// never come here: other hosts could not use them.
func (d *Discovery) Roamed(peer *pki.Peer, remote netip.AddrPort) {
	d.served.Lock()
	defer d.served.Unlock()
	if t := d.tunnelOf(peer); t != nil {
		t.see(remote)
	}
}

// TunnelDown records that the last tunnel to peer has gone. A lighthouse stops
// serving it at once. Its addresses stay candidates for a while, so that a peer
// that restarts is found again even with every lighthouse down.
func (d *Discovery) TunnelDown(now mono.Time, peer *pki.Peer) {
	d.served.Lock()
	defer d.served.Unlock()
	t := d.tunnelOf(peer)
	if t == nil {
		return
	}
	d.unlist(now, t)
	for _, addr := range t.peer.Addrs {
		d.touch(now, addr).set(addr, t.appendAddrs(nil), t.relays)
	}
}

// UpdateNow makes an update due at once.
func (d *Discovery) UpdateNow(now mono.Time) { d.nextUpdate = now }

func (d *Discovery) unlist(now mono.Time, t *tunnel) {
	for _, addr := range t.peer.Addrs {
		if d.displaced.Release(d.tunnels, addr, t); d.hints.byHost[addr] != nil {
			d.touch(now, addr)
		}
	}
}

// touch returns host's hint, made if need be, and restarts its lifetime.
func (d *Discovery) touch(now mono.Time, host netip.Addr) *hint {
	h := d.hints.touch(now, host)
	if d.tunnels[host] != nil {
		d.hints.pin(host)
	}
	return h
}
