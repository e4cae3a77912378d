// Package dial runs the handshakes that this host begins.
//
//	dial.go        one Dial, its purpose and its states
//	dialer.go      its life, and where message 1 goes
//	ports.go       the copies that leave from other source ports
//	relays.go      the copies that go through relays
//	tcp.go         the copies that go by TCP
//	rendezvous.go  what it says to the peer through a lighthouse
//	reply.go       message 2
//	linger.go      a dial that is needed no longer
//	recertify.go   one whose certificate has been replaced
//	relocate.go    the search for a peer that has stopped answering
//	last_ways.go   where such a peer was, once its tunnel has ended
//	own_relays.go  the tunnels to the relays at which peers seek this host
package dial

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/handshake"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/admit"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	MaxDials = 4096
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
	// relocateGap spaces the queries for a peer that has stopped answering. Each makes a lighthouse notify that peer.
	relocateGap = 3 * time.Second
	// relayLead is how long a relay is given, beside two round trips, before a Nebula that was on it is dialled directly. It covers one retry.
	relayLead = 200 * time.Millisecond
	// stillThere is how lately a peer must have been heard, for its underlay address to be taken as still its own. A Nebula with data is tested each second.
	stillThere = 2 * time.Second
	// backlogTime is how long a relay that has been paused is given to forward the frames in its sockets.
	backlogTime = 250 * time.Millisecond
	// altPortRemotes is how many of a host's addresses are tried from pool ports.
	altPortRemotes = 4
)

var errNoReply = errors.New("no reply came")

// Dialer runs the handshakes that this host begins.
type Dialer struct {
	hostmap.Env
	mesh      Mesh
	gate      *admit.Gate
	discovery *lighthouse.Discovery

	byAddr    map[netip.Addr]*Dial
	byIndex   map[wire.Index]*Dial
	failures  failures
	departed  departed
	lastWays  lastWays
	ownRelays ownRelays
	// inherited holds another process's dials until Resume.
	inherited []inheritedDial
	// silent counts the dials that have had to repeat a message 1.
	silent int
	// pool runs on from dial to dial, so that the next tries other ports.
	pool path.Pool
}

// New returns one with no dials. It leaves public-key work to the gate, and asks discovery what is known of a host.
func New(env hostmap.Env, mesh Mesh, gate *admit.Gate, discovery *lighthouse.Discovery) *Dialer {
	d := &Dialer{Env: env, mesh: mesh, gate: gate, discovery: discovery, byAddr: map[netip.Addr]*Dial{}, byIndex: map[wire.Index]*Dial{}}
	d.failures.expiry = env.Timers.New(d.failures.expire)
	d.lastWays.byPeer = map[netip.Addr]plane.Path{}
	d.departed.check = env.Timers.New(d.forgetUnwanted)
	d.ownRelays.check = env.Timers.New(d.dialMissingRelays)
	return d
}

// Start makes sure of a dial to addr, even if there is a tunnel, and reports whether there can be one. The version may be 0, for the default.
func (d *Dialer) Start(addr netip.Addr, why Purpose, version cert.Version, now mono.Time) bool {
	return d.start(addr, why, version, now) != nil
}

// Reach calls then with the primary tunnel to addr, making one if need be.
func (d *Dialer) Reach(addr netip.Addr, why Purpose, then Waiter, now mono.Time) {
	if t := d.Table.Primary(addr); t != nil {
		then(t, now)
	} else if dl := d.start(addr, why, 0, now); dl != nil && !d.Plane.Overflows.Full(bound.WaitingMessages, len(dl.waiters), maxWaiters) {
		dl.waiters = append(dl.waiters, then)
	} else {
		then(nil, now)
	}
}

// ReachOrRetry is Reach for a message that must not be lost to an old failure. A dial that made its last try before
// the message came says nothing of the network since, which may have just come up. So the message then gets another.
func (d *Dialer) ReachOrRetry(addr netip.Addr, why Purpose, then Waiter, asked mono.Time) {
	joined := d.sending(addr)
	d.Reach(addr, why, func(t *hostmap.Tunnel, now mono.Time) {
		if t != nil || joined == nil || joined.sent >= asked {
			then(t, now)
			return
		}
		// By a timer, which never fires if the dial ended because the mesh is closing.
		d.Timers.New(func(now mono.Time) { d.Reach(addr, why, then, now) }).Set(now)
	}, asked)
}

