package sim_test

import "testing"

func TestRelayedDataCountsOnceInTheTotals(t *testing.T) {
	s := newScene(t, 1)
	hub, a, b := s.AddHost("hub"), s.AddHost("a"), s.AddHost("b")
	shelterBehind(hub, a, b)
	s.startAll()
	flow := s.AddFlow(a, b, 10*ms, 1000)
	s.run(10 * second)
	least, most := uint64(flow.Sent)*9/10, uint64(flow.Sent)*11/10
	if tx, rx := a.PlaneStats().TxPackets, b.PlaneStats().RxPackets; min(tx, rx) < least || max(tx, rx) > most {
		t.Errorf("%d packets count as %d sent and %d received", flow.Sent, tx, rx)
	}
	// A relay counts every frame that it passes on, the pair's reports too.
	if got := hub.PlaneStats().Traffic; min(got.TxPackets, got.RxPackets) < least {
		t.Errorf("%d packets count as %+v at the relay", flow.Sent, got)
	}
}
