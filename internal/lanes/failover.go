package lanes

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// failover is what a driver keeps beside its path.Manager.
type failover struct {
	listener candidates.Listener
	// reset is when HeardReset last counted.
	reset mono.Time
	// inUse is the room for path.View.Lanes.
	inUse []*path.Path
}

// check looks at a lane once a tick. Its own data may be what fills the path, so loss only calls for probes, which tell.
func (k *driver) check(l *lane, now mono.Time) {
	p := l.path
	if sent := l.Sent(); sent.Datagrams >= k.host.RekeyPackets || sent.Bytes >= plane.RekeyBytes {
		k.migrate(l, p, reasonRekey, l.drain(), now)
		k.host.stats.Rekeys++
	}
	l.unacked.note(l.Sent().Datagrams, l.settled, now)
	l.await(k.delay.allowed(), now)
	if l.validateECN(now) {
		k.host.Log.Debug("ECN is off on a path", "peer", k.name, "lane", l.number, "path", k.describe(p), "reason", l.ecn.fault)
	}
	k.checkClasses(l, now)
	k.manager.Carried(l.recentSent, l.recentLost)
	tolerance := k.manager.Tolerance()
	if l.load.Bulk > 0 {
		tolerance += k.share.usualLoss()
	}
	lossier := func(other *lane) bool { return other.recentLost > l.recentLost && other.loss() > l.loss() }
	// Many small windows in one queue lose several percent, and a train's probes more. A path that was first timed in that queue does not show it.
	explains := func(other *lane) bool {
		return other.path != nil && other.path.RTT.Queued() && l.loss() < min(4*other.loss(), path.FairLoss+maxCrowdLoss)
	}
	if l.load.Bulk > 0 && slices.ContainsFunc(k.lanes, explains) {
		p.Excuse(now)
	} else if l.dropped && l.loss() > tolerance && now >= l.suspicions.At && !p.LossSuspected() && !slices.ContainsFunc(k.lanes, lossier) {
		l.suspicions.Forgive(slowInterval, now)
		l.suspicions.Fail(k.host.Rand, path.ReportInterval, path.RetestInterval*2/3, now) // before jitter
		p.SuspectLoss(l.loss())
	}
	long := p.LosingLong() || l.dropped && now.Sub(p.Validated) > path.MaxAckDelay+k.delay.allowed() && now.Sub(p.LongSent) > path.RetestInterval
	if awaited := l.load.Awaited && !k.proved(l, now); awaited && p.Stable(now) {
		k.proveSlowly(l, now)
	} else {
		l.proofProbes, long = 0, long || awaited && !p.Wide(now)
	}
	l.dropped = false
	if p.MayHaveFailed(now) || !k.inService(now) || !long && !p.LossSuspected() {
		return
	}
	k.busy = true
	// A small probe follows each long one, to show whether it was lost for its size. It is awaited as data is.
	if long && k.validate(p, path.Handshake, now) || p.LossSuspected() && k.host.Budget.Spend(path.Handshake, 1, 0, now) {
		k.probe(p, wire.Probe{}, 0, now)
		p.Sent(now.Add(k.delay.allowed()))
	}
}

// validate sends a full-size probe, unless one is on its way, and reports whether it did.
func (k *driver) validate(p *path.Path, why path.Priority, now mono.Time) bool {
	if p.Validating(now) || !k.host.Budget.Spend(why, 1, k.mtu.size(), now) {
		return false
	}
	k.probe(p, wire.Probe{}, k.mtu.size(), now)
	return true
}

// inService reports whether the tunnel is still sent on. Frames in Nebula's form keep to theirs after it has been replaced.
func (k *driver) inService(now mono.Time) bool {
	return k.tunnel.Primary() || k.tunnel.Framed() > max(0, now.Add(-giveUp))
}

// manage has the path.Manager keep every lane on a path that works, and returns when it is next due.
func (k *driver) manage(now mono.Time) mono.Time {
	// A tunnel that is out of service fails over only while the peer is still heard on it. The peer has often restarted, and
	// then no path answers: when a whole site has, searching for one would starve the new tunnels.
	if !k.inService(now) && now.Sub(k.tunnel.Activity().Heard) > path.MaxPTO {
		for _, l := range k.lanes {
			if l.mayHaveFailed(now) {
				l.giveUp()
			}
		}
		return mono.Never
	}
	if k.awaitsNewTunnel(now) {
		return k.failover.reset.Add(resetPause)
	}
	next, searching := mono.Never, k.manager.Tried() != nil
	k.sizeMTU(now)
	for moved := true; moved; {
		var actions []path.Action
		actions, next = k.manager.Step(k.view(now), now)
		for _, a := range actions {
			k.act(a, now)
		}
		moved = slices.ContainsFunc(actions, func(a path.Action) bool { return a.Kind == path.Move })
	}
	// A hub would otherwise keep all that a search has tried, for every peer. Only hold-downs are worth that.
	if searching && k.manager.Tried() == nil && k.scheduler == nil {
		k.paths.Forget(func(p *path.Path) bool {
			_, failed := p.Fault()
			return p.Route != k.paths.Primary && (failed == 0 || p.Answered == 0)
		})
	}
	return min(next, k.mtu.deadline())
}

