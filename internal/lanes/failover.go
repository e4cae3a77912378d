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

// failover runs the path.Manager: it gives that paths to try, and does what it returns.
type failover struct {
	*env
	mtuSearch   *mtuSearch
	pairs       *pairChooser
	prover      *prover
	puncher     *puncher
	senderWatch *senderWatch
	trunkWatch  *trunkWatch

	// reset is when HeardReset last counted, and resumes when the pause that followed ends.
	reset, resumes mono.Time
	// inUse is the room for path.View.Lanes.
	inUse []*path.Path
}

// check looks at a lane once a tick. Its own data may be what fills the path, so loss only calls for probes, which tell.
func (f *failover) check(l *lane, now mono.Time) {
	p := l.path
	if sent := l.Sent(); sent.Datagrams >= f.host.RekeyPackets || sent.Bytes >= plane.RekeyBytes {
		f.migrate(l, p, reasonRekey, l.drain(), now)
		f.host.stats.Rekeys++
	}
	l.unacked.note(l.Sent().Datagrams, l.settled, now)
	l.await(f.delay.allowed(), now)
	if l.validateECN(now) {
		f.host.Log.Debug("ECN is off on a path", "peer", f.name, "lane", l.number, "path", f.describe(p), "reason", l.ecn.fault)
	}
	f.checkClasses(l, now)
	f.manager.Carried(l.recentSent, l.recentLost)
	// One search may meet only lossy or overflowing paths, and take that for usual. Others of the crowd have found better ones.
	if f.host.lossyPaths.recent(now) && f.share.crowded() {
		f.manager.Carried(f.share.total.sent, f.share.total.lost)
	}
	tolerance := f.manager.Tolerance()
	rationed := l.load.Streams > 0 && f.tunnel.Rationed(now)
	if l.load.Bulk > 0 && !rationed {
		tolerance += f.share.usualLoss()
	}
	lossier := func(other *lane) bool { return other.recentLost > l.recentLost && other.loss() > l.loss() }
	// Many small windows in one queue lose several percent, and a train's probes more. A path that was first timed in that queue does not show it.
	explains := func(other *lane) bool {
		sameQueue := other.path != nil && other.path.RTT.Queued() && p.RTT.Smoothed > other.path.RTT.Min+path.StandingQueue
		return sameQueue && l.loss() < min(4*other.loss(), path.FairLoss+maxCrowdLoss)
	}
	// A flow with no window would overrun any other path too. Its lane is not excused for that, as a faulty path can look the same.
	if l.dropped && l.loss() > tolerance && f.queuesAlone(l, now) {
		l.SetOverrun(now.Add(slowInterval))
	}
	mishap := now < f.demand.crowdedUntil && l.lostATrainOrTwo()
	if rationed { // its trunk knows what a sound path loses
		mishap = f.trunkWatch.mayOutrunLoss() || l.dropped && !l.Window().Lossy
	}
	crowded := l.load.Bulk > 1 && slices.ContainsFunc(f.lanes, explains) // so there are more transfers than lanes
	if crowded || f.repairsCommonLoss(l) {
		p.Excuse(now)
	} else if l.dropped && l.loss() > tolerance && !mishap && now >= l.suspicions.At && !p.LossSuspected() && !slices.ContainsFunc(f.lanes, lossier) {
		l.suspicions.Forgive(slowInterval, now)
		l.suspicions.Fail(f.host.Rand, path.ReportInterval, path.RetestInterval*2/3, now) // before jitter
		p.SuspectLoss(l.loss())
	}
	long := p.LosingLong() || l.dropped && now.Sub(p.Validated) > path.MaxAckDelay+f.delay.allowed() && now.Sub(p.LongSent) > path.RetestInterval
	if awaited := l.load.Awaited && !p.Proved(now); awaited && p.Stable(now) {
		f.prover.proveSlowly(l, now)
	} else {
		l.proofProbes, long = 0, long || awaited && !p.Wide(now)
	}
	l.dropped = false
	if p.MayBeNarrowToo() && f.inService(now) && !f.delay.overloaded() && !f.delay.swamped(now) && f.prover.validate(p, path.Handshake, now) {
		f.probe(p, wire.Probe{}, 0, now)
	}
	if p.MayHaveFailed(now) || !f.inService(now) || !long && !p.LossSuspected() {
		return
	}
	f.busy = true
	// A small probe follows each long one, to show whether it was lost for its size. It is awaited as data is.
	if long && f.prover.validate(p, path.Handshake, now) || p.LossSuspected() && f.host.Budget.Spend(path.Handshake, 1, 0, now) {
		f.probe(p, wire.Probe{}, 0, now)
		p.Sent(now.Add(f.delay.allowed()))
	}
}

