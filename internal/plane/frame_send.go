package plane

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/place"
	"laneway/internal/wire"
)

// Toward a peer that has agreed to it, a relay frame is lane data. Each channel of an entry is then one flow of the hop, and is placed,
// reported and moved as any other. A hop has no window for it and repairs nothing: the two ends do. See journal/relay-lanes.md.

// peerFrames is the frames that go to one peer as lane data. They outlive its tunnels.
type peerFrames struct {
	// agreed is the epoch of the peer's run that takes them, or 0.
	agreed atomic.Uint64
	// channels is nil until the first frame. It has at most maxIngressFlows.
	channels atomic.Pointer[Ingress]
	longest  atomic.Int32 // see LongestFrame
	// sealing is read-locked while frames of either form are on their way from an entry's hold to their hop's sender.
	sealing sync.RWMutex
}

// SetLaneFrames says whether the run of the peer that t belongs to takes relay frames as lane data.
func (t Lanes) SetLaneFrames(takes bool) { t.agree(&t.peer.frames.agreed, takes) }

// LaneFrames returns what SetLaneFrames was last told of that run.
func (t *Tunnel) LaneFrames() bool { return t.hasAgreed(&t.peer.frames.agreed) }

// agree records in epoch whether the run of the peer that t belongs to has a feature.
func (t *Tunnel) agree(epoch *atomic.Uint64, has bool) {
	if has {
		epoch.Store(t.PeerEpoch())
	} else {
		epoch.CompareAndSwap(t.PeerEpoch(), 0)
	}
}

func (t *Tunnel) hasAgreed(epoch *atomic.Uint64) bool {
	return t.PeerEpoch() != 0 && t.PeerEpoch() == epoch.Load()
}

// FrameOverhead returns how much more of t's path MTU a relayed tunnel's packet takes than one of t's own.
func (t Lanes) FrameOverhead() int {
	if t.LaneFrames() {
		return wire.FrameOverhead
	}
	return wire.Overhead
}

// LongestFrame returns the path MTU at which all frames to t's peer, of either form, would so far have crossed whole.
func (t Lanes) LongestFrame() int { return int(t.peer.frames.longest.Load()) }

func (f *peerFrames) noteLength(n int) {
	if int32(n) > f.longest.Load() {
		f.longest.Store(int32(n))
	}
}

// channels returns the flows of the frames to t's peer.
func (t *Tunnel) channels() *Ingress {
	q := &t.peer.frames.channels
	if q.Load() == nil {
		q.CompareAndSwap(nil, &Ingress{overflows: &t.plane.Overflows})
	}
	return q.Load()
}

// allChannels returns those of every peer that has been sent a frame.
func (p *Plane) allChannels() (all []*Ingress) {
	p.peers.mu.RLock()
	defer p.peers.mu.RUnlock()
	for _, pr := range p.peers.peers {
		if q := pr.frames.channels.Load(); q != nil {
			all = append(all, q)
		}
	}
	return all
}

// frameOnLane sends datagrams on one channel of r, whose index at the peer is remote.
func (w *writer) frameOnLane(r *Relay, remote wire.Index, channel uint8, datagrams [][]byte, now mono.Time) {
	q, key := r.hop.channels(), wire.FrameFlow(r.target, channel)
	q.mu.Lock()
	f := q.flowOf(&key)
	// A striped transfer begins with little on each channel. Left on the base, they would show its sender one queue.
	if h, err := wire.ParseHeader(datagrams[0]); err == nil && h.IsChunk() {
		f.place.CountBulk()
	} else if err == nil && h.IsAck() {
		f.place.SetRelayedAcks(true)
	} else if err == nil && h.Type != wire.TypeLaneControl && len(datagrams[0]) > place.SmallPacket {
		f.place.CountUnrepaired(channel == 0)
	}
	var markers *sendBatch
	if t := f.hopFor(r, now); f.due(t, now) {
		markers = w.reviewChannel(f, &key, t, now)
	}
	s, room := f.leg, f.leg.frameRoom()
	var size, pieces, longest int
	for _, d := range datagrams {
		size, pieces, longest = size+len(d), pieces+piecesOf(d, room), max(longest, len(d))
	}
	f.seen = now
	f.place.Count(size, len(datagrams))
	h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadFrame, f.wait), Reserved: s.leg, Index: s.lane.remote, Counter: f.generation << wire.SequenceBits}
	c := w.beginOn(f, pieces)
	q.mu.Unlock()

	if markers != nil {
		markers.leg.lane.noteSent(markers, now)
		w.submit(markers.leg, markers, now)
	}
	r.hop.peer.frames.noteLength(longest + wire.FrameHeaderLen)
	if c != nil {
		h.Counter |= c.first
		c.Data = slices.Grow(c.Data, size+pieces*wire.FrameOverhead)
		w.sealFrames(c, h, remote, channel, datagrams, room)
		w.submitFrames(r, c, now)
	}
}

