package pump

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// pool is an epoll set of sources, and the workers that serve it. At least one of
// them is active, and the rest are parked or not yet started.
type pool struct {
	*pump
	epoll  int
	idle   *idleWait
	linger time.Duration

	active  atomic.Int32
	workers sync.WaitGroup
	mu      sync.Mutex
	// parked is a stack, so that the same few workers, with their warm buffers, do the work.
	parked []chan struct{}
}

func (pm *pump) newPool() (*pool, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	idle, err := newIdleWait(epoll)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	return &pool{pump: pm, epoll: epoll, idle: idle}, nil
}

func (pl *pool) control(op int, s *source) {
	if err := unix.EpollCtl(pl.epoll, op, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: s.id}); err != nil {
		pl.fail(fmt.Errorf("watch a descriptor: %w", err))
	}
}

// workerBytes is about what one more busy worker adds to the buffers that are being read, sealed or waiting for their turn. All of them count as one table.
const workerBytes = 4 << 20

// mayCall reports whether there is a core, and memory, for one more worker. Each pool's
// first worker is mostly asleep while the other pool is busy, so the two count as one.
func (pl *pool) mayCall(now mono.Time) bool {
	most := max(1, pl.plane.TableLimit(pl.cpuBudget.workers(now)*workerBytes)/workerBytes)
	return pl.active.Load() == 0 || int(pl.light.active.Load()+pl.bulk.active.Load()) <= most
}

// call sets one more worker going, if it may.
func (pl *pool) call() {
	if !pl.mayCall(mono.Now()) {
		return
	}
	pl.mu.Lock()
	defer pl.mu.Unlock()
	if pl.stopped.Load() {
		return
	}
	pl.active.Add(1)
	if last := len(pl.parked) - 1; last >= 0 {
		pl.parked[last] <- struct{}{}
		pl.parked = pl.parked[:last]
		return
	}
	pl.workers.Go(pl.work)
}

// park waits for a call on wake, which has room for one. It returns false at once to the last active worker.
func (pl *pool) park(wake chan struct{}) bool {
	pl.mu.Lock()
	parks := pl.active.Load() > 1 && !pl.stopped.Load()
	if parks {
		pl.active.Add(-1)
		pl.parked = append(pl.parked, wake)
	}
	pl.mu.Unlock()
	if parks {
		<-wake
	}
	return parks
}

// end waits for the workers of a pump that has been stopped.
func (pl *pool) end() {
	_ = pl.idle.outer.Close() // nothing is written through it
	pl.mu.Lock()
	for _, wake := range pl.parked {
		close(wake)
	}
	pl.mu.Unlock()
	pl.workers.Wait()
}
