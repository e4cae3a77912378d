package lanes

import "laneway/internal/mono"

// directStreams tells the plane how to use streams. They outlive tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) directStreams(now mono.Time) {
	if peer := &k.greeting.peer; k.tunnel.Primary() && peer.Serial != 0 {
		if k.hasCrowd(now) {
			k.demand.crowdedUntil = now.Add(slowInterval) // as each change costs a leg what it has measured
		}
		k.tunnel.SetStreams(k.host.Streams && peer.Streams)
		k.tunnel.Placer().SetKeepsStreams(k.host.Stripe || k.host.EarlyAck)
		k.tunnel.SetCrowded(now < k.demand.crowdedUntil)
		if now < k.demand.crowdedUntil || k.delay.overloaded() {
			k.tunnel.Placer().ExpectCrowd(now)
		}
	}
}

// hasCrowd reports whether either host has transfers with many peers.
func (k *driver) hasCrowd(now mono.Time) bool {
	return k.tunnel.Rationed(now) || k.share.crowded() || k.share.sendsToCrowd() || k.delay.peerCrowded()
}
