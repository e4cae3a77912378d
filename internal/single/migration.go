package single

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/seal"
	"laneway/internal/underlay"
)

const (
	// readBatch is how long Nebula 1.12 may take to deliver the data that it read along with a test, after it has replied.
	readBatch = 5 * time.Millisecond
	// threadDrain is for a change of tunnel on one path, where only this host's threads can hold stragglers.
	threadDrain = 5 * time.Millisecond
	// A drain sends up to DrainTests, each drainTestGap after the last was due to be answered.
	DrainTests   = 4
	drainTestGap = 25 * time.Millisecond
)

// holdState says whether the new way's batches wait, and what becomes of those that threads had begun for the old way.
type holdState uint8

const (
	// notHolding drops the old way's batches, as the new way's have begun to leave.
	notHolding holdState = iota
	// holdingByChoice sends them first.
	holdingByChoice
	// holdingForced drops them, as the old way is not trusted to deliver.
	holdingForced
)

// drainState is how far a drain has come. Each leads to the next, and a forced move ends any.
type drainState uint8

const (
	noDrain drainState = iota
	// drainBegun lasts until the batch of the tests has had its turn.
	drainBegun
	// drainTesting holds all that follows the tests, until Drained. The old way's data now takes the new path.
	drainTesting
	// drainAnswered is the same, but for migration.wait only.
	drainAnswered
)

// running reports whether only Drained or a forced move can end the hold.
func (s drainState) running() bool { return s == drainBegun || s == drainTesting }

// cut reports whether the tests have divided the old way's datagrams from the new way's. There is then a hold.
func (s drainState) cut() bool { return s == drainTesting || s == drainAnswered }

// Line is the order in which threads pass on one session's batches.
type Line interface {
	// Served reports whether all that are numbered below end have had their turn.
	Served(end uint64) bool
}

// migration keeps a Nebula peer's data in order when it changes path or tunnel. Nebula
// delivers whatever its replay window admits, so the sender has to see to that.
//
// A move by choice holds the new way's datagrams until a test behind the old way's last is answered,
// and loses nothing. A forced move skips a whole Window of counters, so that Nebula refuses the stragglers.
type migration[S any] struct {
	// tunnel is the serial of the tunnel that carries the data, or 0, and path is where it goes.
	tunnel uint64
	path   underlay.Path
	// transit is the longest that a datagram is expected to take on that path, and sent is when data last left.
	transit time.Duration
	sent    mono.Time

	hold holdState
	// The hold lasts until wait after sent. held has tunnel's batches, and former those of earlier
	// tunnels, which go first. Both are empty while notHolding.
	wait         time.Duration
	held, former []*Batch[S]
	// It also lasts until the last tunnel's line, left, has served all below leftEnd. A thread may be off its core for any time.
	left    Line
	leftEnd uint64

	drain drainState
	// tests are yet to leave. They are sealed ahead of all that is held, so that none can push it out of
	// the peer's window. tested is when the first left. All three are zero unless a drain is running.
	tests            []Batch[S]
	tested, nextTest mono.Time
	// drained is the serial of the tunnel that the last drain's tests were on, and relayed says that they took a relay.
	drained uint64
	relayed bool
}

// route returns the queue that a batch waits in, or nil if it is too late for it. It may give the batch the new path.
func (p *Pacer[S]) route(b *Batch[S]) *[]*Batch[S] {
	m := &p.migration
	current := b.Tunnel == m.tunnel
	// A relay frame belongs to its tunnel, whichever is primary. So it is never too late, but it waits for that tunnel's drain if it can take the new path.
	follows := m.drain.cut() && b.Tunnel == m.drained && m.path.Relay == nil
	ordered := IsData(b.Sealed.Data) && m.tunnel != 0 && (current || follows || !b.isFrame())
	oldWay := ordered && (!current || b.Path != m.path)
	switch {
	case oldWay && m.drain.cut():
		b.Path = m.path
		if !current {
			return &m.former
		}
		return &m.held
	case oldWay && m.hold != holdingByChoice:
		return nil
	case !oldWay && current && m.hold != notHolding: // messages too, or their counters would push the held data out of the window
		return &m.held
	}
	return &p.queue
}

// begin starts a move. What an unfinished one holds has never left, so it can take the newest path.
func (m *migration[S]) begin(tunnel uint64, to underlay.Path, wait time.Duration, hold holdState) {
	if tunnel != m.tunnel {
		m.former, m.held = append(m.former, m.held...), nil
	}
	for _, b := range slices.Concat(m.former, m.held) {
		if b.Path == m.path {
			b.Path = to
		}
	}
	m.tunnel, m.path, m.hold, m.wait = tunnel, to, hold, wait
	if m.drain == drainAnswered {
		m.drain = noDrain
	}
	if hold == holdingForced {
		m.left = nil
	}
}

