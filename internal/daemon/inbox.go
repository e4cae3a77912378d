package daemon

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"

	"laneway/internal/plane"
)

// class is a queue of the inbox. Each has its own bound, so that a flood of one
// kind of event takes no room from another.
type class int

const (
	// classLive holds every authentic event, so those of one tunnel keep their order.
	classLive class = iota
	// classWanted holds local requests for a tunnel, which a scan of the overlay can flood.
	classWanted
	// classHandshake and classHint hold what any stranger can send.
	classHandshake
	classHint
	numClasses
)

var classes = [numClasses]struct {
	name  string
	limit int
}{
	classLive:      {"live", 8192}, // every lane of 1,000 peers can speak at once
	classWanted:    {"wanted", 1024},
	classHandshake: {"handshake", 4096},
	classHint:      {"hint", 1024},
}

const (
	// sourceShare is the most handshakes that one address can have waiting. It
	// admits a whole site behind one NAT, and leaves most of the queue to others.
	sourceShare = 1024
	// sourceBuckets is the number of counts that addresses are hashed onto.
	sourceBuckets = 256
)

// inbox carries events from the data path's threads to the control goroutine.
type inbox struct {
	queues  [numClasses]chan plane.Event
	refused [numClasses]atomic.Uint64

	seed    maphash.Seed
	waiting [sourceBuckets]atomic.Int32 // handshakes, by source
}

func newInbox() *inbox {
	in := &inbox{seed: maphash.MakeSeed()}
	for c := range in.queues {
		in.queues[c] = make(chan plane.Event, classes[c].limit)
	}
	return in
}

func classOf(kind plane.EventKind) class {
	switch kind {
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
	c := classOf(e.Kind)
	if c != classHandshake || in.source(e).Add(1) <= sourceShare {
		select {
		case in.queues[c] <- e:
			return true
		default:
		}
	}
	if c == classHandshake {
		in.release(e)
	}
	in.refused[c].Add(1)
	return false
}

// backedUp reports whether live tunnels have events waiting.
func (in *inbox) backedUp() bool { return len(in.queues[classLive]) > 0 }

// release gives a handshake's place back to its source. It must follow each receive from that queue.
func (in *inbox) release(e plane.Event) { in.source(e).Add(-1) }

func (in *inbox) source(e plane.Event) *atomic.Int32 {
	return &in.waiting[maphash.Comparable[netip.Addr](in.seed, e.From.Addr.Addr())%sourceBuckets]
}
