package plane

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// nebulaWindow is how many counters a forced move skips. Nebula 1.12's replay window is 8,192, and
	// a proposed one grows to this by default. Nebula counts the skip as loss. See journal/stock-order.md.
	nebulaWindow = 1 << 16
	// readBatch is how long Nebula 1.12 may take to deliver the data that it read along with a test, after it has replied.
	readBatch = 5 * time.Millisecond
	// firstWindow is that of Nebula 1.11.1 and older.
	firstWindow = 1024
	// threadDrain is for a change of tunnel on one path, where only this host's threads can hold stragglers.
	threadDrain = 5 * time.Millisecond
	// A drain sends up to drainTests, each drainTestGap after the last was due to be answered.
	drainTests   = 4
	drainTestGap = 25 * time.Millisecond
	// rerouteDelay is how much longer the old way back may become while the peer is leaving it.
	rerouteDelay = 100 * time.Millisecond
)

// migration keeps a Nebula peer's data in order when it changes path or tunnel. Nebula
// delivers whatever its replay window admits, so the sender has to see to that.
//
// A move by choice holds the new way's datagrams until a test behind the old way's last is answered,
// and loses nothing. A forced move skips a whole window of counters, so that Nebula refuses the stragglers.
type migration struct {
	// tunnel is the serial of the tunnel that carries the data, or 0, and path is where it goes.
	tunnel uint64
	path   Path
	// drain is the longest that a datagram is expected to take on that path, and sent is when data last left.
	drain time.Duration
	sent  mono.Time

	// While holding, the new way's batches wait in held until wait after sent.
	// Those that threads had begun for the old way go first, unless the move was forced.
	holding, forced bool
	wait            time.Duration
	held            []*sendBatch
	// They also wait for the batches of the last tunnel's sender, left, that are numbered below leftEnd. A thread may be off its core for any time.
	left    *sender
	leftEnd uint64

	// While draining, only Drained or a forced move ends the hold. The tests are sealed ahead of all
	// that is held, so that none can push it out of the peer's window. tested is when the first left, and cut
	// says that they have had their turn. From then until the hold ends, the old way's data takes the new path, and waits in former if it is an earlier tunnel's.
	draining, cut    bool
	tests, former    []*sendBatch
	tested, nextTest mono.Time
	drained          uint64 // the serial of the tunnel that the tests are on
	relayed          bool   // whether they take a relay
}

// route returns the queue that a batch waits in, or nil if it is too late for it.
func (pc *pacer) route(c *sendBatch) *[]*sendBatch {
	h := &pc.migration
	current := c.leg.lane.tunnel.serial == h.tunnel
	// A relay frame belongs to its tunnel, whichever is primary. So it is never too late, but it waits for that tunnel's drain if it can take the new path.
	follows := h.cut && c.leg.lane.tunnel.serial == h.drained && h.path.Relay == nil
	ordered := c.isData() && h.tunnel != 0 && (current || follows || wire.Subtype(c.Data[1]) != wire.SubtypeRelayFrame)
	former := ordered && (!current || c.path != h.path)
	switch {
	case former && h.cut:
		if c.path = h.path; !current {
			return &h.former
		}
		return &h.held
	case former && (!h.holding || h.forced):
		return nil
	case !former && current && h.holding: // messages too, or their counters would push the held data out of the window
		return &h.held
	}
	return &pc.queue
}

func (c *sendBatch) isData() bool { return wire.Type(c.Data[0]&0x0f) == wire.TypeData }

// begin starts a move. What an unfinished one holds has never left, so it can take the newest path.
func (h *migration) begin(tunnel uint64, to Path, wait time.Duration, forced bool) {
	if tunnel != h.tunnel {
		h.former, h.held = append(h.former, h.held...), nil
	}
	for _, b := range slices.Concat(h.former, h.held) {
		if b.path == h.path {
			b.path = to
		}
	}
	h.tunnel, h.path, h.holding, h.forced, h.wait = tunnel, to, true, forced, wait
	h.cut = h.cut && h.draining
	if forced {
		h.left = nil
	}
}

// awaitBatches has the next move's hold last until s has passed on those below end.
func (pc *pacer) awaitBatches(s *sender, end uint64) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.migration.left, pc.migration.leftEnd = s, end
}