// advance is called while nothing for the old way is queued. It returns what was held if the hold is over, and otherwise when to call again.
func (m *migration[S]) advance(sink Sink[S], now mono.Time) (held []*Batch[S], due mono.Time) {
	switch ends := m.sent.Add(m.wait); {
	case m.drain.running():
		return nil, m.sendTest(sink, now)
	case len(m.former)+len(m.held) == 0:
		return nil, mono.Never
	case now < ends:
		return nil, ends
	case m.left != nil && !m.left.Served(m.leftEnd):
		return nil, now.Add(threadDrain)
	}
	held = append(m.former, m.held...)
	m.former, m.held, m.left, m.hold, m.drain = nil, nil, nil, notHolding, noDrain
	return held, now
}

// sendTest returns when the next is due.
func (m *migration[S]) sendTest(sink Sink[S], now mono.Time) mono.Time {
	if len(m.tests) > 0 && now >= m.nextTest {
		sink.Emit(m.tests[0], now)
		m.tests, m.tested, m.nextTest = m.tests[1:], cmp.Or(m.tested, now), now.Add(m.transit+drainTestGap)
	}
	if len(m.tests) == 0 {
		return mono.Never
	}
	return m.nextTest
}

func (m *migration[S]) endDrain() {
	if m.drain.cut() {
		m.drain = drainAnswered
	} else {
		m.drain = noDrain
	}
	m.tests, m.tested, m.nextTest = nil, 0, 0
}

// SetTransit takes the longest that a datagram is expected to take to reach the peer.
func (p *Pacer[S]) SetTransit(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.migration.transit = d
}

// Move gives the peer's data, by choice, to the tunnel with a serial, or with 0 to none.
func (p *Pacer[S]) Move(tunnel uint64, to underlay.Path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := &p.migration
	wait := m.transit
	if to == m.path && m.hold == notHolding {
		wait = threadDrain
	}
	m.begin(tunnel, to, wait, holdingByChoice)
}

// Await has the next move's hold last until a line has served all below end.
func (p *Pacer[S]) Await(line Line, end uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.migration.left, p.migration.leftEnd = line, end
}

// FailOver is Move off a path that cannot be trusted to drain, though it is given the time if it still delivers.
// So it is if tails are to go first on the new path: they must not pass the packets before them, which may yet arrive.
// It returns how many datagrams it has dropped.
func (p *Pacer[S]) FailOver(tunnel uint64, to underlay.Path, delivers, tails bool) (late int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := &p.migration
	if m.drain.running() { // what it holds was sealed before the skip, and would pass the stragglers
		for _, b := range slices.Concat(m.former, m.held) {
			late += b.Count
			p.Of.recycle(b)
		}
		m.former, m.held = nil, nil
		m.endDrain()
	}
	switch {
	case delivers:
		m.begin(tunnel, to, m.transit, holdingByChoice)
	case tails:
		m.begin(tunnel, to, m.transit, holdingForced)
	default:
		m.begin(tunnel, to, 0, holdingForced)
	}
	return late
}

// BeginDrain precedes the sealing of DrainTests for a path, which then go to OfferTests. Drained or FailOver must follow.
func (p *Pacer[S]) BeginDrain(path underlay.Path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.migration.drain, p.migration.relayed = drainBegun, path.Relay != nil
}

// OfferTests is Offer for a drain's tests. All that is offered after them is held.
func (p *Pacer[S]) OfferTests(tests Batch[S], sink Sink[S], now mono.Time) Verdict {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refill(now)
	if m := &p.migration; m.drain.running() {
		m.hold, m.drain, m.tests, m.drained = holdingByChoice, drainTesting, nil, tests.Tunnel
		for d := range tests.Sealed.All {
			test := tests
			test.Count, test.Sealed = 1, new(seal.Batch)
			test.Sealed.Add(d)
			m.tests = append(m.tests, test)
		}
	}
	return Verdict{Due: p.releaseOrWait(sink, now)}
}

// Draining reports whether a drain has begun and not ended.
func (p *Pacer[S]) Draining() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.migration.drain.running()
}

// Drain is what one that has ended has shown.
type Drain struct {
	Verdict
	// Took is the time since its first test left, and Relayed says that this took a relay.
	Took    time.Duration
	Relayed bool
}

// Drained takes the answer to a drain's test, and so ends the hold.
func (p *Pacer[S]) Drained(sink Sink[S], now mono.Time) Drain {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := &p.migration
	d := Drain{Took: now.Sub(cmp.Or(m.tested, now)), Relayed: m.relayed}
	m.endDrain()
	m.sent, m.wait = now, readBatch
	p.refill(now)
	d.Due = p.releaseOrWait(sink, now)
	return d
}
