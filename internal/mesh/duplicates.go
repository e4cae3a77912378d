package mesh

import (
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// Two machines with one overlay address take its tunnel from each other in turn. One handshake cannot tell that from
// a restart or a move, but a process that has restarted never comes back, and a duplicate does.
const (
	// holderMemory covers several turns of idle hosts, which dial at each lighthouse.interval: a minute in Nebula's example.
	holderMemory = 5 * time.Minute
	maxHolders   = 64
)

// Duplicate says that several machines use one peer's overlay address.
type Duplicate struct {
	// Remotes has their underlay addresses, or their relays, the latest first. It is empty if there is no sign of a duplicate.
	Remotes []string
	// Last is when one last took the tunnel from another.
	Last mono.Time
}

// instance tells apart the processes that claim one overlay address. A Laneway states an epoch, which it draws at its start.
// A Nebula is known only by its certificate and by where it dialled from.
type instance struct {
	epoch               uint64
	fingerprint, remote string
}

// holder is an instance that had a peer's primary tunnel until another handshake replaced it.
type holder struct {
	instance instance
	remote   string
	until    mono.Time
}

// holders lists them, oldest first. No two in a row are the same instance.
type holders []holder

func holdersOf(p *hostmap.Peer) *holders { return hostmap.PeerStateOf[holders](p) }

// origin is where a peer was as a tunnel became its primary. The tunnel may since have followed a spare to another machine.
type origin struct{ path plane.Path }

func noteOrigin(t *hostmap.Tunnel) { hostmap.StateOf[origin](t).path = t.Path() }

// noteHolder records who held a primary that has been replaced, and warns if that reveals a duplicate.
func (m *Mesh) noteHolder(old *hostmap.Tunnel, now mono.Time) {
	origin, known := hostmap.StateOf[origin](old).path, holdersOf(old.Peer)
	h := holder{instance: instance{epoch: old.PeerEpoch()}, remote: hostmap.Describe(origin), until: now}
	if old.Quirks().HidesRestart && !old.Initiator() && origin.Relay == nil {
		h.instance = instance{fingerprint: old.Cert.Fingerprint, remote: h.remote}
	}
	list := known.recent(now)
	if h.instance == (instance{}) || len(list) > 0 && list[len(list)-1].instance == h.instance {
		return
	}
	warned := list.alternate()
	list = append(list[max(0, len(list)-maxHolders+1):], h)
	*known = list
	if !warned && list.alternate() {
		m.out.Log.Warn("Several machines seem to use one overlay address", "peer", old.Cert.Name, "addr", old.Peer.Addr, "remotes", list.duplicate(now).Remotes)
	}
}

func (list holders) recent(now mono.Time) holders {
	for len(list) > 0 && now.Sub(list[0].until) >= holderMemory {
		list = list[1:]
	}
	return list
}

// alternate reports whether an instance has come back. A Nebula must do so twice, as one with several links may dial from any.
func (list holders) alternate() bool {
	turns := map[instance]int{}
	for _, h := range list {
		turns[h.instance]++
		if n := turns[h.instance]; n > 2 || n > 1 && h.instance.epoch != 0 {
			return true
		}
	}
	return false
}

func (list holders) duplicate(now mono.Time) (d Duplicate) {
	list = list.recent(now)
	if !list.alternate() {
		return d
	}
	for _, h := range slices.Backward(list) {
		d.Last = max(d.Last, h.until)
		if !slices.Contains(d.Remotes, h.remote) {
			d.Remotes = append(d.Remotes, h.remote)
		}
	}
	return d
}
