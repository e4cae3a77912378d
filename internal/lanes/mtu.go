package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// pathMTU finds how long a packet the paths carry by probing (RFC 8899), as ICMP and fragments may both be dropped.
type pathMTU struct {
	// full is the longest packet that the device may yield for the peer. limit is the longest that passes, or 0 for any.
	full, limit int
	// room, unless 0, is the longest packet whose frame the hop to our relay carries whole. It bounds full.
	room int
	// unconfirmed says that only one search has found the limit, which plain loss may have misled.
	unconfirmed bool
	// passed is when something of the size in force last got through, on any path.
	passed mono.Time

	// searched is when the last search began. While one is under way, on is the path that it probes, with sizes
	// step apart up to high, until due. widest is the longest that has been answered.
	searched, due      mono.Time
	on                 *path.Path
	step, high, widest int
	// relayed is the longest packet that the peer has reported during the search, if that is of a relayed path.
	// Probes travel there just as data does, so one that is no longer was not lost for its length.
	relayed int
}

// size returns the size at which a path must be validated.
func (m *pathMTU) size() int {
	if m.limit != 0 {
		return min(m.limit, m.full)
	}
	return m.full
}

// begin returns the sizes of a search's first round.
func (m *pathMTU) begin(on *path.Path, now mono.Time) []int {
	m.on, m.searched, m.widest, m.relayed = on, now, 0, 0
	if on.Route.Relay != nil { // whose frames take some of the room
		return m.round(minMTU-wire.Overhead, m.full)
	}
	return m.round(minMTU, m.full)
}

func (m *pathMTU) round(low, high int) (sizes []int) {
	m.step, m.high = max(1, (high-low+mtuSteps-1)/mtuSteps), high
	for size := low; size < high+m.step; size += m.step {
		sizes = append(sizes, min(size, high))
	}
	return sizes
}

func (m *pathMTU) answered(probe *path.Probe) {
	if probe.Long {
		m.passed = max(m.passed, probe.Sent)
	}
	if probe.Path == m.on && probe.Sent >= m.searched {
		m.widest = max(m.widest, probe.Size)
	}
}

func (m *pathMTU) delivered(on *path.Path, longest int) {
	if on == m.on && on.Route.Relay != nil {
		m.relayed = max(m.relayed, longest)
	}
}

// next ends a round. It returns the sizes of another, or else ends the search and sets the limit.
// That is not lowered while some other path still carries the present size, unless this one is cheaper.
// In a hurry it makes do with one round, and another search soon follows.
func (m *pathMTU) next(cheaper, hurry bool) []int {
	before := m.limit
	switch {
	case m.widest >= m.full:
		m.limit = 0
	case m.widest == 0 || m.widest < m.size() && m.passed >= m.searched && !cheaper:
	case hurry:
		m.on.Validate(m.searched)
		m.limit, m.searched = m.widest, m.searched.Add(2*slowInterval-raiseInterval)
	case m.widest >= m.high: // the last round's probe of that size was lost by chance
		return m.round(m.widest, m.full)
	case m.step > 1:
		return m.round(m.widest, min(m.widest+m.step, m.full))
	case m.widest >= m.relayed:
		m.limit = m.widest
	}
	m.on, m.unconfirmed = nil, m.limit != 0 && m.limit != before
	return nil
}

// fitDevice takes up the MTU of the peer's routes. Longer packets can still come, by a route that was added by hand, and
// are sliced too: nothing longer is sent than is probed.
func (k *driver) fitDevice() {
	if k.mtu.full = k.host.MTU(k.tunnel); k.mtu.room != 0 {
		k.mtu.full = min(k.mtu.full, k.mtu.room)
	}
	k.tunnel.SetMTU(k.mtu.size())
}

func (k *driver) inheritMTU(old *driver) {
	k.mtu.limit, k.mtu.searched, k.mtu.unconfirmed = old.mtu.limit, old.mtu.searched, old.mtu.unconfirmed
	k.fitDevice()
}

// fitHop keeps a relayed tunnel within what a Nebula relay reads, and within a hop that has found no path for longer
// frames. The kernel fragments those, so our own probes would pass.
func (k *driver) fitHop() {
	room := 0
	if k.relayed() {
		switch hop := k.host.drivers[plane.HopOf(k.paths.primary)]; {
		case hop == nil:
			room = plane.NebulaRelayedMTU
		case hop.frameWidth.unfit > hop.mtu.size():
			room = hop.mtu.size() - wire.Overhead
		}
	}
	if room != k.mtu.room {
		k.mtu.room = room
		k.fitDevice()
	}
}

// narrow returns the width of a path that is narrower than the peer's routes, or else 0.
func (m *pathMTU) narrow() int {
	if m.limit < m.full {
		return m.limit
	}
	return 0
}

// searchMTU begins a search on a path, unless one has only just begun.
func (k *driver) searchMTU(p *path.Path, now mono.Time) {
	if k.mtu.on == nil && now.Sub(k.mtu.searched) > slowInterval/4 {
		if sizes := k.mtu.begin(p, now); k.host.Budget.Spend(path.Failover, len(sizes), sizes[len(sizes)/2], now) {
			k.probeSizes(sizes, now)
		} else { // half a round would give a wrong answer
			k.mtu.on = nil
		}
	}
}

// sizeMTU runs the search.
func (k *driver) sizeMTU(now mono.Time) {
	m := &k.mtu
	if m.limit != 0 && (k.busy || m.unconfirmed) && now.Sub(m.searched) >= raiseInterval {
		k.searchMTU(k.base(), now)
	}
	if before := m.limit; m.on != nil && now >= m.due {
		fault, _ := k.base().Fault()
		dead := k.base().State(now) == path.Failed && fault == path.Silent // so a failover waits for the width
		if k.probeSizes(m.next(k.paths.costOf(m.on.Route) < k.paths.costOf(k.base().Route), dead), now); m.limit != before {
			k.tunnel.SetMTU(m.size())
			k.host.Log.Info("path width changed", "peer", k.name, "mtu", m.size())
			for _, l := range k.lanes {
				if l.path != nil && l.path.Answered >= k.manager.ProbedSince(l.path) { // a silent path is no better for shorter packets
					l.path.Reset()
				}
			}
			if !dead {
				k.forgetPaths()
			}
		}
	}
}

func (m *pathMTU) deadline() mono.Time {
	switch {
	case m.on != nil:
		return m.due
	case m.unconfirmed:
		return m.searched.Add(raiseInterval)
	}
	return mono.Never
}

// probeSizes sends a round. The budget is asked for a search's first only: the answers to that pay for the next,
// which other peers' first rounds would otherwise crowd out for ever.
func (k *driver) probeSizes(sizes []int, now mono.Time) {
	if len(sizes) == 0 {
		return
	}
	for _, size := range sizes {
		k.probe(k.mtu.on, wire.Probe{}, size, now)
	}
	k.mtu.due = now.Add(k.mtu.on.RTT.PTO())
}
