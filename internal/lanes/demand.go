package lanes

import (
	"cmp"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/place"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// demand is what a driver's flows ask of its lanes.
type demand struct {
	loads []place.Load
	// transfers counts the heavy flows of large packets, and streamed the streams among them. heavy says that there are heavy flows of any kind, or a spread.
	transfers, streamed int
	heavy               bool
	// heavySince is 0 unless it is.
	heavySince, lastHeavy mono.Time
	// severalSince is since when there has been more than one transfer, or 0.
	severalSince mono.Time
	// extra is how many lanes have been added to the first, and replaced when the tunnel was found to be no longer primary.
	extra    int
	replaced mono.Time
	striping striping
	// Streams leave in trains from crowdedSince to crowdedUntil.
	crowdedSince, crowdedUntil mono.Time

	// spread says that light flows add up to more than one path may carry.
	spread     bool
	lightRate  float64
	lightBytes uint64 // as of lightAt
	lightAt    mono.Time
	// light says which lanes, by number, take such flows.
	light [1 + wire.MaxLanes]bool
	// arriving is until when light flows may still be on a replaced tunnel, where lightRate misses them.
	arriving mono.Time
}

func (d *demand) sampleLight(bytes uint64, now mono.Time) {
	span := max(now.Sub(d.lightAt), 1)
	d.lightRate += path.Gain(span, 3*rateMemory) * (8*float64(bytes-d.lightBytes)/span.Seconds() - d.lightRate)
	d.lightBytes, d.lightAt = bytes, now
	d.spread = d.lightRate >= spreadRate || d.spread && (d.lightRate >= spreadRate/2 || now < d.arriving)
}

func (k *driver) readLoads(now mono.Time) {
	d, placer := &k.demand, k.tunnel.Placer()
	d.loads = placer.Loads(d.loads[:0], now)
	d.transfers, d.streamed, d.heavy = 0, 0, d.spread && k.busy
	for i, load := range d.loads {
		d.transfers, d.streamed = d.transfers+load.Bulk-load.Striped, d.streamed+load.Streams
		d.heavy = d.heavy || load.Bulk+load.Chatty > 0
		if i >= len(k.lanes) {
			continue
		}
		l := k.lanes[i]
		if load.Bulk > l.load.Bulk && l.load.Bulk == 0 && k.scheduler != nil {
			k.scheduler.Changed(now)
		}
		l.load = load
	}
	if d.severalSince = cmp.Or(d.severalSince, now); d.transfers < 2 {
		d.severalSince = 0
	}
	if d.heavySince = cmp.Or(d.heavySince, now); !d.heavy {
		d.heavySince = 0
	}
	if d.heavy || placer.Rushed(now) {
		d.lastHeavy = now
	}
	k.reviewRush(now)
}

// want returns how many lanes this host has use for, and until when.
func (k *driver) want(now mono.Time) (lanes int, until mono.Time) {
	d := &k.demand
	if until = d.lastHeavy.Add(idleClose); k.host.Always {
		until = mono.Never
	}
	if k.tunnel.Primary() {
		d.replaced = 0
	} else {
		if d.replaced == 0 && k.greeting.own.Want > 0 {
			d.replaced = now
		}
		until = min(until, d.replaced.Add(k.overlap()))
	}
	if now >= until || k.singleChannel() {
		d.extra = 0
		return 0, mono.Never
	}
	lanes = min(k.host.Count+d.extra, k.host.Limit)
	have, striped, rationed := int(k.greeting.own.Want), k.host.Stripe && d.transfers > 0, k.tunnel.Rationed(now)
	switch {
	case k.host.Always || d.spread || d.striping.rushed:
	case k.awaitsHub(now), !striped && rationed && k.delay.needed() >= fullCrowdDelay:
		lanes = min(lanes, have)
	case !striped && (rationed || k.delay.thrift() > 0):
		// A new lane's path is unproved, so a transfer on a lossy one waits for the base's failover, which proves the next.
		lossy := k.lanes[0].loss() > k.manager.Tolerance()+k.share.usualLoss() || k.base().LossSuspected() || k.base().MayHaveFailed(now)
		lanes = min(lanes, max(d.lanesByFlow(!rationed && k.share.maySchedule() && k.delay.peer < crowdDelay && !lossy, now), have))
	}
	return lanes, until
}

// awaitsHub reports whether the peer is a hub that has yet to say whether this tunnel's heavy flows are among a crowd's.
// A whole crowd's lanes, and the proofs of their paths, would cost the trunk and the hosts as much as its first flights.
// Hubs are too few to be a crowd.
func (k *driver) awaitsHub(now mono.Time) bool {
	since := cmp.Or(k.demand.heavySince, now)
	return k.tunnel.Placer().ToHub() && !k.host.isHub() && k.delay.heardAt < since.Add(2*k.base().RTT.Min+hubCounts)
}

// lanesByFlow returns a lane for each transfer. Unless their paths are to be chosen,
// a single one stays on the base, and so do those that only overlap as one follows another.
func (d *demand) lanesByFlow(choose bool, now mono.Time) int {
	if choose || d.severalSince != 0 && now.Sub(d.severalSince) >= partAfter {
		return d.transfers
	}
	return 0
}

// negotiate opens or closes lanes as the hosts wish, and returns when it is next due.
func (k *driver) negotiate(now mono.Time) mono.Time {
	g := &k.greeting
	if !k.tunnel.Initiator() && len(k.lanes) > 1 && k.lanes[1].attempt <= g.peer.Closed {
		k.opener.closeLanes(now)
	}
	limit, deserted := k.host.Limit, k.senderWatch.deserted(now)
	if deserted && len(k.lanes) > 1 { // if the peer returns, a limit of 0 has it close its ends
		k.opener.closeLanes(now)
		limit = 0
	} else if g.refusalUnheard() {
		limit = 0
	}
	k.agreeFrames()
	want, next := k.want(now)
	hello := wire.Hello{
		Want: uint8(want), Lanes: uint8(limit), Port: k.host.Ports[0], Version: k.host.Version, SearchPorts: k.paths.SearchPorts(),
		Opened: k.opener.opened, Closed: k.opener.closed, Addresses: k.paths.OwnOffer, MaySkip: true,
		Streams: k.host.Streams, Frames: !k.host.NoLaneFrames, Reflection: k.paths.Reflection(), Tail: k.tail(),
	}
	k.directStreams(now)
	if g.declare(hello); k.tunnel.Initiator() {
		next = min(next, k.opener.lead(now))
		hello.Opened, hello.Closed = k.opener.opened, k.opener.closed
		g.declare(hello)
	}
	if !deserted && g.due(k.host.Rand, k.openingTimeout(), now) {
		k.retell(g.message(), g.retry.Tries, now, g.askers...)
	} else if g.askers != nil {
		k.tell(g.message(), now, g.askers...)
	}
	g.askers = nil
	if !deserted {
		next = min(next, g.deadline())
	}
	return min(next, k.tunnel.RemoveClosedLanes(k.opener.drained, now))
}

func (k *driver) heardHello(msg *wire.Hello, from plane.Path) {
	searchPorts := k.greeting.peer.SearchPorts
	if k.greeting.heard(msg) {
		k.paths.Declare(msg.Port, msg.Addresses)
		k.paths.Reflect(msg.Reflection)
		if !slices.Equal(searchPorts, msg.SearchPorts) { // the peer draws them anew when it forgets our paths
			k.paths.ForgetStandby()
		}
	}
	if msg.Ask && !slices.Contains(k.greeting.askers, from) {
		k.greeting.askers = append(k.greeting.askers, from)
	}
}

// ready reports whether both ends have installed l.
func (k *driver) ready(l *lane) bool {
	return k.tunnel.Initiator() || l.attempt <= k.greeting.peer.Opened
}

// publish tells the sending threads which lanes they may use.
func (k *driver) publish(now mono.Time) {
	k.tunnel.Placer().SetHeldBack(k.base().RTT.Min > path.ReportInterval || slices.ContainsFunc(k.lanes, func(l *lane) bool { return l.isFull(now) }))
	k.publishMTU() // which another tunnel to the peer may have found
	if len(k.lanes) == 1 {
		return
	}
	var view [1 + wire.MaxLanes]place.Lane
	base, free := &k.base().Delay, 0
	mayUse := k.greeting.own.Want > 0 && k.tunnel.Initiator() || k.greeting.wantHeard()
	for _, l := range k.lanes[1:] {
		if l.path != nil && l.load.Bulk == 0 {
			free++
		}
	}
	for i, l := range k.lanes {
		if l.path == nil {
			continue
		}
		l.lapsed = now >= k.keepalives.lapses(l)
		delay, light := &l.path.Delay, &k.demand.light[i]
		*light = k.demand.spread && (l.load.Bulk == 0 || 2*free < len(k.lanes)-1) && (*light || k.lanes[0].isFull(now) || delay.Base() < base.Base()+farMargin)
		view[i] = place.Lane{
			Usable: mayUse && k.ready(l) && !l.lapsed, Full: l.isFull(now), Light: *light, Penalty: l.penalty,
			Unproved: !l.path.Proved(now), WorthTheRisk: k.prover.worthTheRisk(l, now),
			Slow: base.Known && delay.Smoothed > base.Smoothed+2*(base.Variation+path.Resolution), Crowded: k.share.crowded(),
		}
		if l.mayHaveFailed(now) {
			view[i].Penalty = 2
		}
	}
	k.tunnel.Placer().SetSkew(measureLags(k.lanes, view[:]))
	k.planStripes(view[:], now)
	k.tunnel.Placer().SetLanes(view[:len(k.lanes)])
}
