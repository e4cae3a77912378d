// Package admit decides which handshake's public-key work is done next, and
// which is turned away. It runs nothing itself.
package admit

import (
	"net/netip"
	"time"

	"laneway/internal/bound"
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
	// Lanes get laneBurst key operations at once, and then one every laneGap. That opens
	// 7,200 in 3 s, and leaves the cores to the transfers that are running meanwhile.
	laneBurst = 512
	laneGap   = time.Second / 4800
	// A message 1 takes strangerCost from the lanes' allowance, so that the two do not add up.
	strangerCost = 4
	// refillGap is how often the lanes' allowance is topped up.
	refillGap = 5 * time.Millisecond
)

// Gate holds jobs in four classes, and starts them in this order: replies to this host's
// handshakes, its own messages 1, those of others with each source taking its turn, and lanes.
// It belongs to one goroutine.
type Gate struct {
	start         func(Job)
	overflows     *bound.Counts
	limit         int
	running       int
	passedOver    int
	replies, own  fifo[Job]
	lanes         fifo[laneJob]
	laneSpent     int // key operations, as of refilled
	refilled      mono.Time
	bySource      map[netip.Addr]*source
	turns         fifo[*source]
	strangerCount int
	bookings      bookings
}

type laneJob struct {
	Job
	cost int
}

type source struct {
	addr netip.Addr
	jobs fifo[Job]
}

// New returns a Gate that keeps at most limit jobs started and not done.
func New(limit int, start func(Job), overflows *bound.Counts) *Gate {
	return &Gate{start: start, overflows: overflows, limit: max(1, limit), bySource: map[netip.Addr]*source{}}
}

// Len counts the jobs that wait or run.
func (g *Gate) Len() int {
	return g.running + len(g.replies) + len(g.own) + g.strangerCount + len(g.lanes)
}

// Reply queues the reading of a reply, ahead of any handshake that is yet to begin. A Nebula
// changes tunnel as it replies, so its traffic stands still until this is done. The caller bounds these.
func (g *Gate) Reply(job Job) {
	g.replies.push(job)
	g.pump()
}

// Own queues the writing of a message 1. The caller bounds those.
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
	return !g.overflows.Full(bound.Jobs, held, MaxStrangers-g.strangerCount)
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

// Lane queues work of so many key operations on a lane handshake, or reports that there is no room.
func (g *Gate) Lane(cost int, job Job) bool {
	if g.overflows.Full(bound.Jobs, len(g.lanes), MaxLanes) {
		return false
	}
	g.lanes.push(laneJob{job, cost})
	g.pump()
	return true
}

// Deadline returns when Tick is next due.
func (g *Gate) Deadline() mono.Time {
	if g.laneSpent == 0 {
		return mono.Never
	}
	return g.refilled.Add(refillGap)
}

// Tick starts the lane jobs that were waiting for time to pass.
func (g *Gate) Tick(now mono.Time) {
	// A longer wait was a rest with nothing spent, or a sign that the host is busy.
	earned := int(min(now.Sub(g.refilled), 4*refillGap) / laneGap)
	g.laneSpent, g.refilled = max(0, g.laneSpent-earned), now
	g.pump()
}

func (g *Gate) laneReady() bool {
	return len(g.lanes) > 0 && (g.laneSpent < laneBurst || g.passedOver >= laneTurn-1)
}

// spend bounds the debt, so that lanes resume soon after a flood.
func (g *Gate) spend(cost int) { g.laneSpent = min(g.laneSpent+cost, 2*laneBurst) }

// sourceOf counts an IPv6 /64 as one source, since one host can own all of it.
func sourceOf(addr netip.Addr) netip.Addr {
	if addr.Is6() {
		return netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr
}

func (g *Gate) pump() {
	for g.running < g.limit && (len(g.replies)+len(g.own)+g.strangerCount > 0 || g.laneReady()) {
		job := g.next()
		g.running++
		g.start(func() func(mono.Time) {
			done := job()
			return func(now mono.Time) {
				g.running--
				g.bookings.jobDone(g.strangerCount, now)
				done(now)
				g.pump()
			}
		})
	}
}

func (g *Gate) next() Job {
	if len(g.replies) > 0 {
		return g.replies.pop()
	}
	if len(g.own) > 0 {
		return g.own.pop()
	}
	if g.laneReady() && (g.strangerCount == 0 || g.passedOver >= laneTurn-1) {
		job := g.lanes.pop()
		g.passedOver = 0
		g.spend(job.cost)
		return job.Job
	}
	if g.spend(strangerCost); len(g.lanes) > 0 {
		g.passedOver++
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
