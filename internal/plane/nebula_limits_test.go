package plane_test

import (
	"fmt"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/wire"
)

func TestNebulaThatGoesBackForOneBurstLosesNothing(t *testing.T) {
	w, flow, _, onBrief := thereAndBack(t)
	w.arrive(onBrief...)
	flow.five()
	w.pass(2000 * ms)
	var symptom error
	if lost := int(flow.sent) - flow.received(); lost > 0 {
		symptom = fmt.Errorf("%d packets were taken for stragglers", lost)
	}
	knownbug.Always(t, "closed-tunnel-takes-the-top-rank", symptom)
}

func TestSealedCloseAddsLittleToNebulasCountOfLostPackets(t *testing.T) {
	_, p := newPair(t, false)
	sealed := p.ab.Nebula().SealClose()
	var symptom error
	if counter := must(wire.ParseHeader(sealed[:])).Counter; counter > 1<<20 {
		symptom = fmt.Errorf("a new tunnel's close has the counter %d", counter)
	}
	knownbug.Always(t, "sealed-close-counts-as-loss", symptom)
}
