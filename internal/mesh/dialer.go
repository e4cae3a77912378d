package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/handshake"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/admit"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

const (
	maxDials = 4096
	// More than a few handshakes or searches under way suggest an overload rather than a dead path.
	few = 8
	// While more than crowdDials hosts are silent, none is sent a wide round. Nor is one while there is no sign of dead paths.
	crowdDials = 16
	// maxWaiters bounds the messages held for one dial, such as the queries for
	// a lighthouse that is not yet reached.
	maxWaiters = 1024
	// Up to eagerDials make message 1 while the lighthouse is being asked. Any more wait for an
	// address, since so many at once are often a scan of hosts that do not exist.
	eagerDials = 16
	// retransmitGap spaces the copies of message 1 that unauthenticated packets can cause.
	retransmitGap = 50 * time.Millisecond
	// queuedGap spaces those to a peer that has said "later". It answers unasked, so they only cover the loss of its reply.
	queuedGap = time.Second
	// relocateGap spaces the queries for a peer that has stopped answering. Each makes a lighthouse call on that peer.
	relocateGap = 3 * time.Second
	// relayLead is how long a relay is given, beside two round trips, before a Nebula that was on it is called directly. It covers one retry.
	relayLead = 200 * time.Millisecond
	// stillThere is how lately a peer must have been heard, for its underlay address to be taken as still its own. A Nebula with data is tested each second.
	stillThere = 2 * time.Second
	// backlogTime is how long a relay that has been paused is given to forward the frames in its sockets.
	backlogTime = 250 * time.Millisecond
	// altPortRemotes is how many of a host's addresses are tried from pool ports.
	altPortRemotes = 4
)

// How many alternate source ports each retry to a known address also leaves from, in case the listen port's path is dead. After
// these it is one. A slow host is as silent as a dead path, and Nebula makes a key exchange for each copy, so the wide
// rounds come as late as the 3 s allow. With 7 of 8 paths dead, 1 dial in 500 takes longer.
var (
	urgentAltPorts  = []int{0, 0, 1, 1, 2, 16, 44}
	patientAltPorts = []int{0, 0, 0}
)

var errNoReply = errors.New("no reply came")

// dialer runs the handshakes that this host begins.
type dialer struct {
	self      *self
	out       *messenger
	plane     *plane.Plane
	timers    *timer.Queue
	rand      *rand.Rand
	budget    *path.Budget
	lifecycle *lifecycle
	gate      *admit.Gate
	relays    *relays
	discovery *lighthouse.Discovery
	// query asks the lighthouses where a host is.
	query func(netip.Addr, mono.Time)
	// unanswered is told when a query that data waits for is overdue, and reports whether some lighthouse has been silent since.
	unanswered func(asked, now mono.Time) bool

	// calm reports whether a lighthouse has answered our listen port since a time, and no path has lately been found dead.
	calm func(since, now mono.Time) bool

	byAddr   map[netip.Addr]*dial
	byIndex  map[wire.Index]*dial
	failures failures
	// silent counts the dials that have had to repeat a message 1.
	silent int
	// pool runs on from dial to dial, so that the next tries other ports.
	pool path.Pool
}

// reach calls then with the primary tunnel to addr, making one if need be.
func (d *dialer) reach(addr netip.Addr, why purpose, then waiter, now mono.Time) {
	if t := d.lifecycle.table.primaries[addr]; t != nil {
		then(t, now)
	} else if dl := d.start(addr, why, 0, now); dl != nil && !d.plane.Overflows.Full(bound.WaitingMessages, len(dl.waiters), maxWaiters) {
		dl.waiters = append(dl.waiters, then)
	} else {
		then(nil, now)
	}
}

