package lanes

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// The values of LaneStatus.State.
const (
	StateUp      = "up"
	StateOpening = "opening"
	// StateDown is a lane for which no port pair works.
	StateDown = "down"
)

// pingPatience is how long Ping waits, beside the round trip.
const pingPatience = 500 * time.Millisecond

// Status describes a tunnel's lanes.
type Status struct {
	// Wanted is how many lanes the hosts have agreed on.
	Wanted int
	// WhyNoLanes is empty while any lane is up.
	WhyNoLanes string
	RTT        time.Duration
	// PathMTU is 0 unless the paths are narrower than the device.
	PathMTU int
	Base    LaneStatus
	Lanes   []LaneStatus
	// Moves are the latest, oldest first.
	Moves []Move
}

// LaneStatus describes a lane. Its ports, queue, loss and flows are those of the sending direction.
type LaneStatus struct {
	Number    int
	State     string
	LocalPort uint16
	Remote    netip.AddrPort
	// TxRate and RxRate are in bits a second.
	TxRate, RxRate   float64
	TxBytes, RxBytes uint64
	RTT, Queue       time.Duration
	Loss             float64
	// Flows counts the heavy ones.
	Flows int
}

// Move is a lane's change of port pair.
type Move struct {
	At               mono.Time
	Lane             int
	From, To, Reason string
}

// Stats are a Manager's table sizes and counters.
type Stats struct {
	Links, LanesUp, PendingHandshakes int
	// Handshakes counts lanes opened. Failovers counts moves off dead paths, and Searches moves by choice.
	Handshakes, Failovers, Searches, Rekeys, ProbeBytes uint64
}

// PingResult is one lane's answer.
type PingResult struct {
	Lane int
	RTT  time.Duration
	Lost bool
}

// Stats takes time in proportion to the number of lanes.
func (m *Manager) Stats() Stats {
	s := m.host.stats
	s.Links = len(m.links)
	s.Failovers, s.Searches, s.Rekeys = m.host.moves[moveFailover], m.host.moves[moveSearch], m.host.moves[moveRekey]
	for _, k := range m.links {
		for _, l := range k.lanes[1:] {
			if k.state(l) == StateUp {
				s.LanesUp++
			}
		}
		if k.opener.working || k.opener.started != nil {
			s.PendingHandshakes++
		}
	}
	return s
}

// Status returns false for a tunnel that was not added.
func (m *Manager) Status(t *plane.Tunnel, now mono.Time) (Status, bool) {
	k := m.links[t]
	if k == nil {
		return Status{}, false
	}
	k.demand.readLoads(now)
	s := Status{Wanted: k.peer.agreed(), PathMTU: k.width.limit, Base: k.laneStatus(k.lanes[0], now), Moves: slices.Clone(k.mover.moves)}
	s.RTT = s.Base.RTT
	for _, l := range k.lanes[1:] {
		s.Lanes = append(s.Lanes, k.laneStatus(l, now))
	}
	if !slices.ContainsFunc(s.Lanes, func(l LaneStatus) bool { return l.State == StateUp }) {
		s.WhyNoLanes = k.whyNoLanes()
	}
	return s, true
}

func (k *link) state(l *lane) string {
	switch {
	case l.pair != nil && k.peer.ready(l):
		return StateUp
	case l.pair == nil && (l.movedAt != 0 || k.furnisher.stuck()):
		return StateDown
	}
	return StateOpening
}

func (k *link) laneStatus(l *lane, now mono.Time) LaneStatus {
	traffic, load := l.Traffic(), k.demand.load(l)
	s := LaneStatus{
		Number: l.number, State: k.state(l), TxBytes: traffic.TxBytes, RxBytes: traffic.RxBytes,
		Loss: l.loss, Flows: load.Bulk + load.Chatty,
	}
	s.TxRate, s.RxRate = l.rates(traffic, max(now.Sub(l.sampled), 1))
	if p := l.pair; p != nil {
		s.LocalPort, s.Remote, s.RTT = k.host.Ports[p.path.Port], p.path.Addr, p.rtt
		if p.queued() {
			s.Queue = p.queue
		}
	}
	return s
}

func (k *link) whyNoLanes() string {
	switch {
	case k.host.Count == 0:
		return "lanes.count is 0 on this host"
	case k.peer.hello.Lanes == 0 && k.peer.hello.Port != 0:
		return "lanes.count is 0 on the peer"
	case k.peer.relayed():
		return "the tunnel is relayed, and lanes need a direct path"
	case len(k.lanes) > 1 && k.furnisher.stuck():
		return "no other port pair gets through: a firewall or NAT admits only the base tunnel's"
	case k.greeting.own.Want || k.peer.hello.Want:
		return "lanes are being opened"
	}
	return "idle: lanes open when a flow gets heavy"
}

// Ping probes each lane that has a port pair, and calls done exactly once.
func (m *Manager) Ping(t *plane.Tunnel, now mono.Time, done func([]PingResult)) {
	k := m.links[t]
	if k == nil {
		done(nil)
		return
	}
	s := &survey{purpose: pinging, waves: 1, patience: pingPatience}
	s.addLanes(k.lanes)
	s.then = func(s *survey, now mono.Time) {
		results := make([]PingResult, len(s.targets))
		for i, t := range s.targets {
			results[i] = PingResult{Lane: t.lane.number, Lost: t.got == 0}
			if t.got > 0 {
				results[i].RTT = t.pair.rtt
			} else if t.current() {
				t.lane.doubt(stalled, now)
			}
		}
		done(results)
	}
	k.surveys.start(s, now)
	k.run(now)
}
