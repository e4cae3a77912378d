package e2e

import (
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// The flow alone fits in a default socket, but our search for another path fills that.
func TestUntunedNebulaLosesNothingInAPause(t *testing.T) {
	t.Parallel()
	_, a, nebula := newPair(t, lab.Options{}, ours, binaries.Latest)
	a.reach(nebula, patience)
	running := startLoad(t, a.v4(), nebula.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 25, Sizes: []int{200}})
	time.Sleep(2500 * time.Millisecond)
	check(t, nebula.Pause())
	time.Sleep(6 * time.Second)
	check(t, nebula.Resume())
	time.Sleep(time.Second)
	knownbug.Sometimes(t, "search-fills-a-paused-nebulas-socket", lossOf(running))
	running.onceInOrder()
}
