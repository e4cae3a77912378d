package pump

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// These stand for the timers among an epoll set's sources.
const tickID, alarmID = -1, -2

// setTimer has a timerfd become readable at a time, and no sooner.
func (pm *pump) setTimer(timer *source, at mono.Time) {
	var spec unix.ItimerSpec // which disarms it
	if at != mono.Never {
		spec.Value = unix.NsecToTimespec(max(1, int64(at.Sub(mono.Now()))))
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		pm.fail(fmt.Errorf("set a timer: %w", errno))
	}
}

// streamAlarm is the source that is due when the streams' timers are. So any worker, or several, seal what a pace has held back.
type streamAlarm struct {
	timer source
	mu    sync.Mutex // orders changes of at with those of the timer
	at    mono.Instant
	ended bool // the timer is closed
}

// ringBy costs one load unless at is the earliest time yet. Any goroutine may call it.
func (pm *pump) ringBy(at mono.Time) {
	if at < pm.alarm.at.Get() {
		pm.resetAlarm()
	}
}

// resetAlarm sets the alarm for the first of the streams' timers.
func (pm *pump) resetAlarm() {
	a := &pm.alarm
	a.mu.Lock()
	defer a.mu.Unlock()
	a.at.Set(mono.Never) // so that a timer which is set meanwhile waits for the lock, and is not missed
	if !a.ended {
		at := pm.plane.StreamsDue()
		pm.setTimer(&a.timer, at)
		a.at.Set(at)
	}
}

func (pm *pump) endAlarm() {
	pm.plane.SetStreamAlarm(nil)
	pm.alarm.mu.Lock()
	defer pm.alarm.mu.Unlock()
	pm.alarm.ended = true
}

// serveStreams answers the alarm. It puts that back first, for another worker to take what else is due.
func (w *worker) serveStreams(now mono.Time) {
	if w.batch == nil {
		w.batch = w.takeBatch()
	}
	in := w.batch.in
	in.Drowsy = w.out.Drowsy
	in.TakeDueStreams(now)
	w.resetAlarm()
	w.bulk.control(unix.EPOLL_CTL_MOD, &w.alarm.timer)
	in.ServeDueStreams(now)
}
