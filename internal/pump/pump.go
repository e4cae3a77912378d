// Package pump runs the threads that move packets between the kernel and the plane.
//
// Every TUN queue and socket is a source. Idle sources sit in an epoll set, and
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

// pump is what all workers share.
type pump struct {
	plane *plane.Plane
	dev   *tun.Device
	ports *udp.Ports

	cores   int
	fail    context.CancelCauseFunc
	stopped atomic.Bool
	// running counts the threads that are moving packets at this moment.
	running atomic.Int32
}

// Run moves packets until ctx ends or the device fails. The device may be nil.
func Run(ctx context.Context, p *plane.Plane, dev *tun.Device, ports *udp.Ports, routines int) error {
	inner, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	pm := &pump{plane: p, dev: dev, ports: ports, fail: fail, cores: cores()}
	var queues, sockets []*source
	if dev != nil {
		for i, q := range dev.Queues() {
			queues = append(queues, &source{fd: q.FD(), queue: q, ingress: p.Ingress(i)})
		}
	}
	for _, s := range ports.Sockets() {
		if s.Kind() != udp.Punch {
			sockets = append(sockets, &source{fd: s.FD(), socket: s, limit: 2})
		}
	}
	_, receivers := Sizes(routines)
	workers := receivers + 2
	// Workers wait in system calls, where they keep their P. With one each, none is ever handed over.
	runtime.GOMAXPROCS(2*workers + pm.cores)

	stop, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create eventfd: %w", err)
	}
	defer unix.Close(stop)
	// The two are apart so that a crowd of one kind does not delay the other.
	for _, sources := range [][]*source{queues, sockets} {
		pl, err := startPool(pm, sources, workers, stop)
		if err != nil {
			fail(fmt.Errorf("watch descriptors: %w", err))
			break
		}
		defer pl.wait()
	}

	<-inner.Done()
	pm.stopped.Store(true)
	_, _ = unix.Write(stop, []byte{1, 0, 0, 0, 0, 0, 0, 1}) // cannot fail on a fresh eventfd
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(inner)
}

func (pm *pump) newIO() plane.IO { return pm.plane.NewIO() }
