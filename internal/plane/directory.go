package plane

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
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

type waitList struct {
	packets [][]byte // each with its virtio header
	// asked is when EventWanted was first raised, and again when it may be repeated.
	asked, again mono.Time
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

func (d *directory) take(addr netip.Addr) [][]byte {
	w := d.waiting[addr]
	if w == nil {
		return nil
	}
	delete(d.waiting, addr)
	for _, b := range w.packets {
		d.waitingBytes -= len(b)
	}
	return w.packets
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
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	if t.removed.Load() || t.peer.primary == t {
		return
	}
	d.demote(t.peer)
	t.peer.primary = t
	t.peer.pacer.migrate(t.serial, t.Path())
	t.primary.Store(true)
	for _, addr := range t.addrs {
		if backlog := d.take(addr); len(backlog) > 0 {
			d.mu.Unlock()
			p.sendWaiting(t, backlog, now)
			d.mu.Lock()
		}
		// The few that came meanwhile are sent under the lock, so that no later packet can find the tunnel first.
		p.sendWaiting(t, d.take(addr), now)
		d.primaries[addr] = t
	}
	d.version.Add(1)
}

// Primary reports whether t carries the data to its peer.
func (t *Tunnel) Primary() bool { return t.primary.Load() }

// Abandon drops the packets that wait for a tunnel to addr.
func (p *Plane) Abandon(addr netip.Addr) {
	p.peers.mu.Lock()
	defer p.peers.mu.Unlock()
	p.drop(DropNoTunnel, len(p.peers.take(addr)))
}

// await asks for a tunnel to addr, and keeps a copy of b for it unless b is
// nil. If the tunnel has just appeared it returns that instead.
func (p *Plane) await(addr netip.Addr, b []byte, now mono.Time) *Tunnel {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.primaries[addr]; t != nil {
		return t
	}
	w := d.waiting[addr]
	if w == nil {
		if p.Overflows.Full(bound.WaitingPackets, len(d.waiting), maxWaitingAddrs) {
			p.drop(DropNoTunnel, 1)
			return nil
		}
		w = &waitList{}
		d.waiting[addr] = w
	}
	if now >= w.again && p.notify(Event{Kind: EventWanted, Addr: addr}) {
		w.asked = cmp.Or(w.asked, now)
		w.again = now.Add(max(wantedAgain, 8*now.Sub(w.asked)))
	}
	switch {
	case w.asked == 0: // nobody knows of this entry, so nobody would remove it
		delete(d.waiting, addr)
		p.drop(DropNoTunnel, 1)
	case b == nil:
	case len(w.packets) >= maxWaitingPackets || p.Overflows.Full(bound.WaitingPackets, d.waitingBytes+len(b), maxWaitingBytes):
		p.drop(DropNoTunnel, 1)
	default:
		w.packets = append(w.packets, bytes.Clone(b))
		d.waitingBytes += len(b)
	}
	return nil
}

// anyPrimary returns the tunnel of the first of addrs that has one.
func (d *directory) anyPrimary(addrs []netip.Addr) *Tunnel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if i := slices.IndexFunc(addrs, func(a netip.Addr) bool { return d.primaries[a] != nil }); i >= 0 {
		return d.primaries[addrs[i]]
	}
	return nil
}
