package lanes

import (
	"math"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// pathMTU finds how long a packet the paths carry by probing (RFC 8899), as ICMP and fragments may both be dropped.
type pathMTU struct {
	// MTU is that of the base's link, in the peer's record. It holds for all the lanes.
	*path.MTU
	// device is the longest packet that the device may yield for the peer. room, unless 0, is the longest
	// whose frame the hop to our relay carries whole. link is the longest that fits every link of ours that a lane is on.
	// full is the least of these, but Frames stands for device if it is longer.
	device, room, link, full int
	// passed is when something of the size in force last got through, on any path.
	passed mono.Time
	// unmeasured is when the tunnel left its relay for a way whose width is not yet known, or 0.
	unmeasured mono.Time

	// While a search is under way, on is the path that it has probed since began. This round has sizes step apart up to high, until due.
	on         *path.Path
	began, due mono.Time
	step, high int
	// sent has the size of each of its probes, answers counts those that were answered, and longest is the longest of those.
	sent             []int
	answers, longest int
}

// size returns the size at which a path must be validated.
func (m *pathMTU) size() int {
	if m.Limit != 0 {
		return min(m.Limit, m.full)
	}
	return m.full
}

// begin returns the sizes of a search's first round.
func (m *pathMTU) begin(on *path.Path, now mono.Time) []int {
	m.on, m.began, m.Searched, m.sent, m.answers, m.longest = on, now, now, nil, 0, 0
	if on.Route.Relay != nil { // whose frames take some of the room
		return m.round(minMTU-wire.FrameOverhead, m.full)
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
	if probe.Long && probe.Size >= m.size() {
		m.passed = max(m.passed, probe.Sent)
	}
	if probe.Path == m.on && probe.Sent >= m.began && probe.Size > 0 {
		m.answers, m.longest = m.answers+1, max(m.longest, probe.Size)
	}
}

// control counts the probes that are no longer than the longest answered.
func (m *pathMTU) control() (n int) {
	for _, size := range m.sent {
		if size <= m.longest {
			n++
		}
	}
	return n
}

// conclusive reports whether the longer probes were lost for their length. The others are the control: most of them must have
// been answered, and loss that is blind to length must be unlikely to have spared only them (Fisher's exact test).
func (m *pathMTU) conclusive() bool {
	control, chance := m.control(), 1.0
	for i := range min(m.answers, control) {
		chance *= float64(control-i) / float64(len(m.sent)-i)
	}
	// On a lossy path, each round adds the probes above its own last answer to the longer ones. Allow for the ways in which they add up.
	if longer := len(m.sent) - control; m.answers < control {
		chance *= float64(longer * longer)
	}
	return 2*m.answers > control && chance < mtuChance
}

// next ends a round. It returns the sizes of another, or else ends the search and sets the limit.
// That is not lowered while some other path still carries the present size, unless this one is cheaper.
// In a hurry it makes do with the first conclusive round, and another search soon follows.
func (m *pathMTU) next(cheaper, hurry bool) []int {
	before := m.Limit
	switch {
	case m.longest >= m.full:
		m.Limit = 0
	case m.longest == 0 || m.longest < m.size() && m.passed >= m.began && !cheaper:
	case hurry && m.conclusive():
		m.on.Validate(m.began)
		m.Limit, m.Searched = m.longest, m.began.Add(2*slowInterval-raiseInterval)
	case len(m.sent) > maxMTUProbes:
	case m.longest >= m.high: // the last round's probe of that size was lost by chance
		return m.round(m.longest, m.full)
	case m.step > 1:
		return m.round(m.longest, min(m.longest+m.step, m.full))
	case m.longest >= m.size() || m.conclusive():
		m.Limit = m.longest
	default:
		return slices.Repeat(m.round(m.longest, m.longest+1), mtuSteps/2)
	}
	if m.longest > 0 && m.began >= m.unmeasured && m.answers >= m.control() { // a hop may pass the longest in pieces, and lose shorter ones
		m.unmeasured = 0
	}
	m.on, m.sent, m.Unconfirmed = nil, nil, m.Limit != 0 && m.Limit != before
	return nil
}

// moveMTU follows the base to a route's link. A new tunnel takes what is known there. Any other keeps its limit until its next
// search, as the narrow part may be common to all links.
func (en *env) moveMTU(to plane.Path, newTunnel bool) {
	there := en.record.Link(to).MTU
	if !newTunnel {
		*there = *en.mtu.MTU
	}
	en.mtu.MTU = there
}

// fitDevice takes up the MTU of the peer's routes. Longer packets can still come, by a route that was added by hand, and
// are sliced too: nothing longer is sent than is probed. What our own links would refuse needs no probe.
// A wider link says nothing of the path beyond it, so the size in force stays until a search has ended.
func (en *env) fitDevice() {
	link, size := en.mtu.link, en.mtu.size()
	en.mtu.device, en.mtu.link = en.host.MTU(en.addrs), math.MaxInt
	for _, l := range en.lanes {
		if l.path != nil {
			en.mtu.link = min(en.mtu.link, en.linkRoom(l.path))
		}
	}
	if en.mtu.full = min(max(en.mtu.device, en.mtu.Frames), en.mtu.link); en.mtu.room != 0 {
		en.mtu.full = min(en.mtu.full, en.mtu.room)
	}
	if m := &en.mtu; link != 0 && m.link > link && m.size() > size {
		m.Limit, m.Unconfirmed, m.Searched = size, true, m.Searched.Add(-raiseInterval)
	}
	en.publishMTU()
}

// linkRoom returns the longest packet that fits our own link on a path.
func (en *env) linkRoom(p *path.Path) int {
	return max(minMTU, en.host.Links.Room(p.Route)-wire.Overhead)
}

// sizeOn returns the size that packets would be cut to on a path.
func (en *env) sizeOn(p *path.Path) int { return min(en.mtu.size(), en.linkRoom(p)) }

// publishMTU has the plane slice what may not pass.
func (en *env) publishMTU() {
	if en.mtu.unmeasured != 0 {
		en.tunnel.SetMTU(minMTU - wire.FrameOverhead)
	} else {
		en.tunnel.SetMTU(en.mtu.size())
	}
}

// narrow returns the width of a path that is narrower than the peer's routes, or else 0.
func (m *pathMTU) narrow() int {
	if m.Limit != 0 && m.Limit < min(m.full, m.device) {
		return m.Limit
	} else if m.link < m.device {
		return m.link
	}
	return 0
}

// mtuSearch sends the probes of a pathMTU, and applies what it finds.
type mtuSearch struct {
	*env
}

// searchMTU begins a search on a path, unless one has only just begun.
func (ms *mtuSearch) searchMTU(p *path.Path, now mono.Time) {
	if ms.mtu.on == nil && now.Sub(ms.mtu.Searched) > slowInterval/4 {
		sizes := ms.mtu.begin(p, now)
		if ms.baseIsDead(now) { // so that one round can be conclusive
			sizes = slices.Repeat(sizes, 2)
		}
		if ms.host.Budget.Spend(path.Failover, len(sizes), sizes[len(sizes)/2], now) {
			ms.probeSizes(sizes, now)
		} else { // half a round would give a wrong answer
			ms.mtu.on = nil
		}
	}
}

// baseIsDead reports whether a failover waits for the search.
func (ms *mtuSearch) baseIsDead(now mono.Time) bool {
	fault, _ := ms.base().Fault()
	return ms.base().State(now) == path.Failed && fault == path.Silent
}

// sizeMTU runs the search.
func (ms *mtuSearch) sizeMTU(now mono.Time) {
	m := &ms.mtu
	if now.Sub(m.unmeasured) > giveUp {
		m.unmeasured = 0
	}
	if m.unmeasured != 0 || m.Limit != 0 && (ms.busy || m.Unconfirmed) && now.Sub(m.Searched) >= raiseInterval {
		ms.searchMTU(ms.base(), now)
	}
	if before := m.size(); m.on != nil && now >= m.due {
		dead := ms.baseIsDead(now)
		if ms.probeSizes(m.next(ms.paths.CostOf(m.on.Route) < ms.paths.CostOf(ms.base().Route), dead), now); m.size() != before {
			if ms.publishMTU(); before >= m.device && m.size() > before { // only frames gain, and no path has been misjudged
				return
			}
			ms.host.Log.Info("path width changed", "peer", ms.name, "mtu", m.size())
			for _, l := range ms.lanes {
				if l.path != nil && l.path.Answered >= ms.manager.ProbedSince(l.path) { // a silent path is no better for shorter packets
					l.path.Reset()
				}
			}
			if !dead {
				ms.forgetPaths()
			}
		}
	}
}

func (m *pathMTU) deadline() mono.Time {
	switch {
	case m.on != nil:
		return m.due
	case m.Unconfirmed:
		return m.Searched.Add(raiseInterval)
	}
	return mono.Never
}

// probeSizes sends a round. The budget is asked for a search's first only: the answers to that pay for the next,
// which other peers' first rounds would otherwise crowd out for ever.
func (ms *mtuSearch) probeSizes(sizes []int, now mono.Time) {
	if len(sizes) == 0 {
		return
	}
	// The longest leave first. A full queue drops the end of a burst, which must not pass for a narrow path.
	slices.Sort(sizes)
	for _, size := range slices.Backward(sizes) {
		ms.probe(ms.mtu.on, wire.Probe{}, size, now)
	}
	ms.mtu.sent, ms.mtu.due = append(ms.mtu.sent, sizes...), now.Add(ms.mtu.on.RTT.PTO())
}
