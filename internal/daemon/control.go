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
	// Each handshake that ends brings half a dozen timers, which answer its peer's first probes. If those run late the peer
	// searches, and that costs more than the handshake. So a turn takes resultBurst results, and while timers are overdue
	// only one turn in lateTurns takes any. Callers wait meanwhile, which costs nothing. See journal/hub-turns.md.
	resultBurst = 16
	lateTurns   = 8
	// jobsPerWorker keeps a worker fed while its results wait their turn.
	jobsPerWorker = 64
	maxJobs       = 512
	// sharedWakeups is the time between those of control.shared.
	sharedWakeups = mono.Time(4 * time.Millisecond)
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
	inbox  *inbox
	outbox *pump.Outbox
	alarm  *alarm
	crew   *crew
	// workers do key exchanges. There are helpers for sends, and as many for routes.
	workers, helpers int
	rang             chan struct{}
	jobs             chan mesh.Job
	results          chan func(mono.Time)
	calls            chan func(mono.Time)
	stopped          chan struct{}
}

func newControl(timer *alarm, newIO func() plane.IO) *control {
	// Half the cores at most, so that a storm of handshakes leaves the rest to live tunnels.
	workers := max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())/2, 1)
	helpers := max(workers/2, 1)
	jobs := min(workers*jobsPerWorker, maxJobs)
	return &control{
		inbox:   newInbox(),
		outbox:  pump.NewOutbox(newIO, helpers),
		alarm:   timer,
		crew:    newCrew(min(workers-1, maxCrew)),
		workers: workers,
		helpers: helpers,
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
	var load backlog
	for turn := 0; ctx.Err() == nil; turn++ {
		behind := load.begin(mono.Now())
		c.inbox.behind.Store(behind)
		c.outbox.BeginTurn(behind)
		c.takeTurn(m, turn)
		c.outbox.EndTurn(behind)

		now, due := mono.Now(), m.Deadline()
		more := due <= now || c.hasWork()
		if load.end(more, now); !more {
			c.alarm.ringBy(due)
			c.await(ctx, m)
		}
	}
	if !errors.Is(context.Cause(ctx), errHandingOver) {
		m.Close(mono.Now())
	}
}

func (c *control) takeTurn(m machine, number int) {
	began := mono.Now()
	c.serve(m, classLive, liveBurst)
	if m.Deadline() <= mono.Now() {
		// A timeout must not pass judgement on a peer whose answer is already here.
		c.serve(m, classLive, classes[classLive].limit)
		m.Tick(mono.Now())
	}
	if overdue := m.Deadline() < began; !overdue || number%lateTurns == 0 {
		for range min(len(c.results), resultBurst) {
			(<-c.results)(mono.Now())
		}
	}
	select {
	case call := <-c.calls:
		c.outbox.Release() // as it may take long
		call(mono.Now())
	default:
	}
	c.serve(m, classWanted, otherBurst)
	c.serve(m, classHandshake, handshakeBurst)
	c.serve(m, classHint, otherBurst)
}

// await sleeps until there is something to do, and does the first thing.
func (c *control) await(ctx context.Context, m machine) {
	queues := &c.inbox.queues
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
	}
}

// hasWork reports whether an event or a result is waiting.
func (c *control) hasWork() bool {
	waiting := len(c.results)
	for _, queue := range c.inbox.queues {
		waiting += len(queue)
	}
	return waiting > 0
}

// serve handles up to limit of the events of a class that are waiting now.
func (c *control) serve(m machine, which class, limit int) {
	queue := c.inbox.queues[which]
	for range min(len(queue), limit) {
		m.Handle(c.inbox.release(<-queue), mono.Now())
	}
}

// shared returns when to wake another goroutine for something that is due. That costs as much as to install a tunnel, so while this one is behind, many share a time.
func (c *control) shared(due mono.Time) mono.Time {
	if !c.inbox.behind.Load() {
		return due
	}
	return due - due%sharedWakeups + sharedWakeups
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
