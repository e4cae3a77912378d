// Package lanes is the control plane of tunnels between Laneway hosts. It opens
// and closes their lanes, keeps each one on a path that works, and spreads
// them over the network's bottlenecks.
//
// Each host routes only what it sends. It learns from the peer's reports of how far each lane has got,
// and from probes, which are echoed with their arrival times. Package path judges whether a path works,
// and package schedule which is best. A driver runs them for one tunnel, in parts that share an env: start at driver.step.
//
// A Manager belongs to one goroutine, which may lend the work of a Tick to others (shard.go). It has no clock or socket of its own. What it needs done by others, it raises as an Event.
package lanes

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/schedule"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// Settings are what a reload can change.
type Settings struct {
	// Count lanes open at first, and more follow demand up to Limit.
	Count, Limit int
	// Always opens them without waiting for a heavy flow.
	Always bool
	// Streams is lanes.windows, Stripe lanes.stripe, and EarlyAck lanes.early_ack.
	Streams, Stripe, EarlyAck bool
	// NATSessions is lanes.nat.sessions.
	NATSessions int
	// MTU returns the longest packet that the device may yield for a peer, and Allows says whether
	// that may be sent to at an underlay address. Both depend on nothing but their arguments.
	MTU    func(peer []netip.Addr) int
	Allows func(peer []netip.Addr, remote netip.Addr) bool
}

// SettingsOf reads a config, which must not change afterwards.
func SettingsOf(cfg *config.Config, allows func([]netip.Addr, netip.Addr) bool) Settings {
	c := cfg.Lanes
	s := Settings{Count: c.Count, Limit: c.Count, Always: c.Open == config.OpenAlways, Streams: c.Windows, Stripe: c.Stripe, EarlyAck: c.EarlyAck, NATSessions: c.NAT.Sessions}
	if !c.CountSet && c.Count > 0 {
		s.Limit = wire.MaxLanes
	}
	s.MTU = func(peer []netip.Addr) int { return max(cfg.Tun.MTU, route.LargestMTU(cfg.Tun, peer)) }
	s.Allows = allows
	return s
}

// Options configures a Manager.
type Options struct {
	Settings
	Cipher config.Cipher
	// Ports are the local port numbers, by slot.
	Ports []uint16
	// Version is told to peers. So is Condition, which is opaque here.
	Version   string
	Condition func() uint32
	// Budget is the host's.
	Budget *path.Budget
	// RekeyPackets, if not zero, replaces plane.RekeyPackets.
	RekeyPackets uint64
	// NoLaneFrames makes a simulated host take relay frames only in Nebula's form, as the first release does.
	NoLaneFrames bool

	Rand *rand.Rand
	// Entropy is read for keys, on the Manager's goroutine.
	Entropy io.Reader
	Log     *slog.Logger
	// Submit runs work of cost key operations elsewhere, after all base handshakes,
	// and then its result here. It returns false if too much is waiting.
	Submit func(cost int, work func() (done func(mono.Time))) bool
	// Remotes returns the addresses that others give for a tunnel's peer.
	Remotes func(*plane.Tunnel) []netip.AddrPort
	// Shards is how many the light tunnels are dealt into, and may be 0. Fan runs them. They call Condition, Remotes and
	// the functions of Settings side by side, while the Manager's goroutine is in Tick.
	Shards int
	Fan    Fan
}

// Peer is what never changes about the host at the other end of a tunnel.
type Peer struct {
	Name string
	// Addrs are those of its certificate.
	Addrs []netip.Addr
	// Record outlasts the tunnel.
	Record *path.Record
}

// host is what all of a Manager's links share. Shards that run side by side change only what has a lock of its own:
// load, lag, the three of paths, Budget, Links and the sources of randomness.
type host struct {
	// shards begins with the main one. fanned says that the others are running side by side.
	shards []*shard
	fanned bool

	sites schedule.Sites
	load  hostLoad
	lag   hostLag
	// faultyPaths counts lossy and narrow ones too.
	deadPaths, lossyPaths, faultyPaths deadPaths
	Options
	candidates.Host
	// addrs is what SetAddrs was last given.
	addrs []netip.Addr
	// unused has the ports for SignalAnew.
	unused path.Pool
	// nonces draws the IDs that probes carry, which peers must not be able to predict.
	nonces *rand.Rand
	// drivers is Manager.links.
	drivers map[*plane.Tunnel]*driver
}

// Manager runs the lanes of all of a host's Laneway tunnels.
type Manager struct {
	plane *plane.Plane
	host  host
	links map[*plane.Tunnel]*driver
	// ticked is when Tick was last called. No timer fires before resume.
	ticked, resume mono.Time
}

// New returns a Manager with no tunnels.
func New(p *plane.Plane, opts Options) *Manager {
	if opts.RekeyPackets == 0 {
		opts.RekeyPackets = plane.RekeyPackets
	}
	if opts.Condition == nil {
		opts.Condition = func() uint32 { return 0 }
	}
	opts.Version = opts.Version[:min(len(opts.Version), wire.MaxVersionLen)]
	var seed [32]byte
	_, _ = io.ReadFull(opts.Entropy, seed[:]) // crypto/rand never fails
	opts.Rand = shared(opts.Rand)
	links := map[*plane.Tunnel]*driver{}
	local := candidates.Host{Pool: opts.Ports, Random: opts.Rand, Links: new(uplink.Set), Sessions: candidates.Sessions{Max: opts.NATSessions}}
	m := &Manager{plane: p, host: host{Options: opts, Host: local, nonces: shared(rand.NewChaCha8(seed)), drivers: links}, links: links}
	m.host.Owns = m.host.owns
	for range 1 + opts.Shards {
		m.host.shards = append(m.host.shards, &shard{host: &m.host})
	}
	return m
}

