package plane

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/replies"
)

// Bounds on the packets that wait for a handshake.
const (
	maxWaitingPackets = 100 // for one address
	maxWaitingAddrs   = 8192
	maxWaitingBytes   = 32 << 20

	// wantedAgain is when EventWanted is repeated, in case its handshake ended without a word. The gap then grows with the wait.
	wantedAgain = time.Second
	// Once a gateway has been awaited for gatewayLead, the route's others are called. They stand in only after
	// gatewayPatience, as a connection that begins behind one gateway's NAT cannot move to another's.
	gatewayLead     = 150 * time.Millisecond
	gatewayPatience = 2 * time.Second
)

// peer is what outlives any one of a host's tunnels.
type peer struct {
	ranking  ranking
	pacer    pacer
	tails    tails
	dropping dropSpell
	notices  replies.Notices[*Tunnel]
	// These belong to the control goroutine.
	tunnels int
	primary *Tunnel
}

// directory says which tunnel carries data to each overlay address, and keeps
// the packets for addresses that have none.
type directory struct {
	// version rises when any answer may have changed, so that flows can cache theirs.
	version atomic.Uint32

	mu           sync.RWMutex
	peers        map[netip.Addr]*peer // by identity
	primaries    map[netip.Addr]*Tunnel
	waiting      map[netip.Addr]*waitList
	waitingBytes int
}

func (d *directory) init() {
	d.peers, d.primaries, d.waiting = map[netip.Addr]*peer{}, map[netip.Addr]*Tunnel{}, map[netip.Addr]*waitList{}
}

func (d *directory) primary(addr netip.Addr) *Tunnel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.primaries[addr]
}

func (d *directory) join(identity netip.Addr) *peer {
	d.mu.Lock()
	defer d.mu.Unlock()
	pr := d.peers[identity]
	if pr == nil {
		pr = &peer{}
		d.peers[identity] = pr
	}
	pr.tunnels++
	return pr
}

func (d *directory) leave(t *Tunnel) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t.peer.primary == t {
		d.demote(t.peer)
		t.peer.pacer.migrate(0, t.Path())
	}
	if t.peer.tunnels--; t.peer.tunnels == 0 {
		delete(d.peers, t.addrs[0])
		t.peer.ranking.End()
	}
}

func (d *directory) demote(pr *peer) {
	old := pr.primary
	if old == nil {
		return
	}
	for _, addr := range old.addrs {
		if d.primaries[addr] == old {
			delete(d.primaries, addr)
		}
	}
	pr.primary = nil
	old.primary.Store(false)
	d.version.Add(1)
}

func (d *directory) size() (peers, waiting int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, w := range d.waiting {
		waiting += len(w.packets)
	}
	return len(d.peers), waiting
}

// SetPrimary makes t the tunnel that carries data to its peer, starting with any that waits.
func (p *Plane) SetPrimary(t *Tunnel, now mono.Time) {
	// If the base has been steered since the handshake, its data may overtake the declaration on the first leg.
	if t.initiator && t.Laneway() && t.base.tx.Load().next.Load() == 0 {
		p.declareEpoch(t, now)
	}
	if p.peers.promote(t) {
		for _, addr := range t.addrs {
			p.sendWaiting(addr, now)
		}
	}
}

func (d *directory) promote(t *Tunnel) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t.removed.Load() || t.peer.primary == t {
		return false
	}
	d.demote(t.peer)
	t.peer.primary = t
	t.peer.pacer.migrate(t.serial, t.Path())
	t.primary.Store(true)
	for _, addr := range t.addrs {
		d.primaries[addr] = t
	}
	d.version.Add(1)
	return true
}

// Primary reports whether t carries the data to its peer.
func (t *Tunnel) Primary() bool { return t.primary.Load() }

// anyPrimary returns the tunnel of the first of addrs that has one.
func (d *directory) anyPrimary(addrs []netip.Addr) *Tunnel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if i := slices.IndexFunc(addrs, func(a netip.Addr) bool { return d.primaries[a] != nil }); i >= 0 {
		return d.primaries[addrs[i]]
	}
	return nil
}
