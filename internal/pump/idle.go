package pump

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pool's last worker may wait in the kernel for so long before it turns to an idleWait. The runtime interrupts it every 10 ms
// meanwhile, which is only worth it for a quicker call. See journal/idle-calls.md.
const bulkLinger, lightLinger = 2 * time.Millisecond, 250 * time.Millisecond

// lingers returns those times, or 0 where the P that such a worker keeps could be the control plane's only one.
func (a allowance) lingers() (light, bulk time.Duration) {
	switch procs := runtime.GOMAXPROCS(0); {
	case procs > a.mostWorkers()+1:
		return lightLinger, bulkLinger
	case procs > 1:
		return 0, bulkLinger
	default:
		return 0, 0
	}
}

// idleWait waits for an epoll set in the runtime's own poller. Blocking in a system call would
// wake the runtime's monitor thread at each return, which doubles the cost of light traffic.
// An outer set stands between the two, so that the runtime hears of the inner only while someone waits.
type idleWait struct {
	outer *os.File // closing it ends the wait
	conn  syscall.RawConn
	ready func(outer uintptr) bool
	// armed says that the outer set is watching the inner.
	armed bool
}

func newIdleWait(inner int) (*idleWait, error) {
	outer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	w := &idleWait{outer: os.NewFile(uintptr(outer), "epoll")}
	if err != nil {
		return nil, errors.Join(err, w.outer.Close())
	}
	w.ready = func(outer uintptr) bool {
		if w.armed { // until its event is taken
			var event [1]unix.EpollEvent
			w.armed = len(poll(int(outer), event[:])) == 0
		} else {
			w.armed = unix.EpollCtl(int(outer), unix.EPOLL_CTL_MOD, inner, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) == nil
		}
		return !w.armed
	}
	w.conn, err = w.outer.SyscallConn()
	return w, err
}

// wait returns when the inner set may have an event. Only one goroutine may wait at a time.
func (w *idleWait) wait() error { return w.conn.Read(w.ready) }

// poll takes the events that an epoll set has now.
func poll(epoll int, events []unix.EpollEvent) []unix.EpollEvent { return await(epoll, events, 0) }

// await blocks for up to limit, in whole milliseconds, and keeps its P meanwhile. The runtime's signals end it early.
func await(epoll int, events []unix.EpollEvent, limit time.Duration) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(limit.Milliseconds()), 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}
