package plane

import (
	"maps"
	"sync"
	"time"

	"laneway/internal/bound"
	"laneway/internal/firewall"
	"laneway/internal/fragment"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/place"
	"laneway/internal/qos"
	"laneway/internal/repair"
	"laneway/internal/stripe"
	"laneway/internal/tail"
	"laneway/internal/wire"
)

const (
	// maxIngressFlows bounds one queue's flows. A flow that is forgotten while
	// busy may lose stragglers, but comes back with a higher generation.
	maxIngressFlows = 1 << 16
	ingressFlowIdle = 5 * time.Second
	// arrived is how long after a flow's last packet the network has delivered it, and its old leg is sent nothing more.
	arrived = 1500 * time.Millisecond
	// drained is how long a flow must have been silent to change leg without a wait, and how long after a move its
	// packets ask the receiver for one. TCP can keep seconds of data in a slow receiver's socket. It is less than legIdle.
	drained = 4 * time.Second
)

// Ingress is the flows of one TUN queue. All packets of a flow must come through one Ingress.
type Ingress struct {
	// mu is held from reading a batch until it has its sequence numbers.
	mu         sync.Mutex
	flows      map[packet.Flow]*flow
	lastKey    packet.Flow
	last       *flow
	fragments  fragment.Table
	unfinished unfinished
	withheld   withheld
	adopting   repair.Adopting
	overflows  *bound.Counts
}

// flow is where one flow's packets go, and what they are stamped with.
type flow struct {
	tunnel   *Tunnel
	version  uint32 // of the directory, when tunnel was looked up
	passed   uint32 // and when its gate was last found open
	leg      *sender
	place    place.Flow
	tails    tail.Flow
	visiting bool // it is a connection of a bypassed gateway, which another carries
	merge    int  // as in its last item
	backlog  *backlog
	stream   *repair.Stream // nil unless its packets cross as one
	ending   *ending        // nil unless that has just begun or ended
	stripe   []*legWindow   // its stream's legs, of which leg is the first
	turn     int            // counts its batches, for touchStripe
	floor    stripe.Floor
	carried  packet.Carried // of a UDP flow
	// classed is by this host's rules, and told what the peer last said of its stream.
	classed firewall.Classed
	told    qos.Class
	tcp     bool

	generation uint64
	wait       wire.Wait // not zero while the last move may be draining
	moved      mono.Time
	seen       mono.Time
}

// NewIngress returns the state for one queue.
func (p *Plane) NewIngress() *Ingress {
	q := &Ingress{overflows: &p.Overflows}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ingresses = append(p.ingresses, q)
	return q
}

func (q *Ingress) flowOf(key *packet.Flow) *flow {
	if q.last != nil && *key == q.lastKey {
		return q.last
	}
	f := q.flows[*key]
	if f == nil {
		if q.flows == nil {
			q.flows = map[packet.Flow]*flow{}
		}
		if q.overflows.Full(bound.OutboundFlows, len(q.flows), maxIngressFlows) {
			q.evict()
		}
		f = &flow{}
		q.flows[*key] = f
	}
	q.last, q.lastKey = f, *key
	return f
}

// evict forgets the longest silent of a few flows. One with packets in a cap would lose them, so it counts as busy.
func (q *Ingress) evict() {
	const sample = 8
	var victim packet.Flow
	oldest, n := mono.Never, 0
	for key, f := range q.flows {
		seen := f.seen
		if f.waits() {
			seen = mono.Never
		}
		if seen <= oldest {
			victim, oldest = key, seen
		}
		if n++; n == sample {
			break
		}
	}
	delete(q.flows, victim)
}

func (f *flow) waits() bool { return !f.backlog.Empty() }

// ingressOf returns the Ingress through which the device sends a flow.
func (p *Plane) ingressOf(key *packet.Flow) *Ingress {
	if p.cfg.QueueOf == nil {
		return p.Ingress(0)
	}
	return p.Ingress(p.cfg.QueueOf(key))
}

func (q *Ingress) sweep(now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.last = nil
	q.withheld.Sweep(now)
	maps.DeleteFunc(q.flows, func(_ packet.Flow, f *flow) bool {
		return !f.waits() && (now.Sub(f.seen) > ingressFlowIdle || f.tunnel == nil || f.tunnel.removed.Load())
	})
	if len(q.flows) == 0 {
		q.flows, q.fragments = nil, fragment.Table{}
	}
}

// awaitStamp returns once any batch that is being read has its sequence numbers.
func (q *Ingress) awaitStamp() {
	q.mu.Lock()
	defer q.mu.Unlock()
}

func (q *Ingress) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.flows)
}

// legOf returns the sender for a lane's data, or the base's if the lane has none.
func (t *Tunnel) legOf(lane int) *sender {
	if !t.Laneway() {
		return t.nebula.tx
	}
	if l := t.Lane(lane); l != nil {
		if s := l.tx.Load(); s != nil && !s.retired.Load() {
			return s
		}
	}
	return t.base.tx.Load()
}
