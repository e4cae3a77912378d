package lanes

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/schedule"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// driver drives one tunnel. It feeds the machines that it holds, and does what they return.
type driver struct {
	host    *host
	tunnel  *plane.Tunnel
	name    string
	removed bool
	// record is the peer's, and so is shared with the drivers of its other tunnels.
	record *path.Record

	timer *timer.Timer
	due   mono.Time
	// idleDue is due, leaving out the end of the peer's stream. It is 0 unless the last step found that an exchange needs no step.
	idleDue mono.Time
	// nextTick is mono.Never while no data moves. busy says that the last tick found some.
	nextTick   mono.Time
	busy       bool
	lagSampled mono.Time
	// moved is how many datagrams the last tick found to have gone either way.
	moved uint64

	lanes    []*lane // by number, from the base
	greeting greeting
	opener   opener
	demand   demand
	echoes   echoes
	share    loadShare
	delay    reportDelay
	summary  summary

	paths   *candidates.Set
	drawn   []*candidates.Pair // that the scheduler's candidates come from
	manager path.Manager
	// inbound is the delay of the peer's reports, which shows a queue in half the time that an answer takes.
	inbound path.Delay
	// late is the round trip that the last report showed, at lateAt. It is forgotten once any queue would have drained.
	late     time.Duration
	lateAt   mono.Time
	failover failover
	mtu      pathMTU
	// scheduler is nil while no lanes are wanted.
	scheduler *schedule.Scheduler
	survey    survey
	moves     []*Move
	pings     []ping
}

func newDriver(h *host, t *plane.Tunnel, name string, now mono.Time) *driver {
	base := &lane{Lane: t.Base(), sampled: now}
	k := &driver{host: h, tunnel: t, name: name, record: h.Record(t), lanes: []*lane{base}, nextTick: mono.Never}
	k.paths = candidates.New(&h.Host, base.Path(), func(a netip.Addr) bool { return h.AllowRemote(t, a) })
	base.path = k.paths.Get(base.Path(), &path.RTT{})
	base.path.InUse = true
	k.share = loadShare{host: &h.load, bytes: k.carried(), sampled: now}
	k.manager.Record, k.mtu.MTU = k.record, k.record.Link(base.Path()).MTU
	k.fitDevice()
	k.fitHop()
	if t.Initiator() {
		k.greeting.peer.Lanes, k.paths.ListenPort = t.Offer().Lanes, t.Offer().Port
	}
	return k
}

func (k *driver) base() *path.Path { return k.lanes[0].path }

// carried returns the bytes of data that have gone either way.
func (k *driver) carried() uint64 {
	act := k.tunnel.Activity()
	return act.TxBytes + act.RxBytes
}

func (k *driver) pto() time.Duration { return k.base().RTT.PTO() }

// timeout returns how long to leave the peer before asking again. Unlike a timeout, it outlasts any queue that the last report met.
func (k *driver) timeout() time.Duration { return max(k.pto(), k.late) + k.delay.lag }

// openingTimeout returns how long to wait for what opens lanes. Those that no flow waits for can leave a busy peer in peace.
func (k *driver) openingTimeout() time.Duration {
	if k.demand.heavy {
		return k.timeout()
	}
	return max(k.timeout(), path.MaxPTO)
}

func (k *driver) relayed() bool { return k.paths.Primary.Relay != nil }