// hopFor returns the tunnel that a channel of r is to take. That is the peer's primary, as for any flow, even while the entry has yet to move there.
func (f *flow) hopFor(r *Relay, now mono.Time) *Tunnel {
	f.dropStaleRoute()
	peers, t := &r.hop.plane.peers, f.tunnel
	if version := peers.version.Load(); t == nil || f.version != version || t.Path().Relay != nil {
		if t = r.hop.peer.primary.Load(); t != nil && t != f.tunnel && f.awaitsLanes(t, now) {
			t, version = f.tunnel, f.version
		}
		f.version = version
	}
	if t == nil || t.PeerEpoch() != r.hop.PeerEpoch() || t.route().Relay != nil || t.Path().Relay != nil {
		f.version = 0
		return r.hop
	}
	return t
}

// reviewChannel lets f change leg. It returns the markers for the leg that it leaves, which must be submitted, or nil.
func (w *writer) reviewChannel(f *flow, key *packet.Flow, t *Tunnel, now mono.Time) *sendBatch {
	leg := t.legOf(f.chooseLane(t, now))
	if leg == f.leg {
		f.stay(now)
		return nil
	}
	old := *f
	if _, due := w.move(f, t, leg, now); !due {
		return nil
	}
	s, c := old.leg, w.beginOn(&old, markerCopies)
	if c == nil {
		return nil
	}
	h := wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadMarker, old.wait), Reserved: s.leg, Index: s.lane.remote}
	body := (&wire.Marker{Flow: *key, Next: f.generation}).Append(nil)
	for i := range uint64(markerCopies) {
		h.Counter = old.generation<<wire.SequenceBits | (c.first + i)
		w.seal(s, c, h, body)
	}
	return c
}

// beginOn is begin for a channel's leg. A frame is never put in another, so it is also nil if that leg is relayed.
func (w *writer) beginOn(f *flow, n int) *sendBatch {
	switch {
	case f.generation > wire.MaxGeneration:
		w.plane.drop(DropKeyExhausted, n)
	case f.leg.path.Relay != nil:
		w.plane.drop(DropNoRelay, n)
	default:
		return w.begin(f.leg, n, &f.leg.path)
	}
	return nil
}

// frameRoom returns the longest datagram that crosses s whole.
func (s *sender) frameRoom() int {
	if s.mtu() == 0 {
		return maxFramed
	}
	return s.mtu() - wire.FrameHeaderLen
}

func piecesOf(datagram []byte, room int) int {
	if len(datagram) <= room {
		return 1
	}
	return (len(datagram) + room - 1) / room
}

// sealFrames cuts a datagram that is longer than room into equal pieces, which can share a GSO batch.
func (w *writer) sealFrames(c *sendBatch, h wire.Header, entry wire.Index, channel uint8, datagrams [][]byte, room int) {
	for _, rest := range datagrams {
		pieces, size := piecesOf(rest, room), len(rest)
		if pieces > 1 {
			size = (size + pieces - 1) / pieces
		}
		for i := range pieces {
			body := rest[:min(size, len(rest))]
			d := binary.BigEndian.AppendUint64(h.Append(c.Extend(len(body)+wire.FrameOverhead)), uint64(wire.NewFrameHeader(entry, channel, uint8(i), uint8(pieces-1))))
			w.sealBehind(c, append(d, body...), nil)
			h.Counter, rest = h.Counter+1, rest[len(body):]
		}
	}
}
