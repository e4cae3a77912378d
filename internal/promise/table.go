// Package promise is lanes.early_ack. It acknowledges a TCP transfer as the daemon reads it, so that the sender's slow start and
// buffers, and the reader's window, no longer depend on the round trip. The lanes' windows alone then set the pace.
//
//	sender's TCP ─► debt ─► stream ─► hold ─► reader's TCP
//	      ▲ our ACKs ┘▲                            │
//	                  └─ its ACKs, with a credit ──┘
//
// Sequence numbers, SYN and FIN stay end to end. A byte is acknowledged only once there is a copy of it, and that stays until the
// reader's own TCP has acknowledged it. So anything between the two may lose it, and it is sent again. If the copy is lost, with the
// daemon, the reader's TCP has a gap that no FIN can pass, and the ledger has the next daemon reset both ends.
//
// See journal/early-ack.md.
package promise

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/packet"
)

const (
	// maxConns bounds the connections that are followed. Others pass untouched.
	maxConns = 1 << 15
	// A silent connection that is owed nothing is forgotten after idleTime, or at once if it is closed. Options.Scales finds it
	// again, but it then takes three round trips to learn the rest. So while there is room, an open one has longIdleTime.
	idleTime, longIdleTime = 10 * time.Second, time.Hour
)

// Device takes packets for the local kernel, each with a virtio header. It keeps none of their parts.
type Device interface {
	Deliver(parts [][]byte) error
}

// Queue is the stream that a flow's packets wait in.
type Queue interface {
	// Room returns how much more should wait, and false once the stream has ended.
	Room(now mono.Time) (bytes int, ok bool)
}

// Way is how a packet is about to leave.
type Way struct {
	// Streams says that it is for a peer's own address, and that the peer takes streams.
	Streams bool
	// Crowded says that either host has a crowd. Its share of the trunk is then the limit, and not TCP.
	Crowded bool
	// Proven is the peer's, and only this package uses it: until when new connections need not prove its paths.
	Proven *mono.Instant
	// Queue is nil unless it joins a stream. Guard is held around each call of it, and never under a connection's lock.
	Queue Queue
	Guard sync.Locker
}

func (w Way) room(now mono.Time) int {
	if w.Queue == nil {
		return noStream
	}
	w.Guard.Lock()
	defer w.Guard.Unlock()
	switch bytes, ok := w.Queue.Room(now); {
	case !ok:
		return noStream
	case bytes < leastRoom:
		return 0
	default:
		return bytes
	}
}

// Options is what a Table needs of its host.
type Options struct {
	// Addrs are the host's own. What it forwards is left alone.
	Addrs     []netip.Addr
	NewDevice func() Device
	// Scales asks the kernel for the window scales of a connection whose handshake was not seen.
	Scales func(local, remote netip.AddrPort) (own, far uint8, ok bool)
	// Limit returns a table's bound in bytes, or less if the host has little memory.
	Limit     func(own int) int
	Overflows *bound.Counts
	// Alarm asks for a call of Expire no later than the given time.
	Alarm func(mono.Time)
}

// Table is one host's connections. Any goroutine may use it.
type Table struct {
	opts Options
	// on is the switch, and active says that packets have to be looked at.
	on, active atomic.Bool
	pauses     atomic.Int32
	kept, held budget
	ledger     ledger

	promised, resent, abandoned atomic.Uint64

	mu    sync.RWMutex
	conns map[packet.Flow]*conn

	timers timers
}

// New returns a Table that is off.
func New(opts Options) *Table {
	t := &Table{opts: opts, conns: map[packet.Flow]*conn{}}
	t.kept.limit, t.held.limit = opts.Limit, opts.Limit
	return t
}

// OpenLedger gives t LedgerLen bytes that outlast the process, without which it promises nothing. It may be called once.
// It resets the connections that an earlier process has left there, and returns their number.
func (t *Table) OpenLedger(memory []byte, now mono.Time) int {
	left := slices.DeleteFunc(t.ledger.open(memory), func(e entry) bool { return !slices.Contains(t.opts.Addrs, e.flow.SrcAddr()) })
	for _, e := range left {
		if c := t.add(&e.flow, now); c != nil {
			c.mu.Lock()
			c.breakOff(e, now)
			c.mu.Unlock()
		}
	}
	t.abandoned.Add(uint64(len(left)))
	return len(left)
}

// Switch turns it on or off. What has been promised is delivered either way.
func (t *Table) Switch(on bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.on.Store(on)
	t.active.Store(on || len(t.conns) > 0)
}

// Pause stops the making of promises until each call has had its Resume. Debtors then only falls.
func (t *Table) Pause() {
	t.pauses.Add(1)
	t.each(func(*conn) {}) // waits for one that is being made
}

// Resume undoes one Pause.
func (t *Table) Resume() { t.pauses.Add(-1) }

func (t *Table) promises() bool { return t.on.Load() && t.pauses.Load() == 0 }
func (t *Table) overflow()      { t.opts.Overflows.Overflow(bound.EarlyAck) }

// On reports whether the switch is. t may be nil.
func (t *Table) On() bool { return t != nil && t.on.Load() }

// Active reports whether Leave and Deliver have anything to do. t may be nil.
func (t *Table) Active() bool { return t != nil && t.active.Load() }

func (t *Table) find(flow *packet.Flow) *conn {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.conns[*flow]
}