// queuesAlone reports whether l's path has a queue that may be of its own making. Where others fill every path, a window
// would only have a real-time flow yield to them, and lose far more. Where a calm lane carries as much as one of l's flows, they need only move.
func (f *failover) queuesAlone(l *lane, now mono.Time) bool {
	calm := func(other *lane) bool {
		return other.working(now) && !other.path.RTT.Queued() && other.load.Bulk > 0 && other.loss() < path.FairLoss
	}
	carriesAsMuch := func(other *lane) bool {
		return calm(other) && other.recentSent*float64(max(1, l.load.Bulk)) >= l.recentSent*0.95
	}
	return l.path.RTT.Queued() && now >= f.demand.crowdedUntil && slices.ContainsFunc(f.lanes, calm) && !slices.ContainsFunc(f.lanes, carriesAsMuch)
}

// manage has the path.Manager keep every lane on a path that works, and returns when it is next due.
func (f *failover) manage(now mono.Time) mono.Time {
	// A tunnel that is out of service fails over only while the peer is still heard on it. The peer has often restarted, and
	// then no path answers: when a whole site has, searching for one would starve the new tunnels.
	if !f.inService(now) && now.Sub(f.tunnel.Activity().Heard) > path.MaxPTO {
		for _, l := range f.lanes {
			if l.mayHaveFailed(now) {
				l.giveUp()
			}
		}
		return mono.Never
	}
	if f.awaitsNewTunnel(now) {
		return f.resumes
	}
	next, searching := mono.Never, f.manager.Tried() != nil
	f.mtuSearch.sizeMTU(now)
	for moved := true; moved; {
		var actions []path.Action
		actions, next = f.manager.Step(f.view(now), now)
		for _, a := range actions {
			f.act(a, now)
		}
		moved = slices.ContainsFunc(actions, func(a path.Action) bool { return a.Kind == path.Move })
	}
	// A hub would otherwise keep all that a search has tried, for every peer. Only hold-downs are worth that.
	if searching && f.manager.Tried() == nil && f.scheduler == nil {
		f.paths.Forget(func(p *path.Path) bool {
			_, failed := p.Fault()
			return p.Route != f.paths.Primary && (failed == 0 || p.Answered == 0)
		})
	}
	return min(next, f.mtu.deadline())
}

func (f *failover) view(now mono.Time) path.View {
	v := path.View{
		Source: f, Budget: f.host.Budget, Lanes: f.inUse[:0], Wanted: f.greeting.wanted(), Hurry: f.demand.heavy, Fixed: f.fixed(),
		DeadPaths: f.host.deadPaths.recent(now), Timeout: f.timeout(), Overloaded: f.delay.overloaded() && f.lanes[0].isFull(now),
		Size: f.mtu.size(), Passed: f.mtu.passed, Spoke: f.tunnel.Activity().DataSpoke,
	}
	if f.manager.Failover().Rounds > 0 {
		v.SizeOn = f.sizeOn
	}
	if f.base().RTT.Overflowing() {
		// The path may only have become longer, and where all lose some, no spare answers a run. So only the first rounds ask for one.
		v.Overloaded, v.Guessed = true, !f.manager.LongProbed(v.Timeout, now)
	}
	if f.delay.swamped(now) {
		v.Breadth = path.Sparing
	}
	// Lanes that no flow waits for are not probed for until they are open, so the peer's queue of handshakes paces the probes too.
	if now.Sub(f.demand.lastHeavy) > slowInterval {
		v.Wanted = min(v.Wanted, len(f.lanes)-1)
	}
	for _, l := range f.lanes {
		if v.Lanes = append(v.Lanes, l.path); l.working(now) {
			v.Slowest = max(v.Slowest, min(l.reportTime(now), path.MaxPTO/2))
		}
	}
	f.inUse = v.Lanes
	return v
}

