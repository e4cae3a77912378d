package plane

import "laneway/internal/mono"

// What came in a hop's frames is committed after the hop's lock is released, as that may need any receiver's lock.
// The thread that fills a gap takes up the frames that others had read, and their next ones must not pass it.

// unframing is one thread's datagrams that came inside relay frames.
type unframing struct {
	relayed *Inbound
	turns   []entryTurn
	// nested marks an Inbound that is another's relayed. It takes no turns, as it could wait for its own thread's.
	nested bool
	// queuedFrames says that the last frames for this host in this Commit began with wire.ChunkQueued.
	queuedFrames bool
}

// TookQueuedFrames reports whether the last Commit took a relayed stream that ends at this host, and whose queue stands.
func (in *Inbound) TookQueuedFrames() bool { return in.queuedFrames }

type entryTurn struct {
	relay  *Relay
	ticket uint64
}

func (in *Inbound) nestedInbound() *Inbound {
	if in.relayed == nil {
		in.relayed = in.plane.NewInbound(in.io)
		in.relayed.nested = true
	}
	return in.relayed
}

// unframe opens what a frame in Nebula's form holds for this host. The caller has locked the hop's receiver.
func (in *Inbound) unframe(d *datagram, now mono.Time) {
	if r := d.relay; !r.ticketed && !in.nested {
		r.ticketed = true
		r.heard.Store(true)
		in.turns = append(in.turns, entryTurn{r, r.commits.Take()})
	}
	in.nestedInbound().Open(GSOBatch{Data: d.body}, d.relay.Path(), d.stamp, now)
}

// endUnframing precedes the release of that lock.
func (u *unframing) endUnframing() {
	for _, t := range u.turns {
		t.relay.ticketed = false
	}
}

// commitUnframed follows it.
func (u *unframing) commitUnframed(now mono.Time) {
	if u.relayed == nil {
		return
	}
	for _, t := range u.turns {
		t.relay.commits.Await(t.ticket)
	}
	u.relayed.Commit(now)
	for _, t := range u.turns {
		t.relay.commits.Done()
	}
	clear(u.turns)
	u.turns = u.turns[:0]
}
