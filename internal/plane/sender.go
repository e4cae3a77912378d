package plane

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/recent"
	"laneway/internal/seal"
	"laneway/internal/shape"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

// sender is one key's sending half: a leg, Nebula's session or lane control.
// Threads reserve sequence numbers, seal side by side, and then submit; whoever
// finds the next batch ready sends it, so datagrams leave in sequence and no
// thread has to wait for another's cipher.
type sender struct {
	lane  *Lane
	key   seal.Key
	limit uint64
	// leg and path are a leg's. Other senders are given a path with each batch.
	leg  uint16
	path Path
	// class is the leg's DSCP, placed as in the TOS byte. Only a leg of class 0 has classes.
	class   uint8
	classes classes

	retired atomic.Bool
	drain   atomic.Uint32 // the wire.Wait of flows that leave
	awaited mono.Instant  // until when they wait for longer; see Lane.AwaitUntil

	next, bytes atomic.Uint64
	window      atomic.Pointer[legWindow] // nil until it has had a stream

	line   turn.Line[*sendBatch]
	recent recent.Leg
}

func newSender(l *Lane, key seal.Key, first, limit uint64) *sender {
	snd := &sender{lane: l, key: key, limit: limit}
	snd.line.Start(first)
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
	s.alertStreams()
	for _, leg := range s.others() {
		leg.retire(drain)
	}
}

// wait returns how long the receiver should wait for s, if a flow that last sent at one time leaves it now.
func (s *sender) wait(last, now mono.Time) wire.Wait {
	wait, awaited := wire.Wait(s.drain.Load()), s.awaited.Get()
	if left := awaited.Sub(now); left > wait.Duration() {
		wait = max(wait, wire.WaitFor(left/2)) // the longest that ends in time
	}
	// A stalled path brings all that it has at once. One that has grown longer brings each packet as late as the first.
	if left := last.Add(longerPath).Sub(now); left > 0 && last < awaited {
		wait = max(wait, wire.WaitFor(left))
	}
	return wait
}

// dataPath returns where inner packets sealed with s go.
func (s *sender) dataPath() *Path {
	if t := s.lane.tunnel; s == t.nebula.tx {
		return t.path.Load()
	}
	return &s.path
}

func (s *sender) worn() bool { return s.next.Load() >= RekeyPackets || s.bytes.Load() >= RekeyBytes }

// writer is one thread's means of sending.
type writer struct {
	// Spin, if set, is one step of a wait for a lock or the turn to send, and reports whether to go on.
	// A batch whose turn has not come is left for another thread, whose cache does not have it.
	Spin func(since mono.Time) bool
	// Drowsy says that the process mostly sleeps. See cipherBytes.
	Drowsy bool

	plane *Plane
	io    IO
	nonce seal.Nonce
	now   mono.Time // of the call that is sending
	spare []*sendBatch
	inner [][]byte // scratch, for the datagrams of a relayed batch
	// framedOn took this thread's last relay frames.
	framedOn *sender
	capping  shape.Thread[capped]
	streamWriter
}

// begin reserves n sequence numbers. The batch must then be filled and
// submitted, or nothing after it is ever sent. It is nil if the key is used up.
func (w *writer) begin(s *sender, n int, path *Path) *sendBatch {
	first := s.next.Add(uint64(n)) - uint64(n)
	if first+uint64(n) > s.limit {
		w.plane.drop(DropKeyExhausted, n)
		return nil
	}
	var c *sendBatch
	if last := len(w.spare) - 1; last >= 0 {
		c, w.spare = w.spare[last], w.spare[:last]
	} else {
		c, _ = sendBatches.Get().(*sendBatch)
	}
	c.first, c.count, c.path, c.leg = first, n, *path, s
	if t := s.lane.tunnel; !t.Laneway() {
		c.pacer = &t.peer.pacer
	}
	return c
}

// submit sends c if its turn has come, and otherwise leaves it for the thread before.
func (w *writer) submit(s *sender, c *sendBatch, now mono.Time) {
	c.SealQueued()
	s.bytes.Add(uint64(len(c.Data)))
	s.lane.tunnel.last.spoke.Touch(now)
	w.now = now
	if len(c.Data) > batchBytes { // another thread sends a shorter one from a cold cache in less time than the wait takes
		w.spinUntil(func() bool { return s.line.Due(c.first) })
	}
	s.line.Add(c.first, uint64(c.count), c, w)
}

