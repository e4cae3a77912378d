package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Left alone they lose 7% or more, retries too, and some connection now and then waits out four timeouts.
func TestNebulasTransfersAreKeptFromOverflowingTheirQueue(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{Path: lab.Path{Rate: 20 * lab.Mbit, Queue: 20 * time.Millisecond}}, ours, binaries.Latest)
	a.reach(b, patience)
	defer startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{Streams: 16, Congestion: "cubic", Grace: time.Minute}, traffic.UDPOptions{}).finish()
	totals := func() (dropped uint32, came uint64) {
		forward, reverse, err := l.QueueDrops()
		check(t, err)
		for _, n := range slices.Concat(forward, reverse) {
			dropped += n
		}
		return dropped, a.peer(b).RxPackets
	}
	eventually(t, 4*patience, func() error {
		droppedBefore, cameBefore := totals()
		time.Sleep(time.Second)
		dropped, came := totals()
		if dropped, came = dropped-droppedBefore, came-cameBefore; came < 500 || uint64(dropped) > came/50 {
			return fmt.Errorf("in a second %d datagrams came, and the queue dropped %d", came, dropped)
		}
		return nil
	})
}