func (k *driver) run(now mono.Time) {
	if k.removed {
		return
	}
	// A hook may remove the driver during its step.
	if due := k.step(now); !k.removed {
		k.wake(max(due, now+1))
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
	k.readLoads(now)
	k.share.count(k.nextTick != mono.Never && (k.demand.heavy || k.moved > 2), k.greeting.own.Want > 0, now)
	k.reviewDelay(now)
	if now >= k.echoes.deadline() {
		k.report(now)
	}
	moving := k.nextTick != mono.Never
	if now >= k.nextTick {
		k.tick(now)
	}
	k.reviewPairs(moving, now)
	k.keepRecord(now)
	expiry, streamEnd := k.manager.Expire(now), k.watchStream(now)
	next := min(expiry, k.showAddress(now), k.endPings(now), k.negotiate(now), k.keepLanesAlive(now), k.manage(now))
	if k.scheduler == nil || k.greeting.own.Want == 0 || k.delay.maySurvey(3*k.timeout(), now) {
		next = min(next, k.optimise(now))
	}
	next = min(next, k.summarise(now))
	k.publish(now)
	next, k.idleDue = min(next, k.nextTick, k.echoes.deadline()), 0
	if moving && k.nextTick == mono.Never && len(k.lanes) == 1 && !k.relayed() && k.manager.Phase() == path.Idle && k.onCheapestPair() {
		k.idleDue = next
	}
	return min(next, streamEnd)
}

func (k *driver) reviewDelay(now mono.Time) {
	capRate, debt := k.tunnel.CapDebt(now)
	k.delay.review(strain{k.share.delay(), k.host.lag.delay(now), capRate, debt, k.manager.Held}, now)
}

// stir starts the ticks when data begins to move.
func (k *driver) stir(now mono.Time) {
	if k.nextTick == mono.Never {
		k.nextTick = now.Add(path.ReportInterval)
		k.reviewDelay(now)
		for _, l := range k.lanes {
			l.await(k.delay.allowed(), now)
		}
	}
}

// tick acknowledges what has come, and looks at what has gone.
func (k *driver) tick(now mono.Time) {
	wasBusy := k.busy
	if !wasBusy {
		k.tunnel.SleepDeferred(path.ReportInterval) // before looking, so that no packet falls between
	}
	k.lanes[0].settleExchange(k.nextTick, now)
	k.fitHop()
	k.fitFrames(now)
	var awaiting bool
	var clean float64 // the datagrams of the last slowInterval, on lanes that have had no loss or queue in it
	k.busy, k.moved = false, 0
	for _, l := range k.lanes {
		k.moved += l.sample(k.demand.heavy, now)
		if !l.isFull(now) {
			clean += l.recentSent * float64(slowInterval) / float64(2*l.memory())
		}
		if l.judgeLastLeg(now); l.doubts {
			p := cmp.Or(l.path, k.base())
			l.doubts, awaiting = l.RepeatTail(p.Route, p.RTT.PTO(), now), true
			k.busy = k.busy || l.doubts
		}
		if l.path != nil {
			k.check(l, now)
		}
		awaiting = l.steered() && l.countTail(now) || awaiting
	}
	k.manager.Carried(clean, 0)
	k.manager.CarriedClean(clean * float64(path.ReportInterval+k.delay.agreed()) / float64(slowInterval))
	testing := k.busy
	k.busy = testing || awaiting || k.moved > 2
	k.share.sample(k.carried(), k.lanes, now)
	if !testing || now.Sub(k.delay.toldAt) >= k.delay.agreed() {
		k.report(now)
	}
	k.demand.sampleLight(k.tunnel.Placer().LightBytes(), now)
	switch delay := k.delay.agreed(); {
	case !k.busy && !wasBusy:
		k.nextTick = mono.Never
		k.share.leave()
	case testing || delay == 0:
		k.nextTick = now.Add(path.ReportInterval)
	default:
		k.nextTick = now.Add(path.ReportInterval + delay)
		k.nextTick -= k.nextTick % mono.Time(wire.ReportDelayUnit) // so that many tunnels share one wake-up
		// It takes a tick to find that a lone datagram has been answered.
		if last := k.base().Deadline().Add(-path.Granularity); k.lanes[0].outstanding() == 1 && last > now {
			k.nextTick = min(k.nextTick, last)
		}
	}
}

// report sends the echoes that are owed, and the progress of each lane that has made some. An
// answer to probes has every lane's, since they may have been sent because a report was lost.
func (k *driver) report(now mono.Time) {
	asked := k.echoes.asked
	answers, back := k.takeEchoes(now)
	report := wire.Report{Sent: int64(now)}
	for _, l := range k.lanes {
		if p, ok := l.Received(); ok && (l.isNews(p) || asked) {
			p.Longest = l.TakeLongest()
			report.Progress, l.reported, l.reportedAt = append(report.Progress, p), p, now
		}
	}
	for len(report.Progress)+len(answers) > 0 || k.busy && k.delay.isNews(&k.greeting.peer, now) {
		room := report.Room()
		part := wire.Report{Sent: report.Sent, Delay: k.delay.tell(&k.greeting.peer, now), Progress: report.Progress[:min(len(report.Progress), room)]}
		part.Echoes = answers[:min(len(answers), room-len(part.Progress))]
		report.Progress, answers = report.Progress[len(part.Progress):], answers[len(part.Echoes):]
		k.tell(&part, now, back...)
	}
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
		k.heardProbe(msg, e, now)
	case *wire.Report:
		k.paths.Inbound = e.From
		if k.delay.heard(msg.Delay, &k.greeting.peer, now); k.nextTick != mono.Never {
			k.nextTick = min(k.nextTick, now.Add(path.ReportInterval+k.delay.agreed()))
		}
		k.heardReport(msg, e.Stamp, now)
		if k.delay.agreed() > 0 && k.nextTick != mono.Never && len(msg.Echoes) == 0 && k.manager.Phase() == path.Idle {
			return min(k.nextTick, k.echoes.deadline())
		}
	case *wire.LaneHandshake:
		k.heardHandshake(msg, e.From, now)
	case *wire.Punch:
		k.heardPunch(msg, e.From, now)
	case *wire.OpenPaths:
		k.openPaths(msg, now)
	case *wire.Rendezvous:
		k.host.Signalled(k.tunnel, msg, now)
	case *wire.Summary:
		k.heardSummary(msg, now)
		return mono.Never
	}
	return now
}

