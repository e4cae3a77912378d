package mesh

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// settleTime is how long a tunnel must have had no data, before packets for a lost one are taken to be in its place.
const settleTime = 300 * time.Millisecond

// reversion says that a peer has been taken to have gone back to a lost tunnel. Anyone can send the signs of that, so it happens once.
type reversion struct{ reported bool }

// reverted takes the source of a packet for a tunnel that our restart has lost, and returns the primaries that their Nebulas seem to have left for it.
func (n *nebulaPaths) reverted(from plane.Path, now mono.Time) (left []*tunnel) {
	for _, t := range n.Table.byUnderlay[from.Addr] {
		r := PeerStateOf[reversion](t.peer)
		quiet := now.Sub(max(t.created, t.Activity().DataHeard)) >= settleTime
		if t.Quirks().RevertsToOldTunnel && !r.reported && t.Path().Port != from.Port && quiet {
			r.reported, left = true, append(left, t)
		}
	}
	return left
}
