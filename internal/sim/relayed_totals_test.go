package sim_test

import (
	"fmt"
	"testing"

	"laneway/internal/knownbug"
)

func TestRelayedDataCountsOnceInTheTotals(t *testing.T) {
	s := newScene(t, 1)
	hub, a, b := s.AddHost("hub"), s.AddHost("a"), s.AddHost("b")
	shelterBehind(hub, a, b)
	s.startAll()
	flow := s.AddFlow(a, b, 10*ms, 1000)
	s.run(10 * second)
	var symptom error
	if got := a.PlaneStats().TxPackets; got > uint64(flow.Sent)*11/10 {
		symptom = fmt.Errorf("%d packets count as %d", flow.Sent, got)
	}
	knownbug.Always(t, "relayed-data-counted-twice", symptom)
}