// needlesslyNarrow reports whether a path is on a link of ours that would have packets cut, while a search is answered on one that would not.
func (f *failover) needlesslyNarrow(p *path.Path) bool {
	search, size := f.manager.Failover(), f.mtu.size()
	answersWhole := func(other *path.Path) bool {
		return other != nil && other.Answered >= search.Began && f.linkRoom(other) >= size
	}
	return search.Rounds > 0 && f.linkRoom(p) < size && (slices.ContainsFunc(f.inUse, answersWhole) || slices.ContainsFunc(f.manager.Tried(), answersWhole))
}

// Draw implements path.Source.
func (f *failover) Draw(n int, need path.Need, now mono.Time) (paths []*path.Path) {
	if f.manager.Failover().Rounds > 1 {
		f.paths.ReadmitPrimary()
	}
	f.pairs.prepareDraw(now)
	guess, pairs, tried := &f.base().RTT, f.pairs.usablePairs(f.pairs.costLimit(now), now), f.manager.Tried()
	var seekers []*path.Path
	switch need {
	case path.Replace, path.Explore:
		seekers, n = f.puncher.seekersPaths(n, now)
		for _, route := range f.manager.Finds(now) {
			if p := f.paths.Get(route, guess); !p.InUse && f.pairs.affordable(p, now) {
				seekers = append(seekers, p)
			}
		}
		// Our pool is too small for them all. Its part leads to the listen port, which may be all that the peer's firewall admits.
		wider := f.puncher.widening(now)
		seekers = append(seekers, f.paths.Unopened(f.greeting.peer.SearchPorts, wider-wider/4, guess)...)
		n += len(pairs) - 1 + f.puncher.waysIn() + wider/4
		f.paths.ByBackups = f.paths.ByBackups || f.pairs.costLimit(now) == candidates.AnyCost
	case path.Open:
		paths = f.formerPaths(n - 1)
		n -= len(paths)
	case path.Fill:
		if 2*len(tried) >= len(f.host.Ports) { // the pool is running out
			paths = f.paths.Cross(pairs, n, guess)
		}
	}
	fresh := f.paths.Draw(pairs, n, f.sessions(now), guess, tried, func(p *path.Path) bool {
		return p.State(now) != path.Failed && (need != path.Explore || !slices.Contains(tried, p) || f.paths.OnlyWayIn(p.Route))
	})
	if len(fresh) == 0 { // so those that are held down must do
		fresh = f.paths.Draw(pairs, n, f.sessions(now).Relaxed(), guess, nil, func(p *path.Path) bool { p.Reset(); return true })
	}
	for _, route := range f.paths.ListenPaths(pairs, f.manager.Failover().Rounds) {
		if primary := f.paths.Get(route, guess); need <= path.Explore && !primary.InUse && f.pairs.affordable(primary, now) && !slices.Contains(fresh, primary) {
			fresh = append(fresh, primary) // which also shows the peer our address
		}
	}
	return slices.Concat(paths, fresh, slices.DeleteFunc(seekers, func(p *path.Path) bool { return slices.Contains(fresh, p) }))
}

// Allows implements path.Source. Only the base takes the primary path, or its one way to a better backup.
func (f *failover) Allows(lane int, p *path.Path, now mono.Time) bool {
	if p.Route.Fixed() && int(p.Route.Channel) != lane || f.needlesslyNarrow(p) {
		return false
	}
	return f.pairs.affordable(p, now) && (lane == 0 || p.Route != f.paths.Primary && (p.Route.Port != 0 || !f.pairs.betterBackup(p.Route)))
}

