package pump

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

const (
	censusPeriod = 10 * time.Millisecond
	// The sources are a crowd when more are busy than minCrowd, and than one and a half for each core.
	minCrowd = 12
	// sweepSources is how many sources one round of a sweep takes.
	sweepSources = 32
	// Sweepers nap for firstSweepNap times 1, 4, 9 and so on, so that one comes
	// round often and the others join in only while there is work for them.
	firstSweepNap = 200 * time.Microsecond
	maxSweepNap   = 20 * time.Millisecond
)

// census notices when so many sources are busy that a thread and a wake-up for
// each would cost more than their packets. Workers then sweep them in rounds.
type census struct {
	limit   int32
	period  atomic.Int64
	busy    atomic.Int32 // sources seen in this period
	crowded atomic.Bool
	napping atomic.Uint64 // a bit for each length of nap that is being taken
}

// count notes that s is busy.
func (c *census) count(s *source, now mono.Time) {
	if period := int64(now) / int64(censusPeriod); s.counted.Load() != period {
		s.counted.Store(period)
		c.busy.Add(1)
	}
}

func (c *census) isCrowded(now mono.Time) bool {
	period, last := int64(now)/int64(censusPeriod), c.period.Load()
	if period > last && c.period.CompareAndSwap(last, period) {
		limit := c.limit
		if c.crowded.Load() {
			limit -= limit / 4
		}
		c.crowded.Store(c.busy.Swap(0) > limit && period-last <= 2)
	}
	return c.crowded.Load()
}

// nap takes the shortest nap that no other sweeper is taking.
func (c *census) nap() {
	rank := bits.TrailingZeros64(^c.napping.Load())
	bit := uint64(1) << rank
	if c.napping.Or(bit)&bit == 0 {
		defer c.napping.And(^bit)
	}
	if length := min(firstSweepNap*time.Duration((rank+1)*(rank+1)), maxSweepNap); length < linger {
		await(noFD, length)
	} else {
		// The runtime takes a raw wait for running code, and would interrupt each idle sweeper every 10 ms.
		time.Sleep(length)
	}
}

// sweep gives each ready source one batch, and then keeps one that has more.
// The queues' packets share their sends.
func (w *worker) sweep(ready []unix.EpollEvent) {
	var keep *source
	now := mono.Now()
	for _, e := range ready {
		s := w.sources[e.Fd]
		w.census.count(s, now)
		if s.queue != nil {
			if w.out.Full() {
				w.flush(now)
			}
			alone := w.out.Empty()
			more, err := w.out.Gather(s.ingress, s.queue, now)
			if err != nil {
				w.fail(fmt.Errorf("read from the device: %w", err))
			}
			if more && alone && keep == nil {
				keep = s
			}
		}
	}
	w.flush(now)
	for _, e := range ready {
		s := w.sources[e.Fd]
		if s.queue == nil && w.receive(s) && keep == nil {
			keep = s
		}
		if s != keep {
			w.rewatch(s, unix.EPOLL_CTL_MOD)
		}
	}
	if keep != nil {
		w.drain(keep)
		w.rewatch(keep, unix.EPOLL_CTL_MOD)
	}
}

func (w *worker) flush(now mono.Time) {
	w.out.Stamp()
	w.out.Spin = 0
	w.out.Flush(now)
}
