package plane

import (
	"time"

	"laneway/internal/hop"
	"laneway/internal/mono"
	"laneway/internal/single"
	"laneway/internal/tail"
	"laneway/internal/wire"
)

// A Nebula peer's pacer keeps its data in order when that changes path or tunnel. These are the steps that also need its keys.

// handOn calls replace, which gives a Nebula peer's data to another tunnel than t. What threads have begun on t still goes first.
func (t Nebula) handOn(replace func()) {
	s, pc := t.nebula.tx, &t.peer.pacer
	pc.Await(&s.line, s.limit)
	replace()
	t.plane.awaitStamps()
	end := s.next.Load()
	if end >= s.limit { // so some numbers have no batch
		end = 0
	}
	pc.Await(&s.line, end)
}

// SetDrain tells the plane the longest that a datagram is expected to take to reach a Nebula peer.
func (t Nebula) SetDrain(d time.Duration) {
	t.rank.SetTransit(d)
	t.peer.pacer.SetTransit(d)
}

// SetPath changes the tunnel's primary path. While data flows to a Nebula peer, only a Drain before it keeps the order for certain.
func (t *Tunnel) SetPath(to Path) {
	if t.Primary() && to != t.Path() {
		t.peer.pacer.Move(t.serial, to)
	}
	t.path.Store(&to)
}

// Drain sends tests with a label behind the last datagram for a Nebula peer, and holds back all that follow. The
// caller may then change the path or the primary, and must end the hold: by Drained, or by FailOver.
func (t Nebula) Drain(label wire.Label, now mono.Time) {
	own, pc := &t.plane.own, &t.peer.pacer
	own.mu.Lock()
	defer own.mu.Unlock()
	pc.BeginDrain(t.Path())
	c := own.out.begin(t.nebula.tx, single.DrainTests, t.path.Load())
	if c == nil {
		return
	}
	for i := range uint64(single.DrainTests) {
		own.out.seal(t.nebula.tx, c, wire.Header{Type: wire.TypeTest, Index: t.base.remote, Counter: c.first + i}, label.Body())
	}
	c.drains = true
	own.out.submit(t.nebula.tx, c, now)
}

// Drained sends what Drain has held. The peer may now roam to a faster path,
// so for a while its own datagrams wait at a gap, which those still on the old path will fill.
func (t Nebula) Drained(now mono.Time) {
	own, pc := &t.plane.own, &t.peer.pacer
	own.mu.Lock()
	drain := pc.Drained(own.out.paced(), now)
	t.plane.follow(drain.Verdict)
	own.mu.Unlock()
	t.nebula.rx.mu.Lock()
	defer t.nebula.rx.mu.Unlock()
	if sequence := &t.nebula.rx.sequence; !drain.Relayed || t.Path().Relay != nil || sequence.Waiting() == 0 { // or the peer has left the relay first, and that wait stands
		took := drain.Took + hop.RerouteDelay
		sequence.ExpectReordering(took, now.Add(2*took))
	}
}

// FailOver moves a Nebula peer's tunnel off a path that cannot be trusted to drain, though it is given the time if it still
// delivers. The tails that left after since go first on the new path, as the skip puts them out of the peer's window.
func (t *Tunnel) FailOver(to Path, delivers bool, since, now mono.Time) {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	if !t.Primary() {
		since = mono.Never
	}
	t.peer.tails.FailOver(t.nebula.tx, since, func(due []*keptTail) {
		if t.Primary() {
			t.plane.drop(DropLate, t.peer.pacer.FailOver(t.serial, to, delivers, len(due) > 0))
		}
		own.out.repeat(to, due, now)
	}, now)
	// Nebula counts the skip as loss, so an idle tunnel is spared it.
	if t.Nebula().MayStraggle(now) {
		own.out.skip(t, single.Window, now)
	}
	t.path.Store(&to)
}

// SetUnproved says whether a Nebula peer has been sent data that is not known to have arrived.
func (t Nebula) SetUnproved(unproved bool) { t.nebula.unproved = unproved }

// MayStraggle reports whether data for a Nebula peer may be on its way. What is known of recent data may be a guess, or out of date.
func (t Nebula) MayStraggle(now mono.Time) bool {
	spoke := t.last.dataSpoke.Get()
	return t.nebula.unproved || spoke != 0 && now.Sub(spoke) < tail.Life
}

// LeaveFirstWindow must precede the first relay frame to Nebula 1.9 or older, which
// admits one with a counter below single.FirstWindow however far its window has been moved.
func (t Nebula) LeaveFirstWindow(now mono.Time) {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	if next := t.nebula.tx.next.Load(); next < single.FirstWindow {
		own.out.skip(t.Tunnel, int(single.FirstWindow-next), now)
	}
}

// SealClose returns the same on each call, with single.CloseCounter.
func (t Nebula) SealClose() single.Close {
	return single.SealClose(&t.nebula.tx.key, t.base.remote, single.CloseCounter(t.base.local))
}

// SealFinalClose returns one with the next counter. It is for a tunnel that will send nothing more, or it could fall out of the peer's window.
func (t Nebula) SealFinalClose(now mono.Time) single.Close {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	return single.SealClose(&t.nebula.tx.key, t.base.remote, own.out.skip(t.Tunnel, 1, now))
}

// skip leaves n counters of Nebula's session unused. It returns the first, or nebulaLimit if they have run out.
func (w *writer) skip(t *Tunnel, n int, now mono.Time) uint64 {
	c := w.begin(t.nebula.tx, n, t.path.Load())
	if c == nil {
		return nebulaLimit
	}
	defer w.submit(t.nebula.tx, c, now)
	return c.first
}
