package turn

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"laneway/internal/mono"
)

type checker struct {
	t    *testing.T
	next uint64 // guarded by nothing but the line
}

func (c *checker) Serve(item [2]uint64) {
	if item[0] != c.next {
		c.t.Errorf("number %d was served at turn %d", item[0], c.next)
	}
	if c.next += item[1]; c.next%7 == 0 {
		runtime.Gosched()
	}
}

func TestItemsAreServedOnceInOrderFromABoundedLine(t *testing.T) {
	const threads, each, first = 12, 3000, 5
	var line Line[[2]uint64]
	var numbers atomic.Uint64
	line.Start(first)
	numbers.Store(first)
	c := &checker{t: t, next: first}
	var wg sync.WaitGroup
	for count := range uint64(threads) {
		wg.Go(func() {
			for i := range each {
				n := numbers.Add(count+1) - count - 1
				if i%5 == 0 {
					runtime.Gosched()
				}
				line.Add(n, count+1, [2]uint64{n, count + 1}, c)
				line.AwaitRoom(c)
				line.mu.Lock()
				if len(line.parked) > crowded+threads {
					t.Errorf("%d items are parked", len(line.parked))
				}
				line.mu.Unlock()
			}
		})
	}
	wg.Wait()
	if c.next != numbers.Load() {
		t.Errorf("served up to %d of %d", c.next, numbers.Load())
	}
}

func TestSpinEndsAtItsTurnOrItsLimit(t *testing.T) {
	var line Line[[2]uint64]
	now := mono.Start
	clock := func() mono.Time {
		if now++; now == mono.Start+50 {
			line.Add(0, 1, [2]uint64{0, 1}, &checker{t: t})
		}
		return now
	}
	if line.Spin(1, 10, clock); now != mono.Start+11 {
		t.Errorf("a limit of 10 took %d readings of the clock", now-mono.Start)
	}
	if line.Spin(1, 1000, clock); now != mono.Start+50 {
		t.Errorf("the turn came at reading 50, and the spin ended at %d", now-mono.Start)
	}
}