// SetAddrs takes the host's underlay addresses, which count only while its links are unknown.
func (m *Manager) SetAddrs(addrs []netip.Addr) { m.host.addrs = addrs }

// owns takes any address for the host's if none is known.
func (h *host) owns(a netip.Addr) bool {
	if links := h.Links.Links(); len(links) > 0 {
		return slices.ContainsFunc(links, func(l uplink.Link) bool { return slices.Contains(l.Addrs, a) })
	}
	return len(h.addrs) == 0 || slices.Contains(h.addrs, a)
}

// Offer returns what to add to the reply to a marked handshake.
func (m *Manager) Offer() *wire.Offer {
	return &wire.Offer{Epoch: m.plane.Epoch(), Lanes: uint8(m.host.Limit), Port: m.host.Ports[0]}
}

// Add takes charge of a tunnel whose peer is known to run Laneway. It takes over from the peer's last one, which may be nil.
// waited is the time that its handshake took, if the peer said that it was busy.
func (m *Manager) Add(t, last *plane.Tunnel, peer Peer, waited time.Duration, now mono.Time) {
	if m.links[t] != nil {
		return
	}
	k := newDriver(&m.host, t, peer, now)
	if m.links[t] = k; len(m.links) == crowdTunnels {
		m.tellOfHub(now)
	}
	if old := m.links[last]; old != nil {
		k.succeed(old, now)
	}
	k.manager.Waited(waited, now)
	if waited > 0 { // until its first report says how late it is
		k.delay.heard(&wire.Report{Delay: min(waited, wire.MaxReportDelay)}, &k.greeting.peer, now)
	}
	k.opener.deferred = now.Add(waited)
	k.probe(k.base(), wire.Probe{}, 0, now) // which times the round trip
	k.stir(now)
	k.wake(now) // by when it is known whether the tunnel is primary, so that its first Hello stands
}

// Remove forgets a tunnel, and any lane handshake in flight.
func (m *Manager) Remove(t *plane.Tunnel) {
	k := m.links[t]
	if k == nil {
		return
	}
	delete(m.links, t)
	k.timer.Stop()
	k.removed = true
	k.share.leave()
	for _, l := range k.lanes {
		k.summary.closeAccount(l)
	}
	k.endPings(mono.Never)
}

// Handle takes an EventLaneControl or an EventActive.
func (m *Manager) Handle(e plane.Event, now mono.Time) {
	if k := m.links[e.Tunnel]; k != nil {
		k.handle(e, now)
	}
}

// Wake tells the Manager that a tunnel has a new primary path, or has become primary.
func (m *Manager) Wake(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.wake(now)
	}
}

// Check tests the base's path, for a caller whose messages go unanswered.
func (m *Manager) Check(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.base().MarkPotentiallyFailed()
		k.run(now)
	}
}

// Resend repeats a replaced tunnel's unreported tails by its successor's route, as a failover would have done.
func (m *Manager) Resend(t *plane.Tunnel, route plane.Path, now mono.Time) {
	if k := m.links[t]; k != nil {
		for _, l := range k.lanes {
			l.Resend(route, uint64(l.acked), now)
		}
	}
}

// Configure changes the settings. Reconfigure must follow for each tunnel.
func (m *Manager) Configure(s Settings) { m.host.Settings, m.host.Sessions.Max = s, s.NATSessions }

// Reconfigure applies new settings, and any new MTU, to a tunnel.
func (m *Manager) Reconfigure(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.fitDevice()
		k.wake(now)
	}
}

// SetLinks takes the host's links, which have changed or whose routes have. Reroute must follow for each tunnel.
func (m *Manager) SetLinks(links *uplink.Set) { m.host.Links = links }

// Reroute applies the links to a tunnel whose paths were chosen by old.
func (m *Manager) Reroute(t *plane.Tunnel, old *uplink.Set, now mono.Time) {
	k := m.links[t]
	if k == nil {
		return
	}
	if k.fitDevice(); k.pairs.obeyRoutes(old, now) || !slices.Equal(old.Offer(nil), m.host.Links.Offer(nil)) {
		k.paths.Expedite()
		k.pairs.refreshPairs(now)
		k.wake(now)
	} else if k.mtu.deadline() <= now {
		k.wake(now)
	}
}

// Tick does a turn's worth of what is due. A host that has been stopped is first left a moment to read its sockets,
// or timeouts would start searches for peers whose reports are waiting there.
func (m *Manager) Tick(now mono.Time) {
	if now.Add(-path.MaxAckDelay) > max(m.firstTimer(), m.ticked) && m.resume <= m.ticked {
		m.resume = now.Add(path.Granularity)
	}
	if m.ticked = now; now >= m.resume {
		m.host.mainShard().timers.RunTurn(now)
	}
	m.host.runLight(now >= m.resume, now)
}

// Deadline returns when Tick is next due.
func (m *Manager) Deadline() mono.Time {
	due := max(m.firstTimer(), m.resume)
	for _, s := range m.host.shards {
		if len(s.posted) > 0 {
			due = min(due, s.postedAt)
		}
	}
	return due
}

func (m *Manager) firstTimer() mono.Time {
	first := mono.Never
	for _, s := range m.host.shards {
		first = min(first, s.timers.Deadline())
	}
	return first
}
