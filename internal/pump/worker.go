package pump

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/plane"
)

const (
	// maxRound is the most sources that a worker takes at once, and roundTime how long it aims to keep them.
	maxRound  = 32
	roundTime = 60 * time.Microsecond
	// saturated is how long a worker must find work without a break before it calls another.
	saturated = 1500 * time.Microsecond
	// So many brief sleeps in a row show that bulk traffic keeps coming.
	steadySleeps = 4
	// unbrokenRounds is more than a train or two bring.
	unbrokenRounds = 12
	// A source with a backlog is shared while at most few workers are active.
	few = 4
	// drowsyTime outlasts the work that one train brings.
	drowsyTime = 8 * time.Millisecond
)

// worker is one goroutine's buffers.
type worker struct {
	*pool
	out      *plane.Outbound
	batch    *batch
	rejoiner offload.Rejoiner
	// gathered is the queues whose packets are in out, and that have yet to be put back.
	gathered []*source
	carried  load // in this round
	// briefSleeps counts its last sleeps in the runtime's poller that were shorter than linger.
	briefSleeps int
	// sharer says that it is counted in sharing.
	sharer bool
	// free says that this round has one source, and that the worker may keep its P while it waits for more of it.
	free bool
	// waited is how much of the round was such a wait, which is a break and no stall.
	waited time.Duration
	// napping says that its last sleep, or nap, brought work within napTime.
	napping bool
	// drowsyUntil is a little after its last long sleep ended.
	drowsyUntil mono.Time
	// minding says that it owes Control a Leave.
	minding bool
	// rounds counts those with no break since counted.
	rounds  int
	counted mono.Time
	wake    chan struct{}
	events  [maxRound]unix.EpollEvent
}

func (pl *pool) work() {
	w := &worker{pool: pl, wake: make(chan struct{}, 1), out: pl.plane.NewOutbound(pl.plane.NewIO())}
	w.out.Spin = pl.cpuBudget.spin
	defer w.stopMinding(false)
	width, busySince := 1, mono.Now()
	for !w.stopped.Load() {
		ready := w.next(w.events[:width])
		w.stopMinding(len(ready) == 0)
		start := mono.Now()
		if len(ready) == 0 {
			w.rounds = 0
			if w.park(w.wake) {
				busySince = mono.Now()
				continue
			}
			ready = w.sleep(w.events[:width])
			start = mono.Now()
			busySince = start
		}
		if start.Sub(busySince) > saturated {
			if !w.awaited.Load() {
				w.call()
			}
			busySince = start
		}
		w.rouseMonitor(start)
		paired := w.round(ready, start)
		end := mono.Now()
		took := end.Sub(start) - w.waited
		w.cpuBudget.note(took-w.carried.allowedTime(), end)
		if paired || w.waited > 0 {
			busySince, w.rounds = end, 0
		}
		width = w.nextWidth(width, len(ready), took, end)
	}
}

// mind precedes a batch that may raise events.
func (w *worker) mind() {
	if w.out.Drowsy && !w.minding {
		w.minding = true
		w.listener.Mind()
	}
}

func (w *worker) stopMinding(idle bool) {
	if w.minding {
		w.minding = false
		w.listener.Leave(idle)
	}
}

// rouseMonitor precedes a round. The runtime's monitor sleeps through raw system calls, so a worker that gets no break makes an
// ordinary one, which has it watch timers and descriptors again. One that has only had to wait for a core leaves it asleep.
func (w *worker) rouseMonitor(now mono.Time) {
	if w.rounds++; w.rounds == 1 {
		w.counted = now
	} else if w.rounds > unbrokenRounds && now.Sub(w.counted) > saturated {
		w.rounds = 0
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	}
}

// nextWidth returns how many sources to take, after a round that served so many. Sources with little each are taken many at a time,
// to share system calls and sends. A narrower round only leaves some to other workers. So one that is alone with a scattered load
// takes them all, and the cost of a packet falls as that load rises. See journal/gateway-flows.md.
func (w *worker) nextWidth(width, served int, took time.Duration, now mono.Time) int {
	alone := w.pool == w.light && w.active.Load() == 1 && (took < saturated || !w.mayCall(now))
	switch {
	case alone && w.carried.scattered():
		return maxRound
	case took > roundTime:
		return max(1, width/2)
	case served == width && took < roundTime/2:
		return min(maxRound, 2*width)
	default:
		return width
	}
}

