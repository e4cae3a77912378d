package netstack

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"laneway/internal/offload"
)

// maxQueued bounds a queue's packets, as tun.MinTxQueue does a ring's. TCP's share their bytes with its send buffer.
const maxQueued = 4096

// queue has packets that the stack has sent.
type queue struct {
	event int // an eventfd

	mu sync.Mutex
	// packets[next:] wait.
	packets []*stack.PacketBuffer
	next    int
	state   queueState
}

type queueState uint8

const (
	quiet     queueState = iota // it is empty, and event is not readable
	signalled                   // event is readable, until a read finds it empty
	closed
)

func newQueue() (*queue, error) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create an event: %w", err)
	}
	return &queue{event: event}, nil
}

func (q *queue) FD() int { return q.event }

// add reports false if there is no room.
func (q *queue) add(p *stack.PacketBuffer) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.packets)-q.next == maxQueued || q.state == closed {
		return false
	}
	if q.next > len(q.packets)/2 {
		q.packets, q.next = slices.Delete(q.packets, 0, q.next), 0
	}
	q.packets = append(q.packets, p.IncRef())
	if q.state == quiet {
		q.state = signalled
		q.count(unix.SYS_WRITE)
	}
	return true
}

func (q *queue) take() (p *stack.PacketBuffer) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next < len(q.packets) {
		p, q.packets[q.next] = q.packets[q.next], nil
		q.next++
	} else if q.state == signalled {
		q.state = quiet
		q.count(unix.SYS_READ)
	}
	return p
}

// count raises the event or clears it. The state keeps either from failing.
func (q *queue) count(call uintptr) {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(call, uintptr(q.event), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Read implements plane.Queue.
func (q *queue) Read(buf []byte) (int, error) {
	p := q.take()
	if p == nil {
		return 0, nil
	}
	defer p.DecRef()
	clear(buf[:offload.HeaderLen])
	if gso := p.GSOOptions; gso.NeedsCsum {
		offload.DescribeTCP(buf, len(p.NetworkHeader().Slice()), p.HeaderSize(), p.Data().Size(), int(gso.MSS), gso.Type == stack.GSOTCPv6)
	}
	n := offload.HeaderLen
	views, skip := p.AsViewList()
	for v := views.Front(); v != nil; v = v.Next() {
		skipped := min(skip, v.Size())
		n, skip = n+copy(buf[n:], v.AsSlice()[skipped:]), skip-skipped
	}
	return n, nil
}

func (q *queue) close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.state, q.packets, q.next = closed, nil, 0
	return unix.Close(q.event)
}