func (f *failover) act(a path.Action, now mono.Time) {
	switch a.Kind {
	case path.Send:
		var probe wire.Probe
		if a.Size > 0 && f.echoes.stranded && f.base().MayHaveFailed(now) { // so this path has answered, and the peer may be waiting for an echo of its own such probe
			probe.Report = f.recap(wire.MaxEchoes, now)
		}
		f.probe(a.Path, probe, a.Size, now)
	case path.Seek:
		f.probe(a.Path, wire.Probe{Urgent: a.Urgent, Report: f.recap(probeEchoes, now)}, 0, now)
	case path.SearchBegan:
		f.lanes[a.Lane].sentAtSearch = f.lanes[a.Lane].Sent().Datagrams
	case path.Recovered:
		f.recovered(f.lanes[a.Lane], a.Since, now)
	case path.GiveUp:
		f.lanes[a.Lane].giveUp()
	case path.Move:
		if i := slices.IndexFunc(f.lanes, func(l *lane) bool { return l.path == a.Path }); i > 0 && a.Path != nil {
			f.migrate(f.lanes[i], nil, reasonYielded, f.lanes[i].drain(), now)
		}
		f.leave(f.lanes[a.Lane], a.Path, a.Since, now)
	case path.Slow:
		f.host.stats.Searches++
	case path.Dead:
		f.declareDead(a.Lane, a.Since, now)
	case path.Measure:
		f.mtuSearch.searchMTU(a.Path, now)
	case path.Answering: // the peer soon probes for its own new lanes, which opens enough paths for ours
		if a.Urgent && f.paths.Filtered() {
			f.puncher.openForSearch(now)
		}
	case path.Unreachable:
		if sought := f.senderWatch.listener.Sought; now.Sub(sought) < giveUp && f.manager.SilentSince(sought) { // so it is alive, and one direction may still work
			f.puncher.askToOpen(min(f.paths.Requested()+2*batchLanes, maxOutagePaths), true, now)
		}
		if f.senderWatch.listening() {
			f.senderWatch.announce(now)
		} else {
			f.raise(Event{Kind: EventSuspect}, now)
		}
	}
	if a.Lane == 0 && (a.Kind == path.Recovered || a.Kind == path.Move) {
		f.raise(Event{Kind: EventReached}, now)
	}
}

// recap returns a report for a probe to carry. It repeats so many echoes, in case the peer too is looking for a path.
func (f *failover) recap(echoes int, now mono.Time) *wire.Report {
	report := &wire.Report{Sent: int64(now)}
	if p, ok := f.lanes[0].Received(); ok && now.Sub(f.lanes[0].exchanged) < giveUp { // or the peer would search too, for want of a report
		report.Progress = []wire.Progress{p}
	}
	report.Echoes = f.echoes.latest(min(echoes, report.Room()-len(report.Progress)))
	return report
}

// recovered takes the news that a lane's path works after all. If a probe has got through, what was out
// before it and is still unreported was lost. After a late report it may yet arrive.
func (f *failover) recovered(l *lane, since, now mono.Time) {
	if l.settled >= l.sentAtSearch {
		return
	}
	l.Resend(l.path.Route, l.settled, now)
	if l.path.Answered >= since {
		l.recentSent, l.recentLost = l.recentSent+1, l.recentLost+1
		l.suspectTails()
	}
	l.settled, l.markedAt, l.dropped = l.sentAtSearch, 0, true
	f.stir(now)
}