// next returns the sources that are due. If there are none while another worker has a batch of
// a shared source in hand, one worker polls, since it is back sooner than a sleeper could be.
func (w *worker) next(events []unix.EpollEvent) []unix.EpollEvent {
	ready := poll(w.epoll, events)
	if len(ready) > 0 || w.pool != w.bulk || w.sharing.Load() == 0 || w.awaited.Swap(true) {
		return ready
	}
	defer w.awaited.Store(false)
	for since, sharing := mono.Now(), true; len(ready) == 0 && sharing && w.cpuBudget.spin(since); {
		sharing = w.sharing.Load() > 0
		ready = poll(w.epoll, events)
	}
	return ready
}

// sleep is for a pool's last worker, and may return sources that are due. While packets keep coming it waits in the kernel,
// which wakes it for less than the runtime does, and knows which core has woken it.
func (w *worker) sleep(events []unix.EpollEvent) []unix.EpollEvent {
	start := mono.Now()
	if w.napping && w.linger > 0 && w.audience.many(start) {
		nap(start)
		if ready := poll(w.epoll, events); len(ready) > 0 {
			return ready
		}
	}
	defer func() {
		end := mono.Now()
		if w.napping = end.Sub(start) < 2*napTime; end.Sub(start) > bulkLinger {
			w.drowsyUntil = end.Add(drowsyTime)
		}
	}()
	if w.alarm.at.Get() < w.plane.StreamsDue() { // it would ring in vain
		w.resetAlarm()
	}
	for left := w.linger; w.lingers() && left >= time.Millisecond && !w.stopped.Load(); left = w.linger - mono.Now().Sub(start) {
		if ready := await(w.epoll, events, left); len(ready) > 0 {
			return ready
		}
	}
	if err := w.idle.wait(); err != nil && !w.stopped.Load() {
		w.fail(fmt.Errorf("wait for packets: %w", err))
	}
	if mono.Now().Sub(start) >= w.linger {
		w.briefSleeps = 0
	} else if w.briefSleeps++; w.lingers() {
		runtime.Gosched() // this thread was the runtime's poller, and yielding has another take that over
	}
	return nil
}

// lingers reports whether the worker is to wait in the kernel first. A train and its acknowledgements make a brief sleep
// or two, and to linger after those would only add wake-ups.
func (w *worker) lingers() bool {
	return w.briefSleeps >= steadySleeps || w.briefSleeps > 0 && w.pool == w.light
}

// round gives each source that is due one batch. The queues' packets share their sends.
// It reports whether one of the sources had another worker already.
func (w *worker) round(ready []unix.EpollEvent, now mono.Time) (paired bool) {
	w.carried, w.waited = load{}, 0
	w.free, w.out.Drowsy = len(ready) == 1 && w.linger > 0 && !w.audience.many(now), now < w.drowsyUntil
	ready = slices.DeleteFunc(ready, func(e unix.EpollEvent) bool {
		switch e.Fd {
		case tickID:
			w.tick()
		case alarmID:
			w.serveStreams(now)
		}
		return e.Fd < 0
	})
	for _, e := range ready {
		if s := w.sources[e.Fd]; s.hands.Add(1) > 1 && !s.lone {
			paired = true
		}
	}
	// Short batches are for sharing, which needs few workers and a core to spare.
	w.out.Long = int(w.active.Load()) > min(few, w.cpuBudget.cores-1)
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
			for quota := crowdBytes; quota > 0; {
				quota = w.receive(s, quota)
			}
		}
	}
	for _, e := range ready {
		w.sources[e.Fd].hands.Add(-1)
	}
	if w.sharer {
		w.sharer = false
		w.sharing.Add(-1)
	}
	return paired
}

func (w *worker) take(s *source) {
	s.take()
	if s.shared && !w.sharer {
		w.sharer = true
		w.sharing.Add(1)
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
	if pl := w.release(s, backlog); backlog && (s.lone || active < 2) && !w.awaited.Load() {
		pl.call()
	}
	return true
}
