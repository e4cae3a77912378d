package pump

import (
	"context"
	"slices"
	"sync"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// postBatch is how many datagrams are worth waking the Outbox's goroutine for.
	postBatch = 32
	// maxPosted bounds those that wait for it. The caller then sends them itself.
	maxPosted = 128
)

// Outbox is the control goroutine's way out. A third of that goroutine's time in a storm of handshakes or failovers is spent in sends.
// So while it is behind, what needs no place among a tunnel's data is left to another. All that goes to one address keeps its order.
// See journal/control-without-system-calls.md.
type Outbox struct {
	plane.IO // the caller's
	own      plane.IO
	wake     chan struct{}

	// sending is held while leaving is taken and sent.
	sending sync.Mutex
	// mu guards the rest. leaving changes under both locks, and all of it was posted before posted.
	mu              sync.Mutex
	posting         bool
	posted, leaving letters
	dropped         int // that Send has yet to report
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

// NewOutbox returns one that sends at once.
func NewOutbox(newIO func() plane.IO) *Outbox {
	return &Outbox{IO: newIO(), own: newIO(), wake: make(chan struct{}, 1)}
}

// mayWait reports whether a datagram is outside every sequence that the data path's threads send in.
func mayWait(gsos []plane.GSOBatch) bool {
	if len(gsos) != 1 || len(gsos[0].Data) > gsos[0].Segment {
		return false
	}
	h, err := wire.ParseHeader(gsos[0].Data)
	isPunch := err != nil
	return isPunch || h.Type == wire.TypeLaneControl || h.Type == wire.TypeHandshake || h.Type == wire.TypeRecvError
}

// Send is that of plane.IO. It reports the loss of a posted datagram in a later call.
func (o *Outbox) Send(path plane.Path, gsos []plane.GSOBatch) (dropped int) {
	o.mu.Lock()
	dropped, o.dropped = o.dropped, 0
	posts := o.posting && mayWait(gsos)
	if posts {
		o.posted.add(path, gsos[0])
	}
	waiting := len(o.posted.all)
	wouldPass := !posts && (o.posted.hasOneFor(&path) || o.leaving.hasOneFor(&path))
	o.mu.Unlock()
	if wouldPass || waiting >= maxPosted {
		o.flush()
	} else if posts && waiting == postBatch {
		o.ring()
	}
	if posts {
		return dropped
	}
	return dropped + o.IO.Send(path, gsos)
}

// EndTurn has all that is posted leave, and says whether the caller is behind, and so whether the next turn's datagrams may wait.
// If it is not, they have left when it returns.
func (o *Outbox) EndTurn(behind bool) {
	o.mu.Lock()
	waiting := len(o.posted.all) + len(o.leaving.all)
	o.posting = behind
	o.mu.Unlock()
	switch {
	case waiting == 0:
	case behind:
		o.ring()
	default:
		o.flush()
	}
}

func (o *Outbox) ring() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// flush returns once all that was posted has left.
func (o *Outbox) flush() {
	o.sending.Lock()
	defer o.sending.Unlock()
	o.mu.Lock()
	o.posted, o.leaving = o.leaving, o.posted
	o.mu.Unlock()
	dropped := 0
	for i := range o.leaving.all {
		l := &o.leaving.all[i]
		dropped += o.own.Send(l.path, l.gso[:])
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.leaving.all)
	o.leaving, o.dropped = letters{o.leaving.all[:0], o.leaving.data[:0]}, o.dropped+dropped
}

// Run sends what is posted, until ctx ends.
func (o *Outbox) Run(ctx context.Context) {
	for {
		select {
		case <-o.wake:
			o.flush()
		case <-ctx.Done():
			return
		}
	}
}
