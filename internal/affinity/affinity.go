// Package affinity keeps a goroutine on one CPU for a while.
//
// An operator may move the process to other CPUs at any moment, so no thread's mask is saved and put back.
// The main thread's is never changed here, and always says which CPUs the process may use.
package affinity

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// On runs do on a CPU, if the process's cpuset has it.
func On(cpu int, do func()) {
	run(func(unix.CPUSet) (one unix.CPUSet) { one.Set(cpu); return one }, do)
}

// OnNth runs do on the nth of the process's CPUs, counting round. Where a sandbox forbids that, do runs anywhere.
func OnNth(n int, do func()) {
	run(func(allowed unix.CPUSet) (one unix.CPUSet) {
		for cpu, skip := 0, n%allowed.Count(); skip >= 0; cpu++ {
			if allowed.IsSet(cpu) {
				if skip--; skip < 0 {
					one.Set(cpu)
				}
			}
		}
		return one
	}, do)
}

func run(choose func(allowed unix.CPUSet) unix.CPUSet, do func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if unix.Gettid() == unix.Getpid() { // while this goroutine holds the main thread, no other can get it
		done := make(chan struct{})
		go func() { defer close(done); run(choose, do) }()
		<-done
		return
	}
	follow(choose)
	defer follow(func(allowed unix.CPUSet) unix.CPUSet { return allowed })
	do()
}

// follow sets the thread's mask by the main thread's. 'taskset -a' changes that one first, so a change that the second look misses has yet to reach this thread.
func follow(choose func(allowed unix.CPUSet) unix.CPUSet) {
	var allowed, applied unix.CPUSet
	for unix.SchedGetaffinity(unix.Getpid(), &allowed) == nil && allowed != applied {
		chosen := choose(allowed)
		_ = unix.SchedSetaffinity(0, &chosen)
		applied = allowed
	}
}
