package daemon

import (
	"context"
	"errors"
	"runtime"
	"sync"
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
	workerBurst    = 4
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
	jobs             chan mesh.Job
	results          chan func(mono.Time)
	calls            chan func(mono.Time)
	stopped          chan struct{}

	// Whoever holds turns is the control goroutine. It guards the rest.
	turns   sync.Mutex
	machine machine // nil unless it runs
	load    backlog
	taken   int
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
		jobs:    make(chan mesh.Job, jobs),
		results: make(chan func(mono.Time), jobs),
		calls:   make(chan func(mono.Time)),
		stopped: make(chan struct{}),
	}
}

// run drives m until ctx ends, and then closes it, unless it is to be handed over.
func (c *control) run(ctx context.Context, m machine) {
	defer close(c.stopped)
	c.turns.Lock()
	defer c.turns.Unlock()
	defer c.outbox.EndTurn(false)
	for c.machine = m; ctx.Err() == nil; {
		if !c.turn() {
			c.await(ctx)
		}
	}
	if c.machine = nil; !errors.Is(context.Cause(ctx), errHandingOver) {
		m.Close(mono.Now())
	}
}

// turn reports whether another must follow at once. If not, it has set the alarm.
func (c *control) turn() (more bool) {
	behind := c.load.begin(mono.Now())
	c.inbox.behind.Store(behind)
	c.outbox.BeginTurn(behind)
	c.takeTurn(c.machine, c.taken)
	c.taken++
	c.outbox.EndTurn(behind)

	now, due := mono.Now(), c.machine.Deadline()
	more = due <= now || c.inbox.size()+len(c.results) > 0
	if c.load.end(more, now); !more {
		c.alarm.ringBy(due)
	}
	return more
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

// await sleeps until there is something to do, and leaves turns to others meanwhile.
func (c *control) await(ctx context.Context) {
	var first func(mono.Time)
	c.turns.Unlock()
	select {
	case first = <-c.results:
	case first = <-c.calls:
	case <-c.inbox.bell:
	case <-ctx.Done():
	}
	if c.turns.Lock(); first != nil {
		first(mono.Now())
	}
}

// standIn has the caller take a turn in place of the sleeping control goroutine, if may agrees. What is left wakes that.
// A turn is mostly shorter than the wake-up of another thread. See journal/night-cpu.md.
func (c *control) standIn(may func() bool) {
	more := true
	if c.turns.TryLock() {
		more = c.machine == nil || !may() || c.turn()
		c.turns.Unlock()
	}
	if more {
		c.inbox.ring()
	}
}

// ring is for the alarm's goroutine.
func (c *control) ring() { c.standIn(func() bool { return true }) }

// Mind is pump.Control's.
func (c *control) Mind() { c.inbox.minders.Add(1) }

// Leave is pump.Control's. Packets must not wait long for a worker, so it takes a turn only for a few of live tunnels' events.
func (c *control) Leave(idle bool) {
	if c.inbox.minders.Add(-1); c.inbox.size() > 0 {
		c.standIn(func() bool {
			live := len(c.inbox.queues[classLive])
			return idle && live <= workerBurst && c.inbox.size()+len(c.results) == live && c.machine.Deadline() > mono.Now()
		})
	}
}

// serve handles up to limit of the events of a class that are waiting now.
func (c *control) serve(m machine, which class, limit int) {
	queue := c.inbox.queues[which]
	for range min(len(queue), limit) {
		m.Handle(c.inbox.release(c.inbox.unbox(<-queue)), mono.Now())
	}
}

// shared returns when to wake another goroutine for something that is due. That costs as much as to install a tunnel, so while this one is behind, many share a time.
func (c *control) shared(due mono.Time) mono.Time {
	if !c.inbox.behind.Load() {
		return due
	}
	return due - due%sharedWakeups + sharedWakeups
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
