package pump

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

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
	// stripedBytes is nearly a sender's full batch. A striped stream that brings so much has its backlog in other sockets.
	stripedBytes = 200 << 10
	// denseBatch is the number of packets from which a queue leaves its epoll set while it is served.
	denseBatch = 16
	// A batch is bulk if it has bulkBytes and is not a crowd's, or has only TCP acknowledgements. A source
	// is bulk from a score of bulkScore: such batches add one, and others take one off.
	bulkBytes = 8 << 10
	bulkScore = 8
	// A crowd has at least crowdFlows. Its socket may give crowdBytes in a round: about as many packets as fill the queues' batch.
	crowdFlows = 8
	crowdBytes = 32 << 10
)

// source is a Queue or a Socket.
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

	socket   Socket
	slot     int // the socket's
	limit    int // how many messages to read at once
	tickets  uint64
	arrivals arrivals
	// trainWait is how long the rest of a train takes to come.
	trainWait time.Duration
	// queuedFrames is Inbound.TookQueuedFrames of its last batch. The lock of coalescing guards ticksLeft.
	queuedFrames atomic.Bool
	ticksLeft    int
	line         turn.Line[*batch]
	// uncommitted counts the batches that are being read or are on their way, and committed is when the last datagram before those arrived.
	uncommitted atomic.Int32
	committed   atomic.Int64
	// crowd says that its last batch was small exchanges of many flows. They are light, however many have gathered.
	crowd atomic.Bool

	_ [64]byte // keeps the next source off these cache lines
}

func socketSource(s Socket) *source {
	return &source{fd: s.FD(), socket: s, slot: s.Slot(), limit: 2, arrivals: arrivals{buffer: s.ReadBuffer}}
}

// batch is one read from a socket, on its way to the device.
type batch struct {
	reader *udp.Reader
	in     *plane.Inbound
	from   *source
	size   int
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
	w.rejoiner.Begin(s.queue, w.out)
	read, err := w.out.Gather(s.ingress, &w.rejoiner, now)
	w.rejoiner.End(w.supers)
	if err != nil {
		w.fail(fmt.Errorf("read from the device: %w", err))
	}
	s.packets = read.Packets
	w.carried.add(load{bytes: read.Bytes, deviceCalls: read.Packets})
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

// receive carries one batch of a socket. It keeps one that has a crowd's backlog and has given less
// than quota bytes, and returns the rest of those. Otherwise it puts the socket back, and returns 0.
func (w *worker) receive(s *source, quota int) int {
	if w.batch == nil {
		w.batch = w.takeBatch()
	}
	b := w.batch
	s.uncommitted.Add(1)
	messages, backlog := w.read(s, b.reader)
	if len(messages) == 0 {
		s.uncommitted.Add(-1)
		w.release(s, false)
		return 0
	}
	b.from, b.last = s, messages[len(messages)-1].Stamp
	size := 1
	for i := range messages {
		size += len(messages[i].Data)
		s.arrivals.note(&messages[i])
	}
	b.size = size
	ticket, trains := s.tickets, placeOf(&messages[len(messages)-1]) != noTrain
	if backlog {
		s.limit *= 2 // and no more, as short messages may be followed by long ones, and touched slots stay resident
	}
	s.limit = max(2, min(s.limit, readSlots, readBytes*len(messages)/size))
	s.tickets++
	crowd := s.crowd.Load()
	bulk := size >= bulkBytes && !crowd || trains
	if bulk {
		s.note(true)
	}
	queued, slow := s.arrivals.queued(), s.arrivals.slow
	kept := backlog && crowd && s.score < bulkScore && size < quota
	shared := !queued && !kept && w.share(s, backlog || size >= stripedBytes && s.arrivals.striped())

	w.mind()
	now := mono.Now()
	b.in.Drowsy = w.out.Drowsy
	for i := range messages {
		m := &messages[i]
		b.in.Open(plane.GSOBatch{Data: m.Data, Segment: m.Segment, TOS: m.TOS}, plane.Path{Port: s.slot, Local: m.To, Link: m.Link, Addr: m.From, Carrier: m.Carrier, Channel: m.Channel}, m.Stamp, now)
	}
	if !shared && !bulk {
		s.note(b.in.OnlyAcks())
	}
	w.batch = nil
	for since := mono.Now(); !s.line.Due(ticket) && w.cpuBudget.spin(since); {
		continue // or the batch is left for another thread, whose cache does not have it
	}
	s.line.Add(ticket, 1, b, w)
	s.line.AwaitRoom(w)
	switch {
	case kept:
		return quota - size
	case shared:
	case trains && !backlog && w.audience.many(now) && trainTicks*4*size < s.arrivals.buffer():
		w.coalesce(s, trainTicks)
	case queued && !backlog:
		w.coalesce(s, 1)
	case slow && !backlog && s.queuedFrames.Load():
		w.coalesce(s, relayedTicks)
	default:
		w.release(s, false)
	}
	return 0
}

// Serve finishes a batch whose turn has come.
func (w *worker) Serve(b *batch) {
	acks := b.in.OnlyAcks()
	now := mono.Now()
	delivered := b.in.Commit(now)
	w.audience.heard(delivered.Peers, now)
	written := load{bytes: b.size, deviceCalls: delivered.Writes}
	b.from.crowd.Store(written.scattered() && delivered.Flows() >= crowdFlows && !acks)
	w.carried.add(written)
	b.from.queuedFrames.Store(b.in.TookQueuedFrames())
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
		return &batch{reader: udp.NewReader(trainSlots), in: in}
	}
	b := pm.spare[last]
	pm.spare = pm.spare[:last]
	return b
}
