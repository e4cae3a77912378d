package lanes

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/dispersion"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// The values of LaneStatus.State.
const (
	StateUp      = "up"
	StateOpening = "opening"
	// StateIdle is a lane that a NAT may have forgotten. It is probed before a flow takes it.
	StateIdle = "idle"
	// StateDown is a lane for which no port pair works.
	StateDown = "down"
)

// queueUnknown is how long a new transfer may take to show a standing queue. Slow start overflows a queue, and then drains it.
const queueUnknown = 3 * time.Second

// Status describes a tunnel's lanes.
type Status struct {
	// Wanted is how many lanes the hosts have agreed on.
	Wanted int
	// WhyNoLanes is empty while any lane is up.
	WhyNoLanes string
	RTT        time.Duration
	// Streams says that both hosts take them.
	Streams bool
	// PathMTU is 0 unless the paths are narrower than the device.
	PathMTU int
	Base    LaneStatus
	Lanes   []LaneStatus
	Pairs   []PairStatus
	// Moves are the latest, oldest first.
	Moves []Move
	// TxLost and RxLost count the datagrams lost in each direction, on every path that the tunnel has used in this process.
	TxLost, RxLost uint64
	// TxUnconfirmed counts those whose reports never came, so that they may or may not have arrived.
	TxUnconfirmed uint64
	// TxLoss and RxLoss are the shares that are being lost second after second.
	TxLoss, RxLoss float64
	// These say that the share is of traffic so light that seconds can pass between its losses.
	TxLossLight, RxLossLight bool
	// These say that the last second to be measured had losses.
	TxLosing, RxLosing bool
	// These say when each share was measured.
	TxLossPeriod, RxLossPeriod Period
	// Bottlenecks is how many separate queues the full lanes wait in, and RxBottlenecks the same of the peer's.
	// Queues that stay equally long look like one, so there may be more, up to MaxBottlenecks.
	Bottlenecks, RxBottlenecks       int
	MaxBottlenecks, RxMaxBottlenecks int
	// TxShare and RxShare are the bytes a second that a trunk's budget allows each way, or 0.
	TxShare, RxShare float64
	// RxPaths is what the peer's trains have shown of slow paths.
	RxPaths dispersion.Tally[string]
	// PeerVersion is the peer's own text. PeerCondition is its Options.Condition, or 0 if that is not known.
	PeerVersion   string
	PeerCondition uint32
}

// Period is a span of time.
type Period struct{ From, To mono.Time }

// LaneStatus describes a lane. Its ports, queue, loss and flows are those of the sending direction.
type LaneStatus struct {
	Number    int
	State     string
	Local     netip.Addr
	LocalPort uint16
	Remote    netip.AddrPort
	// TxRate and RxRate are in bits a second.
	TxRate, RxRate   float64
	TxBytes, RxBytes uint64
	RTT, Queue       time.Duration
	Loss             float64
	// Flows counts the heavy ones.
	Flows int
	// Full says that the path has a standing queue.
	Full bool
	// FullUnknown says that it is too soon to tell, and RxFullUnknown the same of the other direction.
	FullUnknown, RxFullUnknown bool
	// ECNFault is empty unless the path has failed ECN validation.
	ECNFault ECNFault
	// TxLost counts lost datagrams, through all of the lane's moves.
	TxLost uint64
	// Window is in bytes, and 0 unless the lane's transfers have one. WindowRate is the bits a second that it has lately delivered.
	Window     int
	WindowRate float64
	// TxRepaired counts the datagrams sent in place of lost ones.
	TxRepaired uint64
	// These are the peer's figures for the other direction.
	RxFull  bool
	RxFlows int
	RxLoss  float64
	RxLost  uint64
}

// Stats are a Manager's table sizes and counters.
type Stats struct {
	Links, LanesUp, PendingHandshakes int
	// Handshakes counts lanes opened. Failovers counts moves off dead paths, and Searches moves by choice.
	Handshakes, Failovers, Searches, Rekeys, ProbeBytes uint64
	// TxLost and RxLost count data datagrams lost to and from Laneway peers.
	TxLost, RxLost uint64
	// TxUnconfirmed counts those that no report had covered when their lane ended.
	TxUnconfirmed uint64
}

// add adds a shard's counters.
func (s *Stats) add(part *Stats) {
	s.Handshakes += part.Handshakes
	s.Failovers += part.Failovers
	s.Searches += part.Searches
	s.Rekeys += part.Rekeys
	s.ProbeBytes += part.ProbeBytes
	s.TxLost += part.TxLost
	s.RxLost += part.RxLost
	s.TxUnconfirmed += part.TxUnconfirmed
}

