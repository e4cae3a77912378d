package plane

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/shape"
)

const (
	// capEarly lets a batch leave ahead of its time, so that one alarm serves several.
	capEarly = 250 * time.Microsecond
	// capTurn bounds the batches of one cap that are sent before other timers are served.
	capTurn = 64
	// capGrace is how far ahead of its rate a cap may be put by packets that cannot wait for it: those that
	// waited for another cap before their path changed, and those that an upgrade finds. The rest are dropped.
	capGrace = 50 * time.Millisecond
)

// rateCap limits what is sent to some underlay ranges. Packets wait for it before they have a lane or a
// sequence number, so flows can pass each other, and no path seems to queue or lose them. Every datagram
// is charged as it leaves, but only inner packets and relayed frames wait.
type rateCap struct {
	config.RateCap
	*shape.Queue[capped]
	mu     sync.Mutex
	listed bool // in holdTimers
}

// capped is packets of one flow, each with its virtio header, or else frames to pass on through relay.
type capped struct {
	packets [][]byte
	// joined is how many more segments than one the first packet stands for.
	joined  int
	backlog *backlog
	queue   *Ingress
	relay   *Relay
}

// backlog is a flow's place in one cap's queue.
type backlog struct {
	shape.Flow[capped]
	cap *rateCap
	// waiting counts the batches that have yet to be given their place in the order.
	waiting atomic.Int32
}

func (b *backlog) empty() bool { return b == nil || b.waiting.Load() == 0 }

// leave reports whether bytes whose wait is over may go to a path that is now under c, which is nil for no cap.
func (b *backlog) leave(c *rateCap, bytes int, now mono.Time) bool {
	if c == b.cap {
		c.Pace(bytes, now)
		return true
	}
	return c == nil || c.Debt(now) < capGrace
}

// caps is nil on a host that has never had one.
type caps []*rateCap

// SetCaps puts rate caps in force. One that is unchanged keeps its queue.
func (p *Plane) SetCaps(wanted []config.RateCap) {
	var old, next caps
	if loaded := p.caps.Load(); loaded != nil {
		old = *loaded
	} else if len(wanted) == 0 {
		return
	}
	for _, w := range wanted {
		if i := slices.IndexFunc(old, func(c *rateCap) bool { return c.Rate == w.Rate && slices.Equal(c.Ranges, w.Ranges) }); i >= 0 {
			next = append(next, old[i])
		} else {
			next = append(next, &rateCap{RateCap: w, Queue: shape.New[capped](w.Rate)})
		}
	}
	p.caps.Store(&next)
}

// FullCap returns the rate of the cap on t's path, in bits a second, if that is holding packets up. Otherwise it returns 0.
func (t *Tunnel) FullCap(now mono.Time) float64 {
	if all := t.plane.caps.Load(); all != nil {
		if c := all.on(t.route()); c != nil && c.Full(now) {
			return c.Rate
		}
	}
	return 0
}

// on returns the cap with the narrowest range that holds a path's first hop, or nil.
func (all caps) on(path *Path) (found *rateCap) {
	if path.Relay != nil {
		path = relayOf(path).hop.route()
	}
	to, bits := path.Addr.Addr().WithZone(""), -1
	for _, c := range all {
		for _, r := range c.Ranges {
			if r.Bits() > bits && r.Contains(to) {
				found, bits = c, r.Bits()
			}
		}
	}
	return found
}

// charge counts trains as IP packets.
func (all caps) charge(path *Path, trains []Train, now mono.Time) {
	c, headers := all.on(path), packet.UDPHeaderLen+packet.IPv6HeaderLen
	if path.Addr.Addr().Is4() {
		headers = packet.UDPHeaderLen + packet.IPv4HeaderLen
	}
	for _, t := range trains {
		if c != nil && t.Segment > 0 {
			c.Charge(len(t.Data)+headers*((len(t.Data)+t.Segment-1)/t.Segment), now)
		}
	}
}

