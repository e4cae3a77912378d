package daemon

import (
	"runtime/debug"
	"sync"
)

const (
	// gcPercent trades collections for memory, which costs little: moving packets makes no garbage.
	gcPercent = 50
	// A heap below smallHeap may grow further, as a collection's fixed cost is most of it, and would come just as transfers begin.
	smallHeap, smallGCPercent = 4 << 20, 200
	// A large heap has room for no more than maxGarbage, or else for leastGCPercent.
	maxGarbage     = 256 << 20
	leastGCPercent = 20
)

// collector is the process's one setting of Go's.
var collector struct {
	sync.Mutex
	held    bool
	percent int
}

func gcPercentFor(live uint64) int {
	if live < smallHeap {
		return smallGCPercent
	}
	return int(min(max(100*maxGarbage/max(live, 1), leastGCPercent), gcPercent))
}

// holdCollector keeps garbage collection out of an upgrade's pause. It waits for any that is under way, so it must come before that.
func holdCollector() {
	collector.Lock()
	defer collector.Unlock()
	collector.held = true
	debug.SetGCPercent(-1)
}

// releaseCollector ends any hold.
func releaseCollector() {
	collector.Lock()
	defer collector.Unlock()
	collector.held, collector.percent = false, gcPercentFor(readRuntime("/gc/heap/live:bytes"))
	debug.SetGCPercent(collector.percent)
}

// fitCollector follows the live heap. A change stops the world, so it makes only those that are needed.
func fitCollector(live uint64) {
	collector.Lock()
	defer collector.Unlock()
	if percent := gcPercentFor(live); !collector.held && percent != collector.percent {
		collector.percent = percent
		debug.SetGCPercent(percent)
	}
}
