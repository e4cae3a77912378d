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
	// usualLanes sizes a host with fewer cores, since flows that share a source break up each other's batches.
	usualLanes = 8
)

// cores returns how many CPUs the process has, by its affinity, its CPU quota and GOMAXPROCS.
// They are rationed if either of the last two is the limit.
//
// A busy worker keeps its P for 10 ms at a time, which the control plane must not wait
// for. So one P of a GOMAXPROCS that was asked for is left to it, and otherwise two are added.
var cores = sync.OnceValue(func() allowance {
	if os.Getenv("GOMAXPROCS") != "" {
		return allowance{cores: max(1, min(runtime.GOMAXPROCS(0)-1, runtime.NumCPU(), maxCores)), rationed: true}
	}
	// Go's own reading of a quota rounds up, and to no less than 2. On an error that reading stands.
	_, _ = maxprocs.Set()
	a := allowance{cores: min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxCores), rationed: runtime.GOMAXPROCS(0) < runtime.NumCPU()}
	runtime.GOMAXPROCS(a.mostWorkers() + 2)
	return a
})

type allowance struct {
	cores    int
	rationed bool
}

// mostWorkers is for cores that other work also wants. The kernel shares each among its
// threads, so a small host then needs more workers than cores. Under a quota they would gain nothing.
func (a allowance) mostWorkers() int {
	if a.rationed {
		return a.cores
	}
	return max(a.cores, min(2*a.cores, usualLanes))
}

// Sizes returns how many TUN queues and receiving sockets to open. A config tuned for
// Nebula often has a low routines, so that only lowers these sizes, which cost memory.
func Sizes(routines int) (queues, receivers int) {
	n := cores().cores
	if os.Getenv("GOMAXPROCS") == "" { // which asks for a small daemon
		n = max(n, usualLanes)
	}
	if routines > 0 {
		n = min(n, 4*routines)
	}
	return min(n*queuesPerCore, tun.MaxQueues/2), 2 * n
}
