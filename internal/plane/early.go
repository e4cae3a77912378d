package plane

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"

	"laneway/internal/index"
	"laneway/internal/mono"
	"laneway/internal/ranking"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

const (
	// maxEarly bounds the heldCost of what comes while a handshake reply is read. After a pause, that is a socket's whole backlog.
	maxEarly = 32 << 20
	// earlyBatch is how many are opened at once, which sizes buffers that are kept.
	earlyBatch        = 512
	maxNebulaDatagram = 9001
)

// early keeps the latest data for the indexes of handshakes under way. A Nebula responder sends on a
// new tunnel straight after its reply, and that data is here before the reply
// has been read.
type early struct {
	// expected has the overlay address that each handshake is for.
	expected index.Table[netip.Addr]
	// probes has the other indexes that are expected, though no session has them: the prefixes of our probes.
	probes index.Table[Tunnel]

	mu   sync.Mutex
	kept []earlyDatagram
	cost int64
	in   *Inbound
}

type earlyDatagram struct {
	index wire.Index
	data  []byte
	from  Path
	stamp mono.Time
	swept bool // a sweep has found that no handshake awaits it
}

// Expect says that a handshake with this local index awaits the reply of the host with an overlay address.
func (p *Plane) Expect(index wire.Index, addr netip.Addr) {
	_ = p.early.expected.Put(index, &addr) // an index that is there stays
}

// Unexpect undoes Expect. If the handshake has made a tunnel, that must have been added first.
func (p *Plane) Unexpect(index wire.Index) {
	p.early.expected.Remove(index, p.early.expected.Get(index))
}

// ProbeIDs masks the part of a probe's index that numbers it. The rest, its prefix, names its tunnel.
const ProbeIDs = 1<<12 - 1

// ExpectProbes makes the recv_errors that have a prefix events of t, until UnexpectProbes. They then keep their place
// among its other events. If they waited with strangers' messages, a busy host would take its probes for lost.
func (t Nebula) ExpectProbes(prefix wire.Index) { _ = t.plane.early.probes.Put(prefix, t.Tunnel) } // the caller's prefixes differ

// UnexpectProbes undoes ExpectProbes.
func (t Nebula) UnexpectProbes(prefix wire.Index) { t.plane.early.probes.Remove(prefix, t.Tunnel) }

// keepEarly returns false if no handshake awaits the index, or one has just made its tunnel.
func (p *Plane) keepEarly(index wire.Index, b []byte, from *Path, stamp mono.Time) bool {
	e := &p.early
	addr := e.expected.Get(index)
	if addr == nil {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if p.sessions.Get(index) != nil {
		return false
	}
	for e.cost += heldCost(b); e.cost > int64(p.TableLimit(maxEarly)); {
		p.drop(DropUnknownIndex, 1)
		e.cost -= heldCost(e.kept[0].data)
		e.kept[0] = earlyDatagram{}
		e.kept = e.kept[1:]
	}
	e.kept = append(e.kept, earlyDatagram{index: index, data: bytes.Clone(b), from: *from, stamp: stamp})
	if old := p.peers.primary(*addr); old != nil {
		old.peer.ranking.NoteUnranked(wayOf(from), stamp, ranking.ReplyWait)
	}
	return true
}

// install makes t known, after delivering what came for it early.
func (p *Plane) install(t *Tunnel, now mono.Time) error {
	e := &p.early
	e.mu.Lock()
	defer e.mu.Unlock()
	e.in.unlisted = t.base
	e.kept = slices.DeleteFunc(e.kept, func(d earlyDatagram) bool {
		if d.index == t.base.local {
			e.cost -= heldCost(d.data)
			if t.peer.ranking.Passed(wayOf(&d.from), d.stamp) {
				p.drop(DropLate, 1)
			} else if e.in.Open(GSOBatch{Data: d.data}, d.from, d.stamp, now); len(e.in.opened) == earlyBatch {
				e.in.Commit(now)
			}
		}
		return d.index == t.base.local
	})
	e.in.unlisted = nil
	e.in.Commit(now)
	return p.sessions.Put(t.base.local, t.base)
}

// sweep drops what no handshake has awaited since the last one. A busy host may take many seconds to read a reply.
func (e *early) sweep() {
	e.mu.Lock()
	defer e.mu.Unlock()
	var young []earlyDatagram
	for _, d := range e.kept {
		if !d.swept {
			d.swept = e.expected.Get(d.index) == nil
			young = append(young, d)
		} else {
			e.cost -= heldCost(d.data)
		}
	}
	e.in.plane.drop(DropUnknownIndex, len(e.kept)-len(young))
	e.kept = young
}

func heldCost(datagram []byte) int64 { return int64(shape.Cost(1, len(datagram))) }
