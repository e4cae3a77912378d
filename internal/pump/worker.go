package pump

import (
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	// maxRound is the most sources that a worker takes at once, and roundTime how long it aims to keep them.
	maxRound  = 32
	roundTime = 60 * time.Microsecond
	// saturated is how long a worker must find work without a break before it calls another.
	saturated = 1500 * time.Microsecond
	// A source with a backlog gets more workers while fewer than few are active.
	few = 4
	// maxRead is about the longest that reading one batch takes.
	maxRead = 200 * time.Microsecond
)

// worker is one goroutine's buffers.
type worker struct {
	*pool
	out   *plane.Outbound
	batch *batch
	// gathered is the queues whose packets are in out, and that have yet to be put back.
	gathered []*source
	wake     chan struct{}
	events   [maxRound]unix.EpollEvent
}

func (pl *pool) work() {
	w := &worker{pool: pl, wake: make(chan struct{}, 1), out: pl.plane.NewOutbound(pl.plane.NewIO())}
	width, busySince := 1, mono.Now()
	for !w.stopped.Load() {
		ready, start := w.next(w.events[:width]), mono.Now()
		if len(ready) == 0 {
			w.sleep(w.wake)
			busySince = mono.Now()
			continue
		}
		if start.Sub(busySince) > saturated {
			if !w.awaited.Load() {
				w.call()
			}
			busySince = start
			// The runtime's monitor sleeps through raw system calls. An ordinary one has it watch timers and descriptors again.
			_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		}
		w.round(ready, start)
		// Sources with little each are taken many at a time, to share system calls and sends.
		if took := mono.Now().Sub(start); took > roundTime {
			width = max(1, width/2)
		} else if len(ready) == width && took < roundTime/2 {
			width = min(maxRound, 2*width)
		}
	}
}

// next returns the ready sources. If the only work is a shared source that another
// worker is reading, one worker polls for it, since it is back sooner than a sleeper could be.
func (w *worker) next(events []unix.EpollEvent) []unix.EpollEvent {
	ready := poll(w.epoll, events)
	if len(ready) > 0 || w.pool != w.bulk || w.reading.Load() == 0 || w.awaited.Swap(true) {
		return ready
	}
	defer w.awaited.Store(false)
	for end, reading := mono.Now().Add(maxRead), true; len(ready) == 0 && reading && mono.Now() < end; {
		reading = w.reading.Load() > 0
		ready = poll(w.epoll, events)
	}
	return ready
}

// round gives each ready source one batch. The queues' packets share their sends.
func (w *worker) round(ready []unix.EpollEvent, now mono.Time) {
	for _, e := range ready {
		if s := w.sources[e.Fd]; s.queue != nil {
			w.take(s)
			w.gather(s, now)
		}
	}
	w.out.Stamp()
	w.flush(now)
	for _, e := range ready {
		if s := w.sources[e.Fd]; s.queue == nil {
			w.take(s)
			w.receive(s)
		}
	}
}

// share may put back a source that has been read, for another worker to read while
// this one runs the cipher. That costs more CPU for each byte, so it is only for the
// few flows, or the lone queue, that could not otherwise use the machine.
func (w *worker) share(s *source, backlog bool) bool {
	active := w.active.Load()
	if !s.lone && (!backlog || active > few) {
		return false
	}
	if pl := w.release(s, backlog); backlog && (s.lone || active < few) && !w.awaited.Load() {
		pl.call()
	}
	return true
}
