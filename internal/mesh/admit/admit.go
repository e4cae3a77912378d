// Package admit decides which handshake's public-key work is done next, and
// which is turned away. It runs nothing itself.
package admit

import (
	"net/netip"

	"laneway/internal/mono"
)

// Job is work for any goroutine. What it returns is called on the Gate's.
type Job = func() (done func(mono.Time))

const (
	// MaxStrangers bounds the messages 1 that wait. One source can take half.
	MaxStrangers = 4096
	// MaxLanes bounds the lane handshakes that wait.
	MaxLanes = 8192
	// laneTurn gives lanes one job in so many, or endless junk would keep them shut.
	laneTurn = 32
)

// Gate holds jobs in three classes, and starts them in this order: handshakes
// that this host began, messages 1 with each source taking its turn, and lanes.
// It belongs to one goroutine.
type Gate struct {
	start         func(Job)
	limit         int
	running       int
	passedOver    int
	own, lanes    fifo[Job]
	bySource      map[netip.Addr]*source
	turns         fifo[*source]
	strangerCount int
}

type source struct {
	addr netip.Addr
	jobs fifo[Job]
}

// New returns a Gate that keeps at most limit jobs started and not done.
func New(limit int, start func(Job)) *Gate {
	return &Gate{start: start, limit: max(1, limit), bySource: map[netip.Addr]*source{}}
}

// Len counts the jobs that wait or run.
func (g *Gate) Len() int { return g.running + len(g.own) + g.strangerCount + len(g.lanes) }

// Own queues work on a handshake that this host began. The caller bounds those.
func (g *Gate) Own(job Job) {
	g.own.push(job)
	g.pump()
}

// HasRoom reports whether Stranger may be called for a source. A source may
// hold as many places as are still free, so the greedy run out first.
func (g *Gate) HasRoom(from netip.Addr) bool {
	held := 0
	if s := g.bySource[sourceOf(from)]; s != nil {
		held = len(s.jobs)
	}
	return held < MaxStrangers-g.strangerCount
}

// Stranger queues the answer to a message 1, for which HasRoom has said yes.
func (g *Gate) Stranger(from netip.Addr, job Job) {
	addr := sourceOf(from)
	s := g.bySource[addr]
	if s == nil {
		s = &source{addr: addr}
		g.bySource[addr] = s
		g.turns.push(s)
	}
	s.jobs.push(job)
	g.strangerCount++
	g.pump()
}

// Lane queues work on a lane handshake, or reports that there is no room.
func (g *Gate) Lane(job Job) bool {
	if len(g.lanes) >= MaxLanes {
		return false
	}
	g.lanes.push(job)
	g.pump()
	return true
}

// sourceOf counts an IPv6 /64 as one source, since one host can own all of it.
func sourceOf(addr netip.Addr) netip.Addr {
	if addr.Is6() {
		return netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr
}

func (g *Gate) pump() {
	for g.running < g.limit && g.Len() > g.running {
		job := g.next()
		g.running++
		g.start(func() func(mono.Time) {
			done := job()
			return func(now mono.Time) {
				g.running--
				done(now)
				g.pump()
			}
		})
	}
}

func (g *Gate) next() Job {
	if len(g.own) > 0 {
		return g.own.pop()
	}
	if len(g.lanes) > 0 {
		if g.passedOver++; g.strangerCount == 0 || g.passedOver >= laneTurn {
			g.passedOver = 0
			return g.lanes.pop()
		}
	}
	s := g.turns.pop()
	job := s.jobs.pop()
	g.strangerCount--
	if len(s.jobs) > 0 {
		g.turns.push(s)
	} else {
		delete(g.bySource, s.addr)
	}
	return job
}

type fifo[T any] []T

func (f *fifo[T]) push(v T) { *f = append(*f, v) }

// pop lets go of the array once it is empty, so a storm leaves no memory behind.
func (f *fifo[T]) pop() T {
	var zero T
	v := (*f)[0]
	(*f)[0] = zero
	if *f = (*f)[1:]; len(*f) == 0 {
		*f = nil
	}
	return v
}
