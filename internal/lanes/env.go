package lanes

import (
	"cmp"
	"net/netip"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/schedule"
	"laneway/internal/wire"
)

// env is what the parts of a driver have in common: the tunnel's lanes and paths, and the means to send on them.
type env struct {
	host    *shard
	tunnel  plane.Lanes
	name    string
	addrs   []netip.Addr
	removed bool
	// record is the peer's, and so is shared with the drivers of its other tunnels.
	record *path.Record

	// nextTick is mono.Never while no data moves. busy says that the last tick found some.
	nextTick mono.Time
	busy     bool

	lanes    []*lane // by number, from the base
	greeting greeting
	demand   demand
	echoes   echoes
	share    loadShare
	delay    reportDelay

	paths   *candidates.Set
	manager path.Manager
	// late is the round trip that the last report showed, at lateAt. It is forgotten once any queue would have drained.
	late   time.Duration
	lateAt mono.Time
	mtu    pathMTU
	// scheduler is nil while no lanes are wanted.
	scheduler *schedule.Scheduler
	moves     History
}

// inService reports whether the tunnel is still sent on. Frames in Nebula's form keep to theirs after it has been replaced.
func (en *env) inService(now mono.Time) bool {
	return en.tunnel.Primary() || en.tunnel.Framed() > max(0, now.Add(-giveUp))
}

func (en *env) base() *path.Path { return en.lanes[0].path }

// carried returns the bytes of data that have gone either way.
func (en *env) carried() uint64 {
	act := en.tunnel.Activity()
	return act.TxBytes + act.RxBytes
}

func (en *env) pto() time.Duration { return en.base().RTT.PTO() }

// timeout returns how long to leave the peer before asking again. Unlike a timeout, it outlasts any queue that the last report met.
func (en *env) timeout() time.Duration { return max(en.pto(), en.late) + en.delay.lag }

// openingTimeout returns how long to wait for what opens lanes. Those that no flow waits for can leave a busy peer in peace.
func (en *env) openingTimeout() time.Duration {
	if en.demand.heavy {
		return en.timeout()
	}
	return max(en.timeout(), path.MaxPTO)
}

func (en *env) relayed() bool { return en.paths.Primary.Relay != nil }

func (en *env) fixed() bool { return en.paths.Primary.Fixed() }

func (en *env) reviewDelay(now mono.Time) {
	// Messages are read ahead of timers, so a saturated host may read at once, and yet answer late.
	if due := min(en.nextTick, en.echoes.deadline()); due < now.Add(-path.MaxAckDelay) && now.Sub(en.delay.stepSampled) >= lagSampleGap {
		en.host.lag.sample(now.Sub(due), now)
		en.delay.stepSampled = now
	}
	capRate, debt := en.tunnel.CapDebt(now)
	en.delay.review(strain{en.share.delay(), en.lag(now), en.share.crowded() || en.share.sendsToCrowd(), en.share.carrying(now), capRate, debt, en.manager.Held}, now)
	if en.manager.Jitter = path.FullQueue; en.delay.overloaded() { // a Laneway says so, where a Nebula shows only a queue
		en.manager.Jitter = 0
	}
}

// lag returns how late the tunnel's messages may be read. A late relay holds up all that it forwards.
func (en *env) lag(now mono.Time) time.Duration {
	lag := en.host.lag.delay(now)
	if hop := en.hop(); hop != nil {
		lag = max(lag, hop.delay.lag)
	}
	return lag
}

// stir starts the ticks when data begins to move.
func (en *env) stir(now mono.Time) {
	if en.nextTick == mono.Never {
		en.nextTick = now.Add(path.ReportInterval)
		en.reviewDelay(now)
		for _, l := range en.lanes {
			l.await(en.delay.allowed(), now)
		}
	}
}

// probe sends one, padded as an inner packet of size bytes would be.
func (en *env) probe(p *path.Path, msg wire.Probe, size int, now mono.Time) {
	en.manager.Add(en.sendProbe(p, msg, size, now))
}

func (en *env) sendProbe(p *path.Path, msg wire.Probe, size int, now mono.Time) path.Probe {
	msg.ID, msg.Cost = en.manager.NewNonce(en.host.nonces), en.paths.OwnCost(p.Route)
	en.paths.Asked(p, now)
	left := en.send(p.Route, &msg, size, now)
	en.host.stats.ProbeBytes += uint64(size + path.ProbeOverhead)
	long := size == en.mtu.size() || size > 0 && size < en.mtu.size() && size == en.linkRoom(p)
	return path.Probe{Path: p, Sent: now, Left: left, Size: size, Long: long, Nonce: msg.ID}
}

// send returns when the message left.
func (en *env) send(route plane.Path, msg wire.LaneMessage, size int, now mono.Time) mono.Time {
	if !en.paths.Permitted(route) {
		return now
	}
	en.paths.Sent(route, now)
	b := msg.Append(en.host.buf[:0])
	b = append(b, make([]byte, max(0, size-plane.ControlOverhead-len(b)))...)
	en.host.buf = b
	return en.tunnel.SendControl(route, b, now)
}

// tell sends on the path of the first lane that works, and on some others in case that is dead.
func (en *env) tell(msg wire.LaneMessage, now mono.Time, also ...plane.Path) {
	first := cmp.Or(en.firstWorking(now), en.lanes[0]).path.Route
	en.send(first, msg, 0, now)
	for _, route := range also {
		if route != first {
			en.send(route, msg, 0, now)
		}
	}
}

// firstWorking returns the base if it works, or else the lane that was last answered, as an idle one only seems to work. It is nil if none does.
func (en *env) firstWorking(now mono.Time) (first *lane) {
	for _, l := range en.lanes {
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
func (en *env) retell(msg wire.LaneMessage, tries int, now mono.Time, also ...plane.Path) {
	if tries > deafTries {
		en.base().MarkPotentiallyFailed()
	}
	if tries > 1 && !en.fixed() {
		also = append(also, en.paths.NextPoolRoute(en.sessions(now)))
	}
	en.tell(msg, now, also...)
}
