package plane

import (
	"net/netip"
	"sync"

	"laneway/internal/early"
	"laneway/internal/index"
	"laneway/internal/mono"
	"laneway/internal/ranking"
	"laneway/internal/wire"
)

const (
	// earlyBatch is how many are opened at once, which sizes buffers that are kept.
	earlyBatch        = 512
	maxNebulaDatagram = 9001
)

// expectations is the indexes that are expected though no session has them, and the data that has come for those.
type expectations struct {
	// expected has the overlay address that each handshake is for.
	expected index.Table[netip.Addr]
	// probes has the prefixes of our probes.
	probes index.Table[Tunnel]

	mu   sync.Mutex
	kept early.Store
	in   *Inbound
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
	p.drop(DropUnknownIndex, e.kept.Keep(early.Datagram{Index: index, Data: b, From: *from, Stamp: stamp}, p.TableLimit(early.MaxCost)))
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
	e.kept.Take(t.base.local, func(d early.Datagram) {
		if t.peer.ranking.Passed(wayOf(&d.From), d.Stamp) {
			p.drop(DropLate, 1)
			return
		}
		e.in.Open(GSOBatch{Data: d.Data}, d.From, d.Stamp, now)
		if len(e.in.opened) == earlyBatch {
			e.in.Commit(now)
		}
	})
	e.in.unlisted = nil
	e.in.Commit(now)
	return p.sessions.Put(t.base.local, t.base)
}

func (e *expectations) sweep() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.in.plane.drop(DropUnknownIndex, e.kept.Sweep(func(i wire.Index) bool { return e.expected.Get(i) != nil }))
}
