package pump

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/turn"
	"laneway/internal/udp"
)

const (
	readSlots = 16
	// readBytes is how much to read at once: eight full GRO batches, which stay in cache until they are written.
	readBytes = 520 << 10
	// denseBatch is the number of packets from which a queue leaves its epoll set while it is served.
	denseBatch = 16
	// A batch is bulk if it has bulkBytes, or only TCP acknowledgements. A source
	// is bulk from a score of bulkScore: such batches add one, and others take one off.
	bulkBytes = 8 << 10
	bulkScore = 8
)

// source is a TUN queue or a socket.
type source struct {
	id int32
	fd int
	// taken is held from when a worker reads the source until it puts it back. The epoll set
	// already keeps others away, but Go's memory model does not know that.
	taken  sync.Mutex
	listed *pool // whose epoll set has it, if any
	score  int
	shared bool         // it was put back with a backlog
	hands  atomic.Int32 // the workers that have a batch of it

	queue   plane.Queue
	ingress *plane.Ingress
	lone    bool // queue is the device's only one
	packets int  // in its last batch

	socket   *udp.Socket
	limit    int // how many messages to read at once
	tickets  uint64
	arrivals arrivals
	line     turn.Line[*batch]
	// uncommitted counts the batches that are being read or are on their way, and committed is when the last datagram before those arrived.
	uncommitted atomic.Int32
	committed   atomic.Int64

	_ [64]byte // keeps the next source off these cache lines
}

// batch is one read from a socket, on its way to the device.
type batch struct {
	reader *udp.Reader
	in     *plane.Inbound
	from   *source
	last   mono.Time // when its last datagram arrived
}

func (s *source) note(bulk bool) {
	if bulk {
		s.score = min(s.score+1, 2*bulkScore)
	} else {
		s.score = max(s.score-1, 0)
	}
}

func (s *source) take() {
	s.taken.Lock()
	if s.packets >= denseBatch {
		s.unlist() // even a disarmed entry makes whoever queues a packet take the set's one lock
	}
}

// release puts s back in the pool that suits it, for one worker to take, and returns that pool.
func (pm *pump) release(s *source, shared bool) *pool {
	to, op := pm.light, unix.EPOLL_CTL_MOD
	if s.score >= bulkScore {
		to = pm.bulk
	}
	if s.listed != to {
		s.unlist()
		s.listed, op = to, unix.EPOLL_CTL_ADD
	}
	s.shared = shared
	s.taken.Unlock()
	to.control(op, s)
	return to
}

func (s *source) unlist() {
	if s.listed != nil {
		s.listed.control(unix.EPOLL_CTL_DEL, s)
		s.listed = nil
	}
}

// gather reads a queue, and leaves its packets in w.out unless that is full.
func (w *worker) gather(s *source, now mono.Time) {
	read, err := w.out.Gather(s.ingress, s.queue, now)
	if err != nil {
		w.fail(fmt.Errorf("read from the device: %w", err))
	}
	s.packets = read.Packets
	s.note(read.Bytes >= bulkBytes || read.Acks == read.Packets)
	backlog := w.out.Full()
	if !backlog && !s.lone {
		w.gathered = append(w.gathered, s)
		return
	}
	w.out.Stamp()
	if len(w.gathered) > 0 || !w.share(s, backlog) {
		w.gathered = append(w.gathered, s)
	}
	w.flush(now)
}

// flush sends what has been gathered and stamped.
func (w *worker) flush(now mono.Time) {
	w.out.Flush(now)
	for _, s := range w.gathered {
		w.release(s, false)
	}
	w.gathered = w.gathered[:0]
}

func (w *worker) receive(s *source) {
	if w.batch == nil {
		w.batch = w.takeBatch()
	}
	b := w.batch
	s.uncommitted.Add(1)
	messages, err := b.reader.Read(s.socket, s.limit)
	if err != nil {
		w.fail(fmt.Errorf("read from a socket: %w", err))
	}
	if len(messages) == 0 {
		s.uncommitted.Add(-1)
		w.release(s, false)
		return
	}
	b.from, b.last = s, messages[len(messages)-1].Stamp
	size := 1
	for i := range messages {
		size += len(messages[i].Data)
		s.arrivals.note(&messages[i])
	}
	backlog, ticket := len(messages) == s.limit, s.tickets
	if backlog {
		s.limit *= 2 // and no more, as short messages may be followed by long ones, and touched slots stay resident
	}
	s.limit = max(2, min(s.limit, readSlots, readBytes*len(messages)/size))
	s.tickets++
	if size >= bulkBytes {
		s.note(true)
	}
	queued := s.arrivals.queued()
	shared := !queued && w.share(s, backlog)

	now := mono.Now()
	for i := range messages {
		m := &messages[i]
		b.in.Open(plane.GSOBatch{Data: m.Data, Segment: m.Segment, TOS: m.TOS}, plane.Path{Port: s.socket.Slot(), Local: m.To, Link: m.Link, Addr: m.From}, m.Stamp, now)
	}
	if !shared && size < bulkBytes {
		s.note(b.in.OnlyAcks())
	}
	w.batch = nil
	for since := mono.Now(); !s.line.Due(ticket) && w.cpuBudget.spin(since); {
		continue // or the batch is left for another thread, whose cache does not have it
	}
	s.line.Add(ticket, 1, b, w)
	s.line.AwaitRoom(w)
	if queued && !backlog {
		w.coalesce(s)
	} else if !shared {
		w.release(s, false)
	}
}

// Serve finishes a batch whose turn has come.
func (w *worker) Serve(b *batch) {
	b.in.Commit(mono.Now())
	b.from.committed.Store(int64(b.last))
	b.from.uncommitted.Add(-1)
	if w.batch == nil {
		w.batch = b
		return
	}
	w.spareMu.Lock()
	defer w.spareMu.Unlock()
	w.spare = append(w.spare, b)
}

func (pm *pump) takeBatch() *batch {
	pm.spareMu.Lock()
	defer pm.spareMu.Unlock()
	last := len(pm.spare) - 1
	if last < 0 {
		in := pm.plane.NewInbound(pm.plane.NewIO())
		in.Spin = pm.cpuBudget.spin
		return &batch{reader: udp.NewReader(readSlots), in: in}
	}
	b := pm.spare[last]
	pm.spare = pm.spare[:last]
	return b
}
