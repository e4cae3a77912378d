package plane

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/claim"
	"laneway/internal/gate"
	"laneway/internal/hop"
	"laneway/internal/mono"
	"laneway/internal/ranking"
	"laneway/internal/replies"
	"laneway/internal/single"
	"laneway/internal/tail"
	"laneway/internal/withhold"
)

// peer is what outlives any one of a host's tunnels.
type peer struct {
	ranking  ranking.Peer
	pacer    single.Pacer[*sender]
	tails    tail.Store[*sender]
	streams  peerStreams
	frames   peerFrames
	dropping dropSpell
	notices  replies.Notices[*Tunnel]
	primary  atomic.Pointer[Tunnel] // changed under the directory's lock
	tunnels  int                    // belongs to the control goroutine
	ways     hop.Ways[*Relay]
	// bypassEnds is mono.Never during a Bypass, and afterwards when its last reset is due.
	bypassEnds mono.Instant
	retries    withhold.Pace // belongs to whoever runs Expire
}

// directory says which tunnel carries data to each overlay address, and has their gates.
type directory struct {
	// A flow keeps its answer until version rises, or its tunnel ceases to be primary. So peers that come and go do not disturb the others' flows.
	version atomic.Uint32
	// running is when this process was last seen to run, and paused is the time.Duration of all its pauses.
	running mono.Instant
	paused  atomic.Int64

	mu        sync.RWMutex
	peers     map[netip.Addr]*peer // by identity
	primaries map[netip.Addr]*Tunnel
	displaced claim.Displaced[*Tunnel]
	gates     gate.Set[*Ingress]
}

func (d *directory) init() {
	d.peers, d.primaries = map[netip.Addr]*peer{}, map[netip.Addr]*Tunnel{}
	d.version.Store(1) // a new flow has 0
}

func (d *directory) primary(addr netip.Addr) *Tunnel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.primaries[addr]
}

// join counts one more tunnel to a peer.
func (p *Plane) join(identity netip.Addr) *peer {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	pr := d.peers[identity]
	if pr == nil {
		pr = &peer{}
		pr.pacer.Of, pr.streams.kept.Of, pr.streams.from.Share.Of = &p.pacers, &p.streams.kept, &p.streams.held
		d.peers[identity] = pr
	}
	pr.tunnels++
	return pr
}

// leave reports whether t was its peer's last tunnel.
func (d *directory) leave(t *Tunnel) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t.peer.primary.Load() == t {
		d.demote(t.peer)
		d.reconsiderStandIns(t)
		t.peer.pacer.Move(0, t.Path())
	}
	if t.peer.tunnels--; t.peer.tunnels == 0 {
		delete(d.peers, t.addrs[0])
		t.peer.ranking.End()
	}
	return t.peer.tunnels == 0
}

func (d *directory) demote(pr *peer) {
	old := pr.primary.Swap(nil)
	if old == nil {
		return
	}
	for _, addr := range old.addrs {
		d.displaced.Release(d.primaries, addr, old)
	}
	old.primary.Store(false)
}

// reconsiderStandIns takes a primary that comes or goes. If it is a gateway's, flows may move between the other gateways too.
func (d *directory) reconsiderStandIns(t *Tunnel) {
	if slices.ContainsFunc(t.addrs, t.plane.routes.Load().SharesRoute) {
		d.version.Add(1)
	}
}

// dropStaleRoute precedes each use of what the directory has told f.
func (f *flow) dropStaleRoute() {
	if f.tunnel == nil || !f.tunnel.Primary() {
		f.version, f.passed = 0, 0
	}
}

func (d *directory) size() (peers, waiting int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.peers), d.gates.Size()
}

// SetPrimary makes t the tunnel that carries data to its peer, starting with any that waits.
func (p *Plane) SetPrimary(t *Tunnel, now mono.Time) {
	// If the base has been steered since the handshake, its data may overtake the declaration on the first leg.
	if t.initiator && t.Laneway() && t.base.tx.Load().next.Load() == 0 {
		p.declareEpoch(t, now)
	}
	promote := func() {
		if p.peers.promote(t) {
			p.cfg.OwnAlarm(now)
		}
	}
	if old := t.peer.primary.Load(); old != nil && old != t && !old.Laneway() {
		old.Nebula().handOn(promote)
	} else {
		promote()
	}
}

// promote reports whether packets wait for t.
func (d *directory) promote(t *Tunnel) (awaited bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t.removed.Load() || t.peer.primary.Load() == t {
		return false
	}
	d.demote(t.peer)
	d.reconsiderStandIns(t)
	t.peer.primary.Store(t)
	t.peer.pacer.Move(t.serial, t.Path())
	t.primary.Store(true)
	for _, addr := range t.addrs {
		if d.primaries[addr] != nil { // another peer's certificate has it too
			d.version.Add(1)
		}
		d.displaced.Take(d.primaries, addr, t)
		awaited = d.gates.Opened(addr) || awaited
	}
	return awaited
}

// Primary reports whether t carries the data to its peer.
func (t *Tunnel) Primary() bool { return t.primary.Load() }

// anyPrimary returns the tunnel of the first of addrs that has one, and a bypassed one last.
func (d *directory) anyPrimary(addrs []netip.Addr) *Tunnel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if i := slices.IndexFunc(addrs, d.reaches); i >= 0 {
		return d.primaries[addrs[i]]
	}
	if i := slices.IndexFunc(addrs, func(a netip.Addr) bool { return d.primaries[a] != nil }); i >= 0 {
		return d.primaries[addrs[i]]
	}
	return nil
}
