package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// A relayed tunnel chooses no paths. Its lane n takes channel n of its relay entry, and each hop places every channel
// as a flow of its own. So the drivers of the two hops spread its lanes, and fail them over. See journal/relay-lanes.md.

// hop returns the driver of the tunnel that carries a relayed one's frames, or nil.
func (en *env) hop() *driver {
	if !en.relayed() {
		return nil
	}
	return en.host.drivers[plane.HopOf(en.paths.Primary)]
}

// singleChannel reports whether the tunnel is relayed by a host, or to one, that would put all its lanes on one path.
func (k *driver) singleChannel() bool {
	return k.relayed() && (!k.tunnel.LaneFrames() || !plane.HopOf(k.paths.Primary).LaneFrames())
}

// takeChannels puts each lane of a tunnel that is relayed, or on TCP, on its channel.
func (k *driver) takeChannels(now mono.Time) {
	if !k.fixed() {
		return
	}
	route := k.paths.Primary
	for _, l := range k.lanes {
		switch route.Channel = uint8(l.number); {
		case l.path == nil:
			p := k.paths.Get(route, &k.base().RTT)
			p.Reset()
			k.migrate(l, p, "", 0, now)
		case l.path.Route != route:
			k.migrate(l, k.paths.Get(route, &l.path.RTT), reasonRoamed, l.drain(), now)
		}
	}
}

// watchRelay follows the failover's step. The first round of a search is left to the hops, which may have a dead path to leave.
func (k *driver) watchRelay(now mono.Time) {
	if search := k.manager.Failover(); k.relayed() && search.Rounds > 1 && search.Last == now && k.manager.SilentSince(search.Began) {
		k.raise(Event{Kind: EventRelaySilent}, now)
	}
}

// agreeFrames tells the plane which form of frame the peer takes. That outlives tunnels, so only a primary that has heard its peer's Hello has a say.
func (k *driver) agreeFrames() {
	if peer := &k.greeting.peer; k.tunnel.Primary() && peer.Serial != 0 {
		k.tunnel.SetLaneFrames(peer.Frames)
	}
}

// fitHop keeps a relayed tunnel within what a Nebula relay reads, or else within what its hop is known to carry in whole
// frames. Longer ones would cross in pieces or fragments, so the tunnel's own probes cannot tell.
func (ms *mtuSearch) fitHop() {
	room := 0
	if hop := ms.hop(); hop != nil {
		room = hop.mtu.size() - hop.tunnel.FrameOverhead()
	} else if ms.relayed() {
		room = plane.NebulaRelayedMTU
	}
	if room != ms.mtu.room {
		ms.mtu.room = room
		ms.fitDevice()
	}
}

// fitFrames has a hop look for a path MTU above its device's, once a frame has filled that. What is in force stays so until the search ends.
func (ms *mtuSearch) fitFrames(now mono.Time) {
	m, longest := &ms.mtu, ms.tunnel.LongestFrame()
	wanted := max(longest, m.device+ms.tunnel.FrameOverhead())
	if longest < m.device || wanted <= max(m.device, m.Frames) || ms.relayed() || m.on != nil {
		return
	}
	m.Limit, m.Searched, m.Frames = m.size(), now.Add(-raiseInterval), wanted
	ms.fitDevice()
	ms.searchMTU(ms.base(), now)
}
