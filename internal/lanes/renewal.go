package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// A flow keeps its lane's number when its tunnel is replaced. Each new lane takes the
// route that the peer's record has for that number, so flows that had been parted stay apart.

// succeed readies a tunnel for the flows of the one that it is to replace.
func (k *driver) succeed(old *driver, now mono.Time) {
	k.moves = slices.Concat(old.moves, k.moves)
	// Another port may be a NAT's new mapping, or just the first that a handshake got through from. Then the old paths still work.
	to, was := k.paths.Primary.Addr, old.paths.Primary.Addr
	heard := old.base().Stable(now) && now.Sub(old.tunnel.Activity().Heard) <= path.MaxPTO
	if to.Addr() != was.Addr() || to != was && !heard {
		k.record.Lanes = nil
		return
	}
	k.base().RTT = old.base().RTT.Guess()
	k.demand.lastHeavy, k.demand.extra = old.demand.lastHeavy, old.demand.extra
	if old.tunnel.PeerEpoch() != k.tunnel.PeerEpoch() && k.tunnel.PeerEpoch() != 0 {
		k.record.ForgetPaths()
		return
	}
	k.demand.spread, k.demand.light, k.demand.arriving = old.demand.spread, old.demand.light, now.Add(old.overlap())
	k.paths.Succeed(old.paths, now)
	k.resume(k.lanes[0], 0, now)
}

// overlap is how long a replaced tunnel keeps its lanes. Its flows stay on them until its successor's are open, which takes round trips.
func (k *driver) overlap() time.Duration { return max(spareClose, 3*k.pto()) }

// resume puts a lane on its route in the record with no probe, if that works and has been answered since a time.
func (k *driver) resume(l *lane, since, now mono.Time) {
	route, ok := k.record.Route(l.number)
	history := k.record.Path(route)
	if !ok || !history.Works(now) || history.Answered < since {
		return
	}
	if p := k.paths.Get(route, &history.RTT); !p.InUse && !p.Losing() && (l.number == 0 || k.pairs.affordable(p, now)) {
		k.migrate(l, p, "", k.pto(), now)
	}
}

// keepRecord gives new lanes their routes from the record, and the record the routes of the tunnel that is sent on.
func (k *driver) keepRecord(now mono.Time) {
	for _, l := range k.lanes {
		if !l.steered() {
			k.resume(l, now.Add(-path.ProofLife), now)
		}
		if l.path != nil && k.tunnel.Primary() {
			k.record.Assign(l.number, l.path.Route)
		}
	}
	if k.nextTick == mono.Never && k.manager.Tried() == nil && k.scheduler == nil {
		k.record.Trim(idleClose, now)
	}
}
