package relay

import (
	"time"

	"laneway/internal/mesh/hostmap"
)

// Two Nebulas whose calls cross each send on the tunnel that they began, and drop the other once they are idle.
// So their relay lets one call be answered before it passes on the other. Both ends then take up the two tunnels in one order.

// answerTime is how long the first call is given.
const answerTime = time.Second

// yieldTime returns how long a call that comes by one relay tunnel gives way to one that has come by another.
func yieldTime(from, to *hostmap.Tunnel) time.Duration {
	switch {
	case !from.Quirks().SplitsOnCrossedCalls || !to.Quirks().SplitsOnCrossedCalls:
		return 0
	case from.Quirks().PrefersOwnCall && to.Peer.Addr.Less(from.Peer.Addr): // so the answer may never come
		return min(answerTime, from.RoundTrip()+hostmap.QuickGap)
	}
	return answerTime
}
