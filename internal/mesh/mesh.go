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
	"crypto/sha256"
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
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/timer"
	"laneway/internal/uplink"
	"laneway/internal/wire"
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

	lifecycle   lifecycle
	closer      closer
	dialer      dialer
	responder   responder
	liveness    liveness
	validator   validator
	roaming     roaming
	nebulaPaths nebulaPaths
	relays      relays
	ownRelays   ownRelays
	discoverer  discoverer
	recvErrors  recvErrors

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
	budget := new(path.Budget)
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
	m.lanes = lanes.New(o.Plane, lanes.Options{
		Settings: lanes.SettingsOf(o.Config.Lanes), Cipher: o.Config.Cipher, Ports: o.Ports, Version: o.Version, Condition: o.Condition,
		Rand: o.Rand, Entropy: o.Entropy, Log: o.Log, Submit: m.gate.Lane, RekeyPackets: o.RekeyPackets,
		Budget: budget, PathFailed: m.nebulaPaths.pathFailed,
		Suspect: func(pt *plane.Tunnel, now mono.Time) {
			if t := m.table.find(pt); t != nil {
				m.liveness.verify(t, unreachable, now)
			}
		},
		Query: func(pt *plane.Tunnel, now mono.Time) {
			if t := m.table.find(pt); t != nil {
				m.discoverer.query(t.peer.addr, now)
			}
		},
		UpdateLighthouses: func(now mono.Time) { m.discovery.UpdateSoon(now) },
		MTU: func(pt *plane.Tunnel) int {
			if t := m.table.find(pt); t != nil {
				return max(m.self.cfg.Tun.MTU, route.LargestMTU(m.self.cfg.Tun, t.cert.Addrs))
			}
			return m.self.cfg.Tun.MTU
		},
		Rehome: func(pt *plane.Tunnel, to plane.Path, now mono.Time) {
			if t := m.table.find(pt); t != nil {
				m.roaming.migrate(t, to, Forced, "its lanes have left that link", now)
			}
		},
		Remotes: m.remotes,
		Record:  func(pt *plane.Tunnel) *path.Record { return &m.table.find(pt).peer.paths },
		AllowRemote: func(pt *plane.Tunnel, remote netip.Addr) bool {
			t := m.table.find(pt)
			return t != nil && m.self.allows(t.cert.Addrs, remote)
		},
	})
	m.lifecycle = lifecycle{self: m.self, out: m.out, plane: m.plane, timers: &m.timers, table: m.table, lanes: m.lanes, lanePaths: &lanePaths{lanes: m.lanes}, nebulaPaths: &m.nebulaPaths, drain: m.nebulaPaths.drain, promoted: m.promoted, removed: m.removed, trusted: m.liveness.trusted, verify: m.liveness.verify, checkHop: m.relays.checkReplaced}
	m.closer = closer{
		self: m.self, out: m.out, timers: &m.timers, lifecycle: &m.lifecycle, record: newSealedCloses(o.Identity.Addrs()[0]),
		rand: o.Rand, probe: m.nebulaPaths.sendProbe, byPeer: map[netip.Addr]*dueCloses{}, byIndex: map[wire.Index]*dueCloses{},
	}
	m.discoverer = discoverer{self: m.self, out: m.out, plane: m.plane, discovery: m.discovery, dialer: &m.dialer, table: m.table, responder: &m.responder, resolve: o.Resolve}
	m.liveness = liveness{self: m.self, out: m.out, plane: m.plane, timers: &m.timers, lifecycle: &m.lifecycle, dialer: &m.dialer, checkPath: m.nebulaPaths.Check, checkSilent: m.checkSilent}
	m.validator = validator{self: m.self, out: m.out, timers: &m.timers, lanes: m.lanes, verify: m.liveness.verify}
	m.dialer = dialer{
		self: m.self, out: m.out, plane: m.plane, timers: &m.timers, rand: o.Rand, budget: budget,
		lifecycle: &m.lifecycle, gate: m.gate, relays: &m.relays, discovery: m.discovery, query: m.discoverer.query,
		unanswered: m.checkLighthouses, calm: m.calm, byAddr: map[netip.Addr]*dial{}, byIndex: map[wire.Index]*dial{},
	}
	m.dialer.failures.expiry = m.timers.New(m.dialer.failures.expire)
	m.responder = responder{
		self: m.self, out: m.out, plane: m.plane, timers: &m.timers, rand: o.Rand, budget: budget, extras: rate.NewLimiter(extraRate, extraBurst),
		lifecycle: &m.lifecycle, gate: m.gate, relays: &m.relays, answers: map[[sha256.Size]byte]*answer{}, queued: map[netip.AddrPort]*answer{},
		newcomers: rate.NewLimiter(newcomerRate, few),
		wanted:    func(t *tunnel) bool { return t.peer.primary != nil || m.dialer.byAddr[t.peer.addr] != nil },
	}
	m.roaming = roaming{self: m.self, out: m.out, timers: &m.timers, lanes: m.lanes, discovery: m.discovery, query: m.discoverer.query}
	m.roaming.scouts = &scouts{self: m.self, out: m.out, rand: o.Rand, probe: m.nebulaPaths.sendProbe, byIndex: map[wire.Index]scout{}}
	m.nebulaPaths = nebulaPaths{
		self: m.self, out: m.out, plane: m.plane, timers: &m.timers, rand: o.Rand, budget: budget,
		table: m.table, pairs: m.pairs, moved: m.roaming.moved, byPrefix: map[wire.Index]*tunnel{}, silent: map[*tunnel]bool{},
		overdue:      func(t *tunnel, now mono.Time) { m.liveness.verify(t, unreachable, now) },
		revalidation: m.timers.New(m.nebulaPaths.revalidate),
	}
	m.relays = relays{
		self: m.self, out: m.out, plane: m.plane, timers: &m.timers, rand: o.Rand,
		lifecycle: &m.lifecycle, closer: &m.closer, ready: m.dialer.relayReady, reply: m.dialer.relayedReply,
		dial: m.dialer.startForRelay, awaitAnswer: m.liveness.awaitAnswer, byIndex: map[wire.Index]*relayEntry{},
	}
	m.recvErrors = recvErrors{
		self: m.self, out: m.out, plane: m.plane,
		table: m.table, dialer: &m.dialer, liveness: &m.liveness, nebulaPaths: &m.nebulaPaths, scouts: m.roaming.scouts, closer: &m.closer,
		departed: departed{dialer: &m.dialer}, started: now, budget: rate.NewLimiter(recvErrorRate, recvErrorRate),
	}
	m.ownRelays = ownRelays{dialer: &m.dialer}
	m.ownRelays.start(now)
	return m, nil
}

