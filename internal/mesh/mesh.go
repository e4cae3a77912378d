// Package mesh is the control plane of base tunnels: it makes them, keeps them
// alive, moves them and ends them, speaking Nebula's protocol to every peer.
//
// A Mesh belongs to one goroutine, and owns no socket, goroutine or clock. Its
// driver passes it the plane's events, calls Tick at Deadline, and runs its Jobs.
// Given the same calls and randomness, it does the same things. Apart from
// Reload, Close, a revalidation and the listings, no call's cost grows with the number of peers.
//
// The work is shared by small machines, and New is where they are joined:
//
//	dialer       handshakes that this host begins
//	responder    handshakes that others begin
//	lifecycle    which of a peer's tunnels is primary, and how each ends
//	closer       closes that a Nebula must get, after a crash too
//	liveness     tests, trust and renewal
//	validator    whether the peer still has a tunnel that data waits for
//	roaming      following a peer that moves, and looking for a better address
//	nebulaPaths  the driver of compat.Monitor, which keeps Nebula peers on paths that work
//	relays       relay set-up, in all three roles
//	ownRelays    the tunnels to the relays that this host is sought at
//	discoverer   the driver of lighthouse.Discovery
//	recvErrors   the unauthenticated "unknown index", in both directions
package mesh

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/time/rate"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/admit"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/uplink"
)

// Mesh routes events to the machines. It decides nothing itself.
type Mesh struct {
	self      *self
	out       *messenger
	plane     *plane.Plane
	timers    timer.Queue
	table     *table
	gate      *admit.Gate
	lanes     *lanes.Manager
	discovery *lighthouse.Discovery

	dialer      *dialer
	relays      *relays
	nebulaPaths *nebulaPaths
	closer      *closer

	lifecycle  lifecycle
	responder  responder
	liveness   liveness
	validator  validator
	roaming    roaming
	discoverer discoverer
	recvErrors recvErrors

	peerChanged func(*pki.Peer, bool)
	tunnelEnded func(PeerStatus, mono.Time)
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
		self:  &self{cfg: o.Config, id: o.Identity, host: host, ports: o.Ports, links: new(uplink.Set), asNebula: o.AsNebula, wall: o.Wall, entropy: o.Entropy},
		out:   &messenger{plane: o.Plane, log: o.Log, logLimit: rate.NewLimiter(1, 10)},
		plane: o.Plane, table: newTable(o.AsNebula), gate: admit.New(o.Jobs, o.Start, &o.Plane.Overflows), peerChanged: o.PeerChanged, tunnelEnded: o.TunnelEnded,
		discovery: lighthouse.New(now, o.Config, o.Identity, o.Ports[0], &o.Plane.Overflows),
	}
	if o.Config.Lighthouse.AmLighthouse {
		o.Plane.SetQueryHandlers(func() plane.QueryHandler { return m.discovery.NewQueryHandler().Answer })
	}
	o.Plane.SetPermit(m.permits)
	o.Plane.WatchPauses(now)
	m.join(o, now)
	m.dialer.keepRelays(now)
	return m, nil
}

func (m *Mesh) promoted(t, old *tunnel, now mono.Time) {
	noteOrigin(t)
	if old != nil {
		m.noteHolder(old, now)
		old.Controller().Replaced(old, now)
		m.liveness.release(old)
		m.dialer.release(old)
		m.roaming.replaced(old)
		m.relays.migrate(old, now)
	}
	m.closer.adopt(t, now)
	m.relays.adopt(t, now)
	m.roaming.adopt(t, now)
	t.Controller().Start(t, now)
	m.liveness.adopt(t, now)
	out := m.discovery.TunnelUp(now, t.cert, t.own.Cert.Version(), t.Path().Addr)
	m.dialer.satisfy(t, now)
	m.discoverer.apply(out, now)
	if old != nil {
		m.liveness.regainAddrs(t, old, now)
	}
	if m.peerChanged != nil && (old == nil || old.cert.Fingerprint != t.cert.Fingerprint) {
		m.peerChanged(t.cert, true)
	}
}

