// Package mesh is the control plane of base tunnels: it makes them, keeps them
// alive, moves them and ends them, speaking Nebula's protocol to every peer.
//
// A Mesh belongs to one goroutine, and owns no socket, goroutine or clock. Its
// driver passes it the plane's events, calls Tick at Deadline, and runs its Jobs.
// Given the same calls and randomness, it does the same things. Whatever
// concerns every tunnel is done a batch at a time (sweep.go), but for Close, Save and a Reload's check of trust.
//
// The work is shared by small machines, over the tables of package hostmap. Each alone reads and writes its own state.
//
//	dial        a package: handshakes that this host begins
//	relay       a package: relay entries, at either end or as the relay
//	nebula      a package: paths, order and closes toward Nebula peers
//	responder   handshakes that others begin
//	lifecycle   which of a peer's tunnels is primary, and how each ends
//	liveness    tests, trust and renewal
//	validator   whether the peer still has a tunnel that data waits for
//	roaming     following a peer that moves, and looking for a better address
//	discoverer  the driver of lighthouse.Discovery
//	recvErrors  the unauthenticated "unknown index", in both directions
//
// wiring.go joins them, events.go hands out the plane's events, and switchboard.go has every call out of the three packages.
package mesh

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/admit"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mesh/rendezvous"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/uplink"
)

// Mesh routes events to the machines. It decides nothing itself.
type Mesh struct {
	self      *hostmap.Self
	out       *hostmap.Messenger
	plane     *plane.Plane
	timers    timer.Queue
	sweeper   sweeper
	table     *hostmap.Table
	gate      *admit.Gate
	lanes     *lanes.Manager
	discovery *lighthouse.Discovery

	dialer      *dial.Dialer
	rendezvous  *rendezvous.Agent
	relays      *relay.Manager
	nebulaPaths *nebula.Paths
	closer      *nebula.Closer

	lifecycle  lifecycle
	responder  responder
	liveness   liveness
	validator  validator
	roaming    roaming
	discoverer discoverer
	recvErrors recvErrors

	peerChanged func(*pki.Peer, bool)
	tunnelEnded func(PeerStatus, mono.Time)
	directions  func([]byte) []byte
	localAddrs  []netip.Addr
}

// New returns a Mesh with no tunnels. Its first Tick is due at once.
func New(o Options, now mono.Time) (*Mesh, error) {
	if len(o.Ports) == 0 {
		return nil, errors.New("the mesh needs a listen port")
	}
	host, err := handshake.NewHost(o.Identity, o.Config.Cipher)
	if err != nil {
		return nil, fmt.Errorf("preparing handshakes: %w", err)
	}
	m := &Mesh{
		self:  &hostmap.Self{Config: o.Config, Identity: o.Identity, Handshakes: host, Ports: o.Ports, Links: new(uplink.Set), AsNebula: o.AsNebula, Wall: o.Wall, Entropy: o.Entropy},
		out:   hostmap.NewMessenger(o.Plane, o.Log),
		plane: o.Plane, table: hostmap.NewTable(o.AsNebula), gate: admit.New(o.Jobs, o.Start, &o.Plane.Overflows), peerChanged: o.PeerChanged, tunnelEnded: o.TunnelEnded,
		discovery: lighthouse.New(now, o.Config, o.Identity, o.Ports[0], &o.Plane.Overflows), directions: o.Directions,
	}
	if o.Config.Lighthouse.AmLighthouse {
		o.Plane.SetQueryHandlers(func() plane.QueryHandler { return m.discovery.NewQueryHandler().Answer })
	}
	o.Plane.SetPermit(m.permits)
	o.Plane.WatchPauses(now)
	m.join(o, now)
	m.dialer.KeepRelays(now)
	return m, nil
}

// promoted tells the machines of a new primary, and of the one before it, if any. Their order is that of what they send.
func (m *Mesh) promoted(t, old *hostmap.Tunnel, now mono.Time) {
	noteOrigin(t)
	if old != nil {
		m.noteHolder(old, now)
		old.Controller().Replaced(old, now)
		m.liveness.release(old, now)
		m.dialer.Release(old)
		m.roaming.replaced(old)
		m.relays.Migrate(old, now)
	}
	m.closer.Adopt(t, now)
	m.relays.Adopt(t, now)
	m.relays.Compare(t, now)
	m.roaming.adopt(t, now)
	t.Controller().Start(t, now)
	m.liveness.adopt(t, now)
	out := m.discovery.TunnelUp(now, t.Cert, t.Own.Cert.Version(), udpAddr(t))
	m.discovery.SetLaneway(t.Cert, t.Laneway())
	if t.Retried > 0 && m.discovery.IsLighthouse(t.Peer.Addr) {
		m.discovery.Scatter(float64(t.LocalIndex())/math.MaxUint32, now) // an index is random
	}
	m.dialer.Satisfy(t, now)
	m.discoverer.apply(out, now)
	if old != nil {
		m.liveness.regainAddrs(t, old, now)
	}
	if m.peerChanged != nil && (old == nil || old.Cert.Fingerprint != t.Cert.Fingerprint) {
		m.peerChanged(t.Cert, true)
	}
}

