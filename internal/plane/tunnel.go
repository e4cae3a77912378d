package plane

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/dispersion"
	"laneway/internal/ecn"
	"laneway/internal/firewall"
	"laneway/internal/index"
	"laneway/internal/mono"
	"laneway/internal/place"
	"laneway/internal/ranking"
	"laneway/internal/seal"
	"laneway/internal/single"
	"laneway/internal/trunk"
	"laneway/internal/wire"
)

// Limits on the use of one key.
const (
	// nebulaRekey is where Nebula 1.11.1 makes a new tunnel. Sending stops at nebulaLimit, over 60 times further.
	nebulaRekey = 1 << 34
	nebulaLimit = single.Limit

	// RekeyPackets and RekeyBytes are half of what RFC 9001 allows AES-GCM.
	RekeyPackets = 1 << 27
	RekeyBytes   = 1 << 38
)

// TunnelSpec is the outcome of a base handshake.
type TunnelSpec struct {
	LocalIndex, RemoteIndex wire.Index
	Send, Recv              [32]byte
	Initiator               bool
	// Addrs are those of the peer's certificate, its identity first.
	Addrs []netip.Addr
	Peer  *firewall.Peer
	Path  Path
	// Offer is the one that the initiator received or the responder sent, if any.
	Offer *wire.Offer
	// Keys, if not nil, is what KeysFor has returned.
	Keys *seal.TunnelKeys
}

// KeysFor may be called from any goroutine.
func (p *Plane) KeysFor(spec *TunnelSpec) *seal.TunnelKeys {
	return seal.NewTunnelKeys(p.cfg.Cipher, spec.Send, spec.Recv, spec.Offer != nil, &p.keys)
}

// Tunnel is a base tunnel with its lanes.
type Tunnel struct {
	plane     *Plane
	peer      *peer
	serial    uint64 // rises with each tunnel added
	addrs     []netip.Addr
	filter    *firewall.Peer
	replaces  bool // its peer had a primary when it was made
	initiator bool
	offer     *wire.Offer
	path      atomic.Pointer[Path]
	forbidden atomic.Pointer[Path] // see Reconsider

	nebula nebulaSession
	// base names the tunnel in the index table, and carries a Laneway peer's light flows.
	base *Lane

	// These are set only if there was an offer.
	control session
	epoch   *epoch
	lanes   atomic.Pointer[laneTable] // nil while there is only the base
	placer  place.Placer
	class   mainClass
	forgery ecn.Forgery
	mtu     atomic.Int32 // the longest body that the paths carry, or 0 for any

	confirming                  sync.Mutex
	confirmed, laneway, removed atomic.Bool
	primary, suspect            atomic.Bool
	cleared                     atomic.Uint32 // counts the times that it has ceased to be suspect
	wakeDelay                   atomic.Int32  // how long after data an EventActive is due, or 0 if none is
	rank                        ranking.Tunnel
	validation                  validation

	last      lastTraffic
	reported  lastEvents
	former    formerLanes
	PathRates dispersion.Judge[Path]
	relays    []*Relay // belongs to the control goroutine
}

// session is the two directions of one pair of keys.
type session struct {
	tx *sender
	rx *receiver
}

// nebulaSession is the session that Nebula's handshake makes. It carries a Nebula peer's data, and any peer's messages.
type nebulaSession struct {
	session
	// send and recv are its keys, kept for an upgrade.
	send, recv seal.Secret
	// cameBefore and lostBefore are its Gaps in earlier processes.
	cameBefore, lostBefore uint32
	long                   single.LongCame
	intake                 single.Intake
	unproved               bool // see SetUnproved; it belongs to the control goroutine
}

// lastTraffic has the times of Activity, and that of Framed.
type lastTraffic struct{ heard, spoke, dataHeard, dataSpoke, framed mono.Instant }

// lastEvents spaces out the events that any datagram could raise.
type lastEvents struct{ roamed, overtaken mono.Instant }

