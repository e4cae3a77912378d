package pump

import (
	"runtime"
	"sync"
)

// blockedThreads is how many threads may be in system calls at once without a P: the poller, and those
// that wait for signals, a child process, netlink, the log's reader and a disk.
const blockedThreads = 6

// ReserveThreads makes now the threads that the process will need. Go's runtime makes them on demand, and ends the
// process if the kernel refuses one, as it does while any job has used up the machine's. It keeps idle ones for good.
func ReserveThreads() {
	cores() // which sets GOMAXPROCS
	// A forwarder keeps its thread while it waits for a P.
	n := runtime.GOMAXPROCS(0) + blockedThreads + forwarderCount()
	var locked, done sync.WaitGroup
	locked.Add(n)
	for range n {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	done.Wait()
}