func (m *Mesh) removed(t *tunnel, last bool, now mono.Time) {
	if m.tunnelEnded != nil {
		m.tunnelEnded(m.status(t, now), now)
	}
	m.liveness.release(t)
	m.dialer.release(t)
	m.validator.forget(t)
	m.roaming.release(t)
	t.Controller().Stop(t, now)
	m.responder.forget(t)
	m.closer.release(t, last, now)
	m.relays.forget(t, now)
	endPings(t, 0)
	if last {
		m.dialer.Departed(t, now)
		m.discovery.TunnelDown(now, t.cert)
		if m.peerChanged != nil {
			m.peerChanged(t.cert, false)
		}
	}
}

// Deadline is when Tick is next due. Any other call, and any Job's done, may change it.
func (m *Mesh) Deadline() mono.Time {
	return min(m.timers.Deadline(), m.lanes.Deadline(), m.discovery.Deadline(), m.gate.Deadline())
}

// Tick does whatever is due.
func (m *Mesh) Tick(now mono.Time) {
	if m.lanes.Deadline() <= now {
		m.lanes.Tick(now)
	}
	if m.gate.Deadline() <= now {
		m.gate.Tick(now)
	}
	m.timers.Run(now)
	m.recvErrors.sweep(now)
	if m.discovery.Deadline() <= now {
		m.discoverer.apply(m.discovery.Tick(now), now)
	}
}

// Observe takes what lighthouse.Monitor has found. If this host has lost an
// address, it tests every tunnel, which shows each peer the new one.
func (m *Mesh) Observe(s lighthouse.Surroundings, now mono.Time) {
	lost := slices.ContainsFunc(m.localAddrs, func(a netip.Addr) bool { return !slices.Contains(s.Local, a) })
	m.localAddrs = s.Local
	m.advertise(s.Names, now)
	if lost {
		for _, t := range m.table.all() {
			if t.primary() {
				m.out.testOn(t, t.Path(), now)
			}
		}
	}
}

// Reload applies a new configuration and identity. Peers that are no longer
// trusted go at once. Tunnels take up a new certificate at their next check.
func (m *Mesh) Reload(cfg *config.Config, id *pki.Identity, now mono.Time) error {
	host, err := handshake.NewHost(id, cfg.Cipher)
	if err != nil {
		return fmt.Errorf("preparing handshakes: %w", err)
	}
	m.self.cfg, m.self.id, m.self.host = cfg, id, host
	m.discovery.Reload(now, cfg, id)
	m.lanes.Configure(lanes.SettingsOf(cfg.Lanes), now)
	m.rerouteAll(m.self.links, now)
	m.relays.forwardAll()
	m.dialer.keepRelays(now)
	for _, t := range m.table.all() {
		if t.stage != gone && m.liveness.trusted(t, now) && t.primary() {
			m.roaming.arm(t, now)
		}
	}
	return nil
}

// Close tells every peer that its tunnels are ending, and gives up every handshake.
func (m *Mesh) Close(now mono.Time) {
	// Relayed tunnels go first, while their hops can still carry the message.
	for _, relayed := range []bool{true, false} {
		for _, t := range m.table.all() {
			if t.stage != gone && t.relayed() == relayed {
				m.lifecycle.closePeer(t.peer, "shutting down", now)
			}
		}
	}
	m.dialer.abortAll(now)
}

// SealedCloses returns the record that the next daemon's CloseLost needs.
func (m *Mesh) SealedCloses() *SealedCloses { return m.closer.Record() }

// CloseLost takes the encoded SealedCloses of a daemon that has ended without handing over. Each is sent once its peer has a new tunnel.
func (m *Mesh) CloseLost(record []byte, now mono.Time) error { return m.closer.CloseLost(record, now) }
