package order_test

import (
	"testing"
	"time"

	"laneway/internal/order"
	"laneway/internal/packet"
)

// A flow that has moved keeps its generation for seconds, while each new flow takes a higher one.
func TestAFullGuardMutesNoSteadyFlow(t *testing.T) {
	const perSecond, steady = 70000, 100
	r := newReceiver()
	var kept [steady]uint64
	for n := range uint64(2 * order.MaxFlows) {
		r.now = r.now.Add(time.Second / perSecond)
		short := data(steady, 0, n+1, n, 0)
		if !r.Offer(&r.sender, &packet.Flow{DstPort: uint16(n), SrcPort: uint16(n >> 16), Proto: packet.UDP}, &short.run, r, r.now) {
			r.dropped++
		}
		if flow := n / 70 % steady; n%70 == 0 {
			if n+1-kept[flow] > 4*perSecond || kept[flow] == 0 {
				kept[flow] = n + 1
			}
			r.offer(data(uint16(flow), 0, kept[flow], n, 0))
		}
	}
	if flows, _ := r.Size(); r.dropped > 0 || flows != order.MaxFlows {
		t.Errorf("%d packets were dropped, with %d flows remembered", r.dropped, flows)
	}
}
