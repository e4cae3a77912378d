package lanes

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// leftPath is a silent path that a lane has left.
type leftPath struct {
	*path.Path
	move *Move
	// silent is since when it has not answered. It is probed once more at ask, and judged at judge.
	silent, ask, judge mono.Time
}

// troubled returns the lanes whose paths call for a search, and whether any has yet to be probed.
func (k *link) troubled(now mono.Time) (lanes []*lane, fresh bool) {
	for _, l := range k.lanes {
		if l.path == nil {
			continue
		}
		switch {
		case l.unsure(now):
			lanes, fresh = append(lanes, l), fresh || l.probed == 0
		case l.probed != 0:
			// If a probe has got through, what was out before it and is still unreported was lost. After a late report it may yet arrive.
			if l.settled < l.doubted {
				l.Resend(l.path.Route, l.settled, now)
				if l.path.Answered >= l.probed {
					l.recentSent, l.recentLost = l.recentSent+1, l.recentLost+1
				}
				l.settled, l.markedAt, l.dropped = l.doubted, 0, true
				k.stir(now)
			}
			l.probed = 0
		}
	}
	return lanes, fresh
}

// repair probes the paths in trouble beside others, and moves the lanes off those that fail.
func (k *link) repair(now mono.Time) mono.Time {
	search := &k.failover.repair
	k.replaceFailed(now)
	lanes, fresh := k.troubled(now)
	if len(lanes) == 0 || fresh && k.probes.Answered >= search.Began {
		*search = path.Search{}
	}
	if len(lanes) == 0 {
		return mono.Never
	}
	if search.Exhausted() && now >= search.Due(k.patience()) && now.Sub(k.tunnel.Activity().DataSpoke) > giveUp {
		for _, l := range lanes { // the next packet will raise it again
			l.giveUp()
		}
		return now
	}
	last := search.Last
	if round, ok := search.Step(k.patience(), now); ok {
		k.repairRound(lanes, round, k.silentSince(last), now)
	}
	return search.Due(k.patience())
}

// silentSince reports whether nothing is known to have reached the peer since a time. A full queue may drop whole rounds of probes, and yet pass data.
func (k *link) silentSince(t mono.Time) bool { return max(k.probes.Answered, k.delivered) < t }

// repairRound sends one round. silent says that the one before it brought nothing.
func (k *link) repairRound(lanes []*lane, round path.Round, silent bool, now mono.Time) {
	search := &k.failover.repair
	if silent { // one answer is enough to start from, and an idle base must not keep backup links closed
		k.base().Doubt()
		lanes = k.lanes[:1]
	}
	// Each probe also repeats what we have heard, in case the peer too is looking for a path.
	msg := wire.Probe{Urgent: silent, Report: &wire.Report{Sent: int64(now), Echoes: k.echoes.latest(probeEchoes)}}
	own := k.probes.OwnProbes()
	alive := !k.silentSince(search.Began) || k.failover.urged >= search.Began.Add(-k.pto())
	if search.Rounds > 1 && !alive {
		own, round.Others = 1, search.SilentWidth()
	}
	if k.host.Budget.Spend(path.Failover, own*len(lanes), 0, now) {
		for _, l := range lanes {
			if l.probed == 0 {
				l.probed, l.doubted = now, l.Sent().Datagrams
			}
			for range own {
				k.probe(l.path, msg, 0, now)
			}
		}
	}
	others := k.candidates(round.Others+len(lanes)+len(k.openPairs(now))-2, now)
	if home := k.paths.get(k.paths.home, &k.base().RTT); !home.InUse && k.affordable(home, now) {
		others = append(others, home) // which also shows the peer our address
	}
	k.try(others, msg, 0, round.Priority, now)
	if search.Rounds > 1 && alive {
		k.escalate(search, round, now)
	}
	if round.Overdue && k.silentSince(search.Began) {
		k.host.Suspect(k.tunnel, now)
	}
}

