package pump

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/udp"
)

const (
	// linger is how long a worker keeps a source that has gone quiet.
	linger = 5 * time.Millisecond
	// fairShare is how many batches a source gets while others may be waiting for a worker.
	fairShare = 8
	// backlog is how many full batches in a row show that a source needs another thread.
	backlog    = 16
	maxHelpers = 2

	readSlots = 32
	// readBytes is how much to read at once: enough to stay in cache until it is written.
	readBytes = 64 << 10
)

// worker is one thread's buffers.
type worker struct {
	*pool
	out    *plane.Outbound
	in     *plane.Inbound
	reader *udp.Reader
}

func (pl *pool) newWorker(n int) *worker {
	io := newIO(pl.dev, pl.ports, n)
	return &worker{pool: pl, out: pl.plane.NewOutbound(io), in: pl.plane.NewInbound(io)}
}

func (w *worker) run() {
	var events [1]unix.EpollEvent
	for {
		n, err := unix.EpollWait(w.epoll, events[:], -1)
		if errors.Is(err, unix.EINTR) || err == nil && n == 0 {
			continue
		}
		if err != nil {
			w.fail(fmt.Errorf("wait for packets: %w", err))
		}
		if err != nil || events[0].Fd == stopID {
			return
		}
		if w.sleeping.Add(-1) == 0 {
			w.spawn()
		}
		s := w.sources[events[0].Fd]
		w.own(s)
		w.sleeping.Add(1)
		if err := w.watch(s, unix.EPOLL_CTL_MOD); err != nil {
			w.fail(fmt.Errorf("watch descriptor: %w", err))
		}
	}
}

// own serves s until it goes quiet, or other sources need this worker.
func (w *worker) own(s *source) {
	hot := mono.Now().Sub(mono.Time(s.served.Load())) < linger
	for {
		emptied := w.drain(s)
		s.served.Store(int64(mono.Now()))
		if !emptied || !hot || w.sleeping.Load() == 0 || w.stopped.Load() {
			return
		}
		fds := [1]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}
		if n, _ := unix.Poll(fds[:], int(linger/time.Millisecond)); n <= 0 {
			return
		}
	}
}

// drain reports whether it emptied s, rather than stopped to let others have a turn.
func (w *worker) drain(s *source) bool {
	w.running.Add(1)
	defer w.running.Add(-1)
	for batches := 1; w.step(s); batches++ {
		if batches%fairShare == 0 && (w.sleeping.Load() == 0 || w.stopped.Load()) {
			return false
		}
		if batches%backlog == 0 {
			w.callHelper(s)
		}
	}
	return true
}

// step moves one batch, and reports whether more may be waiting.
func (w *worker) step(s *source) bool {
	if s.queue == nil {
		return w.receive(s)
	}
	now := mono.Now()
	n, more, err := w.out.Take(s.ingress, s.queue, now)
	if n > 0 {
		w.out.Flush(now)
	}
	if err != nil {
		w.fail(fmt.Errorf("read from the device: %w", err))
	}
	return more
}

func (w *worker) receive(s *source) bool {
	if w.reader == nil {
		w.reader = udp.NewReader(readSlots)
	}
	s.reading.Lock()
	messages, err := w.reader.Read(s.socket, s.limit)
	if len(messages) == 0 {
		s.reading.Unlock()
		if err != nil {
			w.fail(fmt.Errorf("read from a socket: %w", err))
		}
		return false
	}
	size := 1
	for i := range messages {
		size += len(messages[i].Data)
	}
	more := len(messages) == s.limit
	s.limit = max(1, min(readSlots, readBytes*len(messages)/size))
	ticket := s.tickets
	s.tickets++
	s.reading.Unlock()

	now := mono.Now()
	for i := range messages {
		m := &messages[i]
		w.in.Open(plane.Train{Data: m.Data, Segment: m.Segment}, plane.Path{Port: s.socket.Slot(), Addr: m.From}, m.Stamp, now)
	}
	s.turns.await(ticket)
	w.in.Commit(now)
	s.turns.next()
	return more
}

// callHelper gives s another thread, if cores are to spare.
func (w *worker) callHelper(s *source) {
	if int(w.running.Load()) >= w.cores/4 || s.socket != nil && s.socket.Kind() == udp.Handshake {
		return
	}
	if s.helpers.Add(1) > maxHelpers {
		s.helpers.Add(-1)
		return
	}
	select {
	case w.helpers <- s:
	default:
		n := w.helping.Add(1)
		go w.newWorker(int(w.maxWorkers + n)).help(s)
	}
}

// help serves sources beside their owners, each until it is empty, and ends at a nil one.
func (w *worker) help(s *source) {
	for ; s != nil; s = <-w.helpers {
		w.running.Add(1)
		for !w.stopped.Load() && w.step(s) {
		}
		w.running.Add(-1)
		s.helpers.Add(-1)
	}
}
