package pump

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// postBatch is how many datagrams are worth waking a chute's goroutine for.
	postBatch = 32
	// maxPosted bounds those that wait in one, to some 10 ms of sends. The caller then sends them itself.
	maxPosted = 512
)

// Outbox is the control goroutine's way out. A third of that goroutine's time in a storm of handshakes or failovers is spent in sends.
// So while it is behind, what needs no place among a tunnel's data is left to others. All that goes to one address keeps its order.
// See journal/control-without-system-calls.md.
type Outbox struct {
	plane.IO // the caller's
	seed     maphash.Seed
	chutes   []chute
	posting  atomic.Bool
	dropped  atomic.Int64 // that Send has yet to report
}

// chute has the posted datagrams of some addresses, and a goroutine to send them.
type chute struct {
	io   plane.IO
	wake chan struct{}

	// sending is held while leaving is taken and sent.
	sending sync.Mutex
	// mu guards the rest. leaving changes under both locks, and all of it was posted before posted.
	mu              sync.Mutex
	posted, leaving letters
}

// letters is datagrams whose bytes lie end to end.
type letters struct {
	all  []letter
	data []byte
}

type letter struct {
	path plane.Path
	gso  [1]plane.GSOBatch
}

func (l *letters) add(path plane.Path, gso plane.GSOBatch) {
	l.data = append(l.data, gso.Data...) // if it grows, the earlier ones stay where they are
	gso.Data = l.data[len(l.data)-len(gso.Data):]
	l.all = append(l.all, letter{path, [1]plane.GSOBatch{gso}})
}

func (l *letters) hasOneFor(path *plane.Path) bool {
	return slices.ContainsFunc(l.all, func(l letter) bool { return l.path.Addr.Addr() == path.Addr.Addr() })
}

// NewOutbox returns one that sends at once, and can post to so many goroutines.
func NewOutbox(newIO func() plane.IO, senders int) *Outbox {
	o := &Outbox{IO: newIO(), seed: maphash.MakeSeed(), chutes: make([]chute, senders)}
	for i := range o.chutes {
		o.chutes[i].io, o.chutes[i].wake = newIO(), make(chan struct{}, 1)
	}
	return o
}

// mayWait reports whether a datagram is outside every sequence that the data path's threads send in.
func mayWait(gsos []plane.GSOBatch) bool {
	if len(gsos) != 1 || len(gsos[0].Data) > gsos[0].Segment {
		return false
	}
	h, err := wire.ParseHeader(gsos[0].Data)
	isPunch := err != nil
	if isPunch || h.Type == wire.TypeLaneControl || h.Type == wire.TypeHandshake || h.Type == wire.TypeRecvError {
		return true
	}
	// These share their counter with a Nebula's data, but not with a Laneway's.
	isMessage := h.Type == wire.TypeTest || h.Type == wire.TypeLighthouse || h.Type == wire.TypeRelayControl
	return isMessage && h.Reserved&wire.FlagLaneway != 0
}

// Send is that of plane.IO. It reports the loss of a posted datagram in a later call.
func (o *Outbox) Send(path plane.Path, gsos []plane.GSOBatch) (dropped int) {
	c := &o.chutes[maphash.Comparable(o.seed, path.Addr.Addr())%uint64(len(o.chutes))]
	c.mu.Lock()
	posts := o.posting.Load() && mayWait(gsos) // under the lock, or EndTurn could miss it
	if posts {
		c.posted.add(path, gsos[0])
	}
	waiting := len(c.posted.all)
	wouldPass := !posts && (c.posted.hasOneFor(&path) || c.leaving.hasOneFor(&path))
	c.mu.Unlock()
	if wouldPass || waiting >= maxPosted {
		o.flush(c)
	} else if posts && waiting == postBatch {
		c.ring()
	}
	if !posts {
		dropped = o.IO.Send(path, gsos)
	}
	return dropped + int(o.dropped.Swap(0))
}

// BeginTurn says whether the caller is behind, and so whether datagrams may wait until EndTurn.
func (o *Outbox) BeginTurn(behind bool) { o.posting.Store(behind) }

// EndTurn has all that is posted leave. Unless the caller is behind, it has left when this returns.
func (o *Outbox) EndTurn(behind bool) {
	o.posting.Store(false)
	if behind {
		o.Release()
		return
	}
	for i := range o.chutes {
		if c := &o.chutes[i]; c.holdsAny() {
			o.flush(c)
		}
	}
}

// Release has others send what has been posted so far.
func (o *Outbox) Release() {
	for i := range o.chutes {
		if c := &o.chutes[i]; c.holdsAny() {
			c.ring()
		}
	}
}

func (c *chute) holdsAny() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.posted.all)+len(c.leaving.all) > 0
}

func (c *chute) ring() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// flush returns once all that was posted to c has left.
func (o *Outbox) flush(c *chute) {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	c.posted, c.leaving = c.leaving, c.posted
	c.mu.Unlock()
	for i := range c.leaving.all {
		l := &c.leaving.all[i]
		o.dropped.Add(int64(c.io.Send(l.path, l.gso[:])))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.leaving.all)
	c.leaving = letters{c.leaving.all[:0], c.leaving.data[:0]}
}

// Run sends what is posted, until ctx ends.
func (o *Outbox) Run(ctx context.Context) {
	var senders sync.WaitGroup
	for i := range o.chutes {
		senders.Go(func() { o.serve(ctx, &o.chutes[i]) })
	}
	senders.Wait()
}

func (o *Outbox) serve(ctx context.Context, c *chute) {
	for {
		select {
		case <-c.wake:
			o.flush(c)
		case <-ctx.Done():
			return
		}
	}
}