// holds reports whether a cap has taken the item, whose bytes with their virtio header are raw.
func (o *Outbound) holds(all caps, q *Ingress, f *flow, key *packet.Flow, it *item, raw []byte, now mono.Time) bool {
	var c *rateCap
	t := f.tunnel
	if t != nil && !t.removed.Load() {
		c = all.on(f.leg.dataPath())
	} else if via, _, ok := o.plane.routes.Load().Lookup(key); ok {
		if t = o.plane.peers.primary(via); t != nil {
			c = all.on(t.route())
		}
	}
	if o.releasing != nil {
		// If its flow was forgotten, later packets may have passed it.
		return (o.releasing != f.backlog || !o.releasing.leave(c, len(it.Data), now)) && o.plane.dropCapped(it.Segments())
	}
	if !join(&f.backlog, c) {
		return o.plane.dropCapped(it.Segments())
	}
	if c == nil {
		return false
	}
	batch := capped{backlog: f.backlog, queue: q}
	if len(it.Data) <= c.Quantum() || it.Segments() == 1 {
		batch.packets, batch.joined = [][]byte{slices.Clone(raw)}, it.Segments()-1
		o.plane.push(t.addrs[0], batch, now)
		return true
	}
	o.cutter.Reset(&it.Super, false)
	for left := it.Segments(); left > 0; left -= len(batch.packets) {
		batch.packets = make([][]byte, min(left, max(1, c.Quantum()/it.SegmentLen())))
		for i := range batch.packets {
			batch.packets[i] = slices.Concat(offload.Plain(o.cutter.Next())...)
		}
		o.plane.push(t.addrs[0], batch, now)
	}
	return true
}

// holdsFrames is holds for the frames that a relay passes on through r.
func (p *Plane) holdsFrames(all caps, r *Relay, frames [][]byte, now mono.Time) bool {
	r.capping.Lock()
	defer r.capping.Unlock()
	c := all.on(r.hop.route())
	if !join(&r.backlog, c) {
		return p.dropCapped(len(frames))
	}
	for i := 0; c != nil && i < len(frames); i++ {
		p.push(r.hop.addrs[0], capped{packets: [][]byte{slices.Clone(frames[i])}, backlog: r.backlog, relay: r}, now)
	}
	return c != nil
}

// join gives a flow a backlog at c, or none if that is nil. To keep order, it fails while the flow waits at another cap.
func join(b **backlog, c *rateCap) bool {
	switch {
	case *b != nil && (*b).cap == c:
	case !(*b).empty():
		return false
	case c == nil:
		*b = nil
	default:
		*b = &backlog{cap: c}
	}
	return true
}

func (p *Plane) dropCapped(n int) bool {
	p.drop(DropRateCap, n)
	return true
}

func (p *Plane) push(peer netip.Addr, batch capped, now mono.Time) {
	b, size := batch.backlog, 0
	for _, data := range batch.packets {
		size += len(data)
	}
	b.waiting.Add(1)
	due := b.cap.Push(peer, &b.Flow, batch, size, now)
	if due == mono.Never {
		b.waiting.Add(-1)
		p.dropCapped(len(batch.packets) + batch.joined)
		return
	}
	b.cap.mu.Lock()
	p.timers.caps.Add(b.cap, &b.cap.listed)
	b.cap.mu.Unlock()
	p.cfg.Alarm(due)
}

// release sends what the caps allow, and returns when they will allow more.
func (o *Outbound) release(now mono.Time) mono.Time {
	return o.plane.timers.caps.Expire(func(c *rateCap) mono.Time {
		for i := 0; i < capTurn && c.Due() <= now.Add(capEarly); i++ {
			batch := c.Pop(now, o.plane.signal)
			o.sendCapped(batch, now)
			batch.backlog.waiting.Add(-1)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		due := c.Due()
		c.listed = due != mono.Never
		return due
	})
}

// emptyCaps sends what the caps would within capGrace, and drops the rest.
func (p *Plane) emptyCaps(now mono.Time) {
	for due := now; due <= now.Add(capGrace); {
		due = p.timers.out.release(due)
	}
	p.timers.caps.Expire(func(*rateCap) mono.Time { return mono.Never })
}

// signal marks a batch's first packet, or drops it and returns its length.
func (p *Plane) signal(batch capped) (rest capped, dropped int) {
	first := batch.packets[0]
	if batch.relay == nil && packet.ECN(first[offload.HeaderLen:]) != packet.NotECT {
		packet.SetECN(first[offload.HeaderLen:], packet.CE)
		return batch, 0
	}
	p.dropCapped(1 + batch.joined)
	batch.packets = batch.packets[1:]
	return batch, len(first)
}

func (o *Outbound) sendCapped(batch capped, now mono.Time) {
	if batch.relay != nil && len(batch.packets) > 0 {
		if batch.backlog.leave(o.plane.caps.Load().on(batch.relay.hop.route()), len(batch.packets[0]), now) {
			o.frame(batch.relay, batch.packets, now)
		} else {
			o.plane.dropCapped(len(batch.packets))
		}
	} else if q := batch.queue; q != nil {
		q.mu.Lock()
		o.locked, o.releasing = append(o.locked, q), batch.backlog
		for _, b := range batch.packets {
			o.admit(q, b, now)
		}
		o.Stamp()
		o.Flush(now)
	}
}