// handOn calls replace, which gives a Nebula peer's data to another tunnel than t. What threads have begun on t still goes first.
func (t *Tunnel) handOn(replace func()) {
	s, pc := t.nebula.tx, &t.peer.pacer
	pc.awaitBatches(s, s.limit)
	replace()
	t.plane.awaitStamps()
	end := s.next.Load()
	if end >= s.limit { // so some numbers have no batch
		end = 0
	}
	pc.awaitBatches(s, end)
}

// keepTests takes the batch of a drain's tests, which divides the old way's datagrams from the new way's.
func (h *migration) keepTests(c *sendBatch, datagrams [][]byte) {
	if !h.draining {
		return
	}
	h.holding, h.cut, h.tests, h.drained = true, true, nil, c.leg.lane.tunnel.serial
	for _, d := range datagrams {
		test := &sendBatch{count: 1, path: c.path, leg: c.leg}
		test.Add(d)
		h.tests = append(h.tests, test)
	}
}

// sendTest is called while nothing for the old way is queued, and returns when the next test is due.
func (w *writer) sendTest(h *migration, now mono.Time) mono.Time {
	if len(h.tests) > 0 && now >= h.nextTest {
		w.emit(h.tests[0], now)
		h.tests, h.tested, h.nextTest = h.tests[1:], cmp.Or(h.tested, now), now.Add(h.drain+drainTestGap)
	}
	if len(h.tests) == 0 {
		return mono.Never
	}
	return h.nextTest
}

func (h *migration) endDrain() {
	h.draining, h.tests, h.tested, h.nextTest, h.wait = false, nil, 0, 0, 0
}

// migrate gives the peer's data to the tunnel with a serial, or with 0 to none.
func (pc *pacer) migrate(tunnel uint64, to Path) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	h := &pc.migration
	wait := h.drain
	if to == h.path && !h.holding {
		wait = threadDrain
	}
	h.begin(tunnel, to, wait, false)
}

// SetDrain tells the plane the longest that a datagram is expected to take to reach a Nebula peer.
func (t *Tunnel) SetDrain(d time.Duration) {
	t.transit.Store(int64(d))
	pc := &t.peer.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.migration.drain = d
}

// SetPath changes the tunnel's primary path. While data flows to a Nebula peer, only a Drain before it keeps the order for certain.
func (t *Tunnel) SetPath(to Path) {
	if t.Primary() && to != t.Path() {
		t.peer.pacer.migrate(t.serial, to)
	}
	t.path.Store(&to)
}

// Drain sends tests with a label behind the last datagram for a Nebula peer, and holds back all that follow. The
// caller may then change the path or the primary, and must end the hold: by Drained, or by FailOver.
func (t *Tunnel) Drain(label wire.Label, now mono.Time) {
	own, pc := &t.plane.own, &t.peer.pacer
	own.mu.Lock()
	defer own.mu.Unlock()
	pc.mu.Lock()
	pc.migration.draining, pc.migration.cut, pc.migration.relayed = true, false, t.Path().Relay != nil
	pc.mu.Unlock()
	c := own.out.begin(t.nebula.tx, drainTests, t.path.Load())
	if c == nil {
		return
	}
	for i := range uint64(drainTests) {
		own.out.seal(t.nebula.tx, c, wire.Header{Type: wire.TypeTest, Index: t.base.remote, Counter: c.first + i}, label.Body())
	}
	c.drains = true
	own.out.submit(t.nebula.tx, c, now)
}

// Drained sends what Drain has held. The peer may now roam to a faster path,
// so for a while its own datagrams wait at a gap, which those still on the old path will fill.
func (t *Tunnel) Drained(now mono.Time) {
	own, pc := &t.plane.own, &t.peer.pacer
	own.mu.Lock()
	pc.mu.Lock()
	took, relayed := now.Sub(cmp.Or(pc.migration.tested, now))+rerouteDelay, pc.migration.relayed
	pc.migration.endDrain()
	pc.migration.sent, pc.migration.wait = now, readBatch
	pc.refill(now)
	own.out.drainOrWait(pc, now)
	pc.mu.Unlock()
	own.mu.Unlock()
	t.nebula.rx.mu.Lock()
	defer t.nebula.rx.mu.Unlock()
	if sequence := &t.nebula.rx.sequence; !relayed || t.Path().Relay != nil || sequence.Waiting() == 0 { // or the peer has left the relay first, and that wait stands
		sequence.ExpectReordering(took, now.Add(2*took))
	}
}