// replaceFailed moves lanes off failed paths, the base first. With no spare, a lane leaves its flows to those that work.
func (k *link) replaceFailed(now mono.Time) {
	f := &k.failover
	failed := slices.DeleteFunc(slices.Clone(k.lanes), func(l *lane) bool { return l.probed == 0 || l.path.State(now) != path.Failed })
	if len(failed) == 0 {
		return
	}
	// The only link that still answers may be a narrow one.
	narrow := func(p *path.Path) bool { return min(p.Answered, p.LongSent) >= f.repair.Began && !p.Validating(now) }
	if i := slices.IndexFunc(f.tried, narrow); i >= 0 && k.mtu.passed < f.repair.Began {
		k.searchMTU(f.tried[i], now)
	}
	// What passed before the latest of them fell silent may have died with it.
	since := slices.MaxFunc(failed, func(a, b *lane) int { return cmp.Compare(a.probed, b.probed) }).probed
	// A lossy path is left only for one that is shown to be better. Any that answers is better than a dead one.
	strict := !slices.ContainsFunc(failed, func(l *lane) bool { fault, _ := l.path.Fault(); return fault != path.Lossy })
	unclean := func(p *path.Path) bool { return strict && p.Validated >= since && !p.LossFree() }
	for _, p := range toValidate(slices.DeleteFunc(k.available(failed[0].number == 0, since, now), unclean), len(failed), since, &f.repair) {
		k.validateAfter(strict, p, f.repair.Priority(), now)
	}
	for _, l := range failed {
		spares := slices.DeleteFunc(k.spares(l.number == 0, l.probed, now), func(p *path.Path) bool { return strict && !p.LossFree() })
		switch fault, _ := l.path.Fault(); {
		case fault == path.Silent && now.Sub(l.probed) < k.slowest(now): // it may be in the same queue
		case len(spares) > 0:
			k.leave(l, spares[0], now)
		case fault == path.Narrow:
			k.searchMTU(l.path, now)
		case l.number != 0 && fault == path.Silent && k.lanes[0].working(now) && now.Sub(l.probed) > path.MaxPTO:
			k.leave(l, nil, now)
		case fault == path.Lossy && f.repair.Exhausted() || k.relayed():
			l.path.Reset()
		}
	}
}

// slowest returns how long data now takes to be reported, on the slowest lane that works.
func (k *link) slowest(now mono.Time) (took time.Duration) {
	for _, l := range k.lanes {
		if l.working(now) && l.markedAt != 0 {
			took = max(took, now.Sub(l.markedAt))
		}
		if l.working(now) && now.Sub(l.timed) < l.took {
			took = max(took, l.took)
		}
	}
	return min(took, path.MaxPTO/2)
}

// leave takes a lane off its failed path.
func (k *link) leave(l *lane, to *path.Path, now mono.Time) {
	f, from, silent := &k.failover, l.path, l.probed
	fault, _ := from.Fault()
	onward := k.base()
	if to != nil {
		onward = to
	}
	l.Resend(onward.Route, uint64(l.acked), now)
	// The path may only have a sudden queue. The more its delay has varied, the longer its last packets are waited for.
	move := k.steer(l, to, string(fault), min(4*from.RTT.Variation, path.MaxAckDelay), now)
	if fault == path.Silent && move != nil {
		f.left = append(f.left, leftPath{from, move, silent, now.Add(path.MaxPTO / 2), now.Add(path.MaxPTO/2 + max(path.MaxPTO/2, k.patience()))})
	} else {
		k.host.stats.Searches++
		f.suspicions.At = now
	}
	if fault == path.Lossy {
		k.probes.LeftLossy()
	}
	// A path that still answers may be flapping, and the new one may be the same, in a good spell.
	if fault != path.Narrow && to != nil && from.Answered >= silent {
		to.Suspect(1)
	}
	// Idle lanes may be on the same path, and a flow that is backing off would pay for each with a doubled wait.
	for _, other := range k.lanes {
		if other.path != nil && other.outstanding() == 0 && other.path.Answered < silent {
			other.path.Doubt()
		}
	}
	if f.failed, f.assign = now, (path.Search{}); k.scheduler != nil {
		k.scheduler.Changed(now)
	}
}

// confirm counts a move off a silent path as a failover only if the path stays silent, and returns when it is next due.
func (k *link) confirm(now mono.Time) mono.Time {
	f, next := &k.failover, mono.Never
	for i := range f.left {
		if p := &f.left[i]; now >= p.ask {
			p.ask = mono.Never
			if p.Answered < p.silent && k.host.Budget.Spend(path.Handshake, 2*path.OwnProbes, 0, now) {
				for range 2 * path.OwnProbes {
					k.probe(p.Path, wire.Probe{}, 0, now)
				}
			}
		}
	}
	f.left = slices.DeleteFunc(f.left, func(p leftPath) bool {
		switch {
		case p.Answered >= p.silent:
			k.host.stats.Searches++
		case now >= p.judge:
			p.move.Reason = ReasonDead
			k.host.stats.Failovers++
			k.host.Log.Info("lane moved", "peer", k.name, "lane", p.move.Lane, "from", p.move.From, "to", p.move.To, "reason", ReasonDead)
			k.host.PathFailed(now)
		default:
			next = min(next, p.ask, p.judge)
			return false
		}
		return true
	})
	return next
}
