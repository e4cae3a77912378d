package daemon

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// alarm is a timer that keeps time below a millisecond. Go's own do not in a
// process with nothing else to do, because the runtime then sleeps in
// epoll_wait, which counts in milliseconds. A timerfd ends that sleep on time.
//
// Its system calls never block, and are raw: an ordinary one wakes the runtime's monitor
// thread, which costs an idle daemon as much again as the wake-up itself.
type alarm struct {
	file *os.File
	fd   int

	mu  sync.Mutex   // orders changes of due with those of the timerfd
	due atomic.Int64 // a mono.Time; Never when unset
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a timer: %w", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd"), fd: fd}
	a.due.Store(int64(mono.Never))
	return a, nil
}

// ringBy makes the alarm ring no later than at. Any goroutine may call it, and
// it costs one load unless at is the earliest time yet.
func (a *alarm) ringBy(at mono.Time) {
	if int64(at) >= a.due.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if int64(at) >= a.due.Load() {
		return
	}
	a.due.Store(int64(at))
	wait := max(at.Sub(mono.Now()), 1) // zero would disarm it
	// This fails only for a bad descriptor or a negative time.
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// run calls ring each time the alarm goes off, until ctx ends. Ringing forgets
// every time that was asked for, so ring must ask again for the next.
func (a *alarm) run(ctx context.Context, ring func()) error {
	_ = a.file.SetReadDeadline(time.Time{}) // an earlier run ended by setting one
	defer context.AfterFunc(ctx, func() { _ = a.file.SetReadDeadline(time.Now()) })()
	conn, err := a.file.SyscallConn()
	if err != nil {
		return fmt.Errorf("waiting for a timer: %w", err)
	}
	for {
		if err := conn.Read(expired); err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("waiting for a timer: %w", err)
		}
		a.mu.Lock()
		a.due.Store(int64(mono.Never))
		a.mu.Unlock()
		ring()
	}
}

// expired reports whether a timerfd has gone off since the last call.
func expired(fd uintptr) bool {
	var expirations uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expirations)), unsafe.Sizeof(expirations))
	return errno == 0
}

// Close must follow the last call of ringBy.
func (a *alarm) Close() error { return a.file.Close() }