func (k *driver) heardProbe(msg *wire.Probe, e plane.Event, now mono.Time) {
	if k.paths.Learn(e.From, int(msg.Cost), now) {
		k.manager.Hasten()
	}
	if pr := k.paths.PairOf(e.From); pr != nil && pr.Filtered() && k.awaitsOpening() {
		k.manager.Opened(k.paths.Get(e.From, &k.base().RTT))
	}
	// An echo by any path would tell the peer that this one works.
	if e.From.Relay != nil || k.paths.Allow(e.From.Addr.Addr()) && !k.host.Links.Barred(e.From.Local) {
		k.echoes.add(msg, e.From, e.Stamp, now)
	}
	if msg.Report != nil {
		k.echoes.asked = true
		k.heardReport(msg.Report, e.Stamp, now)
		// The peer lacks a report, so it has seen no exchange. What we sent in one may have been lost for its length, as no probe is.
		if base := k.lanes[0]; base.presumed > 0 {
			base.settled, base.presumed = uint64(base.acked), 0
			k.stir(now)
		}
	}
	if explained := k.echoes.explainsSilence(e.Stamp, now); !msg.Urgent || explained {
		return
	}
	k.urged(now)
	// The peer hears nothing from us, so the fault may be in our direction, and an exchange is no proof of what arrived.
	if base := k.lanes[0]; now.Sub(base.path.Answered) > k.pto()+k.delay.allowed() {
		base.settled = uint64(base.acked)
		base.path.MarkPotentiallyFailed()
	}
}

func (k *driver) heardReport(msg *wire.Report, arrived, now mono.Time) {
	k.inbound.Sample(arrived.Sub(mono.Time(msg.Sent)), now)
	for _, p := range msg.Progress {
		if int(p.Lane) >= len(k.lanes) || !k.lanes[p.Lane].steered() {
			continue
		}
		l := k.lanes[p.Lane]
		presumed := l.presumed
		n := l.progress(p, k.mtu.size(), k.delay.allowed(), now)
		if l.presumed < presumed && len(msg.Echoes) == 0 { // so the peer has seen no exchange, and awaits a report
			k.echoes.requestReport(now)
		}
		if n > 0 {
			clean := int(n)
			if l.dropped || l.isFull(now) { // the data may have caused that loss itself, so only probes sample it
				clean = 0
			}
			k.record.Arrived(l.path, 0, clean, now)
			k.manager.Delivered, k.mtu.passed = max(k.manager.Delivered, arrived), max(k.mtu.passed, l.path.Validated)
			k.host.Budget.Delivered(uint64(n) * uint64(p.Longest))
			if l.timed == now {
				k.inbound.Bound(l.took+path.ReportInterval+k.delay.allowed(), now)
			}
		}
	}
	for _, echo := range msg.Echoes {
		held := min(max(time.Duration(msg.Sent-echo.Arrived), 0), path.MaxQueue)
		id := k.manager.IDOf(echo.ID)
		probe, ok := k.manager.Answer(id, held, arrived, now)
		if !ok {
			continue
		}
		if k.host.Budget.Answered(probe.Size); held > path.MaxAckDelay {
			k.manager.Held = now
		}
		k.inbound.Bound(probe.Path.RTT.Latest, now)
		k.paths.Answered(probe.Path.Route)
		k.mtu.answered(&probe)
		for _, l := range k.lanes {
			l.judgeClasses(&probe, now)
		}
		if probe.Proof && !probe.Long { // so many at one instant would outweigh the trains
			continue
		}
		probe.Path.Delay.Sample(mono.Time(echo.Arrived).Sub(probe.Left), now)
		if k.scheduler != nil {
			k.scheduler.Arrived(&probe, id, mono.Time(echo.Arrived))
			k.survey.news = true
		}
	}
	k.late, k.lateAt = max(k.base().RTT.Latest, min(2*(k.inbound.Latest-k.inbound.Base()), path.MaxQueue)), now
}

