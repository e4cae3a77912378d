// Package plane is the data path: it seals what the TUN device yields, opens
// what the sockets yield, and holds the sessions that both need. It has no
// socket, goroutine or clock of its own, so a simulation can run it too.
//
// A packet leaves through Outbound.Gather (route, firewall, lane), Stamp (counters)
// and Flush (seal, send). It arrives through Inbound.Open (unseal) and
// Inbound.Commit (replay, sequence, firewall, order guard, TUN). In both directions
// the cipher's step may run on several threads at once.
//
// A TCP transfer may instead cross as a stream, which waits for a window and is repaired: see stream_flow.go.
//
// A relayed tunnel's datagrams cross each hop in frames: see frame_send.go, and relay.go for Nebula's form.
//
// Methods that add, remove or steer sessions belong to one control goroutine.
// The data path tells it what it needs to know through Events.
//
// # Lock order
//
// A thread that holds one of these locks takes only later ones. experiments/lock-order lists the pairs that tests take.
//
//  1. holdTimers.expiring, expectations, ownSender: each guards an Inbound or Outbound that no thread owns. Then a cap's turn to release.
//  2. A channel's entry in frameGuard, under which its frames are opened or forwarded.
//  3. receiver, then repair.Receiver, then repair.Reassembly, then ranking or a flow's entry in guard.
//  4. A queue's Ingress, then peerStreams.
//  5. directory, or tails, or cappedFrames and then shape.Cap.
//  6. A relayed peer's pacer, then its relay's sealing, then its entry's handoff, then that of the entry's successor.
//  7. The Ingress of a hop's channels, or the pacer of a peer on a direct path.
//  8. All others, under which none of the above is taken. A turn.Line holds no lock while it serves.
package plane

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/flowcount"
	"laneway/internal/index"
	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/promise"
	"laneway/internal/recent"
	"laneway/internal/replies"
	"laneway/internal/route"
	"laneway/internal/seal"
	"laneway/internal/single"
	"laneway/internal/timer"
	"laneway/internal/underlay"
)

// Path is a way to reach a peer.
type Path = underlay.Path

// GSOBatch is datagrams laid end to end.
type GSOBatch = seal.GSOBatch

// IO is one thread's way out. It is never used by two threads at once.
type IO interface {
	// Send sends on a direct path. Calls with one path leave in order.
	Send(path Path, gsos []GSOBatch) (dropped int)
	// Deliver writes one packet, which starts with a virtio header, to the device.
	Deliver(parts [][]byte) error
	// Now reads the clock, for the few things that the time of a batch is too coarse for.
	Now() mono.Time
}

// Config is what a Plane is built from.
type Config struct {
	Cipher   config.Cipher
	Firewall *firewall.Firewall
	Routes   *route.Table
	// Networks are the overlay's own, from which no datagram is accepted.
	Networks []netip.Prefix
	// Receivers is how many sockets share listen.port by index.
	Receivers int
	// Device is false for tun.disabled, when the plane answers pings itself.
	Device bool
	// QueueOf returns the device's queue for a flow. It is nil if there is at most one.
	QueueOf func(*packet.Flow) int
	// BBRMinRTT is nic.Sockets.BBRMinRTT, or nil. It is called from any thread, with locks held.
	BBRMinRTT func(local, remote netip.AddrPort) time.Duration
	// Promises is nil unless the device is the kernel's.
	Promises *promise.Table
	// USO says that the device takes joined UDP datagrams.
	USO bool
	// NoECN neither sets nor reads the outer ECN field.
	NoECN bool
	// DSCP is that of every datagram. With InheritDSCP it must be 0, and a Laneway peer's data has its flow's.
	DSCP        uint8
	InheritDSCP bool
	// AsNebula is for a simulated Nebula, which must not wait at a first gap.
	AsNebula bool
	// Epoch is random, and tells this run of the daemon from the last.
	Epoch uint64
	NewIO func() IO
	// OwnIO, unless nil, is the way out for what the control goroutine sends.
	OwnIO IO
	// Notify queues an event, and returns false if there is no room. It is
	// called from any thread, with locks held.
	Notify func(Event) bool
	// Alarm asks for a call of Expire no later than the given time.
	Alarm func(mono.Time)
	// OwnAlarm, if set, takes its place in SetPrimary.
	OwnAlarm func(mono.Time)
}

