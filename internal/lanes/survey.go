package lanes

import (
	"slices"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/schedule"
	"laneway/internal/wire"
)

// survey runs the scheduler.
type survey struct {
	*env
	pairs   *pairChooser
	prover  *prover
	puncher *puncher

	// news says that echoes have come since it last planned.
	news    bool
	planned mono.Time
	// trained is when the last train left.
	trained mono.Time
	// sent is the bytes of data at the last look.
	sent uint64
}

// optimise sends the scheduler's trains and carries out its plans, while there are heavy flows. It returns when it is next due.
func (sv *survey) optimise(now mono.Time) mono.Time {
	if sv.greeting.own.Want == 0 {
		sv.scheduler = nil
		return mono.Never
	}
	trainGap := trainDelays * sv.delay.thrift()
	if sv.hopeful(now) {
		trainGap = hopefulDelays * sv.delay.needed()
	} else if sv.scheduler != nil && !sv.delay.maySurvey(3*sv.timeout(), sv.host.Rand, now) {
		return mono.Never
	}
	// Several flows that begin together are taken for transfers, so that trains meet their first bursts.
	rushed := sv.tunnel.Placer().Rushed(now)
	if !sv.demand.heavy && !rushed || !sv.tunnel.Primary() || sv.demand.striping.onePolicer() {
		return mono.Never
	}
	if sv.scheduler == nil {
		sv.scheduler = schedule.New(&sv.host.sites, sv.host.Rand, sv.base().RTT.Min, sv.tunnel.Activity().TxBytes, now)
	}
	s, lanes, numbers := sv.scheduler, sv.scheduled(now), sv.numbers()
	flows := sv.demand.transfers
	if sv.demand.spread || sv.demand.striping.wanted || rushed {
		flows = max(flows, sv.greeting.wanted())
	}
	if sv.news && now >= sv.planned.Add(path.Granularity) || now >= s.Deadline() {
		sv.news, sv.planned = false, now
		sv.follow(s.Rebalance(lanes, sv.mtu.size(), sv.manager.LastFailure, now), numbers, now)
		for i, penalty := range s.Penalties(sv.scheduled(now), now) {
			sv.lanes[numbers[i]].penalty = penalty
		}
	}
	if now.Sub(sv.trained) < trainGap {
		return mono.Never // the ticks go on
	}
	for _, p := range s.Probation(now) {
		if sv.host.Budget.Spend(path.Handshake, 1, 0, now) {
			sv.probe(p, wire.Probe{}, 0, now)
		}
	}
	sent := sv.tunnel.Activity().TxBytes
	if why, due := s.TrainDue(sent, now); due {
		sv.train(flows, why, now)
	}
	next := s.NextTrain()
	if next <= now { // it waits for data
		if next = mono.Never; s.Eager(now) && sent == sv.sent {
			sv.tunnel.Sleep()
		} else if s.Eager(now) {
			next = now.Add(path.Granularity / 2)
		}
	}
	sv.sent = sent
	if sv.news {
		next = min(next, sv.planned.Add(path.Granularity))
	}
	return min(next, max(s.Deadline(), now.Add(path.Granularity)))
}

// hopeful reports whether the tunnel is one of a crowd, whose schedulers mostly rest, and has a transfer that could gain by an empty path.
// Hosts that ask for more delay than the crowd explains are short of CPU, and not of paths. After a failover, the empty path is probably the faulty one.
func (sv *survey) hopeful(now mono.Time) bool {
	return sv.scheduler != nil && sv.share.crowded() && sv.delay.needed() <= sv.share.delay() && !sv.host.faultyPaths.recent(now) &&
		slices.ContainsFunc(sv.lanes[1:], func(l *lane) bool { return l.load.Bulk > 0 && sv.scheduler.Hopeful(l.txRate, now) })
}

func (sv *survey) train(flows int, why path.Priority, now mono.Time) {
	s := sv.scheduler
	sv.pairs.prepareDraw(now)
	// A search may go beyond this limit, but the scheduler would keep probing what it drew meanwhile.
	limit := sv.pairs.baseCost()
	// A path that has never answered is closed to us, where one that fails now and then must be remembered.
	s.Prune(func(p *path.Path) bool {
		return p.Answered == 0 && p.State(now) == path.Failed || !sv.pairs.within(limit, p.Route)
	})
	for _, l := range sv.lanes {
		if l.path != nil {
			s.Add(l.path)
		}
	}
	pairs, wanted := sv.pairs.usablePairs(limit, now), s.Wanted(flows, now)
	if sv.pairs.redrawn { // the lanes' proofs may have spent the budget
		why = path.Handshake
	}
	if !sv.demand.spread { // flows that have only begun together are worth no NAT sessions yet
		flows = sv.demand.transfers
	}
	if sv.paths.Closed() {
		sv.puncher.askToOpen(candidates.ForSpeed(flows, s.Width()), false, now)
	}
	// The lanes' own paths, or those of another link, can fill the set of candidates. Every link must be probed all the same.
	if bare := sv.withoutSpares(pairs); len(bare) > 0 {
		wanted -= sv.draw(bare, min(candidates.PairTrials*len(bare), schedule.MinPaths, s.Room()), flows, now)
	}
	sv.draw(pairs, wanted, flows, now)
	if sv.host.Budget.Spend(why, s.TrainLength(), 0, now) {
		sv.pairs.redrawn, sv.trained = false, now
		for _, p := range s.Train() {
			sv.probe(p, wire.Probe{}, 0, now)
		}
	}
}