// start returns the dial to addr, new or under way, or nil if there can be none.
func (d *dialer) start(addr netip.Addr, why purpose, version cert.Version, now mono.Time) *dial {
	last := d.byAddr[addr]
	if last != nil && last.wanted() {
		if last.purpose == forCallBack && why > forCallBack {
			defer d.query(addr, now)
		}
		spared := last.purpose == forSilence
		if last.purpose = max(last.purpose, why); spared && why != forSilence && last.prepared() {
			last.tried = nil
			d.spread(last, now)
		}
		return last
	}
	if addr.Is6() {
		version = cert.Version2
	}
	var kept *handshake.Attempt
	if last != nil {
		// A slow peer may have the last message 1 in its queue, and another would double its work.
		if last.state == TimedOut && last.lastErr == nil && last.host == d.self.host && last.version == version {
			kept = last.attempt
		}
		d.end(last)
	}
	if d.self.id.IsOwn(addr) || d.plane.Overflows.Full(bound.PendingHandshakes, len(d.byAddr), maxDials) {
		return nil
	}
	dl := d.add(addr, why, version, now)
	if kept != nil {
		dl.retry.crowded, dl.retry.resumed, dl.retry.pooled = last.retry.crowded, last.retry.queued, last.retry.pooled
		d.expect(dl, kept, last.host)
	}
	d.try(dl, now)
	d.ask(dl, now)
	// The peer may have just reached us, and had nothing to send since.
	for _, t := range d.lifecycle.table.tunnelsTo(addr) {
		if t.stage == unconfirmed && !t.answer.offered {
			d.out.test(t, now)
		}
	}
	return dl
}

func (d *dialer) add(addr netip.Addr, why purpose, version cert.Version, now mono.Time) *dial {
	dl := &dial{addr: addr, purpose: why, version: version, began: now, retry: retryPolicy{again: d.failures.has(addr)}, pool: d.pool}
	dl.timer = d.timers.New(func(now mono.Time) { d.try(dl, now) })
	dl.byRelay = d.relayed(addr) || d.failures.triedRelays(addr)
	d.byAddr[addr] = dl
	d.out.count.Initiated++
	return dl
}

// relocate looks for a peer that has stopped answering, and calls it once it may be somewhere else.
func (d *dialer) relocate(t *tunnel, now mono.Time) {
	if len(d.elsewhere(t))+len(d.relaysTo(t.peer.addr)) > 0 {
		d.start(t.peer.addr, forSilence, t.own.Cert.Version(), now)
	} else if t.liveness.queried == 0 || now.Sub(t.liveness.queried) >= relocateGap {
		t.liveness.queried = now
		d.query(t.peer.addr, now)
	}
}

// elsewhere returns a peer's addresses but for the one that a tunnel uses.
func (d *dialer) elsewhere(t *tunnel) []netip.AddrPort {
	return slices.DeleteFunc(d.discovery.Candidates(t.peer.addr), func(remote netip.AddrPort) bool { return remote == t.Path().Addr || len(d.self.routes(remote, 1)) == 0 })
}

// startForRelay leaves half the table free, since any peer can ask a relay for any address.
func (d *dialer) startForRelay(addr netip.Addr, now mono.Time) {
	if !d.plane.Overflows.Full(bound.PendingHandshakes, len(d.byAddr), maxDials/2) {
		d.start(addr, forControl, 0, now)
	}
}

// write makes a new message 1, and sends it as soon as it is ready.
func (d *dialer) write(dl *dial) {
	d.dropAttempt(dl)
	dl.state = Preparing
	host, entropy := d.self.host, d.self.entropy
	params := handshake.StartParams{Time: d.out.nextTime(d.self.wall()), Version: dl.version, Unmarked: d.self.asNebula}
	d.gate.Own(func() func(mono.Time) {
		attempt, err := host.Start(params, entropy)
		return func(now mono.Time) {
			switch {
			case d.byAddr[dl.addr] != dl:
			case err != nil:
				dl.lastErr = err
				d.fail(dl, now)
			case d.byIndex[attempt.Index] != nil || !d.plane.IndexFree(attempt.Index):
				d.write(dl)
			default:
				d.expect(dl, attempt, host)
				d.try(dl, now)
			}
		}
	})
}

func (d *dialer) expect(dl *dial, attempt *handshake.Attempt, host *handshake.Host) {
	dl.state, dl.attempt, dl.host, d.byIndex[attempt.Index] = Sent, attempt, host, dl
	d.plane.Expect(attempt.Index, dl.addr)
}

