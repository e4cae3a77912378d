package chaos

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lab"
)

const (
	// tracedStall is the shortest Stall that is recorded, and when its timers are read.
	tracedStall = 2 * time.Second
	// maxTraced bounds the segments kept for one stall. One that has more is not recorded.
	maxTraced = 1024
	// transit is the longest that a segment may take and not count as lost: TCP's least timeout.
	transit = 200 * time.Millisecond
	// upsetWait is the least wait that counts as an Upset. TCP's timeout sheds it
	// by a quarter in each round trip, however many acknowledgements that holds, so calmRounds leave nothing.
	upsetWait  = 500 * time.Millisecond
	calmRounds = 32
	// forgotten is when a silent connection is dropped. Its clients have given up by then.
	forgotten = 3 * recoveryLimit
)

const (
	flagFIN = 1 << iota
	flagSYN
	flagRST
	_
	flagACK
)

// tracer finds stalls in the segments that hosts' kernels send and receive.
type tracer struct {
	start       time.Time
	names       map[netip.Addr]string
	connections map[[2]netip.AddrPort]*connection
	stalls      []Stall
	// missed is the last time that a tap dropped segments. No stall across it is recorded.
	missed time.Duration
}

type connection struct {
	ends [2]end
	seen time.Duration

	upset *Upset
	calm  int // round trips since the last slow acknowledgement
}

// end is one socket.
type end struct {
	addr     netip.AddrPort
	finished bool

	// As a sender: the highest sequence numbers sent and acknowledged, and since when they have differed.
	spoke, opening bool
	sent, acked    uint32
	waiting        time.Duration
	round          uint32 // an acknowledgement beyond this ends the present round trip

	// As a receiver: the next byte wanted, since when, and what has passed since then.
	heard  bool
	wanted uint32
	fed    time.Duration
	trace  []lab.Segment
	timers []Timer
}

func after(a, b uint32) bool { return int32(a-b) > 0 }

// beyond returns the sequence number that acknowledges s.
func beyond(s *lab.Segment) uint32 {
	if s.Flags&(flagSYN|flagFIN) != 0 {
		return s.Seq + uint32(s.Length) + 1
	}
	return s.Seq + uint32(s.Length)
}

// see takes the segments of all hosts, in order of time.
func (t *tracer) see(s *lab.Segment) {
	at, key, from := s.Time.Sub(t.start), [2]netip.AddrPort{s.Src, s.Dst}, 0
	if s.Src.Compare(s.Dst) > 0 {
		key, from = [2]netip.AddrPort{s.Dst, s.Src}, 1
	}
	c := t.connections[key]
	if s.Flags&(flagSYN|flagACK) == flagSYN && s.Outgoing && (c == nil || c.ends[from].sent != beyond(s)) {
		c = &connection{ends: [2]end{{addr: key[0], fed: at}, {addr: key[1], fed: at}}}
		t.connections[key] = c
	}
	if c == nil {
		return
	}
	c.seen = at
	for i := range c.ends {
		if e := &c.ends[i]; len(e.trace) < maxTraced {
			e.trace = append(e.trace, *s)
		}
	}
	if s.Outgoing {
		c.ends[from].send(s, at)
		return
	}
	to := &c.ends[1-from]
	c.acknowledge(to, s, at)
	if to.feeds(s) {
		if at-to.fed >= tracedStall && len(to.trace) < maxTraced && to.fed >= t.missed {
			t.record(c, to, s.Src.Addr(), at)
		}
		to.fed, to.trace, to.timers = at, to.trace[:0], nil
		to.finished = s.Flags&flagFIN != 0
	}
	if s.Flags&flagRST != 0 || c.ends[0].finished && c.ends[1].finished {
		delete(t.connections, key)
	}
}

func (e *end) send(s *lab.Segment, at time.Duration) {
	if !e.spoke {
		e.spoke, e.opening, e.sent, e.acked, e.round = true, true, s.Seq, s.Seq, s.Seq
	}
	if e.sent == e.acked {
		e.waiting = at
	}
	if after(beyond(s), e.sent) {
		e.sent = beyond(s)
	}
	// A segment that fills a hole also frees what lay behind it.
	if e.heard && s.Flags&flagACK != 0 && after(s.Ack, e.wanted) {
		e.wanted = s.Ack
	}
}

