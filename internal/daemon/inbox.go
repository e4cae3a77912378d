package daemon

import (
	"context"
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/uplink"
)

// class is a queue of the inbox. Each has its own bound, so that a flood of one
// kind of event takes no room from another.
type class int

const (
	// classLive holds every authentic event and the answers to probes, so those of one tunnel keep their order.
	classLive class = iota
	// classWanted holds local requests for a tunnel, which a scan of the overlay can flood.
	classWanted
	// classHandshake and classHint hold what any stranger can send.
	classHandshake
	classHint
	numClasses
)

var classes = [numClasses]struct {
	table bound.Table
	limit int
}{
	classLive:      {bound.LiveEvents, 8192}, // every lane of 1,000 peers can speak at once
	classWanted:    {bound.WantedEvents, 1024},
	classHandshake: {bound.HandshakeEvents, 4096},
	classHint:      {bound.HintEvents, 1024},
}

const (
	// sourceShare is the most handshakes that one address can have waiting, and the
	// most events that one tunnel can. It admits a whole site behind one NAT, or a
	// query for every host of a fleet, and leaves most of the queue to others.
	sourceShare = 1024
	// laneControlShare is how full reports and probes can make the live queue. They are soon repeated, and come
	// fastest when this host is late. The rest is for what is not, such as a lighthouse's updates.
	laneControlShare = 6144
	// sourceBuckets is the number of counts that addresses, and tunnels, are hashed onto.
	sourceBuckets = 256
	// copyShare is the most copies of one handshake message that can wait. Those that come by other paths are
	// needed, to be answered there. copyBuckets is so many that different messages seldom count as copies.
	copyShare   = 4
	copyBuckets = 16384
	// While the control goroutine is behind, it is told of each unknown index once in refusalGap. indexBuckets remember which.
	refusalGap   = mono.Time(time.Second)
	indexBuckets = 1 << 16
	// With so many of a kind waiting, the control goroutine is about to be behind.
	rush = 256
)

// inbox carries events from the data path's threads to the control goroutine.
type inbox struct {
	// queues hold pointers, or their unused room would be most of what a small host's collector scans.
	queues [numClasses]chan *plane.Event
	// spare has the pointers' places. Each ping raises an event, and a hub's garbage would soon cost a collection.
	spare sync.Pool
	// bell wakes the control goroutine. No event rings it while a worker is minding the inbox.
	bell      chan struct{}
	minders   atomic.Int32
	overflows bound.Counts
	// While the control goroutine is behind, what it may answer a stranger for first waits here, until links knows
	// the route back. That takes 50 µs, so with a crowd at the door it would leave that goroutine time for nothing else.
	behind                       atomic.Bool
	unroutedCalls, unroutedHints chan *plane.Event
	links                        atomic.Pointer[uplink.Set]

	seed    maphash.Seed
	waiting [sourceBuckets]atomic.Int32 // handshakes, by source
	copies  [copyBuckets]atomic.Int32   // handshakes, by their bytes
	live    [sourceBuckets]atomic.Int32 // authentic events, by tunnel
	unknown [indexBuckets]atomic.Uint32 // the last index, plus the number of its refusalGap
}

func newInbox() *inbox {
	in := &inbox{
		seed:          maphash.MakeSeed(),
		spare:         sync.Pool{New: func() any { return new(plane.Event) }},
		bell:          make(chan struct{}, 1),
		unroutedCalls: make(chan *plane.Event, classes[classHandshake].limit), unroutedHints: make(chan *plane.Event, classes[classHint].limit),
	}
	for c := range in.queues {
		in.queues[c] = make(chan *plane.Event, classes[c].limit)
	}
	return in
}

func classOf(e plane.Event) class {
	if e.Tunnel != nil {
		return classLive
	}
	switch e.Kind {
	case plane.EventHandshake:
		return classHandshake
	case plane.EventRecvError, plane.EventUnknownIndex:
		return classHint
	case plane.EventWanted:
		return classWanted
	default:
		return classLive
	}
}