// try is one attempt on Nebula's schedule: every known address and relay, then a longer wait.
func (d *dialer) try(dl *dial, now mono.Time) {
	if !dl.wanted() {
		d.recall(dl, now)
		return
	}
	interval := d.self.cfg.Handshakes.TryInterval
	if n := dl.attempts; n >= max(1, d.self.cfg.Handshakes.Retries) {
		// Jitter has shortened the waits, but a peer's call back is timed for their whole length.
		if end := dl.began.Add(time.Duration(n*(n+1)/2) * interval); now < end && dl.prepared() {
			dl.timer.Set(end)
		} else {
			d.fail(dl, now)
		}
		return
	}
	if !dl.prepared() && (len(d.byAddr) <= eagerDials || d.located(dl.addr)) {
		d.write(dl)
		return
	}
	dl.attempts++
	if wait := time.Duration(dl.attempts) * interval; !dl.prepared() {
		// Dials with nothing to send share their wake-ups.
		dl.timer.Set(now.Add(wait - time.Duration(now)%max(interval, 1)))
	} else {
		dl.timer.Set(now.Add(path.Jitter(d.rand, wait)))
		if (dl.retry.queued || dl.retry.resumed) && now.Sub(dl.sent) < queuedGap {
			return
		}
		dl.tried = nil
		d.spread(dl, now)
	}
	if dl.attempts == 1 && !dl.retry.resumed || dl.retry.queued {
		return
	}
	// Hosts that stay away, and scans, must not use up the budget of those that are only hard to reach.
	priority := path.Handshake
	if dl.retry.again || !dl.prepared() {
		priority = path.Optimise
	}
	if len(dl.tried) > 0 {
		d.sendFromAltPorts(dl, priority, now)
	}
	// Nebula too asks again at the fifth.
	overdue := dl.attempts == 5 || len(dl.tried) == 0 && dl.purpose != forSilence && dl.attempts%2 == 1
	if overdue && (dl.attempts == 5 || d.budget.Spend(priority, 1, 0, now)) {
		d.ask(dl, now)
	}
	if overdue && dl.purpose == forData {
		d.unanswered(dl.began, now)
	}
}

// ask queries the lighthouses for a dial. A call back has been told the address, and its query would draw the peer's call back, and so on without end.
func (d *dialer) ask(dl *dial, now mono.Time) {
	if dl.purpose != forCallBack || !d.located(dl.addr) {
		d.query(dl.addr, now)
	}
}

// located reports whether there is anywhere to send a message 1 for addr.
func (d *dialer) located(addr netip.Addr) bool {
	return d.lifecycle.table.primaries[addr] != nil || len(d.discovery.Candidates(addr))+len(d.relaysTo(addr)) > 0
}

// sendFromAltPorts sends message 1 from alternate source ports too.
func (d *dialer) sendFromAltPorts(dl *dial, priority path.Priority, now mono.Time) {
	schedule := patientAltPorts
	if dl.purpose == forData {
		schedule = urgentAltPorts
	}
	if dl.rounds == 0 {
		d.silent++
	}
	n := 1
	if dl.rounds < len(schedule) && !dl.retry.resumed { // the path may have died in so long a wait
		n = schedule[dl.rounds]
	}
	dl.rounds++
	if dl.retry.crowded = dl.retry.crowded || d.silent > crowdDials; dl.retry.crowded || d.calm(dl.began, now) {
		n = min(n, 1)
	}
	// A sheltered peer opens its NAT only to the ports that a lighthouse has named. In a crowd they take every other turn.
	if seen := d.seenPorts(); n > 0 && len(seen) > 0 && (!dl.retry.crowded || dl.rounds%2 == 0) {
		if d.sendFromPort(dl, seen[dl.rounds/2%len(seen)], priority, now); dl.retry.crowded {
			return
		}
	}
	d.sendFromPool(dl, n, priority, now)
}

// seenPorts returns the pool ports that lighthouses see this host at, and so hand out.
func (d *dialer) seenPorts() (ports []int) {
	for _, addr := range d.self.cfg.Lighthouse.Hosts {
		if t := d.lifecycle.table.primaries[addr]; t != nil && t.Path().Port != 0 && !slices.Contains(ports, t.Path().Port) {
			ports = append(ports, t.Path().Port)
		}
	}
	return ports
}

// sendFromPool sends message 1 from the next n pool ports.
func (d *dialer) sendFromPool(dl *dial, n int, priority path.Priority, now mono.Time) {
	for range min(n, len(d.self.ports)-1) {
		pool := dl.pool
		if !d.sendFromPort(dl, pool.NextPooled(len(d.self.ports)), priority, now) {
			return
		}
		dl.pool = pool
		d.pool.NextPooled(len(d.self.ports))
	}
}