// withoutSpares returns those of several pairs of addresses by which the scheduler has no path for a lane to move to.
func (sv *survey) withoutSpares(pairs []*candidates.Pair) []*candidates.Pair {
	if len(pairs) < 2 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(pairs), func(pr *candidates.Pair) bool {
		return sv.scheduler.HasSpare(func(p *path.Path) bool { return candidates.SamePair(p.Route, pr.Route) })
	})
}

// draw gives the scheduler up to n more candidates from some pairs, and returns how many.
func (sv *survey) draw(pairs []*candidates.Pair, n, flows int, now mono.Time) int {
	s := sv.scheduler
	drawn := sv.paths.Spares(pairs, n, flows, &sv.base().RTT, now, func(p *path.Path) bool { return !s.Has(p) && !p.MayHaveFailed(now) })
	for _, p := range drawn {
		s.Add(p)
	}
	return len(drawn)
}

// stallLoss is how close to a peer's late answer a loss must be found, to be put down to the same stall.
const stallLoss = 10 * path.ReportInterval

// scheduled describes the lanes that have paths, and numbers returns their numbers.
func (sv *survey) scheduled(now mono.Time) (lanes []schedule.Lane) {
	for _, l := range sv.lanes {
		if l.path == nil {
			continue
		}
		flows := l.load.Weight
		if l.number != 0 && (sv.demand.light[l.number] || sv.demand.striping.wanted) {
			flows = max(flows, 1)
		}
		described := l.scheduled(flows, now)
		if l.droppedAt.Sub(sv.manager.Held).Abs() < stallLoss { // the peer's socket overflowed while it was stalled, and more lanes would not help
			described.Dropped = 0
		}
		lanes = append(lanes, described)
		lanes[len(lanes)-1].Striped = sv.demand.striping.wanted && (l.load.Bulk == 0 || sv.demand.striping.active)
	}
	return lanes
}

// policedBits is how much a slow lane may send after a loss, and still count as policed.
const policedBits = 4e6

func (l *lane) scheduled(flows float64, now mono.Time) schedule.Lane {
	full := l.isFull(now)
	s := schedule.Lane{
		Path: l.path, Flows: flows, Goodput: l.txRate * (1 - l.loss()), Full: full, Policed: full && !l.isQueued(now),
		Eased: now.Sub(l.full), Dropped: l.droppedAt, Careful: l.load.Careful,
	}
	window := l.Window()
	if !window.Active(now) {
		return s
	}
	s.Goodput, s.Prompt, s.Yields = min(8*window.Rate(), s.Goodput), true, window.Yields()
	// A window tells a policer from loss that is the path's own. But it takes a queue that was full when it began for distance.
	rtt, _ := window.RTT()
	limit, since := 8*window.Policed(now), now.Sub(l.droppedAt)
	if limit == 0 || rtt-l.path.RTT.Min > path.StandingQueue {
		if s.Full, s.Policed = l.isQueued(now), false; !window.Queued() {
			s.Eased = max(s.Eased, now.Sub(l.movedAt))
		}
		return s
	}
	// It meets its policer only now and then. In between it may be growing into room that another lane has left.
	s.Goodput, s.Full, s.Policed = max(min(limit, 2*l.txRate), s.Goodput), true, true
	s.Rising = since >= l.memory() && since.Seconds()*limit >= policedBits
	return s
}

func (sv *survey) numbers() (numbers []int) {
	for _, l := range sv.lanes {
		if l.path != nil {
			numbers = append(numbers, l.number)
		}
	}
	return numbers
}

func (sv *survey) follow(plan schedule.Plan, numbers []int, now mono.Time) {
	if sv.fixed() { // so its hops or its carrier choose the paths
		plan = schedule.Plan{Grow: plan.Grow}
	}
	for _, move := range plan.Moves {
		l := sv.lanes[numbers[move.Lane]]
		sv.migrate(l, move.To, string(move.Reason), l.drain(), now)
		sv.host.stats.Searches++
	}
	for _, move := range plan.Moves {
		move.To.InUse = true // two lanes may have changed places
	}
	for _, i := range plan.Relieved {
		sv.lanes[numbers[i]].Relieve()
	}
	for _, p := range plan.Validate {
		sv.prover.prove(p, path.Trial, now)
	}
	if plan.ForBase != nil {
		sv.prover.prove(plan.ForBase, path.Optimise, now)
	}
	if b := plan.Burst; b.Path != nil && sv.host.Budget.Spend(path.Trial, b.Length, sv.mtu.size(), now) {
		for range b.Length {
			sv.probe(b.Path, wire.Probe{}, sv.mtu.size(), now)
		}
		sv.scheduler.Sent(b, now)
	}
	if open := len(sv.lanes) - 1; plan.Grow && open == sv.greeting.wanted() {
		sv.demand.extra = max(sv.demand.extra, max(sv.demand.transfers, sv.demand.striping.lanesWanted(now))-sv.host.Count)
	}
}
