package handover

import (
	"runtime"
	"slices"
	"sync"
)

// minPart is the fewest flows that are worth a thread.
const minPart = 2048

// InParts has several threads install a long list of flows, each of which costs some cache misses. It returns when all have finished.
func InParts[T any](flows []T, install func(part []T)) {
	if len(flows) <= minPart {
		install(flows)
		return
	}
	var threads sync.WaitGroup
	for part := range slices.Chunk(flows, max(minPart, 1+len(flows)/runtime.GOMAXPROCS(0))) {
		threads.Go(func() { install(part) })
	}
	threads.Wait()
}
