package turn

import "sync"

// Tickets is for a serial step that a thread cannot leave to another, and seldom has to wait for. It must not be copied.
type Tickets struct {
	taken uint64

	mu     sync.Mutex // guards the rest
	served uint64
	moved  *sync.Cond // nil until a thread has had to wait
}

// Take returns the next ticket, which must be given to Await. The caller serialises its use.
func (t *Tickets) Take() uint64 {
	t.taken++
	return t.taken - 1
}

// Await returns once Done has been called for every earlier ticket.
func (t *Tickets) Await(ticket uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.served != ticket {
		if t.moved == nil {
			t.moved = sync.NewCond(&t.mu)
		}
		t.moved.Wait()
	}
}

// Done ends the turn that Await began.
func (t *Tickets) Done() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.served++; t.moved != nil {
		t.moved.Broadcast()
	}
}