func (k *driver) view(now mono.Time) path.View {
	v := path.View{
		Source: k, Budget: k.host.Budget, Lanes: k.failover.inUse[:0], Wanted: k.greeting.wanted(), Hurry: k.demand.heavy, Fixed: k.relayed(),
		DeadPaths: k.host.deadPaths.recent(now), Timeout: k.timeout(), Overloaded: k.delay.overloaded() && k.lanes[0].isFull(now),
		Size: k.mtu.size(), Passed: k.mtu.passed, Spoke: k.tunnel.Activity().DataSpoke,
	}
	// Lanes that no flow waits for are not probed for until they are open, so the peer's queue of handshakes paces the probes too.
	if now.Sub(k.demand.lastHeavy) > slowInterval {
		v.Wanted = min(v.Wanted, len(k.lanes)-1)
	}
	for _, l := range k.lanes {
		if v.Lanes = append(v.Lanes, l.path); l.working(now) {
			v.Slowest = max(v.Slowest, min(l.reportTime(now), path.MaxPTO/2))
		}
	}
	k.failover.inUse = v.Lanes
	return v
}

// Draw implements path.Source.
func (k *driver) Draw(n int, need path.Need, now mono.Time) (paths []*path.Path) {
	if k.manager.Failover().Rounds > 1 {
		k.paths.ReadmitPrimary()
	}
	guess, pairs, tried := &k.base().RTT, k.openPairs(now), k.manager.Tried()
	var seekers []*path.Path
	switch need {
	case path.Replace, path.Explore:
		seekers, n = k.seekersPaths(n, now)
		n += len(pairs) - 1 + k.waysIn()
		k.paths.ByBackups = k.paths.ByBackups || k.costLimit(now) == candidates.AnyCost
	case path.Open:
		paths = k.formerPaths(n - 1)
		n -= len(paths)
	case path.Fill:
		if 2*len(tried) >= len(k.host.Ports) { // the pool is running out
			paths = k.paths.Cross(pairs, n, guess)
		}
	}
	fresh := k.paths.Draw(pairs, n, k.sessions(now), guess, tried, func(p *path.Path) bool {
		return p.State(now) != path.Failed && (need != path.Explore || !slices.Contains(tried, p) || k.paths.OnlyWayIn(p.Route))
	})
	if len(fresh) == 0 { // so those that are held down must do
		fresh = k.paths.Draw(pairs, n, k.sessions(now).Relaxed(), guess, nil, func(p *path.Path) bool { p.Reset(); return true })
	}
	for _, route := range k.paths.Primaries() {
		if primary := k.paths.Get(route, guess); need <= path.Explore && !primary.InUse && k.affordable(primary, now) {
			fresh = append(fresh, primary) // which also shows the peer our address
		}
	}
	return slices.Concat(paths, fresh, slices.DeleteFunc(seekers, func(p *path.Path) bool { return slices.Contains(fresh, p) }))
}

// Allows implements path.Source. Only the base takes the primary path, or its one way to a better backup.
func (k *driver) Allows(lane int, p *path.Path, now mono.Time) bool {
	if p.Route.Relay != nil && int(p.Route.Channel) != lane {
		return false
	}
	return k.affordable(p, now) && (lane == 0 || p.Route != k.paths.Primary && (p.Route.Port != 0 || !k.betterBackup(p.Route)))
}

