package lanes

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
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

// migrate starts a new leg on a path, or with nil leaves the lane's flows to the others. The peer waits up to drain
// for the markers on the old leg.
func (en *env) migrate(l *lane, to *path.Path, why string, drain time.Duration, now mono.Time) {
	// No report will cover the rest of the old leg. A host that has lost a link moves before any timeout shows that.
	next := legState{lastLeg: l.lastLeg}
	copies, way := l.copies(now), cmp.Or(to, en.base())
	if l.path != nil && (!l.working(now) || l.loss() > fullLoss || why == reasonRoamed || why == reasonRerouted) {
		l.suspectTails()
	} else if l.outstanding() > 0 && (l.SuspectTails(uint64(l.acked)) || len(copies) > 0) && next.lastLeg == nil {
		next.lastLeg = &lastLeg{
			due: now.Add(l.path.RTT.PTO() + path.ReportInterval + en.delay.allowed()), missing: l.reached - l.count,
			sent: l.Sent().Before + l.Sent().Datagrams, copies: copies,
		}
	}
	if l.tailsDue || next.lastLeg != nil {
		en.stir(now)
	}
	if l.mayHaveFailed(now) {
		copies.Send(way.Route, now) // ahead of the flows that are about to move
		defer copies.Send(way.Route, now)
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
		en.moveMTU(to.Route, why == "")
	}
	if en.fitDevice(); why == "" {
		return
	}
	move := Move{At: now, Lane: l.number, From: en.describe(from), To: en.describe(to), Reason: why}
	en.moves.Add(move)
	en.host.Log.Debug("lane moved", "peer", en.name, "lane", l.number, "from", move.From, "to", move.To, "reason", why)
}

// drain returns how long the peer should wait for a leg that is left by choice.
func (l *lane) drain() time.Duration {
	if l.loss() > fullLoss { // its markers may be lost
		return l.path.RTT.PTO() - path.ReportInterval
	}
	return l.path.RTT.PTO() + cleanDrain - path.MaxAckDelay
}

func (en *env) describe(p *path.Path) string {
	switch {
	case p == nil:
		return "none"
	case p.Route.Relay != nil:
		return "relay"
	case p.Route.OverTCP():
		return "TCP"
	case p.Route.Link != 0:
		return fmt.Sprintf("%s->%s", netip.AddrPortFrom(p.Route.Local, en.host.Ports[p.Route.Port]), p.Route.Addr)
	}
	return fmt.Sprintf(":%d->%s", en.host.Ports[p.Route.Port], p.Route.Addr)
}

// followPrimary moves the lanes after a peer that has roamed, or has been reached without its relay.
func (en *env) followPrimary(now mono.Time) {
	old, primary := en.paths.Primary, en.tunnel.Path()
	if primary == old {
		return
	}
	if old.Relay != nil && (primary.Relay == nil || plane.HopOf(primary).Path().Addr.Addr() != plane.HopOf(old).Path().Addr.Addr()) && en.nextTick != mono.Never {
		en.mtu.unmeasured = now
		en.publishMTU()
	}
	en.paths.SetPrimary(primary)
	for _, l := range slices.Backward(en.lanes) { // the base last, as another lane may be on the new primary path
		switch {
		case l.path == nil || l.path.Route == primary && l.number == 0 || primary.Fixed() && l.number != 0: // the last is for takeChannels
		case l.path.Route != old && l.path.Route != primary && !primary.Fixed() && (candidates.SamePair(l.path.Route, primary) || !candidates.SamePair(l.path.Route, old)):
		case l.number == 0:
			en.migrate(l, en.paths.Get(primary, &l.path.RTT), reasonRoamed, l.path.RTT.PTO(), now)
		default:
			en.migrate(l, nil, reasonRoamed, l.path.RTT.PTO(), now)
		}
	}
	en.forgetPaths()
}

// forgetPaths drops all that is known of the paths that are not in use.
func (en *env) forgetPaths() {
	en.paths.Prune()
	en.manager.Forget()
	if en.scheduler != nil {
		en.scheduler.Prune(func(*path.Path) bool { return true })
	}
}