// probe sends one, padded as an inner packet of size bytes would be.
func (k *driver) probe(p *path.Path, msg wire.Probe, size int, now mono.Time) {
	k.manager.Add(k.sendProbe(p, msg, size, now))
}

func (k *driver) sendProbe(p *path.Path, msg wire.Probe, size int, now mono.Time) path.Probe {
	msg.ID, msg.Cost = k.manager.NewNonce(k.host.nonces), k.paths.OwnCost(p.Route)
	k.paths.Asked(p, now)
	left := k.send(p.Route, &msg, size, now)
	k.host.stats.ProbeBytes += uint64(size + path.ProbeOverhead)
	return path.Probe{Path: p, Sent: now, Left: left, Size: size, Long: size == k.mtu.size(), Nonce: msg.ID}
}

// send returns when the message left.
func (k *driver) send(route plane.Path, msg wire.LaneMessage, size int, now mono.Time) mono.Time {
	if !k.paths.Permitted(route) {
		return now
	}
	k.paths.Sent(route, now)
	b := msg.Append(k.host.buf[:0])
	b = append(b, make([]byte, max(0, size-plane.ControlOverhead-len(b)))...)
	k.host.buf = b
	return k.tunnel.SendControl(route, b, now)
}

// tell sends on the path of the first lane that works, and on some others in case that is dead.
func (k *driver) tell(msg wire.LaneMessage, now mono.Time, also ...plane.Path) {
	first := cmp.Or(k.firstWorking(now), k.lanes[0]).path.Route
	k.send(first, msg, 0, now)
	for _, route := range also {
		if route != first {
			k.send(route, msg, 0, now)
		}
	}
}

// firstWorking returns the base if it works, or else the lane that was last answered, as an idle one only seems to work. It is nil if none does.
func (k *driver) firstWorking(now mono.Time) (first *lane) {
	for _, l := range k.lanes {
		if l.working(now) && (first == nil || l.path.Answered > first.path.Answered) {
			if first = l; l.number == 0 {
				break
			}
		}
	}
	return first
}

// retell sends a message that has been tried so many times. A repeat takes another path too, as the
// base's may be overrun by the very flows that are waiting for lanes.
func (k *driver) retell(msg wire.LaneMessage, tries int, now mono.Time, also ...plane.Path) {
	if tries > deafTries {
		k.base().MarkPotentiallyFailed()
	}
	if tries > 1 && !k.relayed() {
		also = append(also, k.paths.NextPoolRoute(k.sessions(now)))
	}
	k.tell(msg, now, also...)
}

// followPrimary moves the lanes after a peer that has roamed, or has been reached without its relay.
func (k *driver) followPrimary(now mono.Time) {
	old, primary := k.paths.Primary, k.tunnel.Path()
	if primary == old {
		return
	}
	k.paths.SetPrimary(primary)
	for _, l := range slices.Backward(k.lanes) { // the base last, as another lane may be on the new primary path
		switch {
		case l.path == nil || l.path.Route == primary && l.number == 0 || primary.Relay != nil && l.number != 0: // the last is for takeChannels
		case l.path.Route != old && l.path.Route != primary && primary.Relay == nil && (candidates.SamePair(l.path.Route, primary) || !candidates.SamePair(l.path.Route, old)):
		case l.number == 0:
			k.migrate(l, k.paths.Get(primary, &l.path.RTT), reasonRoamed, l.path.RTT.PTO(), now)
		default:
			k.migrate(l, nil, reasonRoamed, l.path.RTT.PTO(), now)
		}
	}
	k.forgetPaths()
}

// forgetPaths drops all that is known of the paths that are not in use.
func (k *driver) forgetPaths() {
	k.paths.Prune()
	k.manager.Forget()
	if k.scheduler != nil {
		k.scheduler.Prune(func(*path.Path) bool { return true })
	}
}
