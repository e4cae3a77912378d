package pump

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

func TestCensusSeesACrowdComeAndGo(t *testing.T) {
	c, sources, now := census{limit: 12}, make([]source, 13), mono.Start
	for i, step := range []struct {
		busy, periods int
		want          bool
	}{
		{12, 1, false},
		{13, 1, true},
		{10, 1, true}, // leaving takes fewer than entering
		{9, 1, false},
		{13, 3, false}, // the count is stale
	} {
		c.isCrowded(now)
		for j := range 2 * step.busy {
			c.count(&sources[j/2], now)
		}
		for range step.periods {
			now = now.Add(censusPeriod)
		}
		if got := c.isCrowded(now); got != step.want {
			t.Fatalf("step %d, with %d sources busy: crowded is %v", i, step.busy, got)
		}
	}
}

// countedQueue is a semaphore eventfd. Each count is a packet too short to parse.
type countedQueue int

func (q countedQueue) Read(buf []byte) (int, error) {
	n, _ := unix.Read(int(q), buf[:8]) // fails when the count is 0
	return max(n, 0), nil
}

func TestSweepsEmptyEveryQueueAndWatchItAgain(t *testing.T) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(epoll)
	p := plane.New(plane.Config{NewIO: func() plane.IO { return nil }})
	pl := &pool{pump: &pump{plane: p, fail: func(err error) { t.Error(err) }}, epoll: epoll}
	for id := range int32(2 * sweepSources) {
		fd, err := unix.Eventfd(0, unix.EFD_SEMAPHORE|unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(fd)
		s := &source{id: id, fd: fd, queue: countedQueue(fd), ingress: p.NewIngress()}
		if pl.sources = append(pl.sources, s); pl.watch(s, unix.EPOLL_CTL_ADD) != nil {
			t.Fatal("cannot watch a queue")
		}
	}
	w := &worker{pool: pl, out: p.NewOutbound(nil)}

	// Batches end inside a queue's packets and between queues, and some queues fill several.
	var queued uint64
	for _, most := range []uint64{1, 8, 200} {
		for i, s := range pl.sources {
			n := 1 + uint64(37*i)%most
			if _, err := unix.Write(s.fd, binary.NativeEndian.AppendUint64(nil, n)); err != nil {
				t.Fatal(err)
			}
			queued += n
		}
		var events [sweepSources]unix.EpollEvent
		for n := -1; n != 0; w.sweep(events[:max(n, 0)]) {
			n, _ = unix.EpollWait(epoll, events[:], 0) // -1 if a signal came
		}
		if taken := p.Stats().Drops[plane.DropOutMalformed]; taken != queued {
			t.Fatalf("with up to %d packets a queue, %d of %d were taken", most, taken, queued)
		}
	}
}
