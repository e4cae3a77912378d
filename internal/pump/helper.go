package pump

import (
	"runtime"
	"time"

	"laneway/internal/udp"
)

const (
	// backlog is how many full batches in a row show that a source needs another thread.
	backlog = 4
	// Helpers cost CPU for each byte, so they are for the few flows that could
	// not otherwise use the machine: none is called while fewBusy threads are at work.
	maxHelpers = 2
	fewBusy    = 4

	// maxSpin is about two batches' time.
	maxSpin = 500 * time.Microsecond
)

// callHelper gives s another thread, if cores are to spare.
func (w *worker) callHelper(s *source) {
	busy, most := min(fewBusy, w.cores/2), int32(maxHelpers)
	if s.queue != nil && len(w.sources) == 1 { // which carries every flow
		busy, most = w.cores*3/4, int32(w.cores/2)
	}
	if int(w.running.Load()) >= busy || s.socket != nil && s.socket.Kind() == udp.Handshake {
		return
	}
	if s.helpers.Add(1) > most {
		s.helpers.Add(-1)
		return
	}
	select {
	case w.helpers <- s:
	default:
		w.helping.Add(1)
		go w.newWorker().help(s)
	}
}

// help serves sources beside their owners, each until it is empty, and ends at a nil one.
func (w *worker) help(s *source) {
	runtime.LockOSThread() // as in drain
	defer runtime.UnlockOSThread()
	for ; s != nil; s = <-w.helpers {
		w.running.Add(1)
		for !w.stopped.Load() && w.step(s) {
		}
		w.running.Add(-1)
		s.helpers.Add(-1)
	}
}

// spin returns how long a thread with a batch from s may busy-wait for its turn.
// Only the threads of a few fast flows do, on a machine with cores to spare.
func (pm *pump) spin(s *source) time.Duration {
	if s.helpers.Load() == 0 || pm.cores < 2*fewBusy || pm.running.Load() > fewBusy+1 {
		return 0
	}
	return maxSpin
}
