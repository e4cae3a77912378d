package lanes

import "time"

const (
	// Of manyPeers that are busy, each loss slows too few to matter. Their short packets cost streams the most.
	manyPeers = 128
	// Below a round trip of longPath, TCP recovers so soon that the same holds for manyNearPeers.
	longPath      = 3 * time.Millisecond
	manyNearPeers = 20
)

// directStreams tells the plane whether to use streams. They outlive tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) directStreams() {
	if peer := &k.greeting.peer; k.tunnel.Primary() && peer.Serial != 0 {
		k.tunnel.SetStreams(k.host.Streams && peer.Streams && !k.inCrowd())
	}
}

func (k *driver) inCrowd() bool {
	peers := k.share.equals()
	return peers >= manyPeers || peers >= manyNearPeers && k.base().RTT.Min < longPath && !k.host.Stripe
}
