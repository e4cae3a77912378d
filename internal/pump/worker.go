package pump

import (
	"errors"
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	// linger is how long a worker keeps a source that has gone quiet.
	linger = 5 * time.Millisecond
	// fairShare is how many batches a source gets while others may be waiting for a worker.
	fairShare = 8

	// A source that has yielded steady packets of transfers, and little else, is
	// left to fill for a nap. One timer then stands for several wake-ups, and
	// the peer's, and its application's.
	steady = 64
	nap    = 1000 * time.Microsecond
	// warmUp has no naps, which would mislead TCP's slow start and the first path search.
	warmUp = 300 * time.Millisecond
)

// worker is one thread's buffers.
type worker struct {
	*pool
	out   *plane.Outbound
	batch *batch
	// found says that the last drain moved packets, and patient counts those lately that could have waited.
	found   bool
	patient int
}

func (pl *pool) newWorker() *worker { return &worker{pool: pl, out: pl.plane.NewOutbound(pl.newIO())} }

func (w *worker) note(n int, patient bool) {
	w.found = true
	if w.patient = min(w.patient+n, 4*steady); !patient {
		w.patient /= 2
	}
}

func (w *worker) run() {
	var events [sweepSources]unix.EpollEvent
	for !w.stopped.Load() {
		crowded := w.census.isCrowded(mono.Now())
		ready, timeout := events[:1], -1
		if crowded {
			ready, timeout = events[:], 0 // nobody waits on the set, so packets wake nobody
		}
		n, err := unix.EpollWait(w.epoll, ready, timeout)
		if err != nil && !errors.Is(err, unix.EINTR) {
			w.fail(fmt.Errorf("wait for packets: %w", err))
			return
		}
		if n > 0 && !w.stopped.Load() {
			if w.sleeping.Add(-1) == 0 {
				w.spawn()
			}
			if crowded {
				w.sweep(ready[:n])
			} else {
				w.own(w.sources[ready[0].Fd])
			}
			w.sleeping.Add(1)
		}
		if crowded && n < sweepSources/4 {
			w.census.nap()
		}
	}
}

// rewatch changes the epoll set's entry for s, and ends the pump if it cannot.
func (w *worker) rewatch(s *source, op int) {
	if err := w.watch(s, op); err != nil {
		w.fail(fmt.Errorf("watch descriptor: %w", err))
	}
}

// own serves s until it goes quiet, or other sources need this worker.
func (w *worker) own(s *source) {
	taken := mono.Now()
	hot := taken.Sub(mono.Time(s.served.Load())) < linger
	release := unix.EPOLL_CTL_MOD
	if hot {
		// Even a disarmed entry makes whoever queues a packet take the set's one lock.
		w.rewatch(s, unix.EPOLL_CTL_DEL)
		release = unix.EPOLL_CTL_ADD
	}
	defer w.rewatch(s, release)
	for w.patient = 0; ; {
		w.found = false
		emptied := w.drain(s)
		now := mono.Now()
		s.served.Store(int64(now))
		w.census.count(s, now)
		if w.census.isCrowded(now) || !emptied || !hot || w.sleeping.Load() == 0 || w.stopped.Load() {
			return
		}
		if w.found && w.patient >= steady && now.Sub(taken) > warmUp {
			await(noFD, nap)
		} else if !await(s.fd, linger) {
			return
		}
	}
}

// noFD is never ready.
const noFD = -1

// await waits for fd to be readable, and returns false if it timed out. The
// call is raw: the worker keeps its P, so the runtime has nothing to hand over
// or watch, and a signal from the collector ends the wait.
func await(fd int, timeout time.Duration) bool {
	poll, ts := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(timeout))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&ts)), 0, 0, 0)
	return n > 0 || errno == unix.EINTR
}

// drain reports whether it emptied s, rather than stopped to let others have a turn.
func (w *worker) drain(s *source) bool {
	w.running.Add(1)
	defer w.running.Add(-1)
	for batches := 1; w.step(s); batches++ {
		if batches%fairShare == 0 && (w.sleeping.Load() == 0 || w.stopped.Load()) {
			return false
		}
		if batches == backlog {
			// The runtime preempts a busy goroutine every 10 ms, and could resume it on a cold core.
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
		}
		if batches%backlog == 0 {
			w.callHelper(s)
		}
	}
	return true
}