// start returns the dial to addr, new or under way, or nil if there can be none.
func (d *Dialer) start(addr netip.Addr, why Purpose, version cert.Version, now mono.Time) *Dial {
	last := d.byAddr[addr]
	if last != nil && last.wanted() {
		if last.purpose == ForReverse && why > ForReverse {
			defer d.mesh.Query(addr, now)
		}
		spared := last.purpose == ForSilence
		if last.purpose = max(last.purpose, why); spared && why != ForSilence && last.prepared() {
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
		if last.state == TimedOut && last.lastErr == nil && last.host == d.Self.Handshakes && last.version == version {
			kept = last.attempt
		}
		d.end(last)
	}
	if d.Self.Identity.IsOwn(addr) || d.Plane.Overflows.Full(bound.PendingHandshakes, len(d.byAddr), MaxDials) {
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
	for _, t := range d.Table.TunnelsTo(addr) {
		if t.Stage() == hostmap.Unconfirmed && t.Offer() == nil {
			d.Out.Test(t, now)
		}
	}
	return dl
}

func (d *Dialer) add(addr netip.Addr, why Purpose, version cert.Version, now mono.Time) *Dial {
	dl := &Dial{addr: addr, purpose: why, version: version, began: now, retry: retryPolicy{again: d.failures.has(addr)}, pool: d.pool}
	dl.timer = d.Timers.New(func(now mono.Time) { d.try(dl, now) })
	if dl.ownRelays = d.failures.ownRelayUse(addr); d.relayed(addr) {
		dl.ownRelays = wasRelayed
	}
	d.byAddr[addr] = dl
	d.Out.Count.Initiated++
	return dl
}

// write makes a new message 1, and sends it as soon as it is ready.
func (d *Dialer) write(dl *Dial) {
	d.dropAttempt(dl)
	dl.state = Preparing
	host, entropy := d.Self.Handshakes, d.Self.Entropy
	params := handshake.StartParams{Time: d.Out.NextTime(d.Self.Wall()), Version: dl.version, Unmarked: d.Self.AsNebula}
	d.gate.Own(func() func(mono.Time) {
		attempt, err := host.Start(params, entropy)
		return func(now mono.Time) {
			switch {
			case d.byAddr[dl.addr] != dl:
			case err != nil:
				dl.lastErr = err
				d.fail(dl, now)
			case d.byIndex[attempt.Index] != nil || !d.Plane.IndexFree(attempt.Index):
				d.write(dl)
			default:
				d.expect(dl, attempt, host)
				d.acceptInvitation(dl, now)
				d.try(dl, now)
			}
		}
	})
}

func (d *Dialer) expect(dl *Dial, attempt *handshake.Attempt, host *handshake.Host) {
	dl.state, dl.attempt, dl.host, d.byIndex[attempt.Index] = Sent, attempt, host, dl
	d.Plane.Expect(attempt.Index, dl.addr)
}

// try is one attempt on Nebula's schedule: every known address and relay, then a longer wait.
func (d *Dialer) try(dl *Dial, now mono.Time) {
	if !dl.wanted() {
		d.retransmitLingering(dl, now)
		return
	}
	if d.outdated(dl) { // it was being made during the reload
		d.replace(dl, now)
		return
	}
	interval := d.Self.Config.Handshakes.TryInterval
	if n := dl.attempts; n >= max(1, d.Self.Config.Handshakes.Retries) {
		// Jitter has shortened the waits, but a peer's reverse handshake is timed for their whole length.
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
		dl.timer.Set(now.Add(path.Jitter(d.Rand, wait)))
		if dl.state == Booked || (dl.retry.queued || dl.retry.resumed) && now.Sub(dl.sent) < queuedGap {
			return
		}
		dl.considerOwnRelays(now)
		if !dl.sparesCrowd() || dl.attempts%crowdTurns == 0 && now.Sub(dl.sent) >= crowdGap {
			dl.tried = nil
			d.spread(dl, now)
		}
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
	d.call(dl, now)
	// Nebula too asks again at the fifth.
	overdue := dl.attempts == 5 || len(dl.tried) == 0 && dl.purpose != ForSilence && dl.attempts%2 == 1
	mayHaveMoved := dl.attempts > 5 && dl.purpose == ForData && len(dl.tried) > 0 && !dl.retry.crowded && !dl.sparesCrowd()
	if (overdue || mayHaveMoved) && (dl.attempts == 5 || d.Budget.Spend(priority, 1, 0, now)) {
		d.ask(dl, now)
	}
	if overdue && dl.purpose == ForData {
		d.mesh.CheckLighthouses(dl.began, now)
	}
}

// ask queries the lighthouses for a dial. A reverse handshake has been told the address, and its query would draw the peer's own, and so on without end.
func (d *Dialer) ask(dl *Dial, now mono.Time) {
	if dl.purpose != ForReverse || !d.located(dl.addr) {
		d.mesh.Query(dl.addr, now)
	}
}

// located reports whether there is anywhere to send a message 1 for addr.
func (d *Dialer) located(addr netip.Addr) bool {
	return d.Table.Primary(addr) != nil || len(d.remotes(addr))+len(d.RelaysTo(addr))+len(d.Self.Config.Relay.TCPRemotes[addr]) > 0
}

// spread sends message 1 to the addresses that this attempt has not yet tried, and by relay.
func (d *Dialer) spread(dl *Dial, now mono.Time) {
	remotes := d.remotes(dl.addr)
	current := d.Table.Primary(dl.addr)
	direct := current != nil && !current.Fixed()
	if d.relayFirst(dl, now) {
		remotes = nil
	} else if direct && dl.purpose == ForSilence {
		remotes = d.elsewhere(current)
	} else if direct {
		// A renewal must work wherever the old tunnel does.
		if current := current.Path(); current.Addr != dl.wrong && (current.Port != 0 || d.Self.HeldToHop(current) || !slices.Contains(remotes, current.Addr)) {
			d.send(dl, current, now)
		}
		// The base's path comes second, as the reply makes a primary of it.
		if base := current.BasePath(); base != current.Path() && base.Addr != dl.wrong && dl.attempts > 1 {
			d.send(dl, base, now)
		}
	} else if last := d.lastWays.byPeer[dl.addr]; last.Port != 0 && slices.Contains(remotes, last.Addr) { // its NAT admits that port alone
		d.send(dl, last, now)
	}
	for _, remote := range remotes {
		if !slices.Contains(dl.tried, remote) {
			dl.tried = append(dl.tried, remote)
			for _, route := range d.Self.Routes(remote, dl.attempts) {
				d.send(dl, route, now)
			}
		}
	}
	d.sendByTCP(dl, current, now)
	if !d.Self.Config.Relay.UseRelays || direct && dl.purpose == ForRenewal {
		return
	}
	for _, relay := range d.RelaysTo(dl.addr) {
		if relay != dl.addr {
			d.mesh.RequestEntry(relay, dl.addr, dl.purpose == ForSilence, now)
		}
	}
}

func (d *Dialer) send(dl *Dial, to plane.Path, now mono.Time) {
	if t := d.Table.Primary(dl.addr); t != nil && d.Self.Links.MayLoop(to, t.Path()) {
		return
	}
	reached := d.Table.Primary(dl.addr)
	if other := d.otherNebulaAt(to, dl.addr); other != nil {
		// It would leave its tunnel for the one that it answers with, and data on either would be lost.
		if other.Flowing(path.MaxQueue, now) && now.Sub(other.Activity().Heard) < stillThere {
			dl.lastErr = fmt.Errorf("%q (%s) is at %s, the address of %s", other.Cert.Name, other.Peer.Addr, to.Addr, dl.addr)
			return
		}
		reached = other
	}
	if reached != nil {
		d.mesh.MayEndByHandshake(reached)
	}
	dl.sent, dl.retry.pooled = now, dl.retry.pooled || to.Port != 0
	if reached != nil && reached.Quirks().DropsTunnelOnRehandshake {
		d.Out.Rehandshake(reached, to, dl.attempt.Message, now)
		return
	}
	d.Out.Handshake(to, wire.Header{Counter: 1}, dl.attempt.Message, now)
}

// otherNebulaAt returns the primary to a Nebula that is at a path's far end and is not the dialled host, or nil.
func (d *Dialer) otherNebulaAt(to plane.Path, dialled netip.Addr) *hostmap.Tunnel {
	for _, t := range d.Table.PrimariesAt(to.Addr) {
		if t.Quirks().AnswersForOtherHosts && !slices.Contains(t.Cert.Addrs, dialled) {
			return t
		}
	}
	return nil
}

// sending returns the dial to addr if it has a message 1 and still wants a reply.
func (d *Dialer) sending(addr netip.Addr) *Dial {
	if dl := d.byAddr[addr]; dl != nil && dl.prepared() && dl.wanted() {
		return dl
	}
	return nil
}

// Learned tries a host's fresh addresses without waiting for the next attempt.
func (d *Dialer) Learned(addr netip.Addr, callers wire.Callers, now mono.Time) {
	if dl := d.byAddr[addr]; dl != nil {
		dl.retry.callers = callers
	}
	if dl := d.sending(addr); dl != nil {
		d.spread(dl, now)
	} else if dl := d.byAddr[addr]; dl != nil && dl.state == Resolving && d.located(addr) {
		dl.attempts-- // the last one sent nothing
		d.write(dl)
	} else if t := d.Table.Primary(addr); t != nil && searchOf(t).queries > 0 {
		d.Relocate(t, now)
	}
}

// Later takes a recv_error, by which a Laneway responder says that a message 1 waits in its queue, or when there will be room for it.
// It returns the primary that the dial is to replace, if there is one.
func (d *Dialer) Later(h wire.Header, from plane.Path, now mono.Time) *hostmap.Tunnel {
	dl := d.byIndex[h.Index]
	if dl == nil {
		return nil
	}
	dl.retry.crowded, dl.retry.queued = true, dl.retry.queued || from.Port == 0 && !from.OverTCP()
	if h.Counter != 0 && dl.state == Sent {
		named := now.Add(time.Duration(min(h.Counter, uint64(admit.MaxLater.Microseconds()))) * time.Microsecond)
		d.waitAs(dl, Booked, named, func(now mono.Time) {
			dl.tried = nil
			d.spread(dl, now)
		})
	}
	return d.Table.Primary(dl.addr)
}

// waitAs takes a dial from Sent to another state for a while. If nothing has taken it on from there, it returns and calls then.
func (d *Dialer) waitAs(dl *Dial, as State, until mono.Time, then func(mono.Time)) {
	dl.state = as
	dl.wait = d.Timers.New(func(now mono.Time) {
		if dl.state == as {
			dl.state = Sent
			then(now)
		}
	})
	dl.wait.Set(until)
}

// UnknownIndex takes a sealed datagram that the plane could not open. It may show where a host that is being dialled is.
func (d *Dialer) UnknownIndex(index wire.Index, from plane.Path, now mono.Time) {
	allowed := func(peer netip.Addr) bool { return d.Self.Config.Lighthouse.RemoteAllow.Allow(peer, from.Addr.Addr()) }
	if dl := d.byIndex[index]; dl != nil { // the peer has answered, and its reply is lost or still being read
		if len(dl.replies) == 0 && allowed(dl.addr) {
			d.retransmit(dl, from, now)
		}
	} else if peer, ok := d.departed.byIndex[index]; ok && from.Relay == nil && allowed(peer) {
		d.Retransmit(peer, from, now)
	}
}

// Retransmit repeats the message 1 that is being sent to a host, if one is, toward a sign of life.
func (d *Dialer) Retransmit(addr netip.Addr, to plane.Path, now mono.Time) {
	if !d.KeptWaiting(addr) {
		d.retransmit(d.sending(addr), to, now)
	}
}

// KeptWaiting reports whether a host has said "later" to the dial that is under way.
func (d *Dialer) KeptWaiting(addr netip.Addr) bool {
	dl := d.sending(addr)
	return dl != nil && dl.retry.queued
}

func (d *Dialer) retransmit(dl *Dial, to plane.Path, now mono.Time) {
	if dl != nil && now.Sub(dl.sent) >= retransmitGap && (to.Relay != nil || to.Addr != dl.wrong) {
		d.send(dl, to, now)
	}
}

// Satisfy hands a new primary to whatever waited for it.
func (d *Dialer) Satisfy(t *hostmap.Tunnel, now mono.Time) {
	if d.discovery.IsLighthouse(t.Cert.Addrs[0]) {
		d.checkRelaysAt(now) // they can now be found
	}
	for _, addr := range t.Cert.Addrs {
		d.failures.forget(addr)
		d.lastWays.forget(addr)
		if dl := d.byAddr[addr]; dl != nil {
			d.linger(dl, Lingering, now)
			dl.release(t, now)
		}
	}
}

func (d *Dialer) fail(dl *Dial, now mono.Time) {
	d.Out.Count.TimedOut++
	if hostmap.Allow(d.Out.LogLimit, now) {
		d.Out.Log.Info("Handshake timed out", "addr", dl.addr, "remotes", dl.tried, "error", cmp.Or(dl.lastErr, errNoReply))
	}
	d.failures.add(d.status(dl), dl.ownRelays, now)
	d.linger(dl, TimedOut, now)
	d.Plane.Abandon(dl.addr, dl.began, now)
	dl.release(nil, now)
}

// AbortAll gives up every dial.
func (d *Dialer) AbortAll(now mono.Time) {
	for _, addr := range hostmap.SortedAddrs(d.byAddr) {
		if dl := d.byAddr[addr]; dl != nil {
			d.abort(dl, now)
		}
	}
}

func (d *Dialer) abort(dl *Dial, now mono.Time) {
	d.end(dl)
	d.Plane.Abandon(dl.addr, now, now)
	dl.release(nil, now)
}

func (d *Dialer) end(dl *Dial) {
	if dl.rounds > 0 {
		d.silent--
	}
	d.dropAttempt(dl)
	d.endReplaced(dl)
	if d.byAddr[dl.addr] == dl {
		delete(d.byAddr, dl.addr)
		d.discovery.Unbar(dl.addr)
	}
}

func (d *Dialer) dropAttempt(dl *Dial) {
	if dl.attempt != nil {
		delete(d.byIndex, dl.attempt.Index)
		d.Plane.Unexpect(dl.attempt.Index)
	}
	dl.timer.Stop()
	dl.wait.Stop()
	dl.attempt, dl.replies = nil, nil
}
