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

const (
	// beat is how often a link that carries data reports, and looks at its lanes.
	beat = 20 * time.Millisecond
)

// link is the Manager's state for one tunnel.
type link struct {
	m       *Manager
	tunnel  *plane.Tunnel
	name    string
	removed bool

	serial   uint64
	timer    *timer.Timer
	due      mono.Time
	nextBeat mono.Time
	busy     bool // data moved during the last beat, or is unacknowledged

	home  plane.Path
	lanes []*lane // by number, from the base
	loads []place.Load
	brisk bool // as in place.Placer.Brisk
	roundTrip
	share ration.Share
	crowd crowd
	surge surge
	moves []Move

	pairs    pairs
	surveys  []*survey
	probeID  uint32
	greeting greeting
	opening  opening
	answers  answers
	repair   repair
	vigil    vigil
	search   search
	intake   intake
	way      way
	width    width
}

func newLink(m *Manager, t *plane.Tunnel, name string, share ration.Share, now mono.Time) *link {
	k := &link{m: m, tunnel: t, name: name, serial: m.added, roundTrip: roundTrip{rtt: unknownRTT}, share: share, home: t.Base().Path()}
	k.pairs.cursor = m.opts.Rand.IntN(len(m.opts.Ports))
	k.lanes = []*lane{{Lane: t.Base(), pair: k.pairs.get(k.home), sampled: now}}
	if t.Initiator() {
		k.greeting.peer.Lanes, k.greeting.peer.Port = t.Offer().Lanes, t.Offer().Port
	}
	return k
}

// step does all that is due, and returns when to call it again.
func (k *link) step(now mono.Time) mono.Time {
	k.followHome(now)
	k.fadeRTT(k.busy || len(k.surveys) > 0, now)
	owed := k.answer(now)
	k.runSurveys(now)
	k.loads, k.brisk = k.tunnel.Placer().Loads(k.loads[:0], now), k.tunnel.Placer().Brisk(now)
	if now >= k.nextBeat {
		k.nextBeat = now.Add(beat)
		// Asked for first, so that a packet sent during the beat is not missed.
		k.tunnel.Sleep()
		k.busy = k.watch(now)
		k.busy = k.report(now) || k.busy
		k.watchCrowd(now)
		k.watchCalls(now)
		k.watchIntake()
		k.watchSurge(now)
	}
	next := min(owed, k.negotiate(now), k.mend(now), k.patrol(now), k.furnish(now), k.explore(now), k.glance(now), k.giveWay(now), k.surveysDue(now))
	k.publish()
	if k.busy || k.stirred() {
		next = min(next, k.nextBeat)
	}
	return next
}

// stirred reports whether data has moved since the last beat.
func (k *link) stirred() bool {
	a := k.tunnel.Activity()
	return max(a.DataHeard, a.DataSpoke).Add(beat+time.Millisecond) >= k.nextBeat
}

func (k *link) receive(e plane.Event, now mono.Time) {
	msg, err := wire.ParseLaneMessage(e.Body)
	if err != nil {
		k.m.opts.Log.Debug("ignored a lane control message", "peer", k.name, "error", err)
		return
	}
	switch msg := msg.(type) {
	case *wire.Hello:
		k.heardHello(msg, e.From)
	case *wire.Probe:
		k.heardProbe(msg, e, now)
	case *wire.Report:
		k.heardProgress(msg.Progress, now)
		k.heardEchoes(msg.Echoes, now)
	case *wire.LaneHandshake:
		k.heardHandshake(msg, e.From, now)
	case *wire.Punch:
		k.heardPunch(msg, now)
	}
}

// send returns when the message left. It is padded to fill a datagram as an inner packet of size bytes would.
func (k *link) send(path plane.Path, msg wire.LaneMessage, size int, now mono.Time) mono.Time {
	b := msg.Append(k.m.buf[:0])
	b = append(b, make([]byte, max(0, size-plane.ControlOverhead-len(b)))...)
	k.m.buf = b
	return k.tunnel.SendControl(path, b, now)
}

// tell sends on the base's port pair.
func (k *link) tell(msg wire.LaneMessage, now mono.Time) { k.send(k.lanes[0].pair.path, msg, 0, now) }

// retell sends a message that has gone unanswered on another pair too, as the
// base's may be overrun by the very flows that are waiting for lanes.
func (k *link) retell(msg wire.LaneMessage, again bool, now mono.Time) {
	k.tell(msg, now)
	if again && k.home.Relay == nil {
		k.send(k.poolPath(), msg, 0, now)
	}
}

// reply also sends back the way that a request came, in case the base's pair is dead.
func (k *link) reply(from plane.Path, msg wire.LaneMessage, now mono.Time) {
	k.tell(msg, now)
	if from != k.lanes[0].pair.path {
		k.send(from, msg, 0, now)
	}
}

// followHome moves the lanes after a peer that has roamed, or has been reached without its relay.
func (k *link) followHome(now mono.Time) {
	home := k.tunnel.Path()
	if home == k.home {
		return
	}
	old := k.home
	k.home = home
	for _, l := range k.lanes {
		switch {
		case l.pair == nil || l.pair.path == home && l.number == 0:
		case l.pair.path != old && home.Relay == nil && l.pair.path.Addr.Addr() == home.Addr.Addr():
		case l.number == 0:
			k.steer(l, k.pairs.get(home), reasonRoamed, now)
		default:
			k.unsteer(l, reasonRoamed, now)
		}
	}
	k.pairs.reset(k.lanes)
	k.opening.furnishing = backoff{}
	k.repair.retry = backoff{}
}

// publish tells the sending threads which lanes they may use.
func (k *link) publish() {
	if len(k.lanes) == 1 {
		return
	}
	var view [1 + wire.MaxLanes]place.Lane
	base, mayUse, crowded := k.lanes[0].pair, k.mayUseLanes(), k.crowd.present
	for i, l := range k.lanes {
		if l.pair != nil {
			view[i] = place.Lane{
				Usable: mayUse && k.ready(l),
				Full:   l.full(),
				Slow:   l.pair.timed && base.timed && l.pair.delay > base.delay+delayMargin,
				Behind: l.behind,
				Light:  crowded && (k.crowd.everywhere || k.load(l).Bulk == 0) && (!base.timed || l.pair.floor < base.floor+farMargin),
			}
		}
	}
	k.tunnel.Placer().SetLanes(view[:len(k.lanes)])
}

func (k *link) load(l *lane) place.Load {
	if l.number < len(k.loads) {
		return k.loads[l.number]
	}
	return place.Load{}
}

// heavy reports whether any heavy flow is being sent, or a crowd of light or short ones.
func (k *link) heavy() bool {
	if (k.crowd.present || k.brisk) && k.busy {
		return true
	}
	for _, load := range k.loads {
		if load.Bulk+load.Chatty > 0 {
			return true
		}
	}
	return false
}
