package mesh

import (
	"crypto/sha256"
	"net/netip"

	"golang.org/x/time/rate"

	"laneway/internal/lanes"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mesh/rendezvous"
	"laneway/internal/mono"
	"laneway/internal/path"
)

// join makes the machines, and gives each the others that it calls.
func (m *Mesh) join(o Options, now mono.Time) {
	env := hostmap.Env{Self: m.self, Table: m.table, Out: m.out, Plane: m.plane, Timers: &m.timers, Rand: o.Rand, Budget: new(path.Budget)}
	others := (*switchboard)(m)
	m.sweeper = sweeper{table: m.table, next: m.timers.New(m.sweeper.turn)}
	m.dialer = dial.New(env, others, m.gate, m.discovery)
	m.rendezvous = rendezvous.New(env, others)
	m.relays = relay.New(env, others)
	m.closer = nebula.NewCloser(env, others)
	m.nebulaPaths = nebula.NewPaths(env, others, m.closer)
	m.lanes = m.newLanes(o, env.Budget)
	prober := nebula.NewProber(env)

	m.lifecycle = lifecycle{
		Env: env, lanes: m.lanes, relays: m.relays, lanePaths: &lanePaths{lanes: m.lanes}, nebulaPaths: m.nebulaPaths,
		promoted: m.promoted, removed: m.removed, trusted: m.liveness.trusted,
	}
	m.responder = responder{
		Env: env, lifecycle: &m.lifecycle, gate: m.gate, lanes: m.lanes, relays: m.relays, dialer: m.dialer, nebulaPaths: m.nebulaPaths,
		extras: rate.NewLimiter(extraRate, extraBurst), newcomers: rate.NewLimiter(newcomerRate, hostmap.Few),
		answers: map[[sha256.Size]byte]*answer{}, queued: map[netip.AddrPort]*answer{}, rendezvous: m.rendezvous,
	}
	m.liveness = liveness{
		Env: env, lifecycle: &m.lifecycle, dialer: m.dialer, relays: m.relays, lanes: m.lanes, nebulaPaths: m.nebulaPaths, prober: prober,
		discovery: m.discovery, discoverer: &m.discoverer, rendezvous: m.rendezvous,
	}
	m.validator = validator{Env: env, lanes: m.lanes, liveness: &m.liveness, relays: m.relays, nebulaPaths: m.nebulaPaths}
	m.roaming = roaming{Env: env, lanes: m.lanes, discovery: m.discovery, discoverer: &m.discoverer, rendezvous: m.rendezvous, nebulaPaths: m.nebulaPaths, prober: prober}
	m.discoverer = discoverer{Env: env, discovery: m.discovery, dialer: m.dialer, relays: m.relays, lanes: m.lanes, responder: &m.responder, liveness: &m.liveness, nebulaPaths: m.nebulaPaths, ownNAT: m.NAT, resolve: o.Resolve}
	m.recvErrors = recvErrors{
		Env: env, dialer: m.dialer, liveness: &m.liveness, relays: m.relays, nebulaPaths: m.nebulaPaths, prober: prober, closer: m.closer,
		started: now, budget: rate.NewLimiter(recvErrorRate, recvErrorRate),
	}
}

func (m *Mesh) newLanes(o Options, budget *path.Budget) *lanes.Manager {
	return lanes.New(o.Plane, lanes.Options{
		Settings: m.laneSettings(), Cipher: o.Config.Cipher, Ports: o.Ports, Version: o.Version, Condition: o.Condition,
		Rand: o.Rand, Entropy: o.Entropy, Log: o.Log, Submit: m.gate.Lane, RekeyPackets: o.RekeyPackets, NoLaneFrames: o.NoLaneFrames,
		Budget: budget, Remotes: m.remotes, Shards: o.Shards, Fan: o.Fan,
	})
}
