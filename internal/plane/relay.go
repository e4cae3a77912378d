package plane

import (
	"cmp"
	"net/netip"
	"slices"
	"sync/atomic"

	"laneway/internal/flowcount"
	"laneway/internal/hop"
	"laneway/internal/mono"
	"laneway/internal/turn"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Relay is one end of one hop of a relayed pair.
type Relay struct {
	hop.Entry[*Relay]
	hop    *Tunnel
	name   underlay.Relay // what a Path holds of it
	target netip.Addr     // the host beyond the relay, as the hop's peer also names it

	// forwards says that we are the relay, and onward is then the other hop.
	forwards atomic.Bool
	onward   atomic.Pointer[Relay]
	used     mono.Instant
	heard    atomic.Bool
	// commits orders the threads that have opened its frames. ticketed says that the one with that lock has its place.
	commits  turn.Tickets
	ticketed bool

	// capped is set once, before any frame is passed on through this entry.
	capped *cappedFrames
}

// AddRelay makes an entry for frames that arrive on hop under the local index.
func (p *Plane) AddRelay(hop *Tunnel, target netip.Addr, local wire.Index) (*Relay, error) {
	r := &Relay{hop: hop, target: target}
	r.name = underlay.Relay{Index: local, Entry: r}
	hop.peer.ways.Join(&r.Entry, r, target)
	if err := p.relays.Put(local, r); err != nil {
		hop.peer.ways.Leave(&r.Entry)
		return nil, err
	}
	hop.relays = append(hop.relays, r)
	return r, nil
}

// RemoveRelay ends an entry. Paths that name it carry nothing more.
func (p *Plane) RemoveRelay(r *Relay) {
	p.relays.Remove(r.name.Index, r)
	r.SetRemote(0)
	r.ForwardTo(nil)
	p.drop(DropNoRelay, r.DiscardHeld())
	if i := slices.Index(r.hop.relays, r); i >= 0 {
		r.hop.relays = slices.Delete(r.hop.relays, i, i+1)
		r.hop.peer.ways.Leave(&r.Entry)
	}
}

// RelayIndexFree reports whether a relay entry may take i.
func (p *Plane) RelayIndexFree(i wire.Index) bool { return p.relays.Free(i) }

// Path returns the path that goes through r.
func (r *Relay) Path() Path { return Path{Relay: &r.name} }

// relayOf returns the entry that a relayed path goes through.
func relayOf(path *Path) *Relay { return path.Relay.Entry.(*Relay) }

// HopOf returns the tunnel that carries a relayed path's frames.
func HopOf(path Path) *Tunnel { return relayOf(&path).hop }

// ForwardTo passes arriving frames on through another entry, or with nil drops
// them. Until it is called, what they hold is for this host.
func (r *Relay) ForwardTo(onward *Relay) {
	if old := r.onward.Load(); onward != nil && onward != old {
		onward.takeCapped(old)
	}
	r.onward.Store(onward)
	r.forwards.Store(true)
}

// nextHop returns the entry that r's frames are passed on through, or nil if they lead nowhere.
func (r *Relay) nextHop() *Relay {
	if onward := r.onward.Load(); onward != nil && onward.Remote() != 0 {
		return onward
	}
	return nil
}

// asFrame is for a datagram whose relay is set.
func (d *datagram) asFrame() hop.Frame {
	return hop.Frame{Counter: d.Counter, Body: d.body, From: d.from, Stamp: d.stamp, Laneway: d.relay.hop.Laneway()}
}

// changesHop reports whether d is a Nebula's frame whose way has last taken another entry.
func (d *datagram) changesHop() bool {
	return d.relay != nil && d.relay.ChangesHop() && !d.relay.hop.Laneway()
}

// turnAmongHops returns until when d is set aside for earlier frames on another hop, or 0.
func (d *datagram) turnAmongHops() mono.Time {
	f := d.asFrame()
	return d.relay.Turn(&f)
}

// LastUsed returns when a frame was last sent or received.
func (r *Relay) LastUsed() mono.Time { return r.used.Get() }

// Heard reports whether a frame in Nebula's form has ever come through r for this host.
func (r *Relay) Heard() bool { return r.heard.Load() }

// sample counts datagrams that cross r's hop, while an operator is sampling flows.
func (r *Relay) sample(outbound bool, datagrams ...[]byte) {
	counts := r.hop.plane.flowCounts.Load()
	if counts == nil {
		return
	}
	size := 0
	for _, d := range datagrams {
		size += len(d)
	}
	counts.Add(flowcount.Key{Flow: wire.FrameFlow(r.target, 0), Peer: r.hop.addrs[0], Outbound: outbound, Target: r.target}, 0, len(datagrams), size)
}

// Framed returns when a relay frame in Nebula's form last left on t, or 0.
func (t Lanes) Framed() mono.Time { return t.last.framed.Get() }

// readFrame adds to an EventUnknownIndex what its frame holds, and reports whether that is a handshake or data of Nebula's kind.
func (e *Event) readFrame(framed []byte) bool {
	switch inner, err := wire.ParseHeader(framed); {
	case err != nil:
	case inner.Type == wire.TypeData:
		e.Framed = inner.Index
	case inner.Type == wire.TypeHandshake && len(framed) <= maxNebulaDatagram:
		e.Body = slices.Clone(framed)
	}
	return e.Framed != 0 || e.Body != nil
}

// deadEnd drops a frame that has nowhere to go. It is reported, as its sender takes the way for made.
func (p *Plane) deadEnd(d *datagram, entry wire.Index, now mono.Time) {
	d.rx.lane.tunnel.dropData(DropNoRelay, d.count(), now)
	e := Event{Kind: EventUnknownIndex, Header: d.Header, From: d.from}
	e.Header.Index = entry
	// Data is spaced by its own index, or a stream would hide the handshake that repairs the way.
	if e.readFrame(d.body[:d.firstLen()]) && p.mayReport(cmp.Or(e.Framed, entry), now) {
		p.notify(e)
	}
}

// frame sends datagrams on one channel of r.
func (w *writer) frame(r *Relay, channel uint8, datagrams [][]byte, now mono.Time) {
	sealing := &r.hop.peer.frames.sealing
	sealing.RLock()
	defer sealing.RUnlock()
	d := r.Divert(datagrams, func(via *Relay, overdue [][]byte) { w.frameNow(via, 0, overdue, now) }, now)
	if d.Via != nil {
		w.frameNow(d.Via, channel, datagrams, now)
	} else {
		w.plane.drop(DropNoRelay, d.Dropped)
	}
}

// frameNow is frame, but passes any hold.
func (w *writer) frameNow(r *Relay, channel uint8, datagrams [][]byte, now mono.Time) {
	switch remote, path := r.Remote(), r.hop.route(); {
	case remote == 0 || path.Relay != nil:
		w.plane.drop(DropNoRelay, len(datagrams))
		return
	case r.hop.LaneFrames():
		w.frameOnLane(r, remote, channel, datagrams, now)
	default:
		w.frameAsNebula(r, remote, path, datagrams, now)
	}
	r.sample(true, datagrams...)
}

// frameAsNebula sends frames that are authenticated, but not encrypted again. They have no channels.
func (w *writer) frameAsNebula(r *Relay, remote wire.Index, path *Path, datagrams [][]byte, now mono.Time) {
	hop := r.hop
	s := hop.nebula.tx
	c := w.begin(s, len(datagrams), path)
	if c == nil {
		return
	}
	h := wire.Header{Type: wire.TypeData, Subtype: wire.SubtypeRelayFrame, Reserved: hop.flags(path), Index: remote}
	for i, d := range datagrams {
		h.Counter = c.first + uint64(i)
		w.sealBehind(c, append(h.Append(c.Extend(len(d)+wire.Overhead)), d...), nil)
		hop.peer.frames.noteLength(len(d))
	}
	hop.last.framed.Touch(now)
	w.submitFrames(r, c, now)
}

func (w *writer) submitFrames(r *Relay, c *sendBatch, now mono.Time) {
	s := c.leg
	if r.used.Touch(now); r.forwards.Load() {
		s.lane.noteSent(c, now)
	} else {
		s.lane.tunnel.countSent(&s.lane.ownFrames, c, now)
	}
	w.framedOn = s
	w.submit(s, c, now)
}

// awaitHop is awaitRoom for the sender that took this thread's last frames.
func (w *writer) awaitHop(now mono.Time) {
	if s := w.framedOn; s != nil {
		w.framedOn = nil
		w.awaitRoom(s, now)
	}
}