func (t *Table) follows(flow *packet.Flow) bool {
	return t.on.Load() && slices.Contains(t.opts.Addrs, flow.SrcAddr())
}

// add returns a flow's connection, which is untouched if it is new, or nil if there is no room.
func (t *Table) add(flow *packet.Flow, now mono.Time) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.conns[*flow]
	if c == nil && !t.opts.Overflows.Full(bound.EarlyAck, len(t.conns), maxConns) {
		c = &conn{table: t, flow: *flow}
		c.restart(untouched)
		c.active = now
		t.conns[*flow] = c
		t.active.Store(true)
	}
	return c
}

// adopt follows a connection from its middle.
func (t *Table) adopt(flow *packet.Flow, now mono.Time) *conn {
	c := t.add(flow, now)
	if c == nil {
		return nil
	}
	own, far, ok := t.opts.Scales(netip.AddrPortFrom(flow.SrcAddr(), flow.SrcPort), netip.AddrPortFrom(flow.DstAddr(), flow.DstPort))
	c.mu.Lock()
	defer c.mu.Unlock()
	if ok && c.phase == untouched {
		c.follow(syn{true, true, false, own}, syn{true, true, false, far})
	}
	return c
}

// lock returns false for a connection that Sweep has just removed.
func (c *conn) lock(now mono.Time) bool {
	if c.mu.Lock(); c.removed {
		c.mu.Unlock()
		return false
	}
	c.active = now
	return true
}

// Leave takes a packet from the device that is about to be sent, and may change its header. It returns false if that is not to be sent after all.
func (t *Table) Leave(raw []byte, way Way, now mono.Time) bool {
	var s segment
	if !s.parse(raw, nil) {
		return true
	}
	c := t.find(&s.flow)
	if c == nil && way.Streams && !s.has(packet.RST) && t.follows(&s.flow) {
		if s.has(packet.SYN) {
			c = t.add(&s.flow, now)
		} else {
			c = t.adopt(&s.flow, now)
		}
	}
	if c == nil {
		return true
	}
	room := noStream
	if s.length > 0 && c.fed.Load() {
		room = way.room(now)
	} else if way.Queue != nil {
		room = maxUnstreamed
	}
	if !c.lock(now) {
		return true
	}
	defer c.mu.Unlock()
	send := c.leave(&s, way, room, now)
	c.fed.Store(c.out.promising || c.owes())
	return send
}

// Deliver stands between the network and a Device. It may change a packet's header, or keep the packet back.
func (t *Table) Deliver(parts [][]byte, to Device, now mono.Time) error {
	var s segment
	if !s.parse(parts[0], parts[1:]) {
		return to.Deliver(parts)
	}
	flow := s.flow.Reverse()
	c := t.find(&flow)
	if c == nil && s.has(packet.SYN) && !s.has(packet.ACK) && t.follows(&flow) {
		c = t.add(&flow, now)
	}
	if c == nil || !c.lock(now) {
		return to.Deliver(parts)
	}
	if !c.arrive(&s, now) {
		c.mu.Unlock()
		return nil
	}
	if c.phase == untouched {
		c.mu.Unlock()
	} else {
		defer c.mu.Unlock()
	}
	return to.Deliver(parts)
}

// each visits every connection, locked.
func (t *Table) each(visit func(*conn)) {
	t.mu.RLock()
	conns := make([]*conn, 0, len(t.conns))
	for _, c := range t.conns {
		conns = append(conns, c)
	}
	t.mu.RUnlock()
	for _, c := range conns {
		c.mu.Lock()
		visit(c)
		c.mu.Unlock()
	}
}

// Sweep forgets idle connections. A far end that still waits for its reader is not idle, as it keeps asking.
func (t *Table) Sweep(now mono.Time) {
	t.mu.RLock()
	roomy := t.on.Load() && len(t.conns) < maxConns/2
	t.mu.RUnlock()
	t.each(func(c *conn) {
		if c.owes() || c.phase == broken || now.Sub(c.active) < c.lifetime(roomy) {
			return
		}
		c.restart(untouched)
		c.removed = true
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.conns, c.flow)
		t.active.Store(t.on.Load() || len(t.conns) > 0)
	})
}

func (c *conn) lifetime(roomy bool) time.Duration {
	switch {
	case !c.in.held.empty():
	case c.closed():
		return time.Second // for the last acknowledgement
	case roomy && c.phase == open && c.local.heard && c.far.heard:
		return longIdleTime
	}
	return idleTime
}

// Stats is a Table's state.
type Stats struct {
	// Debtors counts the connections that are owed bytes. Kept is the memory of the copies, and Held that of what waits for this host's readers.
	Debtors, Kept, Held int
	// These count bytes that were acknowledged early, and sent again from the copies.
	Promised, Resent uint64
	// Abandoned counts the connections that were reset with bytes owed.
	Abandoned uint64
}

// Stats returns t's state.
func (t *Table) Stats() Stats {
	return Stats{t.ledger.debtors(), int(t.kept.used.Load()), int(t.held.used.Load()), t.promised.Load(), t.resent.Load(), t.abandoned.Load()}
}

// ResetDebtors resets the local ends of the connections that are still owed bytes, as the daemon stops. They stay in the ledger, for their far ends.
func (t *Table) ResetDebtors() {
	t.each(func(c *conn) {
		if c.owes() {
			c.resetLocal(c.in.seen)
		}
	})
}
