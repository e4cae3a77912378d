package dial

import (
	"maps"
	"net/netip"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// departedCheck is how often the peers that nothing is being sent to are forgotten.
const departedCheck = 10 * time.Second

// departed remembers whose the last tunnels to end were, by local index. A peer that has missed the end goes on using the index.
// That shows where it is, which a host with no lighthouse cannot learn in any other way.
type departed struct {
	byIndex map[wire.Index]netip.Addr
	check   *timer.Timer
}

// Departed takes the last tunnel of a peer as it ends. As many are kept as can be dialled at once.
func (d *Dialer) Departed(t *hostmap.Tunnel, now mono.Time) {
	if d.departed.byIndex == nil {
		d.departed.byIndex = map[wire.Index]netip.Addr{}
		d.departed.check.Set(now.Add(departedCheck))
	}
	if len(d.departed.byIndex) < MaxDials {
		d.departed.byIndex[t.LocalIndex()] = t.Peer.Addr
	}
}

func (d *Dialer) forgetUnwanted(now mono.Time) {
	maps.DeleteFunc(d.departed.byIndex, func(_ wire.Index, peer netip.Addr) bool { return d.byAddr[peer] == nil })
	if len(d.departed.byIndex) == 0 {
		d.departed.byIndex = nil
	} else {
		d.departed.check.Set(now.Add(departedCheck))
	}
}
