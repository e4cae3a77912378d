package plane

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// maxParked is how many parcels may wait their turn before their makers do.
const maxParked = 3

// sender is one key's sending half: a leg, Nebula's session or lane control.
// Threads reserve sequence numbers, seal side by side, and then submit; whoever
// finds the next parcel ready sends it, so datagrams leave in sequence and no
// thread waits for another's cipher.
type sender struct {
	lane  *Lane
	key   key
	limit uint64
	// leg and path are a leg's. Other senders are given a path with each parcel.
	leg  uint16
	path Path

	retired atomic.Bool
	drain   atomic.Uint32 // the wire.Wait of flows that leave

	next, bytes atomic.Uint64

	mu      sync.Mutex
	room    sync.Cond
	turn    uint64 // the first sequence number not yet sent
	sending bool
	waiters int
	parked  []*parcel
}

func newSender(l *Lane, s secret, first, limit uint64) *sender {
	snd := &sender{lane: l, key: newKey(l.tunnel.plane.cfg.Cipher, s), limit: limit, turn: first}
	snd.room.L = &snd.mu
	snd.next.Store(first)
	snd.drain.Store(uint32(wire.WaitFor(usualDrain)))
	return snd
}

func (s *sender) retire(drain time.Duration) {
	if s == nil || s.retired.Load() {
		return
	}
	wait := wire.Wait(0)
	if drain > 0 {
		wait = wire.WaitFor(drain)
	}
	s.drain.Store(uint32(wait))
	s.retired.Store(true)
}

// dataPath returns where inner packets sealed with s go.
func (s *sender) dataPath() *Path {
	if t := s.lane.tunnel; s == t.stockTx {
		return t.home.Load()
	}
	return &s.path
}

func (s *sender) worn() bool { return s.next.Load() >= RekeyPackets || s.bytes.Load() >= RekeyBytes }

// writer is one thread's means of sending.
type writer struct {
	plane *Plane
	io    IO
	nonce nonce
	spare []*parcel
	inner [][]byte // scratch, for the datagrams of a relayed parcel
}

// begin reserves n sequence numbers. The parcel must then be filled and
// submitted, or nothing after it is ever sent. It is nil if the key is used up.
func (w *writer) begin(s *sender, n int, path *Path) *parcel {
	first := s.next.Add(uint64(n)) - uint64(n)
	if first+uint64(n) > s.limit {
		w.plane.drop(DropKeyExhausted, n)
		return nil
	}
	var c *parcel
	if last := len(w.spare) - 1; last >= 0 {
		c, w.spare = w.spare[last], w.spare[:last]
	} else {
		c, _ = parcels.Get().(*parcel)
	}
	c.first, c.count, c.path = first, n, *path
	return c
}

// submit sends c if its turn has come, and otherwise leaves it for the thread before.
func (w *writer) submit(s *sender, c *parcel, now mono.Time) {
	s.bytes.Add(uint64(len(c.data)))
	s.lane.tunnel.spoke.touch(now)
	s.mu.Lock()
	s.parked = append(s.parked, c)
	w.sendReady(s, now)
	s.mu.Unlock()
}

// sendReady is called with s locked. It stops early if a waiter can take over,
// so that no thread is kept from its own work for good.
func (w *writer) sendReady(s *sender, now mono.Time) {
	for sent := 0; !s.sending && (sent < 2 || s.waiters == 0); sent++ {
		i := slices.IndexFunc(s.parked, func(c *parcel) bool { return c.first == s.turn })
		if i < 0 {
			return
		}
		c := s.parked[i]
		s.parked = slices.Delete(s.parked, i, i+1)
		s.sending = true
		s.mu.Unlock()
		w.write(c, uint32(s.lane.local), now)
		s.mu.Lock()
		s.sending = false
		s.turn += uint64(c.count)
		w.recycle(c)
		if s.waiters > 0 {
			s.room.Broadcast()
		}
	}
}

// awaitRoom keeps sealing from running ahead of sending. The caller must hold
// no reservation, since others may be waiting for it.
func (w *writer) awaitRoom(s *sender, now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.parked) > maxParked {
		s.waiters++
		s.room.Wait()
		s.waiters--
		w.sendReady(s, now)
	}
}

func (w *writer) write(c *parcel, spread uint32, now mono.Time) {
	if c.path.Relay != nil {
		w.inner = c.datagrams(w.inner[:0])
		w.frame(c.path.Relay, w.inner, now)
		return
	}
	if dropped := w.io.Send(c.path.Port, spread, c.path.Addr, c.finish()); dropped > 0 {
		w.plane.drop(DropSendFailed, dropped)
	}
}

func (w *writer) recycle(c *parcel) {
	c.reset()
	if len(w.spare) < 2 {
		w.spare = append(w.spare, c)
		return
	}
	parcels.Put(c)
}

// seal adds one datagram to c.
func (w *writer) seal(s *sender, c *parcel, h wire.Header, body []byte) {
	b := h.Append(c.extend(len(body) + wire.Overhead))
	s.key.Seal(b[wire.HeaderLen:], w.nonce.of(&s.key, h.Counter), body, b)
}

// noteSent counts a parcel of data.
func (l *Lane) noteSent(c *parcel, now mono.Time) {
	l.traffic.txPackets.Add(uint64(c.count))
	l.traffic.txBytes.Add(uint64(len(c.data)))
	l.tunnel.dataSpoke.touch(now)
	l.tunnel.stir()
}
