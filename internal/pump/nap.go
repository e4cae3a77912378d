package pump

import (
	"math/bits"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// A hub's packets come one at a time, each from another peer, and to wake for one costs more than to carry it. So a worker
// that is woken often, by many peers, sleeps through their packets for a moment and then takes all. A few peers are
// never kept waiting, as each may send its next packet only when it has an answer to the last.

const (
	napTime = 500 * time.Microsecond
	// A host is a hub while it hears from hubPeers in each hubSpan, as a count of 64 hashes shows them.
	hubPeers = 24
	hubSpan  = 50 * time.Millisecond
)

// audience finds out whether the host is a hub. Races only blur the count.
type audience struct {
	peers           atomic.Uint64 // a bit for each that has been heard since began
	began, hubUntil mono.Instant
}

// heard takes plane.Delivered.Peers.
func (a *audience) heard(peers uint64, now mono.Time) {
	if now.Sub(a.began.Get()) > hubSpan {
		a.began.Set(now)
		a.peers.Store(0)
	}
	if peers&^a.peers.Load() != 0 && bits.OnesCount64(a.peers.Or(peers)|peers) >= hubPeers {
		a.hubUntil.Set(now.Add(2 * hubSpan))
	}
}

func (a *audience) many(now mono.Time) bool { return now < a.hubUntil.Get() }

// nap sleeps until the next multiple of napTime, and keeps its P meanwhile. The runtime's signals end it early.
func nap(now mono.Time) {
	limit := unix.NsecToTimespec(int64(napTime) - int64(now)%int64(napTime))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&limit)), 0, 0)
}

// staysEmpty is a nap that an epoll set's event ends, without taking it. It reports whether there was none.
func staysEmpty(epoll int, wait time.Duration) bool {
	set, limit := unix.PollFd{Fd: int32(epoll), Events: unix.POLLIN}, unix.NsecToTimespec(int64(wait))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&set)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
	return errno != 0 || n == 0
}
