package netstack

import (
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"laneway/internal/offload"
	"laneway/internal/pump"
)

// maxQueued bounds a queue's packets, as tun.MinTxQueue does a ring's. TCP's share their bytes with its send buffer.
const maxQueued = 4096

// queue has packets that the stack has sent.
type queue struct {
	mu   sync.Mutex
	bell pump.Bell // rings from when a packet is added until a read finds none
	// packets[next:] wait.
	packets []*stack.PacketBuffer
	next    int
	closed  bool
}

func newQueue() (*queue, error) {
	bell, err := pump.NewBell()
	return &queue{bell: bell}, err
}

func (q *queue) FD() int { return q.bell.FD() }

// add reports false if there is no room.
func (q *queue) add(p *stack.PacketBuffer) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.packets)-q.next == maxQueued || q.closed {
		return false
	}
	if q.next > len(q.packets)/2 {
		q.packets, q.next = slices.Delete(q.packets, 0, q.next), 0
	}
	q.packets = append(q.packets, p.IncRef())
	q.bell.Set(true)
	return true
}

func (q *queue) take() (p *stack.PacketBuffer) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next < len(q.packets) {
		p, q.packets[q.next] = q.packets[q.next], nil
		q.next++
	} else if !q.closed {
		q.bell.Set(false)
	}
	return p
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
	q.closed, q.packets, q.next = true, nil, 0
	return q.bell.Close()
}
