package lanes

import (
	"cmp"
	"maps"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// isHub reports whether the host has enough tunnels for a crowd.
func (h *host) isHub() bool { return len(h.drivers) >= crowdTunnels }

// tail returns that of the next Hello. A peer that has been told of a hub is never told otherwise, so the count may waver.
func (k *driver) tail() wire.Tail {
	if !k.host.isHub() || !k.host.Streams {
		return k.greeting.own.Tail
	}
	return wire.Tail{}.WithNumber(wire.TagHub, 1)
}

// tellOfHub wakes the tunnels that came before there were so many, in an order that a seed repeats.
func (m *Manager) tellOfHub(now mono.Time) {
	for _, k := range slices.SortedFunc(maps.Values(m.links), func(a, b *driver) int { return cmp.Compare(a.tunnel.LocalIndex(), b.tunnel.LocalIndex()) }) {
		k.wake(now)
	}
}

// directStreams tells the plane how to use streams. They outlive tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) directStreams(now mono.Time) {
	if peer := &k.greeting.peer; k.tunnel.Primary() && peer.Serial != 0 {
		if k.hasCrowd(now) {
			k.demand.stayCrowded(now)
		}
		k.tunnel.SetStreams(k.host.Streams && peer.Streams)
		k.tunnel.Placer().SetKeepsStreams(k.host.Stripe || k.host.EarlyAck)
		k.tunnel.Placer().SetAtHub(k.host.isHub())
		k.tunnel.Placer().SetToHub(peer.Tail.Number(wire.TagHub) != 0)
		k.tunnel.SetCrowded(now < k.demand.crowdedUntil)
		if now < k.demand.crowdedUntil || k.delay.overloaded() {
			k.tunnel.Placer().ExpectCrowd(now)
		}
	}
}

// stayCrowded outlasts a lull, as each change costs a leg what it has measured. One that began as a crowd was ending has measured little.
func (d *demand) stayCrowded(now mono.Time) {
	if now.Sub(d.crowdedUntil) > slowInterval {
		d.crowdedSince = now
	}
	d.crowdedUntil = now.Add(min(max(now.Sub(d.crowdedSince)/2, path.ReportInterval), slowInterval))
}

// hasCrowd reports whether either host has transfers with many peers.
func (k *driver) hasCrowd(now mono.Time) bool {
	return k.tunnel.Rationed(now) || k.share.crowded() || k.share.sendsToCrowd() || k.delay.peerCrowded()
}
