package doctor

import (
	"fmt"
	"slices"

	"laneway/internal/api"
	"laneway/internal/units"
)

const (
	// traceOfLoss is what a lane's figure fades to within a second or so of its last loss.
	traceOfLoss = 0.001
	// A lane's figure covers laneLossSpan seconds or more, and is chance unless it stands for leastLost packets.
	laneLossSpan, leastLost = 0.2, 10
)

// direction is the traffic one way between this host and a peer, so that one set of rules serves both ends.
type direction struct {
	label       string
	outbound    bool
	peer        api.Peer
	punches     bool // as in api.Host
	from, to    end
	lanes       []laneView // the base too
	bottlenecks int
	share       float64 // of a trunk's budget, or 0
	steadyLoss  float64 // of all lanes together, over some seconds
	mayBeLosing bool    // that loss may go on though no lane shows it
	pathFailed  bool    // this host has lately left a faulty path to the peer

	// These come from a sample.
	flows []api.Flow // busiest first
	rate  float64
}

// end is a host, as far as it is known here.
type end struct {
	api.Condition
	name  string
	links []api.Link
}

type laneView struct {
	number            int
	rttMillis, loss   float64
	packets           float64 // the fewest that loss can be a share of
	full, fullUnknown bool
}

func newDirection(h api.Host, p api.Peer, view func(api.Lane) (rate, loss float64, full, fullUnknown bool)) direction {
	d := direction{peer: p, punches: h.Punches, pathFailed: len(leftLately(p, h.Time)) > 0}
	for _, l := range append([]api.Lane{p.Base}, p.Lanes...) {
		rate, loss, full, fullUnknown := view(l)
		packets := rate / 8 * laneLossSpan / float64(max(h.MTU, h.RouteMTU, 1))
		d.lanes = append(d.lanes, laneView{l.Number, l.RTTMillis, loss, packets, full, fullUnknown})
	}
	return d
}

func ends(h api.Host, p api.Peer) (here, there end) {
	return end{h.Load.Condition, "this host", h.Load.Links}, end{Condition: p.Condition, name: p.Name}
}

func sending(h api.Host, p api.Peer) *direction {
	d := newDirection(h, p, func(l api.Lane) (float64, float64, bool, bool) { return l.TxRate, l.Loss, l.Full, l.FullUnknown })
	d.label, d.outbound, d.bottlenecks, d.share = "Sending", true, p.Bottlenecks, p.TxShare
	d.steadyLoss, d.mayBeLosing = p.TxLoss, p.TxLossLight || p.TxLosing
	d.from, d.to = ends(h, p)
	return &d
}

func receiving(h api.Host, p api.Peer) *direction {
	d := newDirection(h, p, func(l api.Lane) (float64, float64, bool, bool) { return l.RxRate, l.RxLoss, l.RxFull, l.RxFullUnknown })
	d.label, d.bottlenecks, d.share = "Receiving", p.RxBottlenecks, p.RxShare
	d.steadyLoss, d.mayBeLosing = p.RxLoss, p.RxLossLight || p.RxLosing
	d.to, d.from = ends(h, p)
	return &d
}

func (d *direction) addFlows(sample *api.Sample) {
	for _, f := range sample.Flows {
		if f.PeerAddr == d.peer.Addrs[0] && f.Outbound == d.outbound && f.Rate >= 8*ackSize*f.PacketRate {
			d.flows, d.rate = append(d.flows, f), d.rate+f.Rate
		}
	}
}

func (d *direction) transferring() bool { return d.rate >= leastRate }

// carries reports whether a transfer uses the lane. Without a sample, any may.
func (d *direction) carries(l laneView) bool {
	return len(d.flows) == 0 || slices.ContainsFunc(d.flows, func(f api.Flow) bool { return l.takes(f) })
}

func (l laneView) takes(f api.Flow) bool {
	return f.Lane == l.number || slices.Contains(f.Lanes, l.number)
}

func (d *direction) count(is func(laneView) bool) (n int) {
	for _, l := range d.lanes {
		if d.carries(l) && is(l) {
			n++
		}
	}
	return n
}

func (d *direction) busyLanes() int { return d.count(func(laneView) bool { return true }) }
func (d *direction) fullLanes() int { return d.count(func(l laneView) bool { return l.full }) }

// explainsLoss reports whether the hosts' own links or sockets may be what loses packets.
func (d *direction) explainsLoss() bool {
	return d.from.SendLinkFull || d.to.ReceiveLinkFull || d.to.SocketDrops
}

// lastingLoss is the steady loss, while it goes on and no full link, path or socket explains it.
// Under light traffic a lane's own figure swings with each packet.
func (d *direction) lastingLoss() float64 {
	if d.explainsLoss() || d.fullLanes() > 0 || !d.mayBeLosing && d.count(func(l laneView) bool { return l.loss >= traceOfLoss }) == 0 {
		return 0
	}
	return d.steadyLoss
}

// pathLoss is the typical loss of the lanes that lose notably, where no full link, path or socket can explain it.
func (d *direction) pathLoss() float64 {
	var losses []float64
	for _, l := range d.lanes {
		if !l.full && !l.fullUnknown && l.loss >= notableLoss && l.loss*l.packets >= leastLost && d.carries(l) {
			losses = append(losses, l.loss)
		}
	}
	if len(losses) == 0 || d.explainsLoss() {
		return 0
	}
	// A starved daemon sends and answers in bursts, which cost some lane a few packets now and then.
	if (d.from.ShortOfCPU || d.to.ShortOfCPU) && 2*len(losses) <= d.busyLanes() {
		return 0
	}
	slices.Sort(losses)
	return losses[len(losses)/2]
}

// link names the full interface, if this end is ours.
func (e end) link(sending bool) string {
	for _, l := range e.links {
		if sending && l.TxFull {
			return fmt.Sprintf(" (%s sends %s in all)", l.Name, units.Rate(l.TxRate))
		}
		if !sending && l.RxFull {
			return fmt.Sprintf(" (%s receives %s in all)", l.Name, units.Rate(l.RxRate))
		}
	}
	return ""
}
