package sim

import (
	"net/netip"
	"time"

	"laneway/internal/mono"
)

// Link is one of the network's parallel paths. Its fields may change during a run.
type Link struct {
	// Delay is one way. Jitter adds up to that much, and never reorders.
	Delay, Jitter time.Duration
	// Loss, Duplicate and Reorder are shares of the datagrams. One that is
	// reordered takes Hold longer or, if that is 0, up to reorderDelay.
	Loss, Duplicate, Reorder float64
	Hold                     time.Duration
	Dead                     bool
	// MaxSize, if set, is the longest datagram that passes.
	MaxSize int
	// Rate, if set, is in bits a second from each site, with a queue Queue deep.
	Rate  float64
	Queue time.Duration
	// Policer makes Queue the depth of a token bucket, in which nothing waits.
	Policer bool
}

const (
	reorderDelay = time.Millisecond
	// EthernetLen is what a link counts beside an IP packet, and UDPFraming beside a UDP payload.
	EthernetLen = 14
	UDPFraming  = EthernetLen + 20 + 8
)

// Site is a place that has one queue into each link.
type Site struct {
	// Spine, if set, has a second queue on each link, of the same rate, in which all that is sent to this site waits.
	Spine *Site
	// Trunks, where it has an entry, replaces the site's own queues for all that is sent to another site.
	Trunks map[*Site]*Trunk

	queues []queue
	// links, if set, replaces the network's.
	links []Link
}

// Trunk is one direction between two sites, with links and queues of its own.
type Trunk struct{ Site }

// NewTrunk returns one on as many links as the network has. They may change during a run.
func NewTrunk(links []Link) *Trunk { return &Trunk{Site{links: links}} }

// toward returns the queues that lead to another site.
func (s *Site) toward(to *Site) *Site {
	if t := s.Trunks[to]; t != nil {
		return &t.Site
	}
	return s
}

// Usage counts what a site has offered to one link.
type Usage struct {
	// Carried and Dropped are bytes, by whether the queue had room.
	Carried, Dropped int
	// Control is the bytes of the daemons' datagrams that are not of a data type, and Messages their number.
	Control, Messages int
}

type queue struct {
	Usage
	// busy is when the queue will be empty, and latest when the last packet that it sent arrives.
	busy, latest mono.Time
}

func (s *Site) queue(link int) *queue {
	for len(s.queues) <= link {
		s.queues = append(s.queues, queue{})
	}
	return &s.queues[link]
}

// Usage returns the totals so far.
func (s *Site) Usage(link int) Usage { return s.queue(link).Usage }

// Backlog is how long a packet would wait for a link now.
func (s *Site) Backlog(link int, now mono.Time) time.Duration {
	return max(0, s.queue(link).busy.Sub(now))
}

// cross offers size bytes to a link, and returns when each copy arrives. The result is good until the next call.
func (n *Network) cross(from *Site, link, size int) []mono.Time {
	l, q, now := &n.Links[link], from.queue(link), n.world.now
	if from.links != nil {
		l = &from.links[link]
	}
	if l.Dead || n.chance(l.Loss) {
		return nil
	}
	wait, ok := q.admit(l, size, now)
	if !ok {
		return nil
	}
	at := now.Add(l.Delay + wait)
	if l.Jitter > 0 {
		at = max(at.Add(n.upTo(l.Jitter)), q.latest)
		q.latest = at
	}
	if n.chance(l.Reorder) {
		if at = at.Add(l.Hold); l.Hold == 0 {
			at = at.Add(n.upTo(reorderDelay))
		}
	}
	n.arrivals = append(n.arrivals[:0], at)
	if n.chance(l.Duplicate) {
		n.arrivals = append(n.arrivals, at.Add(n.upTo(reorderDelay)))
	}
	return n.arrivals
}

// admit returns how long size bytes take to get through the queue, or false if it has no room.
func (q *queue) admit(l *Link, size int, now mono.Time) (wait time.Duration, ok bool) {
	if l.Rate > 0 {
		queued := max(0, q.busy.Sub(now))
		// A bucket that has too little for a long packet may still pass a short one.
		if queued > l.Queue || l.Policer && queued+l.timeFor(size) > l.Queue {
			q.Dropped += size
			return 0, false
		}
		queued += l.timeFor(size)
		if q.busy = now.Add(queued); !l.Policer {
			wait = queued
		}
	}
	q.Carried += size
	return wait, true
}

func (l *Link) timeFor(size int) time.Duration {
	return time.Duration(float64(8*size) / l.Rate * float64(time.Second))
}

func (n *Network) chance(share float64) bool { return share > 0 && n.rand.Float64() < share }

func (n *Network) upTo(d time.Duration) time.Duration { return time.Duration(n.rand.Int64N(int64(d))) }

// Route is how an application's packets cross the network. The zero Route is through the tunnel.
type Route struct {
	// Direct packets take no tunnel, and are hashed by their own ports unless they are Pinned.
	Direct, Pinned bool
	// Link is where they are pinned, and Back where their answers are.
	Link, Back int
	// Overhead is added to each direct packet and taken from the MTU, to stand for a tunnel's.
	Overhead int
}

// reverse returns the route of the answers.
func (r Route) reverse() Route {
	r.Link, r.Back = r.Back, r.Link
	return r
}

func (r Route) link(n *Network, from, to netip.AddrPort) int {
	if r.Pinned {
		return r.Link
	}
	return n.LinkOf(from, to)
}

// sendDirect sends an IP packet of size bytes with no tunnel.
func (h *Host) sendDirect(in *inner, to *Host, link, size int) {
	n := h.world.Net
	for _, at := range n.cross(h.Site.toward(to.Site), link, size+EthernetLen) {
		n.fly(at, hop{to.Site.Spine, link, size + EthernetLen}).inner = *in
	}
}
