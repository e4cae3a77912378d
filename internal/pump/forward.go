package pump

import (
	"sync"

	"laneway/internal/affinity"
)

const (
	maxForwarders = 4
	// forwardBacklog is how many bytes may wait for a forwarder before the workers do.
	forwardBacklog = 1 << 20
)

func forwarderCount() int { return min(cores().cores, maxForwarders) }

// A forwarder writes packets that the kernel will pass on by another link, always from the same CPU. With XPS, which most cards
// have, that CPU picks the transmit ring, and a flow that is spread over rings is reordered. See journal/forwarded-flows.md.
//
// It has a goroutine only while packets wait.
type forwarder struct {
	place   int // among the process's CPUs
	device  offloadWriter
	refused func()
	fates   fates

	mu       sync.Mutex
	progress sync.Cond
	running  bool
	waiting  forwardBatch
	writing  forwardBatch // the goroutine's own
	// batches counts those that have been taken.
	batches uint64
}

// forwardBatch holds copies of writes, end to end.
type forwardBatch struct {
	data []byte
	ends []int
}

func (f *forwarder) add(parts [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.waiting.data) >= forwardBacklog {
		f.progress.Wait()
	}
	for _, part := range parts {
		f.waiting.data = append(f.waiting.data, part...)
	}
	f.waiting.ends = append(f.waiting.ends, len(f.waiting.data))
	if !f.running {
		f.running = true
		go f.run()
	}
}

func (f *forwarder) run() { affinity.OnNth(f.place, f.writeBatches) }

func (f *forwarder) writeBatches() {
	parts := make([][]byte, 1)
	for f.takeBatch() {
		start := 0
		for _, end := range f.writing.ends {
			if parts[0], start = f.writing.data[start:end], end; f.device.write(parts) != nil {
				f.refused()
			}
		}
	}
}

// takeBatch reports false if nothing waits, and the goroutine must then end.
func (f *forwarder) takeBatch() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writing, f.waiting = f.waiting, forwardBatch{f.writing.data[:0], f.writing.ends[:0]}
	f.batches++
	f.running = len(f.writing.ends) > 0
	f.progress.Broadcast()
	return f.running
}

// catchUp returns once all that has been added so far is written, though more may come meanwhile.
func (f *forwarder) catchUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for until := f.batches + 2; f.running && f.batches < until; {
		f.progress.Wait()
	}
}

func (f *forwarder) drain() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.running {
		f.progress.Wait()
	}
}