// spinUntil reports whether done did before Spin gave up.
func (w *writer) spinUntil(done func() bool) bool {
	if ok := done(); ok || w.Spin == nil {
		return ok
	}
	for since := w.io.Now(); w.Spin(since); {
		if done() {
			return true
		}
	}
	return false
}

// awaitRoom keeps sealing from running ahead of sending. The caller must hold no reservation.
func (w *writer) awaitRoom(s *sender, now mono.Time) {
	w.now = now
	s.line.AwaitRoom(w)
}

// Serve sends a batch whose turn has come.
func (w *writer) Serve(c *sendBatch) {
	if len(c.tails) > 0 || c.pacer != nil && c.leg.lane.tunnel.peer.tails.Urgent() {
		w.writeTailed(c, w.now)
	} else {
		w.write(c, w.now)
	}
	w.recycle(c)
}

func (w *writer) write(c *sendBatch, now mono.Time) {
	if c.pacer != nil {
		w.pace(c, now)
		return
	}
	w.emit(c.leg, &c.path, &c.Batch, c.count, now)
}

// emit sends count datagrams of s now, by their path's relay if it has one.
func (w *writer) emit(s *sender, path *Path, sealed *seal.Batch, count int, now mono.Time) {
	if caps := w.plane.caps.Load(); caps != nil {
		chargeSite(*caps, s.lane.tunnel, path, len(sealed.Data), count, now)
	}
	if path.Relay != nil {
		w.inner = sealed.Datagrams(w.inner[:0])
		inner := w.inner
		w.frame(relayOf(path), path.Channel, inner, now)
		clear(inner)
		return
	}
	if s.lane.tunnel.forbids(path) {
		w.plane.drop(DropForbidden, count)
		return
	}
	w.transmit(path, sealed.Finish(), now)
}

func (w *writer) transmit(path *Path, gsos []GSOBatch, now mono.Time) {
	for i := range gsos {
		gsos[i].TOS |= w.plane.cfg.DSCP << 2
	}
	if caps := w.plane.caps.Load(); caps != nil {
		charge(*caps, path, gsos, now)
	}
	if dropped := w.io.Send(*path, gsos); dropped > 0 {
		w.plane.drop(DropSendFailed, dropped)
	}
}

func (w *writer) recycle(c *sendBatch) {
	c.reset()
	if len(w.spare) == 0 {
		w.spare = append(w.spare, c)
		return
	}
	sendBatches.Put(c)
}

// seal adds one datagram to c. The caller may then use body for another.
func (w *writer) seal(s *sender, c *sendBatch, h wire.Header, body []byte) {
	b := h.Append(c.Extend(len(body) + wire.Overhead))
	if carriesData(h) && w.batches(c, len(body)) {
		w.sealBehind(c, b, append(b[wire.HeaderLen:], body...))
		return
	}
	s.key.Seal(b[wire.HeaderLen:], w.nonce.Of(&s.key, h.Counter), body, b)
}

// sealBehind finishes the datagram of c that so far has only its clear part. Its body must stay untouched until c is submitted.
func (w *writer) sealBehind(c *sendBatch, datagram, body []byte) {
	if !w.batches(c, len(datagram)+len(body)) {
		k := &c.leg.key
		k.Seal(datagram[len(datagram):], w.nonce.Of(k, binary.BigEndian.Uint64(datagram[8:])), body, datagram)
	} else {
		c.Queue(datagram, body)
	}
}

// batches reports whether c's datagrams are queued for the cipher, now that it has one of this size.
func (w *writer) batches(c *sendBatch, size int) bool {
	return c.Queues(&c.leg.key, w.cipherBytes(size*c.count))
}

// noteSent counts a batch of data.
func (l *Lane) noteSent(c *sendBatch, now mono.Time) { l.tunnel.countSent(&l.traffic, c, now) }

func (t *Tunnel) countSent(in *traffic, c *sendBatch, now mono.Time) {
	in.txPackets.Add(uint64(c.count))
	in.txBytes.Add(uint64(len(c.Data)))
	t.last.dataSpoke.Follow(&t.last.dataHeard, now) // since data that was heard after ours passes for its answer
	t.noteActive(now)
}

// drowsyBytes takes Go's cipher about as much longer than the library's as it takes to wake a thread.
const drowsyBytes = 64 << 10

// cipherBytes returns how many of so many bytes are worth a call to the cipher library. In a process that mostly sleeps, each call wakes the runtime's monitor.
func (w *writer) cipherBytes(n int) int {
	if w.Drowsy && n < drowsyBytes {
		return 0
	}
	return n
}
