package order_test

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestLongBacklogIsLeftToTheNewLegOrTheTimer(t *testing.T) {
	const backlog = 1000
	r := newReceiver()
	for flow := range uint16(2) {
		for n := range uint32(backlog) {
			r.offer(data(flow, n, 2, uint64(n), wait))
		}
	}
	r.pass(wait / 2)
	for flow := range uint16(2) {
		marker := data(flow, 0, 1, 0, 0)
		marker.run.Opens = 2
		r.offer(marker)
		r.expect(t, flow)
	}
	r.offer(data(0, backlog, 2, backlog, wait))
	if got := r.got[0]; len(got) != backlog+1 || !rising(got) {
		t.Errorf("the new leg delivered %d", len(got))
	}
	r.pass(wait / 16)
	if got := r.got[1]; len(got) != backlog || !rising(got) {
		t.Errorf("the timer delivered %d", len(got))
	}
}

func TestWaitRunsFromTheOldLegsLastPacket(t *testing.T) {
	r := newReceiver()
	r.offer(data(0, 3, 2, 0, wait))
	for n := range uint32(3) {
		r.pass(wait - 1)
		r.offer(data(0, n, 1, uint64(n), 0))
	}
	r.expect(t, 0, 0, 1, 2)
	r.pass(wait)
	r.expect(t, 0, 0, 1, 2, 3)
}

func TestWaitOutlastsTheHostsOwnBacklog(t *testing.T) {
	for _, wait := range []time.Duration{2 * ms, wait} {
		r := newReceiver()
		r.offer(data(0, 1, 2, 0, wait))
		arrived := r.now.Add(wait - 1)
		r.unread = func(mono.Time) mono.Time { return arrived }
		r.pass(4 * time.Second)
		r.offer(data(0, 0, 1, 0, 0))
		r.unread = nil
		r.pass(wait)
		r.expect(t, 0, 0, 1)
	}
}

func TestWaitEndsOnceAllThatCameInTimeIsRead(t *testing.T) {
	const lag = time.Second
	r := newReceiver()
	r.unread = func(now mono.Time) mono.Time { return now.Add(-lag) }
	r.offer(data(0, 0, 1, 0, wait))
	r.pass(wait + lag - ms)
	r.expect(t, 0)
	r.pass(2 * ms)
	r.expect(t, 0, 0)

	// A backlog that is over lengthens no wait.
	r.unread = func(now mono.Time) mono.Time { return now }
	r.offer(data(0, 1, 2, 0, wait))
	r.pass(wait)
	r.expect(t, 0, 0, 1)
}

func TestSocketThatIsNeverReadHoldsNoFlowForEver(t *testing.T) {
	r := newReceiver()
	r.unread = func(mono.Time) mono.Time { return mono.Start }
	r.offer(data(0, 0, 1, 0, wait))
	r.pass(6 * time.Second)
	r.expect(t, 0, 0)
}
