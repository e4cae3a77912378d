// Package pump runs the threads that move packets between the kernel and the plane.
//
// Every TUN queue and socket is a source. Idle sources sit in one epoll set, and
// idle workers sleep on that set. A worker that is woken takes the source, and if
// the source stays busy keeps it, waiting on it alone; so each heavy flow ends up
// with a thread of its own, and an idle daemon with none awake. A source that
// outruns its worker calls others, which read it in turn and encrypt side by side.
// When busy sources far outnumber the cores, workers sweep them in rounds instead.
package pump

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
)

const (
	maxCores = 64
	// queuesPerCore makes it rare for two heavy flows to hash to one queue.
	queuesPerCore = 4
)

// cores returns how many threads may be busy at once. A config tuned for Nebula
// often has a low routines, so that only lowers the sizes that cost memory.
func cores() int { return min(runtime.NumCPU(), maxCores) }

// Sizes returns how many TUN queues and receiving sockets to open.
func Sizes(routines int) (queues, receivers int) {
	n := cores()
	if routines > 0 {
		n = min(n, 4*routines)
	}
	return min(n*queuesPerCore, tun.MaxQueues/2), 2 * n
}

// pool is the workers and their sources.
type pool struct {
	plane *plane.Plane
	dev   *tun.Device
	ports *udp.Ports

	epoll   int
	sources []*source
	cores   int
	census  census
	fail    context.CancelCauseFunc
	stopped atomic.Bool

	wg sync.WaitGroup
	// workers counts all, and sleeping those on their way to epoll or in it.
	workers, sleeping atomic.Int32
	maxWorkers        int32
	// running counts the threads that are moving packets at this moment.
	running atomic.Int32
	helpers chan *source
	helping atomic.Int32 // helper goroutines started
	// spare batches are never dropped, as their buffers are not the collector's. The lines bound their number.
	spareMu sync.Mutex
	spare   []*batch
	made    atomic.Int32 // counts batches and workers, to share out the TUN descriptors
}

// Run moves packets until ctx ends or the device fails. The device may be nil.
func Run(ctx context.Context, p *plane.Plane, dev *tun.Device, ports *udp.Ports, routines int) error {
	inner, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	_, receivers := Sizes(routines)
	pl := &pool{plane: p, dev: dev, ports: ports, fail: fail, cores: cores(), helpers: make(chan *source)}
	pl.census.limit = int32(max(minCrowd, pl.cores*3/2))
	pl.maxWorkers = int32(receivers + 2)
	// Workers wait in system calls, where they keep their P. With one each, none is ever handed over.
	runtime.GOMAXPROCS(int(pl.maxWorkers) + pl.cores)

	var err error
	if pl.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return fmt.Errorf("create epoll set: %w", err)
	}
	defer unix.Close(pl.epoll)
	stop, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create eventfd: %w", err)
	}
	defer unix.Close(stop)
	if err := pl.register(stop); err != nil {
		return fmt.Errorf("watch descriptors: %w", err)
	}

	pl.spawn()
	pl.spawn()
	<-inner.Done()
	pl.stopped.Store(true)
	if _, err := unix.Write(stop, []byte{1, 0, 0, 0, 0, 0, 0, 1}); err != nil {
		return fmt.Errorf("stop workers: %w", err)
	}
	pl.wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(inner)
}

func (pl *pool) register(stop int) error {
	if pl.dev != nil {
		for _, q := range pl.dev.Queues() {
			pl.sources = append(pl.sources, &source{fd: q.FD(), queue: q, ingress: pl.plane.NewIngress()})
		}
	}
	for _, s := range pl.ports.Sockets() {
		pl.sources = append(pl.sources, &source{fd: s.FD(), socket: s, limit: 2})
	}
	for i, s := range pl.sources {
		s.id = int32(i)
		if err := pl.watch(s, unix.EPOLL_CTL_ADD); err != nil {
			return err
		}
	}
	return unix.EpollCtl(pl.epoll, unix.EPOLL_CTL_ADD, stop, &unix.EpollEvent{Events: unix.EPOLLIN})
}

func (pl *pool) newIO() plane.IO { return newIO(pl.dev, pl.ports, int(pl.made.Add(1))) }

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
}
