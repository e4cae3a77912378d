package plane

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/lease"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/qos"
	"laneway/internal/repair"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

// Packets wait for a rate cap before they have a lane or a sequence number, so flows can pass each other, and no path
// seems to queue or lose them. Every datagram is charged as it leaves, but only inner packets and relayed frames wait.
type (
	rateCap = shape.Cap[capped]
	caps    = shape.Caps[capped]
	backlog = shape.Backlog[capped]
)

// capped is packets of one flow, each with its virtio header, or else frames that a relay passes on.
type capped struct {
	packets [][]byte
	// buffer, unless nil, holds the only packet. It is lent to the thread that sends that, and is otherwise left to the collector.
	buffer *repair.Buffer
	// joined is how many more segments than one the first packet stands for.
	joined int
	// fragments says that the packets are of one datagram, which is lost with any of them.
	fragments bool
	backlog   *backlog
	peer      netip.Addr
	class     qos.Class
	queue     *Ingress
	relay     *cappedFrames
	channel   uint8
	// stale is when it is no longer worth its share of the rate.
	stale mono.Time
}

// frameLife bounds the wait of relayed data. A pair's handshakes and probes must not pass it, so a sender that ignores losses would hold them up for as long.
const frameLife = 400 * time.Millisecond

// cappedFrames is one direction of a relayed pair. An entry shares it with the one that it replaces, so that its frames do not pass that one's.
type cappedFrames struct {
	mu       sync.Mutex // guards backlogs
	backlogs []*backlog // by channel
	// via is the entry that frames now take. Those that wait take it too, as their own may be slower, or gone.
	via atomic.Pointer[Relay]
}

// takeCapped prepares r to pass on the frames that went through old, which may be nil.
func (r *Relay) takeCapped(old *Relay) {
	if r.capped == nil && old != nil && old.hop.peer == r.hop.peer {
		r.capped = old.capped
	} else if r.capped == nil {
		r.capped = new(cappedFrames)
	}
	r.capped.via.Store(r)
}

// cappedDatagram is fragments that are about to join a cap. They take their turn together, since a Nebula cannot gather them: see order.Place.
// They are also dropped together, since one without its first is in no flow's order.
type cappedDatagram struct {
	capped
	flow  *flow
	id    uint32
	room  int // bytes, so that they do not hold up the cap for long
	began mono.Time
}

func (o *Outbound) pushDatagram() {
	if d := &o.datagram; d.flow != nil {
		o.enqueue(d.capped, d.began)
		*d = cappedDatagram{}
	}
}

// SetCaps puts rate caps in force. A host that has never had one keeps a nil pointer, and so skips all this.
func (p *Plane) SetCaps(wanted []config.RateCap) {
	p.capsMu.Lock()
	defer p.capsMu.Unlock()
	var all caps
	if old := p.caps.Load(); old != nil {
		all = *old
	} else if len(wanted) == 0 {
		return
	}
	all = all.Update(wanted)
	p.caps.Store(&all)
}

// SetSiteCaps is SetCaps for those that the host shares with others, whose rates the caller sets. It returns what lease.Options.Limits does.
func (p *Plane) SetSiteCaps(wanted []shape.Site, notify func()) (limits []lease.Limit) {
	p.capsMu.Lock()
	defer p.capsMu.Unlock()
	all, sites := (*cmp.Or(p.caps.Load(), new(caps))).UpdateSites(wanted, notify)
	p.caps.Store(&all)
	for _, c := range sites {
		limits = append(limits, siteLimit{c, p})
	}
	return limits
}

// siteLimit has what waits looked at again when its rate changes.
type siteLimit struct {
	*rateCap
	plane *Plane
}

func (l siteLimit) SetRate(bits float64, now mono.Time) {
	l.rateCap.SetRate(bits, now)
	l.plane.cfg.Alarm(l.Due())
}

// capOn returns the cap at which t's packets wait on a path, or nil.
func capOn(all caps, t *Tunnel, path *Path) *rateCap {
	if c := all.SiteFor(t.filter.Groups()); c != nil {
		return c
	}
	return rangeCapOn(all, path)
}

// rangeCapOn returns the cap on a path's first hop, or nil.
func rangeCapOn(all caps, path *Path) *rateCap {
	if path.Relay != nil {
		path = relayOf(path).hop.route()
	}
	return all.For(path.Addr.Addr())
}

// FullCap returns the rate of the cap on t's path, in bits a second, if that is holding packets up. Otherwise it returns 0.
func (t *Tunnel) FullCap(now mono.Time) float64 {
	if c := t.rateCap(); c != nil && c.Full(now) {
		return c.Bits()
	}
	return 0
}

// CapDebt returns the rate of the cap on the range that t's path leads to, or 0, and how far ahead of that rate the host has sent.
func (t Lanes) CapDebt(now mono.Time) (rate float64, debt time.Duration) {
	if all := t.plane.caps.Load(); all != nil {
		if c := rangeCapOn(*all, t.route()); c != nil {
			return c.Bits(), c.Debt(now)
		}
	}
	return 0, 0
}

func (t *Tunnel) rateCap() *rateCap {
	if all := t.plane.caps.Load(); all != nil {
		return capOn(*all, t, t.route())
	}
	return nil
}

// chargeSite counts t's datagrams, unless that will be done for the relay's frames that carry them.
func chargeSite(all caps, t *Tunnel, path *Path, bytes, datagrams int, now mono.Time) {
	c := all.SiteFor(t.filter.Groups())
	if c == nil || path.Relay != nil && c == all.SiteFor(relayOf(path).hop.filter.Groups()) {
		return
	}
	c.ChargeSite(t.addrs[0], bytes+datagrams*path.Headers(), now)
	if other := rangeCapOn(all, path); other != nil {
		c.Under(other.Bits())
	}
}

