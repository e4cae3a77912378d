package daemon

import (
	"context"
	"errors"
	"runtime"
	"time"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/pump"
)

const (
	// A turn serves up to so many events of each class. On a host that is short of CPU it can take
	// hundreds of milliseconds, and must still read all the handshakes that came meanwhile: until then their
	// senders are not told "later", lanes take their place at the gate, and this host calls them back.
	// Reading one takes microseconds, as its key exchange is only queued.
	liveBurst      = 64
	handshakeBurst = 512
	otherBurst     = 32
	// jobsPerWorker keeps a worker fed while its results wait their turn. A turn takes all results, so maxJobs bounds its length.
	jobsPerWorker = 64
	maxJobs       = 512
	// The control goroutine is behind once it has had work waiting for behindAfter. Others then make its system calls.
	// That costs a wake-up, and makes the times of probes less exact, so it is far above any burst of a host that keeps up.
	behindAfter = 20 * time.Millisecond
)

var errStopping = errors.New("the daemon is shutting down")

// machine is what the control goroutine drives: the mesh.
type machine interface {
	Handle(plane.Event, mono.Time)
	Tick(mono.Time)
	Deadline() mono.Time
	Close(mono.Time)
}

// control is the one goroutine that may touch the mesh, and the ways to reach it.
type control struct {
	inbox   *inbox
	outbox  *pump.Outbox
	alarm   *alarm
	workers int
	rang    chan struct{}
	jobs    chan mesh.Job
	results chan func(mono.Time)
	calls   chan func(mono.Time)
	stopped chan struct{}
}

func newControl(timer *alarm, outbox *pump.Outbox) *control {
	// Half the cores at most, so that a storm of handshakes leaves the rest to live tunnels.
	workers := max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())/2, 1)
	jobs := min(workers*jobsPerWorker, maxJobs)
	return &control{
		inbox:   newInbox(),
		outbox:  outbox,
		alarm:   timer,
		workers: workers,
		rang:    make(chan struct{}, 1),
		jobs:    make(chan mesh.Job, jobs),
		results: make(chan func(mono.Time), jobs),
		calls:   make(chan func(mono.Time)),
		stopped: make(chan struct{}),
	}
}

// run drives m until ctx ends, and then closes it, unless it is to be handed over.
func (c *control) run(ctx context.Context, m machine) {
	defer close(c.stopped)
	defer c.outbox.EndTurn(false)
	queues := &c.inbox.queues
	var busySince mono.Time
	for {
		if busySince == 0 {
			busySince = mono.Now()
		}
		c.serve(m, classLive, liveBurst)
		if m.Deadline() <= mono.Now() {
			// A timeout must not pass judgement on a peer whose answer is already here.
			c.serve(m, classLive, classes[classLive].limit)
			m.Tick(mono.Now())
		}
		for range len(c.results) {
			(<-c.results)(mono.Now())
		}
		select {
		case call := <-c.calls:
			c.endTurn(c.inbox.behind.Load()) // as it may take long
			call(mono.Now())
		default:
		}
		c.serve(m, classWanted, otherBurst)
		c.serve(m, classHandshake, handshakeBurst)
		c.serve(m, classHint, otherBurst)
		now, due := mono.Now(), m.Deadline()
		if due <= now {
			c.ring()
		} else {
			c.alarm.ringBy(due)
		}
		if !c.hasWork() {
			busySince = 0
		}
		c.endTurn(busySince != 0 && now.Sub(busySince) >= behindAfter)

		// Select chooses evenly among the ready cases, so none of them can starve another.
		select {
		case e := <-queues[classLive]:
			m.Handle(c.inbox.release(e), mono.Now())
		case e := <-queues[classWanted]:
			m.Handle(e, mono.Now())
		case e := <-queues[classHandshake]:
			m.Handle(c.inbox.release(e), mono.Now())
		case e := <-queues[classHint]:
			m.Handle(e, mono.Now())
		case done := <-c.results:
			done(mono.Now())
		case call := <-c.calls:
			call(mono.Now())
		case <-c.rang:
		case <-ctx.Done():
			if !errors.Is(context.Cause(ctx), errHandingOver) {
				m.Close(mono.Now())
			}
			return
		}
	}
}

// hasWork reports whether the next turn will begin at once.
func (c *control) hasWork() bool {
	waiting := len(c.rang) + len(c.results) + len(c.inbox.unrouted)
	for _, queue := range c.inbox.queues {
		waiting += len(queue)
	}
	return waiting > 0
}

func (c *control) endTurn(behind bool) {
	c.inbox.behind.Store(behind)
	c.outbox.EndTurn(behind)
}

// serve handles up to limit of the events of a class that are waiting now.
func (c *control) serve(m machine, which class, limit int) {
	queue := c.inbox.queues[which]
	for range min(len(queue), limit) {
		m.Handle(c.inbox.release(<-queue), mono.Now())
	}
}

// ring wakes run to look at its deadline.
func (c *control) ring() {
	select {
	case c.rang <- struct{}{}:
	default:
	}
}

// work runs jobs until ctx ends. The mesh has no more out than results can hold.
func (c *control) work(ctx context.Context) {
	for {
		select {
		case job := <-c.jobs:
			c.results <- job()
		case <-ctx.Done():
			return
		}
	}
}

// call runs f on the control goroutine, and waits for it. After an error, f has not run and never will.
func (c *control) call(ctx context.Context, f func(now mono.Time)) error {
	done := make(chan struct{})
	select {
	case c.calls <- func(now mono.Time) { f(now); close(done) }:
		<-done
		return nil
	case <-c.stopped:
		return errStopping
	case <-ctx.Done():
		return ctx.Err()
	}
}
