package pump

import (
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// coalesceTime is the longest that a source is left unread. At 2.5 Gbit/s it gathers four super-packets for one write to the device.
const coalesceTime = 800 * time.Microsecond

// timerID stands for the timer among an epoll set's sources.
const timerID = -1

// coalescing is the sources that are left alone until the next tick. They share it, so that one wake-up serves all.
type coalescing struct {
	timer   source
	mu      sync.Mutex
	sources []*source
}

// coalesce takes the place of release.
func (pm *pump) coalesce(s *source) {
	r := &pm.coalescing
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sources = append(r.sources, s); len(r.sources) > 1 {
		return
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(coalesceTime) - int64(mono.Now())%int64(coalesceTime))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(r.timer.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		pm.fail(fmt.Errorf("set a timer: %w", errno))
	}
	pm.bulk.control(unix.EPOLL_CTL_MOD, &r.timer)
}

// tick releases every source that was left for it.
func (pm *pump) tick() {
	r := &pm.coalescing
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sources {
		pm.release(s, false)
	}
	r.sources = r.sources[:0]
}
