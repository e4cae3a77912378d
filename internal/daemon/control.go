package daemon

import (
	"context"
	"errors"
	"runtime"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	// A turn serves up to so many events of each class. On a host that is short of CPU it can take
	// hundreds of milliseconds, and must still read all the handshakes that came meanwhile: until then their
	// senders are not told "later", lanes take their place at the gate, and this host calls them back.
	// Reading one takes microseconds, as its key exchange is only queued.
	liveBurst      = 64
	handshakeBurst = 512
	otherBurst     = 32
	// maxWorkers bounds the goroutines that do public-key work.
	maxWorkers = 4
	// jobsPerWorker keeps a worker fed while its results wait their turn.
	jobsPerWorker = 64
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
	alarm   *alarm
	workers int
	rang    chan struct{}
	jobs    chan mesh.Job
	results chan func(mono.Time)
	calls   chan func(mono.Time)
	stopped chan struct{}
}

func newControl(timer *alarm) *control {
	// Half the cores at most, so that a storm of handshakes leaves the rest to live tunnels.
	workers := min(max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())/2, 1), maxWorkers)
	return &control{
		inbox:   newInbox(),
		alarm:   timer,
		workers: workers,
		rang:    make(chan struct{}, 1),
		jobs:    make(chan mesh.Job, workers*jobsPerWorker),
		results: make(chan func(mono.Time), workers*jobsPerWorker),
		calls:   make(chan func(mono.Time)),
		stopped: make(chan struct{}),
	}
}

// run drives m until ctx ends, and then closes it, unless it is to be handed over.
func (c *control) run(ctx context.Context, m machine) {
	defer close(c.stopped)
	queues := &c.inbox.queues
	for {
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
			call(mono.Now())
		default:
		}
		c.serve(m, classWanted, otherBurst)
		c.serve(m, classHandshake, handshakeBurst)
		c.serve(m, classHint, otherBurst)
		if due := m.Deadline(); due <= mono.Now() {
			c.ring()
		} else {
			c.alarm.ringBy(due)
		}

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
