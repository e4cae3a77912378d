package plane

import (
	"cmp"
	"slices"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/ranking"
	"laneway/internal/wire"
)

// The kernel sorts what GRO has joined by its first datagram, so data can be read from another socket than its
// own, ahead of that one's backlog. It would make the backlog late, or too old. So it is set aside until its own
// socket has caught up with it. So is data that comes to another of our ports than the last did, and a close,
// which would end the tunnel ahead of its data.

const (
	// maxAside bounds the bytes that all receivers set aside, with asideOverhead for each datagram. Any more takes its chance.
	maxAside      = order.MaxHeldBytes
	asideOverhead = 256
	// closeClass is where closes are set aside, since no later message shows that the data has been read.
	closeClass = -1
	// changeClass is where a Nebula's data waits for its turn among that peer's tunnels.
	changeClass = -2
	// hopClass is where its frames wait for those on another of its hops.
	hopClass = -3
)

// aside is the datagrams that a receiver has set aside. The replay window has yet to see them.
type aside struct {
	byClass map[int][]*held // each in ascending sequence
	count   int
	// port is the slot that the last data was read from.
	port int
	// newest is when the last datagram of changeClass arrived.
	newest mono.Time
}

// astray reports whether a datagram that came in one read behind first is out of its place in this host's queues.
func (p *Plane) astray(h, first wire.Header, from *Path) bool {
	switch {
	case from.Fixed():
		return false
	case h.Type == wire.TypeClose:
		return true
	case h.Type == first.Type && h.Index == first.Index || from.Port != 0 || !carriesData(h):
		return false
	}
	n := wire.Index(p.cfg.Receivers)
	return !carriesData(first) || h.Index%n != first.Index%n
}

func carriesData(h wire.Header) bool { return h.Type == wire.TypeData || h.Type == wire.TypeLaneData }

// putInTurn returns a batch without what is to be set aside, and with what it has caught up with.
func (in *Inbound) putInTurn(r *receiver, batch []datagram, now mono.Time) []datagram {
	in.sorted = in.sorted[:0]
	next := r.sequence.Next()
	for i := range batch {
		d := &batch[i]
		class := in.plane.replayClass(d)
		if r.waitsForOthers(d, now) && in.setAside(r, changeClass, d) {
			r.aside.newest = d.stamp
			continue
		}
		if d.relay != nil && (len(r.aside.byClass[hopClass]) > 0 || d.turnAmongHops() != 0) && in.setAside(r, hopClass, d) {
			continue
		}
		if d.astray && carriesData(d.Header) {
			// The next may as well be read late, from a socket that is behind.
			r.sequence.Reorders(now)
		}
		moved := carriesData(d.Header) && d.from.Port != r.aside.port
		// Another class may have taken the sequence past a backlog that this one has yet to read.
		inTurn := d.seq() == next && d.Type != wire.TypeClose && r.sequence.Unbroken() <= r.window.HighestOf(class)+1
		if (moved || d.astray && !inTurn) && in.setAside(r, class, d) {
			continue
		}
		in.takeBack(r, class, func(h *held) bool { return h.seq() <= d.seq() })
		if in.sorted = append(in.sorted, *d); d.seq() == next {
			next++
		}
	}
	return in.sorted
}

// waitsForOthers reports whether d belongs in changeClass. It notes the arrival of a new tunnel's data that does.
func (r *receiver) waitsForOthers(d *datagram, now mono.Time) bool {
	t := r.lane.tunnel
	waits := d.isNebulaData() && (len(r.aside.byClass[changeClass]) > 0 || d.mayWaitForOthers() && d.turnAmongTunnels(now) != 0)
	if waits && !t.Ranked() {
		t.peer.ranking.NoteUnranked(wayOf(&d.from), d.stamp, ranking.Skew)
	}
	return waits
}

// setAside reports whether it has taken care of d. What is not ahead of its class has overtaken nothing.
func (in *Inbound) setAside(r *receiver, class int, d *datagram) bool {
	a := &r.aside
	if d.seq() <= r.window.HighestOf(in.plane.replayClass(d)) || in.plane.Overflows.Full(bound.HeldBytes, int(in.plane.timers.aside.Load()), in.plane.TableLimit(maxAside)) {
		return false
	}
	if d.Type == wire.TypeClose {
		class = closeClass
	}
	at, copied := slices.BinarySearchFunc(a.byClass[class], d.seq(), func(h *held, seq uint64) int { return cmp.Compare(h.seq(), seq) })
	if copied {
		in.plane.drop(d.duplicateReason(), 1)
		return true
	}
	if a.byClass == nil {
		a.byClass = map[int][]*held{}
	}
	a.byClass[class] = slices.Insert(a.byClass[class], at, holdCopy(d))
	a.count++
	in.plane.timers.aside.Add(asideCost(d))
	in.plane.timers.waiting.Add(r, &r.listed)
	in.plane.cfg.Alarm(d.stamp)
	return true
}

func asideCost(d *datagram) int64 { return int64(len(d.body) + asideOverhead) }

// takeBack appends the first of a class's datagrams to in.sorted, for as long as they are due.
func (in *Inbound) takeBack(r *receiver, class int, due func(*held) bool) {
	list := r.aside.byClass[class]
	for len(list) > 0 && due(list[0]) {
		in.sorted, in.borrowed = append(in.sorted, list[0].datagram), append(in.borrowed, list[0])
		r.aside.count--
		in.plane.timers.aside.Add(-asideCost(&list[0].datagram))
		list = list[1:]
	}
	if len(list) == 0 {
		delete(r.aside.byClass, class)
	} else {
		r.aside.byClass[class] = list
	}
}

// expireAside commits the datagrams that came before all that is unread, and returns when to look again.
func (in *Inbound) expireAside(r *receiver, unread order.Unread, now mono.Time) mono.Time {
	t, next := r.lane.tunnel, mono.Never
	in.sorted = in.sorted[:0]
	for class := range r.aside.byClass {
		in.takeBack(r, class, func(h *held) bool {
			turn := min(h.stamp, now)
			switch class {
			case changeClass:
				turn = max(turn, h.turnAmongTunnels(now))
			case hopClass:
				turn = max(turn, h.turnAmongHops())
			}
			due := unread.Extend(turn, now)
			if class == hopClass { // as nothing announces the frames that it waits for
				due = min(due, now.Add(ranking.GapCheck))
			}
			if due > now {
				next = min(next, due)
			}
			return due <= now
		})
	}
	rank := t.rank.Load()
	if len(in.sorted) > 0 && !t.removed.Load() {
		slices.SortFunc(in.sorted, func(a, b datagram) int { return cmp.Compare(a.seq(), b.seq()) })
		in.admit(r, in.sorted, now)
	}
	clear(in.sorted)
	if t.rank.Load() != rank { // so the rest need not wait
		return in.expireAside(r, unread, now)
	}
	return next
}