// sendFromPort sends message 1 to the addresses that it was last sent to, and reports whether the budget allowed that.
func (d *dialer) sendFromPort(dl *dial, port int, priority path.Priority, now mono.Time) bool {
	remotes := dl.tried[:min(len(dl.tried), altPortRemotes)]
	if !d.budget.Spend(priority, len(remotes), 0, now) {
		return false
	}
	for _, remote := range remotes {
		if routes := d.self.routes(remote, dl.attempts); len(routes) > 0 {
			route := routes[port%len(routes)]
			route.Port = port
			d.send(dl, route, now)
		}
	}
	return true
}

// spread sends message 1 to the addresses that this attempt has not yet tried, and by relay.
func (d *dialer) spread(dl *dial, now mono.Time) {
	remotes := d.discovery.Candidates(dl.addr)
	current := d.lifecycle.table.primaries[dl.addr]
	direct := current != nil && !current.relayed()
	if d.relayFirst(dl, now) {
		remotes = nil
	} else if direct && dl.purpose == forSilence {
		remotes = d.elsewhere(current)
	} else if direct {
		// A renewal must work wherever the old tunnel does.
		if current := current.Path(); current.Addr != dl.wrong && (current.Port != 0 || d.self.heldToHop(current) || !slices.Contains(remotes, current.Addr)) {
			d.send(dl, current, now)
		}
		// The base's path comes second, as the reply makes a primary of it.
		if base := current.basePath(); base != current.Path() && base.Addr != dl.wrong && dl.attempts > 1 {
			d.send(dl, base, now)
		}
	}
	for _, remote := range remotes {
		if !slices.Contains(dl.tried, remote) {
			dl.tried = append(dl.tried, remote)
			for _, route := range d.self.routes(remote, dl.attempts) {
				d.send(dl, route, now)
			}
		}
	}
	if !d.self.cfg.Relay.UseRelays || direct && dl.purpose == forRenewal {
		return
	}
	for _, relay := range d.relaysTo(dl.addr) {
		if relay != dl.addr {
			d.relays.request(relay, dl.addr, dl.purpose, now)
		}
	}
}

// relayFirst reports whether a dial must still keep to the relay that its Nebula is on. Nebula takes the source of any
// direct copy for our address, though it may be unable to send there, and then never returns to the relay.
func (d *dialer) relayFirst(dl *dial, now mono.Time) bool {
	t := d.lifecycle.table.primaries[dl.addr]
	return t != nil && t.relayed() && t.Quirks().RoamsOnAnyPacket && d.self.cfg.Relay.UseRelays && now.Sub(dl.began) < relayLead+2*t.roundTrip()
}

func (d *dialer) send(dl *dial, to plane.Path, now mono.Time) {
	if t := d.lifecycle.table.primaries[dl.addr]; t != nil && d.self.links.MayLoop(to, t.Path()) {
		return
	}
	reached := d.lifecycle.table.primaries[dl.addr]
	if other := d.otherNebulaAt(to, dl.addr); other != nil {
		// It would leave its tunnel for the one that it answers with, and data on either would be lost.
		if other.flowing(path.MaxQueue, now) && now.Sub(other.Activity().Heard) < stillThere {
			dl.lastErr = fmt.Errorf("%q (%s) is at %s, the address of %s", other.cert.Name, other.peer.addr, to.Addr, dl.addr)
			return
		}
		reached = other
	}
	if reached != nil {
		reached.mayEndByHandshake()
	}
	dl.sent, dl.retry.pooled = now, dl.retry.pooled || to.Port != 0
	d.out.sendHandshake(to, wire.Header{Counter: 1}, dl.attempt.Message, now)
}

// otherNebulaAt returns the primary to a Nebula that is at a path's far end and is not the called host, or nil.
func (d *dialer) otherNebulaAt(to plane.Path, called netip.Addr) *tunnel {
	for _, t := range d.lifecycle.table.byUnderlay[to.Addr] {
		if t.Quirks().AnswersForOtherHosts && !slices.Contains(t.cert.Addrs, called) {
			return t
		}
	}
	return nil
}

