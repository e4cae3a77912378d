package pump

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// pool is the workers of the queues, or of the sockets.
type pool struct {
	*pump
	epoll   int
	sources []*source
	census  census

	wg sync.WaitGroup
	// workers counts all, and sleeping those that have no source.
	workers, sleeping atomic.Int32
	maxWorkers        int32

	helpers chan *source
	helping atomic.Int32 // helper goroutines started

	// spare batches are never dropped, as their buffers are not the collector's. The lines bound their number.
	spareMu sync.Mutex
	spare   []*batch
}

// startPool serves sources until the pump is stopped and stop becomes readable.
func startPool(pm *pump, sources []*source, workers, stop int) (*pool, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	pl := &pool{pump: pm, epoll: epoll, sources: sources, maxWorkers: int32(workers), helpers: make(chan *source)}
	pl.census.limit = int32(max(minCrowd, pm.cores*3/2))
	err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, stop, &unix.EpollEvent{Events: unix.EPOLLIN})
	for i, s := range sources {
		s.id = int32(i)
		err = errors.Join(err, pl.watch(s, unix.EPOLL_CTL_ADD))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	pl.spawn()
	pl.spawn()
	return pl, nil
}

// watch puts s in the epoll set, to wake one worker once.
func (pl *pool) watch(s *source, op int) error {
	return unix.EpollCtl(pl.epoll, op, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: s.id})
}

// spawn starts a worker, unless there are as many as there may be.
func (pl *pool) spawn() {
	if pl.workers.Add(1) > pl.maxWorkers {
		pl.workers.Add(-1)
		return
	}
	pl.sleeping.Add(1)
	pl.wg.Go(func() { pl.newWorker().run() })
}

// wait returns when the workers, and then their helpers, have ended.
func (pl *pool) wait() {
	pl.wg.Wait()
	for range pl.helping.Load() {
		pl.helpers <- nil
	}
	_ = unix.Close(pl.epoll) // nothing is written through it
}