// leave gives a lane a path, or none. Any that it had has been in trouble since a time.
func (f *failover) leave(l *lane, to *path.Path, since, now mono.Time) {
	from := l.path
	if from == nil {
		if to != nil && f.record.LinkIsLossy(to.Route, now) { // one answered probe then says little
			to.SuspectLoss(1)
		}
		f.migrate(l, to, "", 0, now)
		return
	}
	fault, _ := from.Fault()
	arrived := uint64(l.acked)
	if fault == path.Narrow { // reports of shorter datagrams have passed the tails, and every copy was lost too
		arrived = 0
	}
	l.Resend(cmp.Or(to, f.base()).Route, arrived, now)
	// The path may only have stalled, or have a sudden queue. Its last packets are waited for until
	// the oldest is stallDrain overdue, and in any case for longer the more its delay has varied.
	l.AwaitUntil(l.unacked.oldest(l.settled, now).Add(min(from.RTT.Min, path.InitialRTT) + stallDrain))
	f.migrate(l, to, string(fault), min(4*from.RTT.Variation, path.MaxAckDelay), now)
	f.host.faultyPaths.found(now)
	if fault == path.Lossy {
		f.host.lossyPaths.found(now)
	}
	if fault != path.Silent {
		f.host.stats.Searches++
	}
	// Idle lanes may be on the same path, and a flow that is backing off would pay for each with a doubled wait.
	for _, other := range f.lanes {
		if other.path != nil && other.outstanding() == 0 && other.path.Answered < since {
			other.path.MarkPotentiallyFailed()
		}
		// A lossy path answers most such probes. Flows would find those of the idle lanes one after another, unless a budget's trains are repaired meanwhile.
		if fault == path.Lossy && !f.tunnel.Rationed(now) && other != l && other.path != nil && other.outstanding() == 0 && !other.path.Proved(now) && (now.Sub(other.movedAt) > path.ProofLife || !other.path.AnsweredRun(path.ProofRun)) {
			other.path.SuspectLoss(1)
		}
		// A narrow path answers short probes, so each lane is checked at full size, as after a loss of its own.
		other.dropped = other.dropped || fault == path.Narrow
	}
	if f.scheduler != nil {
		f.scheduler.Changed(now)
	}
}

// declareDead counts a lane's move off a silent path as a failover.
func (f *failover) declareDead(lane int, moved, now mono.Time) {
	f.host.stats.Failovers++
	if i := slices.IndexFunc(f.moves, func(m *Move) bool { return m.Lane == lane && m.At == moved }); i >= 0 {
		f.moves[i].Reason = ReasonDead
		f.host.Log.Info("lane moved", "peer", f.name, "lane", lane, "from", f.moves[i].From, "to", f.moves[i].To, "reason", ReasonDead)
	}
	f.host.deadPaths.found(now)
	f.raise(Event{Kind: EventPathFailed}, now)
}

// deadPathMemory is about how long the other tunnels that one fault has hit take to find it.
const deadPathMemory = 10 * time.Second

// deadPaths is when any of a host's tunnels last found one.
type deadPaths struct{ at mono.Instant }

func (d *deadPaths) found(now mono.Time) { d.at.Set(now) }
func (d *deadPaths) recent(now mono.Time) bool {
	return d.at.Get() != 0 && now.Sub(d.at.Get()) < deadPathMemory
}

// formerPaths returns up to n that the lanes which have none last had. Which of them share a queue changes only with routing.
func (f *failover) formerPaths(n int) (paths []*path.Path) {
	for number := 1; number < len(f.record.Lanes) && len(paths) < n; number++ {
		if route, ok := f.record.Route(number); ok && (number >= len(f.lanes) || !f.lanes[number].steered()) {
			paths = append(paths, f.paths.Get(route, &f.base().RTT))
		}
	}
	return paths
}

// repairsCommonLoss reports whether a lane's window has found its path's own loss, and the other lanes with transfers lose
// about as much. A search would then find only a path that was lucky, which may well be another lane's.
func (f *failover) repairsCommonLoss(l *lane) bool {
	if l.loss() >= 2*l.ownLoss {
		return false
	}
	others, alike := 0, 0
	for _, other := range f.lanes {
		if other != l && other.load.Bulk > 0 {
			if others++; other.loss() > l.loss()/2 {
				alike++
			}
		}
	}
	return 2*alike > others
}
