package fabric

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

const (
	frameOverhead = vnetLen + 14 // the virtio-net and Ethernet headers
	maxFrame      = frameOverhead + 1<<16 + 40
	// A line holds this many bytes, and drops what comes then: 10 Gbit/s for 400 ms.
	maxHeld = 512 << 20
	// swapWait is how long a packet picked for reordering waits to be overtaken.
	swapWait = time.Millisecond
	// A frame is overdue if it leaves this long after it should.
	overdueAfter = time.Millisecond
	// One that leaves this long after shows that the line cannot keep up.
	behindAfter = 5 * time.Millisecond
	// lateQueue follows the classes' queues, and has the packets that are held back.
	lateQueue = classes
)

// line is a delay line. It draws the fate of each segment of a frame, and gives
// them back when they are due. Segments that are due together stay one
// super-packet. Only its atomic fields may be used from other goroutines.
type line struct {
	path              atomic.Pointer[Path]
	drops             atomic.Uint32 // by the bottleneck
	released, overdue atomic.Uint64 // frames, and those of them that this process was too slow for
	behind            atomic.Uint64 // those that it was far too slow for

	random     *rand.Rand
	bottleneck *bottleneck   // nil unless the fabric is plain
	spine      *spine        // nil unless it has leaves
	queues     [][]run       // by class
	lastDue    []mono.Time   // of what each queue has released
	held       int           // bytes
	spare      [18][]*copied // by the logarithm of their size
	scratch    []byte
	losing     bool // the last segment was lost by chance
}

// copied is a frame that the line holds.
type copied struct {
	segments
	buffer []byte
	runs   int // that still refer to it
}

// run is neighbouring segments of a frame that share a fate.
type run struct {
	frame    *copied
	from, to int
	due      mono.Time
	marked   bool // with ECN's "congestion experienced"
	waiting  bool // to be overtaken
}

func newLine(o Options, slot int) *line {
	l := &line{random: rand.New(rand.NewPCG(o.Seed, uint64(slot)))}
	if o.Plain {
		l.bottleneck = &bottleneck{random: rand.New(rand.NewPCG(^o.Seed, uint64(slot)))}
	}
	queues := lateQueue + 1
	if o.Leaves != nil {
		l.spine = newSpine(o.Leaves, *l.bottleneck)
		queues = l.spine.downQueue(len(l.spine.down))
	}
	l.queues, l.lastDue = make([][]run, queues), make([]mono.Time, queues)
	l.path.Store(&Path{})
	return l
}

// admit takes a frame that reached the path at the given time.
func (l *line) admit(frame []byte, arrived mono.Time) {
	if l.held > maxHeld {
		return
	}
	p, f := l.path.Load(), l.hold(frame)
	defer l.letGo(f)
	c := bestEffort
	if p.Classes && f.trafficClass()>>2 != 0 {
		c = priority
	}
	first, queue := l.bottleneck, c
	if l.spine != nil {
		from, _ := l.spine.leaves(f)
		first, queue = &l.spine.up[from], l.spine.upQueue(from)
	}
	delay := l.drawDelay(p)
	if l.bottleneck == nil && !p.perSegment() {
		l.push(c, run{frame: f, to: f.count(), due: arrived.Add(delay)})
		return
	}
	for i := range f.count() {
		size := f.packetSize(i)
		if p.MaxSize > 0 && size > p.MaxSize || l.loses(p) {
			continue
		}
		r := run{frame: f, from: i, to: i + 1, due: arrived.Add(delay)}
		if l.bottleneck != nil {
			sent, ok := l.cross(first, p, arrived, size, c)
			if !ok {
				continue
			}
			r.due = sent.Add(l.drawDelay(p))
			r.marked = p.Mark > 0 && sent.Sub(arrived) > p.Mark && f.trafficClass()&ecnBits != 0
		}
		if l.chance(p.Duplicate) {
			l.push(queue, r)
		}
		if l.chance(p.Late) {
			r.due = r.due.Add(p.LateBy)
			l.push(lateQueue, r)
			continue
		}
		r.waiting = l.chance(p.Reorder)
		l.push(queue, r)
	}
}

