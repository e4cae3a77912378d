// Package lanes is the control plane of tunnels between Laneway hosts. It opens
// and closes their lanes, keeps each one on a port pair that works, and searches
// for pairs that do not share a bottleneck.
//
// Each host steers only what it sends, and learns everything from two sources:
// the peer's reports of how far each lane has got, and surveys, in which probes
// on many port pairs are echoed with their arrival times.
//
// A link runs one tunnel, by giving each of its parts a turn. Start at link.step.
//
// It is a state machine for one goroutine, with no clock or socket of its own.
package lanes

import (
	"cmp"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/mesh/ration"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Options configures a Manager.
type Options struct {
	// Count is lanes.count, and Always opens lanes without waiting for a heavy flow.
	Count  int
	Always bool
	Cipher config.Cipher
	// Ports are the local port numbers, by slot.
	Ports []uint16
	// MTU is the longest inner packet.
	MTU int
	// RouteMTU, if set, returns the longest that some route sends to a peer, which may be more.
	RouteMTU func(*plane.Tunnel) int
	// RekeyPackets, if not zero, replaces plane.RekeyPackets.
	RekeyPackets uint64

	Rand *rand.Rand
	// Entropy is read for keys, on the Manager's goroutine.
	Entropy io.Reader
	Log     *slog.Logger
	// Submit runs work of cost key operations elsewhere, after all base handshakes,
	// and then its result here. It returns false if too much is waiting.
	Submit func(cost int, work func() (done func(mono.Time))) bool
	// Suspect is called, again and again, while no port pair answers.
	Suspect func(*plane.Tunnel, mono.Time)
	// Meeting reports whether many base handshakes are unanswered, or the tunnel's own has just been one of many.
	Meeting func(*plane.Tunnel, mono.Time) bool
	// AllowRemote says whether a peer may be sent to at an underlay address.
	AllowRemote func(*plane.Tunnel, netip.Addr) bool
}

// host is what all of a Manager's links share.
type host struct {
	Options
	stats    Stats
	moves    [moveKinds]uint64
	best     peakRate
	treasury bucket[int64]         // bytes for searches
	fanOuts  bucket[time.Duration] // pays overloadedCost
	buf      []byte
}

// Manager runs the lanes of all of a host's Laneway tunnels.
type Manager struct {
	plane  *plane.Plane
	host   host
	links  map[*plane.Tunnel]*link
	timers timer.Queue
	added  uint64 // counts links, to give them an order
}

// New returns a Manager with no tunnels.
func New(p *plane.Plane, opts Options) *Manager {
	if opts.RekeyPackets == 0 {
		opts.RekeyPackets = plane.RekeyPackets
	}
	return &Manager{plane: p, host: host{Options: opts}, links: map[*plane.Tunnel]*link{}}
}

// Offer returns what to add to the reply to a marked handshake.
func (m *Manager) Offer() *wire.Offer {
	return &wire.Offer{Epoch: m.plane.Epoch(), Lanes: uint8(m.host.Count), Port: m.host.Ports[0]}
}

// Add takes charge of a tunnel whose peer is known to run Laneway.
func (m *Manager) Add(t *plane.Tunnel, name string, share ration.Share, now mono.Time) {
	if m.links[t] != nil {
		return
	}
	m.added++
	k := newLink(&m.host, t, name, share, now)
	k.serial, k.timer = m.added, m.timers.New(k.run)
	m.links[t] = k
	k.greeting.greet(now)
	k.run(now)
}

// Remove forgets a tunnel, and any lane handshake in flight.
func (m *Manager) Remove(t *plane.Tunnel) {
	k := m.links[t]
	if k == nil {
		return
	}
	delete(m.links, t)
	k.timer.Stop()
	k.peer.removed = true
	k.surveys.endPings()
}

// Handle takes an EventLaneControl or an EventActive.
func (m *Manager) Handle(e plane.Event, now mono.Time) {
	k := m.links[e.Tunnel]
	if k == nil {
		return
	}
	if e.Kind == plane.EventLaneControl {
		k.receive(e, now)
	}
	// Waiting for Tick lets one Report answer a whole wave of probes.
	if now < k.due {
		k.schedule(now)
	}
}

// Wake tells the Manager that a tunnel has a new home, or has become primary.
func (m *Manager) Wake(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.run(now)
	}
}

// Check tests the base's port pair, for a caller whose messages go unanswered.
func (m *Manager) Check(t *plane.Tunnel, now mono.Time) {
	if k := m.links[t]; k != nil {
		k.lanes[0].doubt(stalled, now)
		k.run(now)
	}
}

// Configure changes the settings of all tunnels.
func (m *Manager) Configure(count int, always bool, mtu int, now mono.Time) {
	m.host.Count, m.host.Always, m.host.MTU = count, always, mtu
	for _, k := range slices.SortedFunc(maps.Values(m.links), func(a, b *link) int { return cmp.Compare(a.serial, b.serial) }) {
		k.width.full = 0
		k.schedule(now)
	}
}

// Tick does whatever is due.
func (m *Manager) Tick(now mono.Time) { m.timers.Run(now) }

// Deadline returns when Tick is next due.
func (m *Manager) Deadline() mono.Time { return m.timers.Deadline() }
