package mesh

import (
	"net/netip"

	"laneway/internal/wire"
)

// departed remembers whose the last tunnels to end were, by local index. A peer that has missed the end goes on using the index.
// That shows where it is, which a host with no lighthouse cannot learn in any other way.
type departed struct {
	byIndex map[wire.Index]netip.Addr
	order   []wire.Index
}

// add keeps as many as can be dialled at once.
func (d *departed) add(index wire.Index, peer netip.Addr) {
	if d.byIndex == nil {
		d.byIndex = map[wire.Index]netip.Addr{}
	}
	if len(d.order) == maxDials {
		delete(d.byIndex, d.order[0])
		d.order = d.order[1:]
	}
	d.byIndex[index], d.order = peer, append(d.order, index)
}
