package lanes

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// Reasons for a move, beside a path.Fault and a schedule.Reason.
const (
	// ReasonDead replaces path.Silent once the path has stayed silent for longer than any queue explains.
	ReasonDead    = "path dead"
	reasonRoamed  = "peer moved"
	reasonRekey   = "rekey"
	reasonYielded = "the base needed its path"
	reasonCheaper = "a better link works"
	reasonLossy   = "the link lost too many packets"
)

// Move is a lane's change of path.
type Move struct {
	At               mono.Time
	Lane             int
	From, To, Reason string
}

// migrate starts a new leg on a path, or with nil leaves the lane's flows to the others. The peer waits up to drain
// for the markers on the old leg.
func (k *driver) migrate(l *lane, to *path.Path, why string, drain time.Duration, now mono.Time) {
	// No report will cover the rest of the old leg. A host that has lost a link moves before any timeout shows that.
	next := legState{lastLeg: l.lastLeg}
	if l.path != nil && (!l.working(now) || l.loss() > fullLoss || why == reasonRoamed || why == reasonRerouted) {
		l.doubt()
	} else if l.outstanding() > 0 && l.Doubt(uint64(l.acked)) && next.lastLeg == nil {
		next.lastLeg = &lastLeg{due: now.Add(l.path.RTT.PTO() + path.ReportInterval + k.delay.allowed()), missing: l.reached - l.count}
	}
	if l.doubts || next.lastLeg != nil {
		k.stir(now)
	}
	if to == nil {
		l.Retire(drain)
	} else if !l.Steer(to.Route, drain) {
		return
	}
	from := l.path
	if l.working(now) { // the queue that it leaves is still there, and other lanes may be in it
		next.took, next.timed = l.reportTime(now), now
	}
	if e := &l.ecn; e.fault != "" && now.Sub(e.since) < ecnHoldDown {
		// To find again that a path drops them would lose data, unless it dropped them for their length.
		e.lapses = e.lapses || to != from && (e.fault != ECNUnconfirmed || why == string(path.Narrow))
		next.ecn = *e
		l.StopECN()
	}
	l.path, l.movedAt, l.legState = to, now, next
	if to != from {
		l.queued, l.full = 0, 0
	}
	if from != nil {
		from.Leave()
	}
	if to != nil {
		to.InUse = true
	}
	if l.number == 0 {
		k.moveMTU(to.Route, why == "")
	}
	if why == "" {
		return
	}
	move := &Move{At: now, Lane: l.number, From: k.describe(from), To: k.describe(to), Reason: why}
	k.moves = append(k.moves[max(0, len(k.moves)-maxMoves+1):], move)
	k.host.Log.Debug("lane moved", "peer", k.name, "lane", l.number, "from", move.From, "to", move.To, "reason", why)
}

// drain returns how long the peer should wait for a leg that is left by choice.
func (l *lane) drain() time.Duration {
	if l.loss() > fullLoss { // its markers may be lost
		return l.path.RTT.PTO() - path.ReportInterval
	}
	return l.path.RTT.PTO() + cleanDrain - path.MaxAckDelay
}

func (k *driver) describe(p *path.Path) string {
	switch {
	case p == nil:
		return "none"
	case p.Route.Relay != nil:
		return "relay"
	case p.Route.Link != 0:
		return fmt.Sprintf("%s->%s", netip.AddrPortFrom(p.Route.Local, k.host.Ports[p.Route.Port]), p.Route.Addr)
	}
	return fmt.Sprintf(":%d->%s", k.host.Ports[p.Route.Port], p.Route.Addr)
}