// formerLanes is what is left of a tunnel's closed lanes.
type formerLanes struct {
	// lanes are still in the index table. They belong to the control goroutine.
	lanes []*Lane
	// traffic and ownFrames sum those of all.
	traffic, ownFrames traffic
}

// AddTunnel installs a tunnel. It receives at once, and sends data once it is primary.
func (p *Plane) AddTunnel(spec TunnelSpec, now mono.Time) (*Tunnel, error) {
	if len(spec.Addrs) == 0 {
		return nil, errors.New("tunnel has no overlay address")
	}
	if !p.IndexFree(spec.LocalIndex) {
		return nil, index.ErrInUse
	}
	if spec.Keys == nil {
		spec.Keys = p.KeysFor(&spec)
	}
	p.added++
	t := &Tunnel{
		plane: p, peer: p.join(spec.Addrs[0]), serial: p.added, addrs: slices.Clone(spec.Addrs),
		filter: spec.Peer, initiator: spec.Initiator, offer: spec.Offer, nebula: nebulaSession{send: spec.Send, recv: spec.Recv},
	}
	t.rank.Join(&t.peer.ranking, t.serial)
	t.replaces = t.peer.primary.Load() != nil
	p.peers.noticePause(now)
	t.validation.paused.Store(p.peers.paused.Load())
	t.path.Store(new(spec.Path))
	t.Sleep()
	if spec.Initiator {
		t.rank.TakenUp(now)
	}
	t.base = &Lane{tunnel: t, local: spec.LocalIndex, remote: spec.RemoteIndex}
	t.nebula.tx = newSender(t.base, spec.Keys.Nebula, wire.FirstCounter, nebulaLimit)
	t.nebula.rx = newReceiver(t.base, func() seal.Secret { return t.nebula.recv })
	t.nebula.rx.sequence.Start(wire.FirstCounter, 0, now)
	t.nebula.rx.window.Start(wire.FirstCounter)
	if spec.Offer != nil {
		t.base.send, t.base.recv = spec.Keys.BaseSend, spec.Keys.BaseRecv
		t.base.Steer(spec.Path, 0)
		t.prepareLanes(spec.Keys.Control, now)
	}
	if err := p.install(t, now); err != nil {
		return nil, err
	}
	if t.Laneway() {
		p.declareEpoch(t, now)
	}
	return t, nil
}

func (t *Tunnel) prepareLanes(control seal.Key, now mono.Time) {
	t.control.tx = newSender(t.base, control, 0, nebulaLimit)
	t.control.rx = newReceiver(t.base, func() seal.Secret { return seal.ControlSecret(t.plane.cfg.Cipher, t.nebula.recv) })
	if !t.initiator {
		t.epoch = t.plane.epochs.get(t.offer.Epoch)
		return
	}
	t.epoch = t.plane.epochs.get(0)
	t.laneway.Store(true)
	t.rank.LearnEpoch(t.offer.Epoch, now)
}

// RemoveTunnel removes t with its lanes and relay entries.
func (p *Plane) RemoveTunnel(t *Tunnel) {
	if t.removed.Swap(true) {
		return
	}
	t.eachLane(func(l *Lane) { l.Retire(0) })
	t.Lanes().CloseLanes()
	t.Lanes().removeClosedLanes()
	for len(t.relays) > 0 {
		p.RemoveRelay(t.relays[0])
	}
	p.sessions.Remove(t.base.local, t.base)
	if t.Primary() { // so no other has taken its place
		p.cfg.Firewall.Depart(t.filter)
	}
	if p.peers.leave(t) {
		t.peer.streams.from.Close()
		t.Lanes().Locate(trunk.Place{})
	}
	if leg := t.base.tx.Load(); leg != nil {
		leg.alertStreams()
	}
	p.retired.add(t.inTotals())
}