// removed tells the machines of a tunnel that has ended.
func (m *Mesh) removed(t *hostmap.Tunnel, last bool, now mono.Time) {
	if m.tunnelEnded != nil {
		m.tunnelEnded(m.status(t, now), now)
	}
	m.liveness.release(t, now)
	m.dialer.Release(t)
	m.validator.forget(t)
	m.roaming.release(t)
	t.Controller().Stop(t, now)
	m.responder.forget(t)
	m.closer.Release(t, last, now)
	m.relays.Forget(t, now)
	endPings(t, 0)
	if last {
		m.dialer.Departed(t, now)
		m.lifecycle.departed(t, now)
		m.discovery.TunnelDown(now, t.Cert)
		if m.liveness.superseded(t) && slices.ContainsFunc(t.Cert.Addrs, m.discovery.IsLighthouse) {
			m.discovery.UpdateNow(now) // the lighthouse may have blocked the old certificate, and knows nothing of this host until it shows the new
		}
		if m.peerChanged != nil {
			m.peerChanged(t.Cert, false)
		}
	}
}

// Deadline is when Tick is next due. Any other call, and any Job's done, may change it.
func (m *Mesh) Deadline() mono.Time {
	return min(m.timers.Deadline(), m.lanes.Deadline(), m.lanes.EventsDue(), m.discovery.Deadline(), m.gate.Deadline())
}

// Tick does what is due. If that is much, it leaves some, and Deadline stays in the past.
func (m *Mesh) Tick(now mono.Time) {
	m.plane.SetWall(m.self.Wall(), now)
	if m.lanes.Deadline() <= now {
		m.lanes.Tick(now)
	}
	for _, e := range m.lanes.TakeEvents() {
		m.handleLaneEvent(e, now)
	}
	if m.gate.Deadline() <= now {
		m.gate.Tick(now)
	}
	m.timers.RunTurn(now)
	m.recvErrors.sweep(now)
	if m.discovery.Deadline() <= now {
		m.discoverer.apply(m.discovery.Tick(now), now)
	}
}

// Observe takes what lighthouse.Watch has found. If this host has lost an
// address, it tests every tunnel, which shows each peer the new one.
func (m *Mesh) Observe(s lighthouse.Surroundings, now mono.Time) {
	lost := slices.ContainsFunc(m.localAddrs, func(a netip.Addr) bool { return !slices.Contains(s.Local, a) })
	m.localAddrs = s.Local
	m.advertise(s.Names, now)
	if lost {
		m.sweeper.start(now, func(t *hostmap.Tunnel, now mono.Time) {
			if t.Primary() {
				m.out.TestOn(t, t.Path(), now)
			}
		})
	}
}

// Reload applies a new configuration and identity. Peers that are no longer
// trusted go at once. Tunnels take up a new certificate at their next check.
func (m *Mesh) Reload(cfg *config.Config, id *pki.Identity, now mono.Time) error {
	host, err := handshake.NewHost(id, cfg.Cipher)
	if err != nil {
		return fmt.Errorf("preparing handshakes: %w", err)
	}
	m.self.Config, m.self.Identity, m.self.Handshakes = cfg, id, host
	m.discovery.Reload(now, cfg, id)
	m.lanes.Configure(m.laneSettings())
	m.sweeper.start(now, func(t *hostmap.Tunnel, now mono.Time) {
		m.lanes.Reconfigure(t.Tunnel, now)
		m.applyLinks(t, m.self.Links, now)
	})
	m.relays.ForwardAll()
	m.dialer.KeepRelays(now)
	for _, t := range m.table.All() {
		if t.Stage() != hostmap.Gone {
			m.liveness.reload(t, now)
		}
	}
	m.dialer.Recertify(now)
	return nil
}

// Close tells every peer that its tunnels are ending, and gives up every handshake.
func (m *Mesh) Close(now mono.Time) {
	m.peerChanged = nil // it is this host that leaves
	// Relayed tunnels go first, while their relay tunnels can still carry the message.
	for _, relayed := range []bool{true, false} {
		for _, t := range m.table.All() {
			if t.Stage() != hostmap.Gone && t.Relayed() == relayed {
				m.lifecycle.closePeer(t.Peer, "shutting down", now)
			}
		}
	}
	m.dialer.AbortAll(now)
}

// SealedCloses is the record that lets a daemon end the tunnels which a crash has lost.
type SealedCloses = nebula.SealedCloses

// SealedClosesVersion is that of its format.
const SealedClosesVersion = nebula.SealedClosesVersion

// SealedCloses returns the record that the next daemon's CloseLost needs.
func (m *Mesh) SealedCloses() *SealedCloses { return m.closer.Record() }

// CloseLost takes the encoded SealedCloses of a daemon that has ended without handing over. Each is sent once its peer has a new tunnel.
func (m *Mesh) CloseLost(record []byte, now mono.Time) error { return m.closer.CloseLost(record, now) }
