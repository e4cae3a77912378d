package lanes

import (
	"time"

	"laneway/internal/mesh/ration"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/place"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// beat is how often a link that carries data reports, and looks at its lanes.
const beat = 20 * time.Millisecond

// common is what all of a link's parts work on. None of it calls back into them, but for a survey's hooks.
type common struct {
	host    *host
	peer    peer
	lanes   laneList
	demand  demand
	pairs   pairs
	width   width
	surveys surveyor
	mover   mover
}

// link runs one tunnel. It wires the parts together, and gives each its messages and its turn.
type link struct {
	common
	serial        uint64
	timer         *timer.Timer
	due, nextBeat mono.Time

	greeting  greeting
	opener    opener
	furnisher furnisher
	answers   answers
	repair    repair
	vigil     vigil
	surge     surge
	intake    intake
	purse     purse
	search    search
	glance    glance
	way       way
}

func newLink(h *host, t *plane.Tunnel, name string, share ration.Share, now mono.Time) *link {
	k := new(link)
	c, base := &k.common, &lane{Lane: t.Base(), sampled: now}
	*c = common{
		host:    h,
		peer:    peer{host: h, tunnel: t, name: name, home: base.Path(), base: base, roundTrip: roundTrip{rtt: unknownRTT}, share: share},
		lanes:   laneList{base},
		demand:  demand{placer: t.Placer(), lanes: &c.lanes},
		pairs:   pairs{peer: &c.peer, lanes: &c.lanes, known: map[plane.Path]*pair{}},
		width:   width{peer: &c.peer},
		surveys: surveyor{peer: &c.peer, fallen: &c.pairs.fallen},
		mover:   mover{peer: &c.peer},
	}
	base.pair, c.peer.cursor = c.pairs.get(c.peer.home), h.Rand.IntN(len(h.Ports))
	if t.Initiator() {
		c.peer.hello.Lanes, c.peer.hello.Port = t.Offer().Lanes, t.Offer().Port
	}
	y := &yield{common: c}
	k.greeting = greeting{common: c, opener: &k.opener}
	k.opener = opener{common: c, yield: y, furnisher: &k.furnisher, wake: k.run, onClose: k.resetSearch}
	k.furnisher = furnisher{common: c, yield: y, search: &k.search}
	k.answers = answers{common: c, vigil: &k.vigil}
	k.repair = repair{common: c, vigil: &k.vigil, surge: &k.surge, search: &k.search, furnisher: &k.furnisher}
	k.repair.sizer = sizer{common: c, furnisher: &k.furnisher}
	k.vigil = vigil{common: c}
	k.way = way{common: c, purse: &k.purse, search: &k.search}
	k.resetSearch()
	return k
}

// resetSearch renews the parts that last only as long as the lanes do.
func (k *link) resetSearch() {
	c := &k.common
	k.purse = purse{common: c, counted: k.purse.counted} // what was sent before has been paid in
	k.search = search{common: c, purse: &k.purse, trials: trials{common: c}, swaps: swaps{common: c}}
	k.glance = glance{common: c, purse: &k.purse}
}

func (k *link) run(now mono.Time) {
	if k.peer.removed {
		return
	}
	// A hook may remove the link during its step.
	if due := k.step(now); !k.peer.removed {
		k.schedule(max(due, now+1))
	}
}

func (k *link) schedule(due mono.Time) {
	k.due = due
	k.timer.Set(due)
}

// step does all that is due, and returns when to call it again.
func (k *link) step(now mono.Time) mono.Time {
	t, d := k.peer.tunnel, &k.demand
	k.followHome(now)
	k.peer.fadeRTT(d.busy || len(k.surveys.open) > 0, now)
	owed := k.answers.answer(now)
	k.surveys.run(now)
	d.readLoads(now)
	d.brisk = d.placer.Brisk(now)
	if now >= k.nextBeat {
		k.nextBeat = now.Add(beat)
		// Asked for first, so that a packet sent during the beat is not missed.
		t.Sleep()
		d.busy = k.watch(now)
		d.busy = k.answers.report(now) || d.busy
		d.watchCrowd(now)
		k.way.watchCalls(now)
		k.intake.watch(t, k.lanes)
		k.surge.watch(t, k.lanes, now)
	}
	next := min(owed, k.greeting.negotiate(now), k.repair.mend(now), k.vigil.patrol(now), k.furnisher.furnish(now),
		k.search.explore(now), k.glance.take(now), k.way.give(now), k.surveys.due(now))
	k.publish()
	if d.busy || k.stirred() {
		next = min(next, k.nextBeat)
	}
	return next
}

// watch samples each lane once a beat, and returns whether any has data outstanding.
func (k *link) watch(now mono.Time) (busy bool) {
	for _, l := range k.lanes {
		if l.sample(now); l.pair == nil {
			continue
		}
		if _, sent, bytes := l.Sent(); sent >= k.host.RekeyPackets || bytes >= plane.RekeyBytes {
			k.mover.steer(l, l.pair, reasonRekey, now)
			busy = true
		} else if sent > l.settled {
			l.await(sent, &k.peer, now)
			busy = true
		}
	}
	return busy
}

// stirred reports whether data has moved since the last beat.
func (k *link) stirred() bool {
	a := k.peer.tunnel.Activity()
	return max(a.DataHeard, a.DataSpoke).Add(beat+time.Millisecond) >= k.nextBeat
}

func (k *link) receive(e plane.Event, now mono.Time) {
	msg, err := wire.ParseLaneMessage(e.Body)
	if err != nil {
		k.host.Log.Debug("ignored a lane control message", "peer", k.peer.name, "error", err)
		return
	}
	switch msg := msg.(type) {
	case *wire.Hello:
		k.greeting.heardHello(msg, e.From)
	case *wire.Probe:
		if k.pairs.learn(e.From) {
			k.furnisher.notePair()
		}
		k.answers.heardProbe(msg, e, now)
	case *wire.Report:
		k.lanes.heardProgress(msg.Progress, &k.peer.roundTrip, now)
		k.surveys.heardEchoes(msg.Echoes, now)
	case *wire.LaneHandshake:
		k.opener.heardHandshake(msg, e.From, now)
	case *wire.Punch:
		k.pairs.heardPunch(msg, now)
	}
}

// followHome moves the lanes after a peer that has roamed, or has been reached without its relay.
func (k *link) followHome(now mono.Time) {
	old, home := k.peer.home, k.peer.tunnel.Path()
	if home == old {
		return
	}
	k.peer.home = home
	for _, l := range k.lanes.paired() {
		switch {
		case l.pair.path == home && l.number == 0:
		case l.pair.path != old && home.Relay == nil && l.pair.path.Addr.Addr() == home.Addr.Addr():
		case l.number == 0:
			k.mover.steer(l, k.pairs.get(home), reasonRoamed, now)
		default:
			k.mover.unsteer(l, reasonRoamed, now)
		}
	}
	k.pairs.reset()
	k.furnisher.restart()
	k.repair.retry = backoff{}
}

// publish tells the sending threads which lanes they may use.
func (k *link) publish() {
	if len(k.lanes) == 1 {
		return
	}
	var view [1 + wire.MaxLanes]place.Lane
	base, mayUse, crowded := k.lanes[0].pair, k.greeting.mayUseLanes(), k.demand.crowd.present
	for i, l := range k.lanes.paired() {
		view[i] = place.Lane{
			Usable: mayUse && k.peer.ready(l),
			Full:   l.full(),
			Slow:   l.pair.timed && base.timed && l.pair.delay > base.delay+delayMargin,
			Behind: l.behind,
			Light:  crowded && (k.demand.crowd.everywhere || k.demand.load(l).Bulk == 0) && (!base.timed || l.pair.floor < base.floor+farMargin),
		}
	}
	k.demand.placer.SetLanes(view[:len(k.lanes)])
}
