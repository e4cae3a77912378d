package mesh

import (
	"crypto/sha256"
	"net/netip"

	"golang.org/x/time/rate"

	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/route"
)

// join makes the machines, and gives each the others that it calls.
func (m *Mesh) join(o Options, now mono.Time) {
	env := Env{Self: m.self, Table: m.table, Out: m.out, Plane: m.plane, Timers: &m.timers, Rand: o.Rand, Budget: new(path.Budget)}
	others := (*switchboard)(m)
	m.dialer = newDialer(env, others, m.gate, m.discovery)
	m.relays = newRelays(env, others)
	m.nebulaPaths = newNebulaPaths(env, others)
	m.closer = newCloser(env, others)
	m.lanes = m.newLanes(o, env.Budget)
	prober := newScouts(env)

	m.lifecycle = lifecycle{
		Env: env, lanes: m.lanes, relays: m.relays, lanePaths: &lanePaths{lanes: m.lanes}, nebulaPaths: m.nebulaPaths,
		promoted: m.promoted, removed: m.removed, trusted: m.liveness.trusted,
	}
	m.responder = responder{
		Env: env, lifecycle: &m.lifecycle, gate: m.gate, lanes: m.lanes, relays: m.relays, dialer: m.dialer, nebulaPaths: m.nebulaPaths,
		extras: rate.NewLimiter(extraRate, extraBurst), newcomers: rate.NewLimiter(newcomerRate, few),
		answers: map[[sha256.Size]byte]*answer{}, queued: map[netip.AddrPort]*answer{},
	}
	m.liveness = liveness{
		Env: env, lifecycle: &m.lifecycle, dialer: m.dialer, relays: m.relays, lanes: m.lanes, nebulaPaths: m.nebulaPaths,
		discovery: m.discovery, discoverer: &m.discoverer,
	}
	m.validator = validator{Env: env, lanes: m.lanes, liveness: &m.liveness, relays: m.relays, nebulaPaths: m.nebulaPaths}
	m.roaming = roaming{Env: env, lanes: m.lanes, discovery: m.discovery, discoverer: &m.discoverer, nebulaPaths: m.nebulaPaths, scouts: prober}
	m.discoverer = discoverer{Env: env, discovery: m.discovery, dialer: m.dialer, relays: m.relays, lanes: m.lanes, responder: &m.responder, resolve: o.Resolve}
	m.recvErrors = recvErrors{
		Env: env, dialer: m.dialer, liveness: &m.liveness, relays: m.relays, nebulaPaths: m.nebulaPaths, scouts: prober, closer: m.closer,
		started: now, budget: rate.NewLimiter(recvErrorRate, recvErrorRate),
	}
}

func (m *Mesh) newLanes(o Options, budget *path.Budget) *lanes.Manager {
	return lanes.New(o.Plane, lanes.Options{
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
}