// sending returns the dial to addr if it has a message 1 and still wants a reply.
func (d *dialer) sending(addr netip.Addr) *dial {
	if dl := d.byAddr[addr]; dl != nil && dl.prepared() && dl.wanted() {
		return dl
	}
	return nil
}

// learned tries a host's fresh addresses without waiting for the next attempt.
func (d *dialer) learned(addr netip.Addr, now mono.Time) {
	if dl := d.sending(addr); dl != nil {
		d.spread(dl, now)
	} else if dl := d.byAddr[addr]; dl != nil && dl.state == Resolving && d.located(addr) {
		dl.attempts-- // the last one sent nothing
		d.write(dl)
	} else if t := d.lifecycle.table.primaries[addr]; t != nil && t.liveness.queried != 0 {
		d.relocate(t, now)
	}
}

// relayReady sends message 1 through a relay that has just said yes.
//
// A Nebula behind a Laneway relay may have been silent only because one of them was paused. The relay's yes then passes its
// backlog of frames, which is given time to call the dial off: Nebula drops its own packets for a moment as it takes a relayed handshake.
func (d *dialer) relayReady(addr netip.Addr, hop *tunnel, via plane.Path, now mono.Time) {
	dl, t := d.sending(addr), d.lifecycle.table.primaries[addr]
	switch {
	case dl == nil:
	case dl.purpose > forLostTunnel || t == nil || !t.Quirks().DropsDataOnRelayedHandshake || t.Path() != via || hop.Quirks().RelayPausesOnRequest || t.liveness.disowned:
		d.send(dl, via, now)
	case dl.state == Sent:
		dl.state = AwaitingBacklog
		d.out.test(t, now)
		dl.afterBacklog = d.timers.New(func(now mono.Time) {
			if dl.state == AwaitingBacklog {
				dl.state = Sent
				d.send(dl, via, now)
			}
		})
		dl.afterBacklog.Set(now.Add(backlogTime + t.roundTrip()))
	}
}

// later takes a recv_error, by which a Laneway responder says that a message 1 waits in its queue.
func (d *dialer) later(index wire.Index, from plane.Path) {
	if dl := d.byIndex[index]; dl != nil {
		dl.retry.crowded, dl.retry.queued = true, dl.retry.queued || from.Port == 0
	}
}

// retransmit repeats message 1 toward a sign of life.
func (d *dialer) retransmit(dl *dial, to plane.Path, now mono.Time) {
	if dl != nil && now.Sub(dl.sent) >= retransmitGap && (to.Relay != nil || to.Addr != dl.wrong) {
		d.send(dl, to, now)
	}
}

// satisfy hands a new primary to whatever waited for it.
func (d *dialer) satisfy(t *tunnel, now mono.Time) {
	for _, addr := range t.cert.Addrs {
		d.failures.forget(addr)
		if dl := d.byAddr[addr]; dl != nil {
			d.linger(dl, Lingering, now)
			dl.release(t, now)
		}
	}
}

func (d *dialer) fail(dl *dial, now mono.Time) {
	d.out.count.TimedOut++
	if allow(d.out.logLimit, now) {
		d.out.log.Info("Handshake timed out", "addr", dl.addr, "remotes", dl.tried, "error", cmp.Or(dl.lastErr, errNoReply))
	}
	d.failures.add(d.status(dl), now)
	d.linger(dl, TimedOut, now)
	d.plane.Abandon(dl.addr, dl.began, now)
	dl.release(nil, now)
}

func (d *dialer) abort(dl *dial, now mono.Time) {
	d.end(dl)
	d.plane.Abandon(dl.addr, now, now)
	dl.release(nil, now)
}

func (d *dialer) end(dl *dial) {
	if dl.rounds > 0 {
		d.silent--
	}
	d.dropAttempt(dl)
	delete(d.byAddr, dl.addr)
	d.discovery.Unbar(dl.addr)
}

func (d *dialer) dropAttempt(dl *dial) {
	if dl.attempt != nil {
		delete(d.byIndex, dl.attempt.Index)
		d.plane.Unexpect(dl.attempt.Index)
	}
	dl.timer.Stop()
	dl.afterBacklog.Stop()
	dl.attempt, dl.replies = nil, nil
}
