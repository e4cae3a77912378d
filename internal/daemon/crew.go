package daemon

import (
	"context"
	"sync"
	"sync/atomic"
)

const (
	// maxCrew is about as many as the locks that shards share can keep busy.
	maxCrew = 7
	// With shardsEach for each goroutine, the others make up for one that wakes late.
	shardsEach = 2
)

// crew is the goroutines that help the control goroutine through a Tick, by taking shards of package lanes.
type crew struct {
	size  int
	calls chan *shift
}

// shift is one Tick's shards. Whoever is free takes the next, so nobody waits for a goroutine that has yet to get a core.
type shift struct {
	run    func(int)
	shards int
	taken  atomic.Int32
	left   sync.WaitGroup
}

func newCrew(size int) *crew { return &crew{size, make(chan *shift, size)} }

// shards returns how many keep the crew busy.
func (c *crew) shards() int {
	if c.size == 0 {
		return 0
	}
	return shardsEach * (1 + c.size)
}

// fan is a lanes.Fan.
func (c *crew) fan(n int, run func(int)) {
	s := &shift{run: run, shards: n}
	s.left.Add(n)
	for range c.size {
		offer(c.calls, s)
	}
	s.work()
	s.left.Wait()
}

func (s *shift) work() {
	for next := int(s.taken.Add(1)); next <= s.shards; next = int(s.taken.Add(1)) {
		s.run(next - 1)
		s.left.Done()
	}
}

// run helps until ctx ends.
func (c *crew) run(ctx context.Context) {
	var members sync.WaitGroup
	for range c.size {
		members.Go(func() {
			for {
				select {
				case s := <-c.calls:
					s.work()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	members.Wait()
}