// charge counts GSO batches as IP packets.
func charge(all caps, path *Path, gsos []GSOBatch, now mono.Time) {
	c, headers := rangeCapOn(all, path), path.Headers()
	for _, t := range gsos {
		if c != nil && t.Segment > 0 {
			c.Charge(len(t.Data)+headers*((len(t.Data)+t.Segment-1)/t.Segment), now)
		}
	}
}

// holds reports whether a cap, or the search for its route, has taken the item, whose bytes with their virtio header are raw.
func (o *Outbound) holds(all caps, q *Ingress, f *flow, key *packet.Flow, it *item, raw []byte, now mono.Time) bool {
	if d := &o.datagram; d.flow == f && it.Info.LaterFragment && it.Info.FragID == d.id && len(raw) <= d.room {
		d.packets, d.room = append(d.packets, slices.Clone(raw)), d.room-len(raw)
		return true
	}
	o.pushDatagram()
	if o.releasing != nil {
		// If its flow was forgotten, later packets may have passed it.
		return o.releasing != f.backlog && o.plane.dropCapped(it.Segments())
	}
	var c *rateCap
	t := f.tunnel
	if t != nil && !t.removed.Load() {
		c = capOn(all, t, f.leg.dataPath())
	} else if t = o.route(q, f, it, key, raw, now); t != nil {
		c = capOn(all, t, t.route())
	} else {
		return true
	}
	// Fragments take their turn together, so none passes.
	if c != nil && !it.Info.FirstFragment && !it.Info.LaterFragment && o.capping.Passes(f.backlog, c, len(it.Data), now) {
		it.passesCap = true
		return false
	}
	// A refused packet must take no room. It is judged again as it leaves, and only then if its flow's tunnel may have been replaced.
	if c != nil && (t != f.tunnel || f.version == o.plane.peers.version.Load()) && !o.allow(it, f, t, now) {
		return true
	}
	if !shape.Join(&f.backlog, c, now) {
		return o.plane.dropCapped(it.Segments())
	}
	if c = f.backlog.Cap(); c == nil {
		return false
	}
	if t.suspect.Load() { // it will come back past its gate
		o.noteStranded(q, it, now)
	}
	o.plane.cfg.Firewall.Classify(&f.classed, firewall.Outbound, &it.Info, t.filter)
	batch := capped{backlog: f.backlog, peer: t.addrs[0], class: f.classed.Class, queue: q, stale: c.Stale(now)}
	if it.Info.FirstFragment || it.Info.LaterFragment {
		batch.packets, batch.fragments = [][]byte{slices.Clone(raw)}, true
		o.datagram = cappedDatagram{batch, f, it.Info.FragID, int(c.Bits()/8*shape.Grace.Seconds()) - len(raw), now}
		return true
	}
	if len(it.Data) <= c.Quantum() || it.Segments() == 1 {
		batch.buffer = o.pages.Take(raw)
		batch.packets, batch.joined = [][]byte{batch.buffer.Bytes[:len(raw)]}, it.Segments()-1
		o.enqueue(batch, now)
		return true
	}
	o.cutter.Reset(&it.Super, false)
	for left := it.Segments(); left > 0; left -= len(batch.packets) {
		batch.packets = make([][]byte, min(left, max(1, c.Quantum()/it.SegmentLen())))
		for i := range batch.packets {
			batch.packets[i] = slices.Concat(offload.Plain(o.cutter.Next())...)
		}
		o.enqueue(batch, now)
	}
	return true
}

// holdsFrames is holds for the frames that a relay passes on through r.
func (w *writer) holdsFrames(all caps, r *Relay, channel uint8, frames [][]byte, now mono.Time) bool {
	q := r.capped
	q.mu.Lock()
	defer q.mu.Unlock()
	q.via.Store(r)
	c := capOn(all, r.hop, r.hop.route())
	q.backlogs = append(q.backlogs, make([]*backlog, max(0, int(channel)+1-len(q.backlogs)))...)
	if size := sizeOf(frames); c != nil && w.capping.Passes(q.backlogs[channel], c, size, now) {
		w.capping.Use(size)
		return false
	}
	if !shape.Join(&q.backlogs[channel], c, now) {
		return w.plane.dropCapped(len(frames))
	}
	c = q.backlogs[channel].Cap()
	for i := 0; c != nil && i < len(frames); i++ {
		batch := capped{packets: [][]byte{slices.Clone(frames[i])}, backlog: q.backlogs[channel], peer: r.hop.addrs[0], relay: q, channel: channel, stale: mono.Never}
		if h, err := wire.ParseHeader(frames[i]); err != nil || carriesData(h) {
			batch.stale = now.Add(frameLife)
		}
		w.enqueue(batch, now)
	}
	return c != nil
}

func (p *Plane) dropCapped(n int) bool {
	p.drop(DropRateCap, n)
	return true
}

func sizeOf(packets [][]byte) (size int) {
	for _, data := range packets {
		size += len(data)
	}
	return size
}

func (w *writer) enqueue(batch capped, now mono.Time) {
	p := w.plane
	w.capping.Settle() // what has passed comes first
	if due := p.timers.caps.Push(batch.backlog, batch.peer, batch.class, batch, sizeOf(batch.packets), batch.stale, now); due != mono.Never {
		w.capping.Queued(batch.backlog.Cap())
		p.cfg.Alarm(due)
	} else {
		p.dropCapped(len(batch.packets) + batch.joined)
	}
}