func (l *line) loses(p *Path) bool {
	run := max(p.LossRun, 1)
	l.losing = l.losing && l.chance(1-1/run) || l.chance(p.Loss/run)
	return l.losing
}

func (l *line) chance(p float64) bool { return p > 0 && l.random.Float64() < p }

func (l *line) drawDelay(p *Path) time.Duration {
	return p.Delay + time.Duration(l.random.Float64()*float64(p.Jitter))
}

// push queues r. A queue is first in, first out, whatever the due times say.
func (l *line) push(c class, r run) {
	q := l.queues[c]
	if len(q) > 0 {
		last := &q[len(q)-1]
		switch {
		case last.waiting && r.due < last.due:
			overtaken := *last
			overtaken.waiting, overtaken.due, r.waiting = false, r.due, false
			*last = r
			r.frame.runs++
			l.queues[c] = append(q, overtaken)
			return
		case last.continuedBy(r) && r.due <= last.due && !r.waiting:
			last.to = r.to
			return
		}
	}
	if r.waiting {
		r.due = r.due.Add(swapWait)
	}
	r.frame.runs++
	l.queues[c] = append(q, r)
}

func (r *run) continuedBy(next run) bool {
	return r.frame == next.frame && r.to == next.from && r.marked == next.marked
}

// next returns the queue whose head is due first, and when. An empty line is never due.
func (l *line) next() (first class, due mono.Time) {
	due = mono.Never
	for c, q := range l.queues {
		if len(q) > 0 && q[0].due < due {
			first, due = class(c), q[0].due
		}
	}
	return first, due
}

// release passes to write all that is due by now, and returns when more will be.
func (l *line) release(now mono.Time, write func([]byte)) mono.Time {
	for {
		c, due := l.next()
		if due > now {
			return due
		}
		r, q := l.queues[c][0], l.queues[c][1:]
		if l.spine != nil && l.spine.climbing(c) {
			l.queues[c] = q
			l.descend(r)
			l.letGo(r.frame)
			continue
		}
		for len(q) > 0 && q[0].due <= now && r.continuedBy(q[0]) {
			r.to, q = q[0].to, q[1:]
			r.frame.runs--
		}
		l.queues[c] = q
		frame := r.frame.buffer
		if r.marked || r.to-r.from < r.frame.count() {
			l.scratch = r.frame.appendRun(l.scratch[:0], r.from, r.to)
			frame = l.scratch
		}
		if r.marked {
			markCongested(frame[frameOverhead:])
		}
		write(frame)
		l.countRelease(now.Sub(max(r.due, l.lastDue[c])))
		l.lastDue[c] = max(r.due, l.lastDue[c])
		l.letGo(r.frame)
	}
}

func (l *line) countRelease(late time.Duration) {
	l.released.Add(1)
	if late > overdueAfter {
		l.overdue.Add(1)
	}
	if late > behindAfter {
		l.behind.Add(1)
	}
}

// hold copies a frame. The caller must let it go.
func (l *line) hold(frame []byte) (f *copied) {
	size := bits.Len(uint(len(frame)))
	if spare := l.spare[size]; len(spare) > 0 {
		f, l.spare[size] = spare[len(spare)-1], spare[:len(spare)-1]
	} else {
		f = &copied{buffer: make([]byte, 0, min(1<<size, maxFrame))}
	}
	f.buffer = append(f.buffer[:0], frame...)
	f.segments, f.runs = segmentsOf(f.buffer), 1
	l.held += len(frame)
	return f
}

func (l *line) letGo(f *copied) {
	if f.runs--; f.runs == 0 {
		size := bits.Len(uint(len(f.buffer)))
		l.spare[size] = append(l.spare[size], f)
		l.held -= len(f.buffer)
	}
}
