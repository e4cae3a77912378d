// Package pump runs the threads that move packets between the plane, a Device and a Carrier.
//
// Every queue and socket is a source, and waits in an epoll set. A worker takes the sources
// that are due in turn, and carries one batch of each from read to write. Waking a thread costs
// as much as a batch, so there is one rule: as few workers run as keep up with what is due.
//
//   - A source is due as soon as it has a packet, unless a queue on the path hides the wait. Then it is due at the next tick.
//   - A worker calls another when due sources have given it no break, or when it is alone with a backlog.
//     Two are as many as one source can use.
//   - A worker that finds nothing due stops, and the last one sleeps.
//
// Sources of bulk traffic have a set and workers of their own, so that light traffic never queues behind them.
package pump

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"laneway/internal/offload"
	"laneway/internal/plane"
)

// Control takes the plane's events. To wake a thread for one costs a host that mostly sleeps more than the event does, so its worker sees to them.
type Control interface {
	// Mind lets events wake nobody until Leave.
	Mind()
	// Leave has them served. If the caller is idle, that may be on its own thread.
	Leave(idle bool)
}

// pump is what all workers share.
type pump struct {
	plane       *plane.Plane
	listener    Control
	supers      *offload.Supers
	sources     []*source
	light, bulk *pool
	cpuBudget   cpuBudget
	coalescing  coalescing
	alarm       streamAlarm
	audience    audience
	fail        context.CancelCauseFunc
	stopped     atomic.Bool
	// sharing counts the batches of shared sources that are in hand, and awaited says that a worker is polling for the next.
	sharing atomic.Int32
	awaited atomic.Bool

	// spare batches are never dropped, as their buffers are not the collector's. The lines bound their number.
	spareMu sync.Mutex
	spare   []*batch
}

// Run moves packets until ctx ends or a read fails. It counts the device's super-packets in supers.
func Run(ctx context.Context, p *plane.Plane, device Device, carrier Carrier, control Control, supers *offload.Supers) error {
	inner, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	pm := &pump{plane: p, listener: control, supers: supers, fail: fail, cpuBudget: cpuBudget{allowance: cores()}}
	queues := device.Queues()
	for i, q := range queues {
		pm.sources = append(pm.sources, &source{fd: q.FD(), queue: q, ingress: p.Ingress(i), lone: len(queues) == 1})
	}
	for _, s := range carrier.Sockets() {
		pm.sources = append(pm.sources, socketSource(s))
	}
	for _, pl := range []**pool{&pm.light, &pm.bulk} {
		var err error
		if *pl, err = pm.newPool(); err != nil {
			return fmt.Errorf("create an epoll set: %w", err)
		}
		defer unix.Close((*pl).epoll)
	}
	pm.light.linger, pm.bulk.linger = cores().lingers()
	pm.coalescing.timer.id, pm.alarm.timer.id = tickID, alarmID
	for _, timer := range []*source{&pm.coalescing.timer, &pm.alarm.timer} {
		var err error
		if timer.fd, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
			return fmt.Errorf("create a timer: %w", err)
		}
		defer unix.Close(timer.fd)
		pm.bulk.control(unix.EPOLL_CTL_ADD, timer)
	}
	always, err := unix.Eventfd(1, unix.EFD_CLOEXEC) // ready to be read
	if err != nil {
		return fmt.Errorf("create an event: %w", err)
	}
	defer unix.Close(always)
	for i, s := range pm.sources {
		s.id = int32(i)
		s.take()
		pm.release(s, false)
	}
	p.SetUnread(newUnread(pm.sources).since)
	defer p.SetUnread(nil)
	pm.resetAlarm()
	p.SetStreamAlarm(pm.ringBy)
	defer pm.endAlarm()
	pm.light.call()
	pm.bulk.call()

	<-inner.Done()
	pm.stopped.Store(true)
	pm.light.control(unix.EPOLL_CTL_ADD, &source{id: tickID, fd: always}) // ends a long wait in the kernel
	pm.light.end()
	pm.bulk.end()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(inner)
}
