package plane

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// stockWindow is the largest replay window of any Nebula.
	stockWindow = 8192
	// threadDrain is for a change of tunnel on one path, where only this host's threads can hold stragglers.
	threadDrain = 5 * time.Millisecond
)

// handover keeps a stock peer's data in order when it changes path or tunnel. Nebula
// delivers whatever its replay window admits, so the sender has to see to that.
//
// A move by choice holds the new way's datagrams until the old path has drained, and loses
// nothing. A forced move skips a whole window of counters, so that Nebula refuses the stragglers.
type handover struct {
	// tunnel is the serial of the tunnel that carries the data, or 0, and path is where it goes.
	tunnel uint64
	path   Path
	// drain is the longest that a datagram is expected to take on that path, and sent is when data last left.
	drain time.Duration
	sent  mono.Time

	// While holding, the new way's parcels wait in held until wait after sent.
	// Those that threads had begun for the old way go first, unless the move was forced.
	holding, forced bool
	wait            time.Duration
	held            []*parcel
}

// fate is what becomes of a parcel for a stock peer.
type fate uint8

const (
	parcelSent fate = iota
	parcelHeld
	parcelDropped
)

func (h *handover) fate(c *parcel) fate {
	current := c.leg.lane.tunnel.serial == h.tunnel
	// A relay frame belongs to its tunnel, whichever is primary.
	ordered := c.isData() && h.tunnel != 0 && (current || wire.Subtype(c.data[1]) != wire.SubtypeRelayFrame)
	switch former := ordered && (!current || c.path != h.path); {
	case former && (!h.holding || h.forced):
		return parcelDropped
	case !former && current && h.holding: // messages too, or their counters would push the held data out of the window
		return parcelHeld
	}
	return parcelSent
}

func (c *parcel) isData() bool { return wire.Type(c.data[0]&0x0f) == wire.TypeData }

// begin starts a move. What an unfinished one holds has never left, so it can take the newest path.
func (h *handover) begin(tunnel uint64, to Path, wait time.Duration, forced bool) {
	for _, b := range h.held {
		if b.path == h.path {
			b.path = to
		}
	}
	h.tunnel, h.path, h.holding, h.forced, h.wait = tunnel, to, true, forced, wait
}

// handOver gives the peer's data to the tunnel with a serial, or with 0 to none.
func (pc *pacer) handOver(tunnel uint64, to Path) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	h := &pc.handover
	wait := h.drain
	if to == h.path && !h.holding {
		wait = threadDrain
	}
	h.begin(tunnel, to, wait, false)
}

// SetDrain tells the plane the longest that a datagram is expected to take to reach a stock peer.
func (t *Tunnel) SetDrain(d time.Duration) {
	pc := &t.peer.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.handover.drain = d
}

// SetPath changes the tunnel's home by choice. Everything for a stock peer goes there, once the old path has drained.
func (t *Tunnel) SetPath(to Path) {
	if t.Primary() && to != t.Path() {
		t.peer.pacer.handOver(t.serial, to)
	}
	t.home.Store(&to)
}

// Drain holds a stock peer's datagrams back until its path is empty, because the next may take a faster one and make the
// peer roam. For a while the peer's own datagrams then wait at a gap, which those still on the old path will fill.
func (t *Tunnel) Drain(wait time.Duration, now mono.Time) {
	pc := &t.peer.pacer
	pc.mu.Lock()
	pc.handover.begin(t.serial, t.Path(), wait, false)
	pc.mu.Unlock()
	t.stockRx.mu.Lock()
	defer t.stockRx.mu.Unlock()
	t.stockRx.sequence.ExpectReordering(wait, now.Add(4*wait))
}

// FailOver moves a stock peer's tunnel off a path that cannot be trusted to drain, though it is given the time if it still
// delivers. The tails that left after since go first on the new path, as the skip puts them out of the peer's window.
func (t *Tunnel) FailOver(to Path, delivers bool, since, now mono.Time) {
	own, ts, pc := &t.plane.own, &t.peer.tails, &t.peer.pacer
	own.mu.Lock()
	defer own.mu.Unlock()
	ts.mu.Lock()
	var due []*tail
	if t.Primary() {
		due = ts.of(t.stockTx, now, func(k *tail) bool { return k.sent >= since })
		pc.mu.Lock()
		wait := pc.handover.drain
		if !delivers && len(due) == 0 { // a tail must not pass the packets before it, which may yet arrive
			wait = 0
		}
		pc.handover.begin(t.serial, to, wait, !delivers)
		pc.mu.Unlock()
	}
	own.out.repeat(t.stockTx, to, due, now)
	ts.mu.Unlock()
	// Nebula counts the skip as loss, so an idle tunnel is spared it.
	if now.Sub(t.dataSpoke.get()) < tailLife {
		if skip := own.out.begin(t.stockTx, stockWindow, &to); skip != nil {
			own.out.submit(t.stockTx, skip, now)
		}
	}
	t.home.Store(&to)
}
