package turn

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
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
