package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
	"laneway/internal/mono"
	"laneway/internal/udp"
)

// trial is one design's run: a sending and a receiving thread for each path.
type trial struct {
	design
	options
	sessions [paths]*session
	routes   [paths]route
	ports    []*udp.Ports
	flows    [flows]struct {
		highest uint64
		_       [56]byte
	}
}

// route is a port pair that the router hashes onto one path.
type route struct {
	out udp.Route
	in  *udp.Socket
}

type result struct {
	tally
	sent                uint64
	delay, held         traffic.Percentiles // from the send, and from the read
	memory              int                 // of windows and buffers
	sendCPU, receiveCPU time.Duration
}

func run(d design, o options) (r result, err error) {
	t := &trial{design: d, options: o}
	if t.sessions, err = d.sessions(o.skew); err != nil {
		return r, err
	}
	l, err := lab.New(lab.Options{Hosts: 2, Paths: paths})
	if err != nil {
		return r, err
	}
	defer func() {
		for _, p := range t.ports {
			err = errors.Join(err, p.Close())
		}
		err = errors.Join(err, l.Close())
	}()
	if err := t.connect(l); err != nil {
		return r, err
	}
	return t.measure()
}

func (t *trial) listen(h *lab.Host, pool int) (p *udp.Ports, err error) {
	err = h.Do(func() (err error) {
		p, err = udp.Listen(udp.Options{Host: h.Underlay(), Receivers: 1, PoolSize: pool, GSO: true, GRO: true})
		return err
	})
	if err == nil {
		t.ports = append(t.ports, p)
	}
	return p, err
}

// connect sets each path's conditions, and finds a port pair on it.
func (t *trial) connect(l *lab.Lab) error {
	const pool = 256 // misses a given path once in 10^14
	a, b := l.Hosts[0], l.Hosts[1]
	out, err := t.listen(a, pool)
	if err != nil {
		return err
	}
	for path := range paths {
		in, err := t.listen(b, udp.NoPool)
		conditions := lab.Path{Delay: t.skew * time.Duration(path) / (paths - 1), Loss: t.loss}
		if err = cmp.Or(err, l.SetPath(path, lab.Forward, conditions)); err != nil {
			return err
		}
		to := netip.AddrPortFrom(b.Underlay(), in.Numbers()[0])
		slot := slices.IndexFunc(out.Numbers(), func(port uint16) bool {
			return l.PathOf(netip.AddrPortFrom(a.Underlay(), port), to) == path
		})
		if slot < 0 {
			return fmt.Errorf("no source port reaches path %d", path)
		}
		t.routes[path] = route{out: udp.Route{Slot: slot, To: to}, in: in.Sockets()[0]}
	}
	return nil
}

func (t *trial) measure() (r result, err error) {
	var mu sync.Mutex // guards r
	var senders sync.WaitGroup
	var receivers errgroup.Group
	var stop atomic.Bool
	for i := range paths {
		receivers.Go(func() (err error) {
			rx := &receiver{trial: t, session: t.sessions[i]}
			used := onThread(func() { err = rx.run(t.routes[i].in, &stop) })
			mu.Lock()
			defer mu.Unlock()
			r.add(&rx.tally)
			r.receiveCPU += used
			return err
		})
		senders.Go(func() {
			var sent uint64
			used := onThread(func() { sent = t.send(i) })
			mu.Lock()
			defer mu.Unlock()
			r.sent += sent
			r.sendCPU += used
		})
	}
	senders.Wait()
	time.Sleep(2*t.skew + 200*time.Millisecond) // for the paths and the buffer to drain
	stop.Store(true)
	err = receivers.Wait()

	r.delay, r.held = traffic.Summarise(r.delays), traffic.Summarise(r.holds)
	for _, s := range slices.Compact(slices.Clone(t.sessions[:])) {
		if r.memory += s.memory; s.buffer != nil {
			r.memory += s.buffer.memory()
		}
	}
	return r, err
}

// onThread gives f a thread to itself, and returns the user and system time that it took.
func onThread(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // fails only for an unknown clock
	f()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// sleepUntil keeps time below a millisecond, which Go's timers do not.
func sleepUntil(due mono.Time) {
	if wait := due.Sub(mono.Now()); wait > 0 {
		span := unix.NsecToTimespec(int64(wait))
		_ = unix.Nanosleep(&span, nil) // a signal only makes one round early
	}
}