// feeds reports whether s gives e's application more to read.
func (e *end) feeds(s *lab.Segment) bool {
	if s.Flags&flagSYN != 0 && !e.heard {
		e.heard, e.wanted = true, beyond(s)
	}
	if !e.heard || after(s.Seq, e.wanted) || !after(beyond(s), e.wanted) {
		return false
	}
	e.wanted = beyond(s)
	return true
}

func (c *connection) acknowledge(e *end, s *lab.Segment, at time.Duration) {
	if !e.spoke || s.Flags&flagACK == 0 || !after(s.Ack, e.acked) {
		return
	}
	if u := e.overdue(at); u != nil {
		if c.calm = 0; c.upset == nil {
			c.upset = u
		}
	} else if after(s.Ack, e.round) {
		if c.calm++; c.calm >= calmRounds {
			c.upset = nil
		}
	}
	if after(s.Ack, e.round) {
		e.round = e.sent
	}
	e.acked, e.waiting, e.opening = s.Ack, at, false
}

// overdue returns e's present wait for an acknowledgement, if that is long.
func (e *end) overdue(at time.Duration) *Upset {
	if e.sent == e.acked || at-e.waiting < upsetWait {
		return nil
	}
	return &Upset{Span{e.waiting, at}, e.opening}
}

func (t *tracer) record(c *connection, to *end, from netip.Addr, at time.Duration) {
	stall := Stall{Pair: Pair{t.names[from], t.names[to.addr.Addr()]}, Port: to.addr.Port(), Span: Span{to.fed, at}, Timers: to.timers, Upset: c.upset}
	for i := range c.ends {
		if u := c.ends[i].overdue(at); u != nil && (stall.Upset == nil || u.First < stall.Upset.First) {
			stall.Upset = u
		}
	}
	// What was sent at the very end has had no time to arrive, and did not prolong the stall.
	for i := range to.trace {
		if s := &to.trace[i]; s.Outgoing {
			sent := s.Time.Sub(t.start)
			stall.Offered = append(stall.Offered, Offer{At: sent, Back: s.Src == to.addr, Length: s.Length, Lost: at-sent > transit && !arrived(s, to.trace[i:])})
		}
	}
	t.stalls = append(t.stalls, stall)
}

// arrived reports whether all of s is among the later segments, however the tunnel cut or joined it.
func arrived(s *lab.Segment, later []lab.Segment) bool {
	next := s.Seq
	for i := range later {
		in := &later[i]
		if in.Time.Sub(s.Time) > transit {
			break
		}
		if !in.Outgoing && in.Src == s.Src && in.Ack == s.Ack && !after(in.Seq, next) && !after(next, beyond(in)) {
			if next = beyond(in); !after(beyond(s), next) {
				return true
			}
		}
	}
	return false
}

// readTimers gives each stall that is long enough the state of its two sockets, once.
func (t *tracer) readTimers(now time.Duration, read func(local, remote netip.AddrPort) (Timer, bool)) {
	maps.DeleteFunc(t.connections, func(_ [2]netip.AddrPort, c *connection) bool { return now-c.seen > forgotten })
	for key, c := range t.connections {
		for i := range c.ends {
			e := &c.ends[i]
			if now-e.fed < tracedStall || e.finished || e.timers != nil || len(e.trace) == maxTraced {
				continue
			}
			e.timers = []Timer{}
			for side := range key {
				if timer, ok := read(key[side], key[1-side]); ok {
					e.timers = append(e.timers, timer)
				}
			}
		}
	}
}

// seeAll takes the segments from before a time, and returns the rest.
func (t *tracer) seeAll(segments []lab.Segment, before time.Time) []lab.Segment {
	slices.SortStableFunc(segments, func(a, b lab.Segment) int { return a.Time.Compare(b.Time) })
	n := 0
	for ; n < len(segments) && segments[n].Time.Before(before); n++ {
		t.see(&segments[n])
	}
	return slices.Delete(segments, 0, n)
}