// DepartAll tells the firewall of a Plane that has stopped that no tunnel will go on.
func (p *Plane) DepartAll() {
	for _, t := range p.peers.primaries {
		p.cfg.Firewall.Depart(t.filter)
	}
}

// confirm is called for an authentic packet, and reports whether it may be used.
func (t *Tunnel) confirm(d *datagram) bool {
	if t.confirmed.Load() {
		return true
	}
	t.confirming.Lock()
	defer t.confirming.Unlock()
	if t.confirmed.Load() {
		return true
	}
	if t.offer != nil && (d.Type == wire.TypeLaneData || d.Reserved&wire.FlagLaneway != 0) {
		t.laneway.Store(true)
	}
	t.rank.TakenUp(d.stamp)
	t.confirmed.Store(t.plane.notify(Event{Kind: EventConfirmed, Tunnel: t, Header: d.Header, From: d.from}))
	return t.confirmed.Load()
}

// Path returns the tunnel's primary path: the one address that Nebula knows a peer by, or a relay.
func (t *Tunnel) Path() Path { return *t.path.Load() }

// route returns the path that works now.
func (t *Tunnel) route() *Path {
	if t.Laneway() {
		return &t.base.tx.Load().path
	}
	return t.path.Load()
}

// Addr returns the overlay address that identifies the peer.
func (t *Tunnel) Addr() netip.Addr { return t.addrs[0] }

// Laneway reports whether the peer is known to run Laneway.
func (t *Tunnel) Laneway() bool { return t.laneway.Load() }

// Confirmed reports whether a sealed packet has arrived.
func (t *Tunnel) Confirmed() bool { return t.confirmed.Load() }

// Initiator reports whether we sent handshake message 1.
func (t *Tunnel) Initiator() bool { return t.initiator }

// LocalIndex returns the index that we chose.
func (t *Tunnel) LocalIndex() wire.Index { return t.base.local }

// RemoteIndex returns the index that the peer chose.
func (t *Tunnel) RemoteIndex() wire.Index { return t.base.remote }

// Offer returns the offer that the tunnel was made with, or nil.
func (t *Tunnel) Offer() *wire.Offer { return t.offer }

// PeerEpoch changes when a Laneway peer restarts. It is 0 until known, and for a Nebula peer.
func (t *Tunnel) PeerEpoch() uint64 { return t.rank.Epoch() }

// Activity is what a tunnel and its lanes have done.
type Activity struct {
	// Heard and Spoke are the times of the last sealed packet, and the Data
	// times those of the last inner packet or relay frame, to within a millisecond.
	Heard, Spoke, DataHeard, DataSpoke mono.Time
	Traffic
}

// Activity may be called from any goroutine.
func (t *Tunnel) Activity() Activity {
	a := Activity{Heard: t.last.heard.Get(), Spoke: t.last.spoke.Get(), DataHeard: t.last.dataHeard.Get(), DataSpoke: t.last.dataSpoke.Get()}
	a.Traffic = t.inTotals()
	t.former.ownFrames.addTo(&a.Traffic)
	t.base.ownFrames.addTo(&a.Traffic)
	t.eachLane(func(l *Lane) { l.ownFrames.addTo(&a.Traffic) })
	return a
}

// inTotals returns t's share of the plane's totals.
func (t *Tunnel) inTotals() (sum Traffic) {
	t.former.traffic.addTo(&sum)
	t.base.traffic.addTo(&sum)
	t.eachLane(func(l *Lane) { l.traffic.addTo(&sum) })
	return sum
}

// Worn reports whether some counter is near its limit, so that a new base tunnel is due.
func (t *Tunnel) Worn() bool {
	if !t.Laneway() {
		return t.nebula.tx.next.Load() >= nebulaRekey
	}
	worn := t.nebula.tx.worn() || t.control.tx.worn() || t.epoch.spent() || t.base.worn()
	t.eachLane(func(l *Lane) { worn = worn || l.worn() })
	return worn
}