// FailOver moves a Nebula peer's tunnel off a path that cannot be trusted to drain, though it is given the time if it still
// delivers. The tails that left after since go first on the new path, as the skip puts them out of the peer's window.
func (t *Tunnel) FailOver(to Path, delivers bool, since, now mono.Time) {
	own, ts, pc := &t.plane.own, &t.peer.tails, &t.peer.pacer
	own.mu.Lock()
	defer own.mu.Unlock()
	ts.mu.Lock()
	var due []*tail
	if t.Primary() {
		due = ts.choose(now, func(k *tail) bool { return k.leg == t.nebula.tx && k.sent >= since })
		pc.mu.Lock()
		wait := pc.migration.drain
		if !delivers && len(due) == 0 { // a tail must not pass the packets before it, which may yet arrive
			wait = 0
		}
		if h := &pc.migration; h.draining { // what it holds was sealed before the skip, and would pass the stragglers
			t.plane.discard(slices.Concat(h.former, h.held))
			h.former, h.held = nil, nil
			h.endDrain()
		}
		pc.migration.begin(t.serial, to, wait, !delivers)
		pc.mu.Unlock()
	}
	own.out.repeat(to, due, now)
	for i := range ts.kept {
		if k := &ts.kept[i]; k.leg == t.nebula.tx {
			k.unanswered = false // a later copy would be refused
		}
	}
	ts.mu.Unlock()
	// Nebula counts the skip as loss, so an idle tunnel is spared it.
	if t.MayStraggle(now) {
		own.out.skip(t, nebulaWindow, now)
	}
	t.path.Store(&to)
}

// SetUnproved says whether a Nebula peer has been sent data that is not known to have arrived.
func (t *Tunnel) SetUnproved(unproved bool) { t.nebula.unproved = unproved }

// MayStraggle reports whether data for a Nebula peer may be on its way. What is known of recent data may be a guess, or out of date.
func (t *Tunnel) MayStraggle(now mono.Time) bool {
	spoke := t.last.dataSpoke.Get()
	return t.nebula.unproved || spoke != 0 && now.Sub(spoke) < tailLife
}

// LeaveFirstWindow must precede the first relay frame to Nebula 1.9 or older, which
// admits one with a counter below firstWindow however far its window has been moved.
func (t *Tunnel) LeaveFirstWindow(now mono.Time) {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	if next := t.nebula.tx.next.Load(); next < firstWindow {
		own.out.skip(t, int(firstWindow-next), now)
	}
}

// SealedClose is a whole datagram that ends a tunnel at its peer. It can be sent when the tunnel and its keys have gone.
type SealedClose [wire.Overhead]byte

// SealClose returns the same on each call. Its counter is one that nothing else uses, and is above any replay window.
// It also records our own index.
func (t *Tunnel) SealClose() SealedClose {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	return t.sealClose(nebulaLimit + uint64(^t.base.local))
}

// SealFinalClose returns one with the next counter. It is for a tunnel that will send nothing more, or it could fall out of the peer's window.
func (t *Tunnel) SealFinalClose(now mono.Time) SealedClose {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	return t.sealClose(own.out.skip(t, 1, now))
}

// sealClose is called under ownSender.mu.
func (t *Tunnel) sealClose(counter uint64) SealedClose {
	header := wire.Header{Type: wire.TypeClose, Index: t.base.remote, Counter: counter}.Append(nil)
	return SealedClose(t.nebula.tx.key.Seal(slices.Clone(header), t.plane.own.out.nonce.Of(&t.nebula.tx.key, counter), nil, header))
}

// Index returns the one that the peer chose for the tunnel.
func (c SealedClose) Index() wire.Index {
	h, _ := wire.ParseHeader(c[:]) // it is long enough
	return h.Index
}

// LocalIndex returns the one that this host chose for the tunnel, or 0 if the close does not record it.
func (c SealedClose) LocalIndex() wire.Index {
	h, _ := wire.ParseHeader(c[:])
	if h.Counter <= nebulaLimit {
		return 0
	}
	return ^wire.Index(h.Counter - nebulaLimit)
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
