package promise

import (
	"cmp"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// The sending side. Packets pass straight on, and a copy stays until the far end's own acknowledgement.
// The window that the local end is offered is all that holds it back.

const (
	// MinRTT is the round trip below which TCP needs no help.
	MinRTT = 3 * time.Millisecond
	// heavyFrom is how much a connection must once have had in flight. It is less than any first window.
	heavyFrom = 6 << 10
	// A peer's paths have room for provenTime after they have promptly taken provenFrom, or heavyFrom in each of provenRounds.
	// Only then do promises begin. A crowd that starts together learns of itself late, and each would queue many seconds of its share.
	provenFrom, provenRounds, provenTime = 32 << 10, 8, 30 * time.Second
	// Outside a stream nothing else answers to congestion. So many such bytes may be in flight, which lets a transfer become one.
	maxUnstreamed = 96 << 10
	// maxLocalWindow is well within what the device's queue holds of super-packets.
	maxLocalWindow = 2 << 20
	// A connection may owe leastDebt, or what its reader takes in debtRounds round trips and debtSlack. A repair holds all up for two.
	leastDebt  = 8 << 20
	debtRounds = 4
	debtSlack  = 20 * time.Millisecond
	// A stream with a backlog is asked for room after roomPoll, doubled up to maxDoublings times while it has less than leastRoom.
	roomPoll, maxDoublings = time.Millisecond, 6
	leastRoom              = 16 << 10
	// quietTime is the longest that the local end hears nothing while the far one speaks. It gives up on a silent peer.
	quietTime = 100 * time.Millisecond

	noStream = -1
)

// debt is the local end's bytes that the far one has yet to acknowledge.
type debt struct {
	// kept has all from the far end's acknowledgement up to promised, and what it can of the rest.
	kept store
	// promised is the local end's highest acknowledgement, ours or the far end's. next is above the last byte that it has sent.
	promised, next seq
	begun          bool
	fin            bool // next is that of a FIN
	// heavy stays set: after one early acknowledgement, BBR's window is too small to show it again.
	heavy bool
	// promising says that the local end is offered our window, and not the far end's.
	promising bool
	// cwr says that the far end has echoed a congestion mark. The lane has answered that, and the next data says so.
	cwr bool
	// entry is its place in the ledger, from 1, while it owes.
	entry int

	// credit is what the far host holds beyond its reader's window.
	credit int
	// queue is the stream of the latest data, or has none. That takes all below roomEdge, and has taken all below streamed.
	queue              Way
	roomEdge, streamed seq
	doublings          int
	// told is what the local end was last told, and when.
	told   span
	toldAt mono.Time

	round round
	// prompt counts the heavy rounds in a row that have met little queue.
	prompt   int
	leastRTT time.Duration
	limit    int
	recovery recovery
}

// round times one byte.
type round struct {
	// It ends when the far end's acknowledgement has gone from from to to. began is 0 if none is under way.
	span
	began mono.Time
}

func (d *debt) begin(next seq, now mono.Time) {
	d.begun, d.next, d.promised, d.streamed, d.round = true, next, next, next, round{span{next, next}, now}
}

// measure takes an acknowledgement of the far end.
func (d *debt) measure(ack seq, now mono.Time) {
	if d.round.began == 0 {
		return
	}
	rtt := max(now.Sub(d.round.began), time.Microsecond)
	if d.prove(ack, rtt, now); ack.before(d.round.to) {
		return
	}
	d.leastRTT = min(cmp.Or(d.leastRTT, rtt), rtt)
	rate := float64(ack.minus(d.round.from)) / rtt.Seconds()
	d.limit, d.round = max(int(min(rate*(debtRounds*d.leastRTT+debtSlack).Seconds(), MaxBytes)), d.limit*3/4), round{}
}

// prove takes an acknowledgement that has come so long into a round.
func (d *debt) prove(ack seq, took time.Duration, now mono.Time) {
	taken := ack.minus(d.round.from)
	if took >= d.leastRTT*3/2 {
		d.prompt = 0
		return
	}
	if taken >= heavyFrom && !ack.before(d.round.to) {
		d.prompt++
	}
	if d.queue.Proven != nil && (taken >= provenFrom || d.prompt >= provenRounds) {
		d.prompt = 0
		d.queue.Proven.Set(now.Add(provenTime))
	}
}

func (c *conn) owes() bool { return c.out.entry != 0 }

// settle strikes the connection from the ledger.
func (c *conn) settle() {
	if c.owes() {
		c.table.ledger.erase(c.out.entry)
		c.out.entry, c.out.recovery = 0, recovery{}
	}
}

// reachable returns how far the far host takes bytes.
func (c *conn) reachable() seq { return c.far.edge.plus(c.out.credit) }

// take keeps a copy of what leaves, and acknowledges it if it may.
func (c *conn) take(s *segment, way Way, room int, now mono.Time) {
	d := &c.out
	if !d.begun {
		d.begin(s.end(), now)
		d.round = round{}
	}
	if s.bare() {
		if c.owes() && c.reachable().before(s.seq()) { // or the far end would ignore it
			s.put32(seqAt, c.reachable())
		}
		return
	}
	fresh := d.next.before(s.end())
	if fresh && d.round.began == 0 && c.far.heard {
		d.round = round{span{c.far.ack, s.end()}, now}
	}
	d.next = later(d.next, s.end())
	d.fin = d.fin || s.has(packet.FIN) && s.end() == d.next
	if s.length > 0 {
		d.queue = way
		c.noteRoom(room)
	}
	if !c.far.heard || !d.promised.before(s.end()) {
		return
	}
	if d.cwr && fresh {
		d.cwr = false
		s.put(flagsAt, s.header[flagsAt]|cwr)
	}
	roomy := !way.Crowded && (c.owes() || now < way.Proven.Get())
	worthwhile := way.Streams && roomy && d.leastRTT >= MinRTT && c.table.promises() && !s.foreign && !s.has(urg)
	if worthwhile && !d.kept.add(s, d.promised) {
		c.table.overflow()
	}
	d.heavy = d.heavy || d.next.minus(c.far.ack) >= heavyFrom
	d.promising = worthwhile && d.heavy && d.next.minus(later(d.streamed, c.far.ack)) <= maxUnstreamed && c.promise(now)
	if d.promising {
		c.tell(now)
	}
}

func (c *conn) noteRoom(room int) {
	d := &c.out
	if room == noStream {
		d.queue.Queue, d.roomEdge = nil, d.next.plus(maxUnstreamed/2)
	} else {
		d.streamed, d.roomEdge = d.next, d.next.plus(room)
	}
}

// promise takes on all the bytes that are kept with none missing before them, and reports whether there are any.
func (c *conn) promise(now mono.Time) bool {
	d := &c.out
	reach := d.kept.reach(d.promised)
	if reach == d.promised {
		return false
	}
	if !c.owes() {
		if d.entry = c.table.ledger.reserve(); d.entry == 0 {
			return false
		}
		d.recovery.restart(now)
		c.wakeBy(c.timeout())
	}
	c.table.ledger.write(d.entry, c.entry())
	c.table.promised.Add(uint64(reach.minus(d.promised)))
	d.promised = reach
	return true
}

// offer returns the acknowledgement and the window's end that the local end is due.
func (c *conn) offer() (ack, edge seq) {
	d := &c.out
	switch {
	case c.owes() && c.owedEnd() != d.promised: // with no window, TCP repeats its FIN for as long as it is answered
		return d.promised, d.promised
	case d.promising && c.table.promises():
		owed := c.far.ack.plus(min(max(d.limit, leastDebt), d.kept.share()*7/8))
		return d.promised, earlier(earlier(c.reachable(), owed), earlier(d.roomEdge, d.promised.plus(maxLocalWindow)))
	}
	return d.promised, c.far.edge
}

// hasNews reports whether the local end would send more if it were told the offer.
func (c *conn) hasNews() bool {
	ack, edge := c.offer()
	told := c.out.told
	return ack != told.from || edge.minus(told.to) > max(0, told.to.minus(ack))/2
}

// tell writes an acknowledgement with the offer.
func (c *conn) tell(now mono.Time) {
	d := c.toLocal(c.in.seen, packet.ACK)
	c.noteTold(now)
	c.write(&d, nil, 0)
}

// noteTold also sees to it that a local end which waits for its stream hears when that has room.
func (c *conn) noteTold(now mono.Time) {
	d := &c.out
	d.told.from, d.told.to = c.offer()
	if d.toldAt = now; c.awaitsRoom() {
		c.poll(now)
	}
}

func (c *conn) poll(now mono.Time) { c.wakeBy(now.Add(roomPoll << c.out.doublings)) }

func (c *conn) awaitsRoom() bool {
	d := &c.out
	return d.promising && d.queue.Queue != nil && c.owes() && !d.fin && !d.told.to.before(d.roomEdge)
}

// acknowledged follows an acknowledgement of the far end, which covers so many more bytes than its last.
func (c *conn) acknowledged(s *segment, progress int, now mono.Time) {
	d, ack := &c.out, c.far.ack
	d.credit = creditOf(s)
	d.measure(ack, now)
	d.kept.forget(ack)
	d.promised, d.streamed = later(d.promised, ack), later(d.streamed, ack)
	if d.fin && d.next.before(ack) {
		d.fin = false
	}
	d.next = later(d.next, ack)
	if ack == c.owedEnd() {
		d.roomEdge = later(d.roomEdge, d.next.plus(maxUnstreamed/2))
		c.settle()
	} else if c.owes() {
		c.recover(s, progress, now)
	}
}

// translate makes a packet of the far end say what the local one has been promised, and reports whether it is still of use.
func (c *conn) translate(s *segment, now mono.Time) bool {
	d := &c.out
	if !d.promising && !c.owes() || s.foreign || s.ack() != c.far.ack {
		d.told = span{c.far.ack, c.far.edge}
		return true
	}
	if s.has(ece) && d.promising {
		d.cwr = true
		s.put(flagsAt, s.header[flagsAt]&^ece)
	}
	below := false
	for block := range s.blocks {
		below = below || block.from.before(d.promised)
	}
	if below {
		s.dropSACK()
	}
	probe := s.seq().before(c.local.ack)
	if s.bare() && !probe && s.sack == 0 && c.owes() && !c.hasNews() && now.Sub(d.toldAt) < quietTime {
		return false
	}
	c.noteTold(now)
	s.put32(ackAt, d.told.from)
	s.put16(windowAt, c.far.window(d.told.from, d.told.to))
	return true
}