// Plane is one host's data path.
type Plane struct {
	// Overflows counts for the plane's tables, and for those of the machines that control it.
	Overflows bound.Counts

	cfg        Config
	memory     bound.Memory // see LimitTables
	routes     atomic.Pointer[route.Table]
	guard      *order.Guard
	frameGuard *order.Guard
	capsMu     sync.Mutex // held to replace caps
	flowCounts flowcount.Samples
	caps       atomic.Pointer[caps]
	recent     recent.Log
	pathMTUs   atomic.Pointer[map[netip.Addr]int] // see SetNarrow

	newHandler func() QueryHandler // nil but on a lighthouse
	notices    replies.Waiting[*Tunnel]

	sessions index.Table[Lane]
	relays   index.Table[Relay]
	peers    directory
	epochs   epochs
	keys     seal.Keys
	added    uint64 // counts tunnels
	spread   uint32 // counts lane indexes, to share them over the receivers

	own     ownSender
	timers  holdTimers
	wakeups timer.Deferred[*Tunnel] // one for each SleepDeferred at most
	pacers  single.Pacers[*sender]
	streams hostStreams
	early   expectations
	strays  []mono.Instant // when EventUnknownIndex was last raised, by index
	drops   [NumDrops]atomic.Uint64
	retired traffic // of tunnels since removed

	mu        sync.Mutex
	ingresses []*Ingress
}

// New returns a Plane with no tunnels.
func New(cfg Config) *Plane {
	cfg.Receivers = max(1, cfg.Receivers)
	if cfg.OwnAlarm == nil {
		cfg.OwnAlarm = cfg.Alarm
	}
	p := &Plane{cfg: cfg}
	p.guard, p.frameGuard = order.NewGuard(cfg.Alarm, &p.Overflows), order.NewGuard(cfg.Alarm, &p.Overflows)
	p.routes.Store(cfg.Routes)
	p.epochs.current = &epoch{id: max(1, cfg.Epoch)}
	p.peers.init()
	p.peers.gates.Host = p.gateHost()
	p.strays = make([]mono.Instant, strayBuckets)
	if cfg.OwnIO == nil {
		cfg.OwnIO = cfg.NewIO()
	}
	p.own.out = p.NewOutbound(cfg.OwnIO)
	p.timers.in = p.NewInbound(cfg.NewIO())
	p.timers.out = p.NewOutbound(p.timers.in.io)
	p.early.in = p.NewInbound(cfg.NewIO())
	return p
}

// NewIO returns a way out for one more thread.
func (p *Plane) NewIO() IO { return p.cfg.NewIO() }

// LimitTables holds each table of packets to so many bytes, which must be several of the longest. It may be called from any goroutine.
func (p *Plane) LimitTables(bytes int) {
	for _, m := range []*bound.Memory{&p.memory, &p.pacers.Memory, &p.recent.Memory, &p.guard.Memory, &p.frameGuard.Memory, &p.streams.kept.Memory, &p.streams.held.Memory} {
		m.Set(bytes)
	}
}

// TableLimit returns a table's own bound in bytes, or what LimitTables was given if that is less.
func (p *Plane) TableLimit(own int) int { return p.memory.Limit(own) }

// SetRoutes puts a new routing table in force.
func (p *Plane) SetRoutes(t *route.Table) {
	p.routes.Store(t)
	p.peers.version.Add(1)
}

// Sweep forgets idle flows, drained legs and old tails. It may be called from any goroutine.
func (p *Plane) Sweep(now mono.Time) {
	p.peers.noticePause(now)
	p.guard.Sweep(now)
	p.frameGuard.Sweep(now)
	p.early.sweep()
	p.recent.Sweep(now)
	p.keys.Sweep()
	for _, q := range append(p.allChannels(), p.allIngresses()...) {
		q.sweep(now)
	}
	p.sessions.Each(func(l *Lane) {
		if l.sweep(now); l.number == 0 {
			l.tunnel.peer.tails.Sweep(now)
			l.tunnel.peer.streams.from.Sweep(now)
		}
	})
}

func (p *Plane) allIngresses() []*Ingress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ingresses
}

// ReleaseKeys is seal.Keys.Release.
func (p *Plane) ReleaseKeys() { p.keys.Release() }
