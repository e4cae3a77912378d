package pump

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

const (
	// stall is longer than any step of a worker that keeps its core.
	stall = 2 * time.Millisecond
	// The cores are crowded while stalls take over a quarter of the time: each adds stallWeight
	// times its length to a debt that runs down with the clock, and that counts from crowdedDebt.
	stallWeight          = 4
	crowdedDebt, maxDebt = 50 * time.Millisecond, time.Second
	// maxSpin is about the longest that one step of a batch takes.
	maxSpin = 200 * time.Microsecond
)

// cpuBudget is the CPU that the workers may use. Stalls show what the allowance cannot:
// other work on the cores, and a quota that was set later or on a parent cgroup.
type cpuBudget struct {
	allowance
	paidAt atomic.Int64 // a mono.Time
}

// note takes the length of a step that has just ended.
func (r *cpuBudget) note(took time.Duration, now mono.Time) {
	if took > stall {
		paidAt := max(mono.Time(r.paidAt.Load()), now).Add(stallWeight * took)
		r.paidAt.Store(int64(min(paidAt, now.Add(maxDebt))))
	}
}

func (r *cpuBudget) crowded(now mono.Time) bool {
	return now.Add(crowdedDebt) < mono.Time(r.paidAt.Load())
}

func (r *cpuBudget) spare(now mono.Time) bool { return !r.rationed && !r.crowded(now) }

// workers returns how many may be busy at once.
func (r *cpuBudget) workers(now mono.Time) int {
	if r.crowded(now) {
		return r.mostWorkers()
	}
	return r.cores
}

// spin is one step of a busy wait, and reports whether to go on. No worker
// spins in any other way. Each step gives the core to any thread that wants it.
func (r *cpuBudget) spin(since mono.Time) bool {
	before := mono.Now()
	if !r.spare(before) || before.Sub(since) > maxSpin {
		return false
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	now := mono.Now()
	r.note(now.Sub(before), now)
	return true
}