// post queues an event without blocking, and reports whether there was room.
func (in *inbox) post(e plane.Event) bool {
	c := classOf(e)
	copies, held := in.hold(e, 1)
	if copies > copyShare {
		in.release(e)
		return true
	}
	crowdsOut := e.Kind == plane.EventLaneControl && len(in.queues[c]) >= laneControlShare
	if held > sourceShare || crowdsOut {
		in.refuse(e)
		return false
	}
	switch {
	case !in.behind.Load() && len(in.queues[c]) < rush:
	case e.Kind == plane.EventHandshake && e.Header.Counter == 1:
		return in.enqueue(in.unroutedCalls, e)
	case e.Kind == plane.EventUnknownIndex:
		return in.postUnknown(e, mono.Now())
	}
	return in.deliver(e)
}

// postUnknown leaves out repeats. After a hub's crash, the peers that have yet to be told search, and
// each sends dozens of probes. Those would take the places of the other peers' first datagrams.
func (in *inbox) postUnknown(e plane.Event, now mono.Time) bool {
	last, mark := &in.unknown[maphash.Comparable(in.seed, e.Header.Index)%indexBuckets], uint32(e.Header.Index)+uint32(now/refusalGap)
	if last.Load() == mark {
		return true
	}
	queued := in.enqueue(in.unroutedHints, e)
	if queued {
		last.Store(mark)
	}
	return queued
}

func (in *inbox) deliver(e plane.Event) bool {
	queued := in.enqueue(in.queues[classOf(e)], e)
	if in.minders.Load() == 0 {
		in.ring()
	}
	return queued
}

func (in *inbox) ring() { offer(in.bell, struct{}{}) }

// size returns how many events wait for the control goroutine.
func (in *inbox) size() (events int) {
	for _, queue := range in.queues {
		events += len(queue)
	}
	return events
}

func (in *inbox) enqueue(queue chan *plane.Event, e plane.Event) bool {
	queued := len(queue) < cap(queue) && offer(queue, in.box(e))
	if !queued {
		in.refuse(e)
	}
	return queued
}

func (in *inbox) box(e plane.Event) *plane.Event {
	place := in.spare.Get().(*plane.Event)
	*place = e
	return place
}

func (in *inbox) unbox(place *plane.Event) (e plane.Event) {
	e, *place = *place, plane.Event{}
	in.spare.Put(place)
	return e
}

func (in *inbox) refuse(e plane.Event) {
	in.release(e)
	in.overflows.Overflow(classes[classOf(e)].table)
}

// route passes on the events that are unrouted, until ctx ends. Several goroutines may run it.
func (in *inbox) route(ctx context.Context) {
	for {
		var e *plane.Event
		select {
		case e = <-in.unroutedCalls:
		case e = <-in.unroutedHints:
		case <-ctx.Done():
			return
		}
		in.links.Load().Foresee(e.From)
		in.deliver(in.unbox(e))
	}
}

// release gives an event's place back to its source, and returns the event. It must follow each
// receive from the live and handshake queues.
func (in *inbox) release(e plane.Event) plane.Event {
	in.hold(e, -1)
	return e
}

// hold adds n to the counts that e is charged to, and returns them.
func (in *inbox) hold(e plane.Event, n int32) (copies, held int32) {
	if e.Kind == plane.EventHandshake {
		copies = in.copies[maphash.Bytes(in.seed, e.Body)%copyBuckets].Add(n)
	}
	if source := in.source(e); source != nil {
		held = source.Add(n)
	}
	return copies, held
}

// source returns the count that e is charged to, or nil if its queue has no shares.
func (in *inbox) source(e plane.Event) *atomic.Int32 {
	switch {
	case e.Kind == plane.EventHandshake:
		return &in.waiting[maphash.Comparable[netip.Addr](in.seed, e.From.Addr.Addr())%sourceBuckets]
	case e.Tunnel != nil:
		return &in.live[maphash.Comparable(in.seed, e.Tunnel)%sourceBuckets]
	}
	return nil
}
