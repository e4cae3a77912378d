package lanes

import (
	"cmp"
	"net/netip"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// driver drives one tunnel. It hands events to its parts, and steps them in order.
type driver struct {
	env

	timer *timer.Timer
	due   mono.Time
	// idleDue is due, leaving out the end of the peer's stream. It is 0 unless the last step found that an exchange needs no step.
	idleDue    mono.Time
	lagSampled mono.Time
	// moved is how many datagrams the last tick found to have gone either way.
	moved uint64
	// lossDue is when countTails has something to count. No tick is needed for that.
	lossDue mono.Time
	pings   []ping

	opener      opener
	summary     summary
	senderWatch senderWatch
	puncher     puncher
	keepalives  keepalives
	pairs       pairChooser
	mtuSearch   mtuSearch
	prover      prover
	frameProber frameProber
	failover    failover
	survey      survey
	trunkWatch  trunkWatch
	reporter    reporter
}

// join gives each part the others that it calls.
func (k *driver) join() {
	k.opener = opener{env: &k.env, summary: &k.summary, step: k.run}
	k.summary = summary{env: &k.env}
	k.senderWatch = senderWatch{env: &k.env}
	k.puncher = puncher{env: &k.env, senderWatch: &k.senderWatch}
	k.keepalives = keepalives{env: &k.env}
	k.pairs = pairChooser{env: &k.env, mtuSearch: &k.mtuSearch, prover: &k.prover}
	k.mtuSearch = mtuSearch{env: &k.env}
	k.prover = prover{env: &k.env}
	k.frameProber = frameProber{env: &k.env, prover: &k.prover}
	k.failover = failover{env: &k.env, mtuSearch: &k.mtuSearch, pairs: &k.pairs, prover: &k.prover, puncher: &k.puncher, senderWatch: &k.senderWatch, trunkWatch: &k.trunkWatch}
	k.survey = survey{env: &k.env, pairs: &k.pairs, prover: &k.prover, puncher: &k.puncher}
	k.trunkWatch = trunkWatch{env: &k.env, pairs: &k.pairs, prover: &k.prover}
	k.reporter = reporter{env: &k.env, puncher: &k.puncher, survey: &k.survey}
}

func newDriver(h *host, t *plane.Tunnel, peer Peer, now mono.Time) *driver {
	base := &lane{Lane: t.Lanes().Base(), sampled: now}
	k := &driver{env: env{host: h.mainShard(), tunnel: t.Lanes(), name: peer.Name, addrs: peer.Addrs, record: peer.Record, lanes: []*lane{base}, nextTick: mono.Never}}
	k.join()
	k.paths = candidates.New(&h.Host, base.Path(), func(a netip.Addr) bool { return h.Allows(peer.Addrs, a) })
	base.path = k.paths.Get(base.Path(), &path.RTT{})
	base.path.InUse = true
	k.share = loadShare{host: &h.load, bytes: k.carried(), sampled: now}
	k.manager.Record, k.mtu.MTU = k.record, k.record.Link(base.Path()).MTU
	k.fitDevice()
	k.mtuSearch.fitHop()
	if t.Initiator() {
		k.greeting.peer.Lanes, k.paths.ListenPort = t.Offer().Lanes, t.Offer().Port
	}
	k.place(now)
	return k
}

func (k *driver) run(now mono.Time) {
	if k.removed {
		return
	}
	due := mono.Never
	if !k.mustWait(now) {
		due = max(k.step(now), now+1)
	}
	if k.mustWait(now) {
		k.host.alone(k.run, now)
	} else if !k.host.fanned {
		k.place(now)
	}
	k.wake(due)
}

// handle takes an EventLaneControl or an EventActive.
func (k *driver) handle(e plane.Event, now mono.Time) {
	due := mono.Never
	switch {
	case k.removed:
	case e.Kind == plane.EventLaneControl:
		due = k.receive(e, now)
	default:
		due = k.heardActive(e.Stamp, now)
	}
	// Waiting for Tick lets one step take a whole batch of events.
	if due < k.due {
		k.wake(due)
	}
}

func (k *driver) wake(due mono.Time) {
	k.due = due
	k.timer.Set(due)
}

// step does all that is due, and returns when to call it again.
func (k *driver) step(now mono.Time) mono.Time {
	if now.Sub(k.lateAt) > path.MaxQueue {
		k.late = 0
		for _, l := range k.lanes {
			if l.path != nil {
				l.path.RTT.Stale = true
			}
		}
	}
	k.followPrimary(now)
	k.takeChannels(now)
	if k.readLoads(now); k.mustWait(now) {
		return mono.Never
	}
	k.share.count(k.nextTick != mono.Never && (k.demand.heavy || k.moved > 2), &k.demand, k.greeting.own.Want > 0, now)
	k.reviewDelay(now)
	if now >= k.echoes.deadline() {
		k.reporter.report(now)
	}
	moving := k.nextTick != mono.Never
	if now >= k.nextTick {
		k.tick(now)
	} else if now >= k.lossDue {
		k.countTails(now)
	}
	k.pairs.reviewPairs(moving, now)
	k.keepRecord(now)
	expiry, streamEnd := k.manager.Expire(now), k.senderWatch.watchStream(now)
	next := min(expiry, k.senderWatch.showAddress(now), k.endPings(now), k.negotiate(now), k.keepalives.keepLanesAlive(now), k.failover.manage(now))
	k.watchRelay(now)
	if k.trunkWatch.locate(now); k.trunkWatch.follow(now) {
		k.scheduler = nil
		k.trunkWatch.balance(now)
	} else {
		next = min(next, k.survey.optimise(now))
	}
	next = min(next, k.summary.summarise(now))
	k.publish(now)
	next, k.idleDue = min(next, k.nextTick, k.lossDue, k.echoes.deadline()), 0
	if moving && k.nextTick == mono.Never && len(k.lanes) == 1 && !k.relayed() && k.manager.Phase() == path.Idle && k.pairs.onCheapestPair() {
		k.idleDue = next
	}
	return min(next, streamEnd)
}

// tick acknowledges what has come, and looks at what has gone.
func (k *driver) tick(now mono.Time) {
	wasBusy := k.busy
	if !wasBusy {
		k.tunnel.SleepDeferred(path.ReportInterval) // before looking, so that no packet falls between
	}
	k.settleBase(k.nextTick, now)
	k.mtuSearch.fitHop()
	k.mtuSearch.fitFrames(now)
	var awaiting bool
	var clean float64 // the datagrams of the last slowInterval, on lanes that have had no loss or queue in it
	k.busy, k.moved = false, 0
	for _, l := range k.lanes {
		k.moved += l.sample(k.demand.heavy, now)
		if !l.isFull(now) {
			clean += l.recentSent * float64(slowInterval) / float64(2*l.memory())
		}
		if l.judgeLastLeg(k.base(), now); l.tailsDue {
			p := cmp.Or(l.path, k.base())
			l.tailsDue, awaiting = l.RepeatTail(p.Route, p.RTT.PTO(), now), true
			k.busy = k.busy || l.tailsDue
		}
		if l.path != nil {
			k.failover.check(l, now)
		}
		awaiting = awaiting || l.outstanding() > 0 || l.lastLeg != nil
	}
	k.countTails(now)
	k.frameProber.follow(now)
	k.manager.Carried(clean, 0)
	k.manager.CarriedClean(clean * float64(path.ReportInterval+k.delay.agreed()) / float64(slowInterval))
	testing := k.busy
	k.busy = testing || awaiting || k.moved > 2
	k.share.sample(k.carried(), k.lanes, now)
	if !testing || now.Sub(k.delay.toldAt) >= k.delay.agreed() {
		k.reporter.report(now)
	}
	k.demand.sampleLight(k.tunnel.Placer().LightBytes(), now)
	switch delay := k.delay.agreed(); {
	case !k.busy && !wasBusy:
		k.nextTick = mono.Never
		k.share.leave()
	case testing || delay == 0:
		k.nextTick = now.Add(path.ReportInterval)
	default:
		k.nextTick = k.sharedTick(path.ReportInterval+delay, now)
		// It takes a tick to find that a lone datagram has been answered.
		if last := k.base().Deadline().Add(-path.Granularity); k.lanes[0].outstanding() == 1 && last > now {
			k.nextTick = min(k.nextTick, last)
		}
	}
}

func (k *driver) countTails(now mono.Time) {
	k.lossDue = mono.Never
	for _, l := range k.lanes {
		if l.steered() {
			k.lossDue = min(k.lossDue, l.countTail(now))
		}
	}
}

// sharedTick returns a time within an interval at which other tunnels tick too, so that they share a wake-up.
// A hub spreads its ticks. A client with transfers from a few hubs makes all at once, at a moment of its own.
func (k *driver) sharedTick(interval time.Duration, now mono.Time) mono.Time {
	last := now.Add(interval)
	if k.delay.own > 0 || k.share.rate < transferRate {
		return last - last%mono.Time(wire.ReportDelayUnit)
	}
	if k.host.tickPhase == 0 {
		k.host.tickPhase = 1 + mono.Time(k.host.nonces.Int64N(int64(slowInterval)))
	}
	return last - (last+k.host.tickPhase)%mono.Time(interval)
}

// receive takes a lane control message, and returns by when a step must follow.
func (k *driver) receive(e plane.Event, now mono.Time) mono.Time {
	msg, err := wire.ParseLaneMessage(e.Body)
	if err != nil {
		k.host.Log.Debug("ignored a lane control message", "peer", k.name, "error", err)
		return mono.Never
	}
	if now.Sub(k.lagSampled) >= lagSampleGap {
		k.host.lag.sample(now.Sub(e.Stamp)+echoWait(msg), now)
		k.lagSampled = now
	}
	e.From = k.paths.WayBack(e.From)
	switch msg := msg.(type) {
	case *wire.Hello:
		k.heardHello(msg, e.From)
	case *wire.Probe:
		k.reporter.heardProbe(msg, e, now)
		if onlyShowsPath := msg.ID == 0 && msg.Report == nil && !msg.Urgent; onlyShowsPath && k.idleDue != 0 && len(k.paths.Pairs) == 1 {
			return mono.Never // every peer of a hub sends a few, which matter only to a later search
		}
	case *wire.Report:
		k.paths.Inbound = e.From
		if k.delay.heard(msg, &k.greeting.peer, now); k.nextTick != mono.Never {
			k.nextTick = min(k.nextTick, now.Add(path.ReportInterval+k.delay.agreed()))
		}
		k.reporter.heardReport(msg, e.Stamp, now)
		if k.delay.agreed() > 0 && k.nextTick != mono.Never && len(msg.Echoes) == 0 && k.manager.Phase() == path.Idle {
			return min(k.nextTick, k.echoes.deadline())
		}
	case *wire.LaneHandshake:
		from := e.From
		k.host.alone(func(now mono.Time) { k.opener.heardHandshake(msg, from, now) }, now)
	case *wire.Punch:
		k.puncher.heardPunch(msg, e.From, now)
	case *wire.OpenPaths:
		k.puncher.openPaths(msg, now)
	case *wire.Rendezvous:
		k.raise(Event{Kind: EventSignal, Signal: msg, Path: e.From}, now)
	case *wire.Summary:
		k.summary.heardSummary(msg, now)
		return mono.Never
	}
	return now
}
