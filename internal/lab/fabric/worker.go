package fabric

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

const (
	// readBatch frames are read from one line before the others get a turn.
	readBatch = 64
	// plainTick is the least time between a worker's rounds in a plain fabric. Like a
	// network card's interrupt moderation, it saves a wake-up for every datagram.
	plainTick = 100 * time.Microsecond
	// arrivalOffset is where steerProgram leaves the low 48 bits of a frame's
	// arrival time: in its source MAC address.
	arrivalOffset, arrivalLen = 6, 6
)

// worker is a thread that moves frames between some lines and their TAP devices.
type worker struct {
	tick time.Duration
	wake int // an eventfd
	done chan struct{}

	mu      sync.Mutex
	lines   []*line
	polls   []unix.PollFd // wake, and then each line's device
	closing bool
}

func newWorker(tick time.Duration) (*worker, error) {
	wake, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("start a delay line: %w", err)
	}
	w := &worker{tick: tick, wake: wake, done: make(chan struct{}), polls: []unix.PollFd{{Fd: int32(wake), Events: unix.POLLIN}}}
	go w.run()
	return w, nil
}

// add hands the worker a line and the descriptor of its device.
func (w *worker) add(l *line, tap int) {
	w.change(func() {
		w.lines, w.polls = append(w.lines, l), append(w.polls, unix.PollFd{Fd: int32(tap), Events: unix.POLLIN})
	})
}

func (w *worker) change(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit()
	_, _ = unix.Write(w.wake, binary.NativeEndian.AppendUint64(nil, 1)) // fails only if it is awake already
}

func (w *worker) run() {
	defer close(w.done)
	runtime.LockOSThread()                             // the thread ends with the goroutine, and takes its timer slack with it
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, delays are up to 50 µs longer

	var lines []*line
	polls := []unix.PollFd{{Fd: int32(w.wake), Events: unix.POLLIN}}
	buf, epoch := make([]byte, maxFrame), kernelEpoch()
	for due := mono.Never; ; {
		timeout := unix.NsecToTimespec(int64(min(max(due.Sub(mono.Now()), 0), time.Hour)))
		_, _ = unix.Ppoll(polls, &timeout, nil) // an interruption only brings the next round forward
		if polls[0].Revents != 0 {
			_, _ = unix.Read(w.wake, buf[:8])
			w.mu.Lock()
			closing := w.closing
			lines, polls = w.lines, append(polls, w.polls[len(polls):]...)
			w.mu.Unlock()
			if closing {
				return
			}
		}
		start, drained := mono.Now(), true
		due = mono.Never
		for i, l := range lines {
			tap := int(polls[1+i].Fd)
			if polls[1+i].Revents != 0 && !fill(l, tap, buf, epoch) {
				drained = false
			}
			due = min(due, l.release(mono.Now(), func(frame []byte) {
				_, _ = unix.Write(tap, frame) // a frame that the kernel refuses is a lost packet
			}))
		}
		if rest := w.tick - mono.Now().Sub(start); rest > 0 && drained && due != mono.Never {
			timeout = unix.NsecToTimespec(int64(rest))
			_ = unix.Nanosleep(&timeout, nil)
		}
	}
}

// fill reads a batch of frames into l, and reports whether that was all.
func fill(l *line, tap int, buf []byte, epoch mono.Time) bool {
	for range readBatch {
		n, err := unix.Read(tap, buf)
		if err != nil {
			return true
		}
		// Only the low bits of the age are known, and they are enough.
		const unknownBits = 64 - 8*arrivalLen
		now, stamp := mono.Now(), binary.LittleEndian.Uint64(buf[vnetLen+arrivalOffset:])
		age := time.Duration(uint64(now-epoch)-stamp) << unknownBits >> unknownBits
		if n >= frameOverhead+20 {
			l.admit(buf[:n], now.Add(-min(max(age, 0), time.Second)))
		}
	}
	return false
}

// kernelEpoch returns when the kernel's monotonic clock read zero, from the
// quickest of a few tries.
func kernelEpoch() mono.Time {
	epoch := mono.Never
	for range 8 {
		var ts unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // cannot fail for this clock
		epoch = min(epoch, mono.Now().Add(-time.Duration(ts.Nano())))
	}
	return epoch
}

// Close stops the worker and removes its devices.
func (w *worker) Close() error {
	w.change(func() { w.closing = true })
	<-w.done
	errs := make([]error, len(w.polls))
	var wg sync.WaitGroup // closing a TAP device waits on the kernel
	for i, p := range w.polls {
		wg.Go(func() { errs[i] = unix.Close(int(p.Fd)) })
	}
	wg.Wait()
	return errors.Join(errs...)
}
