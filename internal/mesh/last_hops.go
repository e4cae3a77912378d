package mesh

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// The last maxLastHops are remembered for lastHopLife, which outlasts a daemon's restart.
const (
	maxLastHops = 256
	lastHopLife = 30 * time.Second
)

// lastHops has the paths of peers whose last tunnel ended while a failover held it to a next hop.
type lastHops []lastHop

type lastHop struct {
	peer  netip.Addr
	path  plane.Path
	ended mono.Time
}

func (l *lastHops) add(peer netip.Addr, path plane.Path, now mono.Time) {
	*l = append((*l)[max(0, len(*l)-maxLastHops+1):], lastHop{peer, path, now})
}

// find returns the zero Path if it has none.
func (l *lastHops) find(peer netip.Addr, now mono.Time) plane.Path {
	for _, h := range slices.Backward(*l) {
		if h.peer == peer && now.Sub(h.ended) < lastHopLife {
			return h.path
		}
	}
	return plane.Path{}
}