func (k *driver) act(a path.Action, now mono.Time) {
	switch a.Kind {
	case path.Send:
		k.probe(a.Path, wire.Probe{}, a.Size, now)
	case path.Seek: // which also repeats what we have heard, in case the peer too is looking for a path
		report := wire.Report{Sent: int64(now), Echoes: k.echoes.latest(probeEchoes)}
		if p, ok := k.lanes[0].Received(); ok && now.Sub(k.lanes[0].exchanged) < giveUp { // or the peer would search too, for want of a report
			report.Progress = []wire.Progress{p}
		}
		k.probe(a.Path, wire.Probe{Urgent: a.Urgent, Report: &report}, 0, now)
	case path.SearchBegan:
		k.lanes[a.Lane].sentAtSearch = k.lanes[a.Lane].Sent().Datagrams
	case path.Recovered:
		k.recovered(k.lanes[a.Lane], a.Since, now)
	case path.GiveUp:
		k.lanes[a.Lane].giveUp()
	case path.Move:
		if i := slices.IndexFunc(k.lanes, func(l *lane) bool { return l.path == a.Path }); i > 0 && a.Path != nil {
			k.migrate(k.lanes[i], nil, reasonYielded, k.lanes[i].drain(), now)
		}
		k.leave(k.lanes[a.Lane], a.Path, a.Since, now)
	case path.Slow:
		k.host.stats.Searches++
	case path.Dead:
		k.declareDead(a.Lane, a.Since, now)
	case path.Measure:
		k.searchMTU(a.Path, now)
	case path.Answering: // the peer soon probes for its own new lanes, which opens enough paths for ours
		if a.Urgent && k.paths.Filtered() {
			k.openForSearch(now)
		}
	case path.Unreachable:
		if now.Sub(k.failover.listener.Sought) < giveUp { // so it is alive, and one direction may still work
			k.askToOpen(min(k.paths.Requested()+2*batchLanes, maxOutagePaths), true, now)
		}
		if k.listening() {
			k.announce(now)
		} else {
			k.host.Suspect(k.tunnel, now)
		}
	}
}

// recovered takes the news that a lane's path works after all. If a probe has got through, what was out
// before it and is still unreported was lost. After a late report it may yet arrive.
func (k *driver) recovered(l *lane, since, now mono.Time) {
	if l.settled >= l.sentAtSearch {
		return
	}
	l.Resend(l.path.Route, l.settled, now)
	if l.path.Answered >= since {
		l.recentSent, l.recentLost = l.recentSent+1, l.recentLost+1
		l.doubt()
	}
	l.settled, l.markedAt, l.dropped = l.sentAtSearch, 0, true
	k.stir(now)
}

// leave gives a lane a path, or none. Any that it had has been in trouble since a time.
func (k *driver) leave(l *lane, to *path.Path, since, now mono.Time) {
	from := l.path
	if from == nil {
		if to != nil && k.record.LinkIsLossy(to.Route, now) { // one answered probe then says little
			to.SuspectLoss(1)
		}
		k.migrate(l, to, "", 0, now)
		return
	}
	fault, _ := from.Fault()
	arrived := uint64(l.acked)
	if fault == path.Narrow { // reports of shorter datagrams have passed the tails, and every copy was lost too
		arrived = 0
	}
	l.Resend(cmp.Or(to, k.base()).Route, arrived, now)
	// The path may only have stalled, or have a sudden queue. Its last packets are waited for until
	// the oldest is stallDrain overdue, and in any case for longer the more its delay has varied.
	l.AwaitUntil(l.unacked.oldest(l.settled, now).Add(min(from.RTT.Min, path.InitialRTT) + stallDrain))
	k.migrate(l, to, string(fault), min(4*from.RTT.Variation, path.MaxAckDelay), now)
	if fault != path.Silent {
		k.host.stats.Searches++
	}
	// Idle lanes may be on the same path, and a flow that is backing off would pay for each with a doubled wait.
	for _, other := range k.lanes {
		if other.path != nil && other.outstanding() == 0 && other.path.Answered < since {
			other.path.MarkPotentiallyFailed()
		}
		// A lossy path answers most such probes. Flows would find those of the idle lanes one after another.
		if fault == path.Lossy && other != l && other.path != nil && other.outstanding() == 0 && !other.path.Proved(now) && (now.Sub(other.movedAt) > path.ProofLife || !other.path.AnsweredRun()) {
			other.path.SuspectLoss(1)
		}
		// A narrow path answers short probes, so each lane is checked at full size, as after a loss of its own.
		other.dropped = other.dropped || fault == path.Narrow
	}
	if k.scheduler != nil {
		k.scheduler.Changed(now)
	}
}

// declareDead counts a lane's move off a silent path as a failover.
func (k *driver) declareDead(lane int, moved, now mono.Time) {
	k.host.stats.Failovers++
	if i := slices.IndexFunc(k.moves, func(m *Move) bool { return m.Lane == lane && m.At == moved }); i >= 0 {
		k.moves[i].Reason = ReasonDead
		k.host.Log.Info("lane moved", "peer", k.name, "lane", lane, "from", k.moves[i].From, "to", k.moves[i].To, "reason", ReasonDead)
	}
	k.host.deadPaths.found(now)
	k.host.PathFailed(now)
}

// deadPathMemory is about how long the other tunnels that one fault has hit take to find it.
const deadPathMemory = 10 * time.Second

// deadPaths is when any of a host's tunnels last found one.
type deadPaths struct{ at mono.Time }

func (d *deadPaths) found(now mono.Time)       { d.at = now }
func (d *deadPaths) recent(now mono.Time) bool { return d.at != 0 && now.Sub(d.at) < deadPathMemory }
