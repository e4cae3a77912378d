package mesh

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// Nebula may go back to a replaced tunnel before our close arrives, and its data would pass for stragglers.
// So once it has taken up the new tunnel, the old one is tested. Data that it seals there after the reply is no straggler.

// fenceTest is such a test. The zero value awaits no reply.
type fenceTest struct {
	label wire.Label
	next  *tunnel
}

// fenceSpares takes a tunnel on which the peer has just been heard for the first time.
func (n *nebulaPaths) fenceSpares(t *tunnel, now mono.Time) {
	if t.nebula.monitor == nil || t.peer.drain.tunnel != nil { // a drain holds all that is sent
		return
	}
	for _, spare := range t.peer.tunnels {
		if spare == t || spare.stage != live || spare.nebula.test == nil || spare.nebula.fence.label != 0 || !spare.Ranked() || !spare.flowing(path.MaxQueue, now) {
			continue
		}
		// It takes the next drain's label, which no earlier test's reply can have.
		spare.nebula.fence = fenceTest{t.peer.drain.nextLabel(), t}
		n.out.count.Tx.TestRequest++
		spare.Send(wire.TypeTest, wire.SubtypeTestRequest, spare.nebula.fence.label.Body(), now)
	}
}

// fenceReplied takes a test reply, which may answer t's fenceTest.
func (t *tunnel) fenceReplied(label wire.Label, counter uint64) {
	if f := &t.nebula.fence; f.next != nil && label == f.label {
		t.Fence(counter, f.next.Tunnel)
		f.next = nil
	}
}
