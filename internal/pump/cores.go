package pump

import (
	"os"
	"runtime"
	"sync"

	"go.uber.org/automaxprocs/maxprocs"

	"laneway/internal/tun"
)

const (
	maxCores = 64
	// queuesPerCore makes it rare for two heavy flows to hash to one queue.
	queuesPerCore = 4
)

// cores returns how many workers may be busy at once, by the process's affinity, its CPU quota and GOMAXPROCS.
//
// A busy worker keeps its P for 10 ms at a time, which the control plane must not wait
// for. So one P of a GOMAXPROCS that was asked for is left to it, and otherwise two are added.
var cores = sync.OnceValue(func() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return max(1, min(runtime.GOMAXPROCS(0)-1, runtime.NumCPU(), maxCores))
	}
	// Go's own reading of a quota rounds up, and to no less than 2. On an error that reading stands.
	_, _ = maxprocs.Set()
	n := min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxCores)
	runtime.GOMAXPROCS(n + 2)
	return n
})

// Sizes returns how many TUN queues and receiving sockets to open. A config tuned for
// Nebula often has a low routines, so that only lowers these sizes, which cost memory.
func Sizes(routines int) (queues, receivers int) {
	n := cores()
	if routines > 0 {
		n = min(n, 4*routines)
	}
	return min(n*queuesPerCore, tun.MaxQueues/2), 2 * n
}
