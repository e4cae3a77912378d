package main

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

const (
	readSlots = 16
	// One datagram in sampleEvery is timed. It is prime, so that the samples fall on every path.
	sampleEvery = 61
)

// arrival is an authentic datagram.
type arrival struct {
	counter uint64
	read    mono.Time
	payload payload
}

// tally is what receiving threads count.
type tally struct {
	// The paths make no copies, so every refusal by a replay window is false.
	arrived, refused, late, reordered uint64
	locks, contended                  uint64
	lockWait                          time.Duration
	delays, holds                     []time.Duration
}

func (c *tally) add(d *tally) {
	c.arrived += d.arrived
	c.refused += d.refused
	c.late += d.late
	c.reordered += d.reordered
	c.locks += d.locks
	c.contended += d.contended
	c.lockWait += d.lockWait
	c.delays, c.holds = append(c.delays, d.delays...), append(c.holds, d.holds...)
}

// receiver is the thread that serves one path's socket.
type receiver struct {
	*trial
	tally
	session *session
	nonce   nonce
}

func (r *receiver) run(socket *udp.Socket, stop *atomic.Bool) error {
	reader := udp.NewReader(readSlots)
	var batch []arrival
	for !stop.Load() {
		messages, err := reader.Read(socket, readSlots)
		if err != nil {
			return err
		}
		if batch, err = r.open(batch[:0], messages); err != nil {
			return err
		}
		if r.eachPacket {
			for i := range batch {
				r.commit(batch[i : i+1])
			}
		} else if len(batch) > 0 {
			r.commit(batch)
		}
		if len(messages) == readSlots {
			continue
		}
		const idleMillis = 2
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(socket.FD()), Events: unix.POLLIN}}, idleMillis); n == 0 && r.resequence {
			r.commit(nil) // a gap may have run out of time
		}
	}
	return nil
}

func (r *receiver) open(batch []arrival, messages []udp.Message) ([]arrival, error) {
	now := mono.Now()
	for _, m := range messages {
		for b := range slices.Chunk(m.Data, datagramLen) {
			h, err := wire.ParseHeader(b)
			if err == nil {
				batch = append(batch, arrival{counter: h.Counter, read: now})
				_, err = r.session.aead.Open(batch[len(batch)-1].payload[:0], r.nonce.of(h.Counter), b[wire.HeaderLen:], b[:wire.HeaderLen])
			}
			if err != nil {
				return nil, fmt.Errorf("open a datagram: %w", err)
			}
		}
	}
	r.arrived += uint64(len(batch))
	return batch, nil
}

// commit checks and delivers under the session's lock, which also guards its flows.
func (r *receiver) commit(batch []arrival) {
	s := r.session
	if r.locks++; !s.mu.TryLock() {
		began := mono.Now()
		s.mu.Lock()
		r.contended++
		r.lockWait += mono.Now().Sub(began)
	}
	defer s.mu.Unlock()
	for i := range batch {
		switch a := &batch[i]; {
		case s.window.Accept(a.counter) != order.Fresh:
			r.refused++
		case s.buffer == nil:
			r.deliver(a)
		case !s.buffer.add(a, r.deliver):
			r.late++
		}
	}
	if s.buffer != nil {
		s.buffer.release(mono.Now(), r.deliver)
	}
}

// deliver stands for the write to the TUN device.
func (r *receiver) deliver(a *arrival) {
	number, highest := a.payload.number(), &r.flows[a.payload.flow()].highest
	if number < *highest {
		r.reordered++
	}
	*highest = max(*highest, number)
	if number%sampleEvery == 0 {
		now := mono.Now()
		r.delays, r.holds = append(r.delays, now.Sub(a.payload.sent())), append(r.holds, now.Sub(a.read))
	}
}
