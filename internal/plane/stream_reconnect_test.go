package plane_test

import "testing"

// reconnect ends the receiver's only tunnel unknown to the sender, as when its close is lost, and makes another.
func (tr *transfer) reconnect() {
	old := tr.ab
	tr.b.RemoveTunnel(tr.ba)
	tr.pair = tr.w.connect(tr.a, tr.b, true, 7)
	tr.openLanes()
	tr.a.RemoveTunnel(old)
}

func TestStreamIsNotDeliveredAgainAfterItsReceiverClosedTheTunnel(t *testing.T) {
	w, p := newPair(t, true)
	tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
	tr.openLanes()
	tr.send(30000, true)
	tr.send(30000, true)
	w.arrive(w.take()...)
	w.take() // the acknowledgements
	tr.expectMissing(0)
	tr.reconnect()
	tr.settle()
	w.pass(2000 * ms)
	tr.expectMissing(0)
}

func TestTransferGoesOnAfterItsReceiverClosedTheTunnel(t *testing.T) {
	_, tr := newTransfer(t)
	tr.reconnect()
	for range 100 {
		tr.send(30000, true)
		tr.settle()
	}
	if missing := tr.missing(); missing > 30000 {
		t.Errorf("%d bytes are missing, and %d wait for a repair that cannot come", missing, tr.b.Stats().StreamBytesIn)
	}
}
