package plane_test

import (
	"slices"
	"testing"

	"laneway/internal/place"
)

// leastWait is how long a flow waits for a stream that it has given up, at a receiver that keeps up.
const leastWait = 2 * ms

// stripe spreads the transfer over both its lanes.
func (tr *transfer) stripe() {
	tr.ab.Lanes().Placer().SetLanes([]place.Lane{{}, {Usable: true, Striped: true}, {Usable: true, Striped: true}})
}

func (tr *transfer) stopStreams() {
	tr.ab.SetStreams(false)
	tr.w.now = tr.w.now.Add(10 * ms) // for the flow's next review
}

func TestAFlowWaitsForAllLanesOfTheStreamThatItLeaves(t *testing.T) {
	for name, end := range map[string]func(*transfer){"upgrade": (*transfer).upgradeSender, "switched off": (*transfer).stopStreams} {
		for _, slow := range []int{1, 2} {
			t.Run(name, func(t *testing.T) {
				w, tr := newTransfer(t)
				tr.stripe()
				for range 8 {
					tr.send(30000, true)
				}
				end(tr)
				w.readdress()
				tr.send(1000, false)
				delayed := w.take(slow)
				w.arrive(w.take()...)
				w.now = w.now.Add(40 * ms)
				tr.b.Expire(w.now)
				w.arrive(delayed...)
				tr.expectMissing(0) // with no wait for a timer
				tr.b.expectDrops(drops{})
			})
		}
	}
}

func TestAStreamThatEndsByChoiceIsStillRepaired(t *testing.T) {
	w, tr := newTransfer(t)
	for range 5 {
		tr.send(60000, true)
	}
	tr.stopStreams()
	tr.send(1000, false)
	sent := w.take()
	w.arrive(slices.Concat(sent[1:len(sent)-10], sent[len(sent)-9:])...) // one was in flight, and one in the queue
	tr.settle()
	tr.expectMissing(0)
	tr.b.expectDrops(drops{})
}

func TestAFlowWaitsForAnAbandonedStreamThatIsInTheReceiversSocket(t *testing.T) {
	w, tr := newTransfer(t)
	tr.send(5000, true)
	unread := w.take()
	w.now = w.now.Add(1400 * ms)
	tr.use(2)
	tr.send(30000, true)
	w.flow()
	w.arrive(unread...)
	w.pass(leastWait)
	tr.expectMissing(0)
	tr.b.expectDrops(drops{})
}
