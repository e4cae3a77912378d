package nebula

import (
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// settleTime is how long a tunnel must have had no data, before packets for a lost one are taken to be in its place.
const settleTime = 300 * time.Millisecond

// reversion says that a peer has been taken to have gone back to a lost tunnel. Anyone can send the signs of that, so it happens once.
type reversion struct{ reported bool }

// Reverted takes the source of a packet for a tunnel that our restart has lost, and returns the primaries that their Nebulas seem to have left for it.
func (n *Paths) Reverted(from plane.Path, now mono.Time) (left []*hostmap.Tunnel) {
	for _, t := range n.Table.PrimariesAt(from.Addr) {
		r := hostmap.PeerStateOf[reversion](t.Peer)
		quiet := now.Sub(max(t.Created, t.Activity().DataHeard)) >= settleTime
		if t.Quirks().RevertsToOldTunnel && !r.reported && t.Path().Port != from.Port && quiet {
			r.reported, left = true, append(left, t)
		}
	}
	return left
}

// testReturn takes an EventReturned. The stragglers may include replies to a fence's tests, so this one has another label.
func (n *Paths) testReturn(t *hostmap.Tunnel, now mono.Time) {
	s := pathStateOf(t)
	if s.returnLabel = n.SpareLabel(t.Peer); !t.Primary() {
		s.returnLabel = otherLabel(s.fenceLabel)
	}
	n.test(t, t.Guide().Path(), s.returnLabel, now)
}

func returnReplied(t *hostmap.Tunnel, label wire.Label, counter uint64) {
	if s := pathStateOf(t); label != 0 && label == s.returnLabel {
		s.returnLabel = 0
		t.Nebula().ProveReturn(counter)
	}
}
