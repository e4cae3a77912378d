package netstack

import (
	"io"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/offload"
)

// carry passes on the packets of one stack that keep allows, until the test ends.
func carry(t *testing.T, from, to *Stack, keep func(length int) bool) {
	var link sync.WaitGroup
	t.Cleanup(link.Wait)
	link.Go(func() {
		q, w, buf := from.queues[0], to.NewWriter(), make([]byte, offload.HeaderLen+offload.MaxPacket)
		for t.Context().Err() == nil {
			if n, _ := q.Read(buf); n == 0 {
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(q.FD()), Events: unix.POLLIN}}, 20)
			} else if keep(n) {
				_ = w.Deliver([][]byte{buf[:n]}) // a refusal is one more loss
			}
		}
	})
}

// An outage takes a whole flight, and what repeats it first.
func TestOneTimeoutRepairsAllThatAnOutageTook(t *testing.T) {
	const size, cutAfter = 8 << 20, 4 << 20
	reader, writer := newStack(t, 1), newPeer(t)
	timeouts := writer.stack.Stats().TCP.Timeouts
	var carried int
	var before uint64
	carry(t, writer, reader, func(length int) bool {
		if carried < cutAfter {
			carried, before = carried+length, timeouts.Value()
			return true
		}
		return timeouts.Value() > before+1
	})
	carry(t, reader, writer, func(int) bool { return true })

	l, err := reader.Listen(here.Port())
	if err != nil {
		t.Fatal(err)
	}
	out, err := writer.Dial(t.Context(), here)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = out.Write(make([]byte, size)) }() // the reader finds any failure
	in, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_ = in.SetDeadline(time.Now().Add(time.Minute))
	// With a timeout for each lost segment there would be hundreds.
	if n, err := io.CopyN(io.Discard, in, size); err != nil || timeouts.Value() > 20 {
		t.Errorf("%d bytes came, with %d timeouts: %v", n, timeouts.Value(), err)
	}
}
