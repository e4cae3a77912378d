package mesh

import (
	"maps"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// departedCheck is how often the peers that nothing is being sent to are forgotten.
const departedCheck = 30 * time.Second

// departed remembers whose the last tunnels to end were, by local index. A peer that has missed the end goes on using the index.
// That shows where it is, which a host with no lighthouse cannot learn in any other way.
type departed struct {
	dialer  *dialer
	byIndex map[wire.Index]netip.Addr
	check   *timer.Timer
}

// add keeps as many as can be dialled at once.
func (d *departed) add(index wire.Index, peer netip.Addr, now mono.Time) {
	if d.byIndex == nil {
		d.byIndex = map[wire.Index]netip.Addr{}
		d.check = d.dialer.timers.New(d.forgetUnwanted)
		d.check.Set(now.Add(departedCheck))
	}
	if len(d.byIndex) < maxDials {
		d.byIndex[index] = peer
	}
}

func (d *departed) forgetUnwanted(now mono.Time) {
	maps.DeleteFunc(d.byIndex, func(_ wire.Index, peer netip.Addr) bool {
		return d.dialer.byAddr[peer] == nil && !d.dialer.failures.has(peer)
	})
	if len(d.byIndex) == 0 {
		d.byIndex = nil
	} else {
		d.check.Set(now.Add(departedCheck))
	}
}