// Stats takes time in proportion to the number of lanes.
func (m *Manager) Stats() Stats {
	s := Stats{Links: len(m.links)}
	for _, part := range m.host.shards {
		s.add(&part.stats)
	}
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
	k.readLoads(now)
	s := Status{
		Streams: k.host.Streams && k.greeting.peer.Streams,
		Wanted:  max(min(k.host.Count, k.greeting.limit()), len(k.lanes)-1), PathMTU: k.mtu.narrow(), Base: k.laneStatus(k.lanes[0], now),
		TxLost: k.summary.lost() - k.summary.txBefore, RxLost: k.summary.peer.Lost - k.summary.rxBefore,
		TxUnconfirmed: k.summary.unconfirmed(), TxLossPeriod: k.summary.txLoss.period(), RxLossPeriod: k.summary.rxLoss.period(),
		Bottlenecks: k.summary.bottlenecks(now), PeerVersion: k.greeting.peer.Version,
	}
	s.TxLoss, s.TxLossLight = k.summary.txLoss.steady(t.Activity().TxPackets, now)
	s.RxLoss, s.RxLossLight = k.summary.rxLoss.steady(k.summary.peerSent(), now)
	s.TxLosing, s.RxLosing = k.summary.txLoss.goesOn(now), k.summary.rxLoss.goesOn(now)
	s.TxShare, s.RxShare = k.tunnel.Shares(now)
	s.RxPaths = k.rxPaths()
	if k.summary.fresh(now) {
		s.PeerCondition, s.RxBottlenecks = k.summary.peer.Condition, int(k.summary.peer.Bottlenecks)
	}
	s.Moves = k.moves.Moves()
	s.RTT, s.Pairs = s.Base.RTT, k.pairs.pairStatus(now)
	for _, l := range k.lanes[1:] {
		s.Lanes = append(s.Lanes, k.laneStatus(l, now))
	}
	s.MaxBottlenecks = s.atMost(s.Bottlenecks, func(l LaneStatus) bool { return l.Full && l.Flows > 0 })
	s.RxMaxBottlenecks = s.atMost(s.RxBottlenecks, func(l LaneStatus) bool { return l.RxFull && l.RxFlows > 0 })
	if !slices.ContainsFunc(s.Lanes, func(l LaneStatus) bool { return l.State == StateUp }) {
		s.WhyNoLanes = k.whyNoLanes()
	}
	return s, true
}

func (k *driver) rxPaths() dispersion.Tally[string] {
	t, slow := k.tunnel.PathRates.Tally(), ""
	switch {
	case t.Slow == 0:
	case t.Path.Fixed():
		slow = k.describe(&path.Path{Route: t.Path})
	default:
		slow = fmt.Sprintf("%s->:%d", t.Path.Addr, k.host.Ports[t.Path.Port])
	}
	return dispersion.Tally[string]{Timed: t.Timed, Slow: t.Slow, Recovered: t.Recovered, Usual: t.Usual, SlowRate: t.SlowRate, Path: slow}
}

// atMost returns how many bottlenecks there are if each lane that waits has its own, given how many are known.
func (s *Status) atMost(known int, waits func(LaneStatus) bool) (n int) {
	for _, l := range append([]LaneStatus{s.Base}, s.Lanes...) {
		if known > 0 && waits(l) {
			n++
		}
	}
	return max(n, known)
}

func (k *driver) state(l *lane) string {
	switch {
	case l.path != nil && l.lapsed:
		return StateIdle
	case l.path != nil && k.ready(l):
		return StateUp
	case l.path == nil && (l.movedAt != 0 || k.manager.Stuck()):
		return StateDown
	}
	return StateOpening
}

func (k *driver) laneStatus(l *lane, now mono.Time) LaneStatus {
	traffic, load := l.Traffic(), l.load
	s := LaneStatus{
		Number: l.number, State: k.state(l), TxBytes: traffic.TxBytes, RxBytes: traffic.RxBytes,
		Flows: load.Bulk + load.Chatty, Full: l.showsFull(now), ECNFault: l.ecn.fault, TxLost: l.lost,
	}
	window := l.Window()
	if s.TxRepaired = window.Repaired; window.Open && load.Bulk > 0 {
		s.Window, s.WindowRate = window.Window(), 8*window.Rate()
	}
	s.FullUnknown = !s.Full && l.isNewlyLoaded(now)
	if now.Sub(l.sampled) < giveUp { // an idle lane is not sampled, so its loss does not fade
		s.Loss = l.loss()
	}
	s.TxRate, s.RxRate = l.rates(traffic, max(now.Sub(l.sampled), 1))
	if p := l.path; p != nil {
		s.Local, s.LocalPort, s.Remote, s.RTT = p.Route.Local, k.host.Ports[p.Route.Port], p.Route.Remote(), p.RTT.Latest
		if s.Full && p.Delay.Standing() {
			s.Queue = p.Delay.Queue()
		}
	}
	if theirs := k.summary.peer.Lanes; l.number < len(theirs) {
		t := theirs[l.number]
		if s.RxLost = uint64(t.Lost); k.summary.fresh(now) {
			s.RxFull, s.RxFlows, s.RxLoss = t.Full, int(t.Flows), float64(t.Loss)/wire.LossScale
			s.RxFullUnknown = !t.Full && now.Sub(k.summary.peerJoined) < queueUnknown
		}
	}
	return s
}

func (k *driver) whyNoLanes() string {
	switch {
	case k.host.Count == 0:
		return "lanes.count is 0 on this host"
	case k.greeting.peer.Lanes == 0 && k.paths.ListenPort != 0:
		return "lanes.count is 0 on the peer"
	case k.singleChannel():
		return "the tunnel is relayed, and the relay or the peer runs Nebula or an older Laneway"
	case len(k.lanes) > 1 && k.manager.Stuck():
		return "no other port pair gets through: a firewall or NAT admits only the base tunnel's"
	case slices.ContainsFunc(k.lanes, func(l *lane) bool { return k.state(l) == StateIdle }):
		return "idle: a NAT may have forgotten the lanes, which are probed when traffic resumes"
	case k.greeting.wanted() > 0:
		return "lanes are being opened"
	case k.delay.thrift() > 0 && k.demand.heavy:
		return "a host is busy with many peers, so a single transfer stays on the base"
	}
	return "idle: lanes open when a flow gets heavy"
}