func (m *Mesh) promoted(t, old *tunnel, now mono.Time) {
	t.origin = t.Path()
	if old != nil {
		m.noteHolder(old, now)
		old.Controller().Replaced(old, now)
		m.liveness.release(old)
		m.roaming.release(old)
		t.roaming.abandoned = old.abandoned()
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
	t.validation.retry.Stop()
	m.roaming.release(t)
	t.Controller().Stop(t, now)
	m.responder.forget(t)
	m.closer.release(t, last, now)
	m.relays.forget(t, now)
	t.endPings(0)
	if last {
		m.recvErrors.departed.add(t.LocalIndex(), t.peer.addr, now)
		m.discovery.TunnelDown(now, t.cert)
		if m.peerChanged != nil {
			m.peerChanged(t.cert, false)
		}
	}
}

// checkLighthouses tests the paths to those that have been silent since a query, and reports whether any has.
// They carry no data, so nothing else would notice a dead one in time.
func (m *Mesh) checkLighthouses(asked, now mono.Time) (silent bool) {
	for _, addr := range m.self.cfg.Lighthouse.Hosts {
		if t := m.table.primaries[addr]; t != nil && t.Activity().Heard < asked {
			silent = true
			m.checkSilent(t, now)
		}
	}
	return silent
}

// checkSilent tests the path of a tunnel that has left a message unanswered, at most once in slowGap.
func (m *Mesh) checkSilent(t *tunnel, now mono.Time) {
	if now.Sub(t.liveness.checked) < slowGap {
		return
	}
	t.liveness.checked = now
	t.Controller().Check(t, now)
}

func (m *Mesh) calm(since, now mono.Time) bool {
	return !m.nebulaPaths.deadPaths(now) && slices.ContainsFunc(m.self.cfg.Lighthouse.Hosts, func(addr netip.Addr) bool {
		t := m.table.primaries[addr]
		return t != nil && t.Path().Port == 0 && t.Activity().Heard >= since
	})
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
	m.ownRelays.start(now)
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
	for _, addr := range sortedAddrs(m.dialer.byAddr) {
		if dl := m.dialer.byAddr[addr]; dl != nil {
			m.dialer.abort(dl, now)
		}
	}
}
