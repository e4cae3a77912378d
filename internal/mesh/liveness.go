package mesh

import (
	"errors"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/timer"
)

const (
	// renewGap spaces the attempts to replace a tunnel that still works. See renewWait.
	renewGap, firstRenewGap = 30 * time.Second, 10 * time.Second
	// After silentRenewals, which take a quarter of an hour, a silent peer's tunnel is tested.
	silentRenewals = 5
	// versionGap spaces those that offer a version 2 certificate to a peer that may be too old for it. Any other is asked at each check.
	versionGap = 5 * time.Minute

	// A tunnel that may have failed is tested quickTests times, about quickGap apart, before
	// a handshake begins. Loss on a healthy path seldom takes them all.
	quickTests = 4
	quickGap   = 40 * time.Millisecond
	slowGap    = time.Second
	// A lighthouse's path is checked if a query for a silent peer has had no answer for queryWait. After repeatWait it has been replaced.
	queryWait, repeatWait = 250 * time.Millisecond, 750 * time.Millisecond
	// recvErrorGap spaces the rounds of tests that recv_errors can start.
	recvErrorGap = 250 * time.Millisecond
)

// symptom is why a tunnel may have failed, in rising order of weight.
type symptom uint8

const (
	healthy symptom = iota
	// unheard: the tunnel is new, or what we sent brought nothing back.
	unheard
	// gotRecvError: an unauthenticated recv_error says that the peer has lost it, or our close of a spare may have had that effect.
	gotRecvError
	// unreachable: our packets do not get there, so only a test reply will do as proof.
	unreachable
)

// livenessState is what liveness keeps for each tunnel.
type livenessState struct {
	check         *timer.Timer
	seen          plane.Activity
	renewed       mono.Time
	lastRecvError mono.Time
	// disowned says that an unrefuted recv_error came while we had no call under way that could explain it.
	disowned bool
	// renewals counts the attempts to replace the tunnel. replyLost says that the peer has sent on one whose reply we lacked.
	renewals  int
	replyLost bool
	// offered has the fingerprints that this host had at those attempts.
	offered string
	// checked is when a message that this lighthouse or relay left unanswered last had its path checked.
	checked mono.Time
	// overdue is armed while a relay request awaits any sign of life.
	overdue *timer.Timer
	// lastCall is that of dialer.callLast, or nil. owedCall is its message, while that waits for a test reply.
	lastCall *timer.Timer
	owedCall []byte
	// polls counts those that a lighthouse has sent since Activity.Heard was polledAfter.
	polls       int
	polledAfter mono.Time

	symptom symptom
	// queried is when the lighthouses were last asked where the peer is, since the symptom began, or 0.
	queried mono.Time
	retest  *timer.Timer
	// sought is when they were first asked, or 0. requery follows that up.
	sought  mono.Time
	requery *timer.Timer
	// heard is Activity.Heard as it was when we last looked, while there is a symptom.
	heard mono.Time
	// asked is Activity.Heard as of the peer's last test request.
	asked mono.Time
	tests int
	// waited adds up the pauses between tests, not the clock, so that a pause of
	// this process does not count against the peer.
	waited, silent time.Duration
}

// liveness checks primary tunnels: it tests those that may have failed, ends the dead and the
// untrusted, and renews the old.
type liveness struct {
	self      *self
	out       *messenger
	plane     *plane.Plane
	timers    *timer.Queue
	lifecycle *lifecycle
	dialer    *dialer
	// checkPath has the path to a Nebula tested.
	checkPath func(*tunnel, mono.Time)
	// checkSilent does so for any tunnel that has left a message unanswered.
	checkSilent func(*tunnel, mono.Time)
}

func (l *liveness) adopt(t *tunnel, now mono.Time) {
	t.liveness.seen = t.Activity()
	t.liveness.check = l.timers.New(func(now mono.Time) { l.check(t, now) })
	t.liveness.retest = l.timers.New(func(now mono.Time) { l.retest(t, now) })
	t.liveness.requery = l.timers.New(func(now mono.Time) { l.requery(t, now) })
	l.schedule(t, now)
	// This first test is also what confirms a tunnel that we began.
	if t.confirmed != now {
		l.verify(t, unheard, now)
	}
}

func (l *liveness) release(t *tunnel) {
	t.liveness.check.Stop()
	t.liveness.lastCall.Stop()
	t.liveness.overdue.Stop()
	t.liveness.retest.Stop()
	t.liveness.requery.Stop()
	t.liveness.symptom, t.liveness.sought = healthy, 0
}

// onGrid puts a routine timer off a little, so that many tunnels share one wake-up.
func onGrid(at mono.Time) mono.Time {
	const grid = mono.Time(500 * time.Millisecond)
	return at - at%grid + grid
}

func (l *liveness) schedule(t *tunnel, now mono.Time) {
	t.liveness.check.Set(onGrid(now.Add(l.self.cfg.Timers.ConnectionAlive)))
}

// check is Nebula's periodic look at a tunnel. An idle one costs no sealed packet.
func (l *liveness) check(t *tunnel, now mono.Time) {
	if !l.trusted(t, now) {
		return
	}
	act := t.Activity()
	heard, spoke := act.Heard != t.liveness.seen.Heard, act.Spoke != t.liveness.seen.Spoke
	t.liveness.seen = act
	lastSpoke := act.Spoke
	if l.lifecycle.lanes.Listening(t.Tunnel) {
		spoke, lastSpoke = false, act.DataSpoke
	}
	idle := now.Sub(max(act.Heard, lastSpoke, t.created))
	if l.self.cfg.Tunnels.DropInactive && !heard && !spoke && idle >= l.self.cfg.Tunnels.InactivityTimeout {
		l.lifecycle.closePeer(t.peer, "inactive", now)
		return
	}
	if t.absent() && now.Sub(act.Heard) >= l.self.cfg.Tunnels.InactivityTimeout {
		l.lifecycle.closePeer(t.peer, "no answer", now)
		return
	}
	l.schedule(t, now)
	if spoke && !heard {
		l.verify(t, unheard, now)
	}
	l.punch(t, spoke, now)
	l.poll(t, now)
	// An idle peer needs our new certificate too, before the old one ends or its CA is removed.
	if heard || l.superseded(t) {
		l.renew(t, now)
	}
}

// superseded reports whether t was made with a certificate that this host no longer holds.
func (l *liveness) superseded(t *tunnel) bool {
	current := l.self.id.Credential(t.own.Cert.Version())
	return current == nil || current.Fingerprint != t.own.Fingerprint
}

// trusted closes a tunnel whose peer's certificate no longer passes.
func (l *liveness) trusted(t *tunnel, now mono.Time) bool {
	err := l.self.id.Recheck(t.cert, l.self.wall())
	if err == nil || t.stage != unconfirmed && !l.self.cfg.PKI.DisconnectInvalid && !errors.Is(err, pki.ErrBlocklisted) {
		return true
	}
	for _, other := range l.lifecycle.table.tunnelsTo(t.peer.addr) {
		if other != t && other.cert.Fingerprint == t.cert.Fingerprint && !other.primary() {
			l.lifecycle.close(other, err.Error(), now)
		}
	}
	l.lifecycle.close(t, err.Error(), now)
	return false
}

// punch keeps a NAT's sessions alive. Nebula's traffic does that for the one address that others hold.
// Ours takes the base's path, so once that has left the primary path, a punch stands in for it there.
func (l *liveness) punch(t *tunnel, spoke bool, now mono.Time) {
	discovery, base := l.dialer.discovery, t.basePath()
	idle := !spoke && l.self.cfg.Punchy.Punch && !discovery.IsLighthouse(t.peer.addr)
	var paths []plane.Path
	if !t.relayed() && (idle || spoke && base != t.Path()) {
		paths = append(paths, t.Path())
	}
	if idle && base != t.Path() {
		paths = append(paths, base)
	}
	if idle && l.self.cfg.Punchy.TargetAllRemotes {
		for _, remote := range discovery.Candidates(t.peer.addr) {
			if remote != t.Path().Addr || t.Path().Port != 0 {
				paths = append(paths, l.self.routes(remote, 1)...)
			}
		}
	}
	if l.self.cfg.Punchy.Punch && discovery.IsStatic(t.peer.addr) { // any other peer can have a lighthouse call us
		paths = append(paths, l.lifecycle.lanes.Standby(t.Tunnel, now)...)
	}
	for _, to := range paths {
		l.out.count.Punches++
		l.plane.SendRaw(to, []byte{1}, now)
	}
}

// basePath returns the path that the tunnel's messages take. With a Laneway peer that need not be the primary path.
func (t *tunnel) basePath() plane.Path {
	if !t.Quirks().SinglePath {
		return t.Base().Path()
	}
	return t.Path()
}

// renew starts a handshake beside a tunnel whose keys or certificate are old.
func (l *liveness) renew(t *tunnel, now mono.Time) {
	var held string
	for _, c := range l.self.id.Credentials() {
		held += c.Fingerprint
	}
	if p := &t.liveness; p.offered != held { // the peer may have refused only the last certificate
		if p.renewals > 0 && l.dialer.sending(t.peer.addr) != nil { // which is still being offered
			return
		}
		p.offered, p.renewals = held, 0
	}
	version := t.own.Cert.Version()
	stale := l.superseded(t) || t.Worn()
	gap, peerHasIt := t.renewWait(), t.cert.Cert.Version() == cert.Version2
	higher := version == cert.Version1 && l.self.id.Credential(cert.Version2) != nil && (peerHasIt || l.self.id.InitiatingVersion() == cert.Version2)
	// A renewal must not depend on a version that the peer has once failed to take.
	if higher && (!stale || t.liveness.renewed == 0) {
		if version, stale, gap = cert.Version2, true, versionGap; peerHasIt {
			gap = 0
		}
	}
	if stale && now.Sub(t.liveness.renewed) >= gap {
		if t.Activity().Heard < t.liveness.renewed && t.liveness.renewals >= silentRenewals {
			l.verify(t, unheard, now) // ends the tunnel of a peer that has gone, and with it these attempts
		}
		t.liveness.renewed = now
		t.liveness.renewals++
		l.dialer.start(t.peer.addr, forRenewal, version, now)
	}
}

// renewWait returns how long after an attempt to replace t the next is due. A silent peer is called
// ever more rarely. It may be only out of reach, and would not know if its tunnel had ended.
func (t *tunnel) renewWait() time.Duration {
	switch p := &t.liveness; {
	case p.renewals == 0:
		return 0
	case t.Activity().Heard < p.renewed:
		return renewGap << (min(p.renewals, silentRenewals) - 1)
	case p.renewals == 1 && !p.replyLost: // or each attempt loses what Nebula sends during it
		return firstRenewGap
	}
	return renewGap
}

// regainAddrs calls a peer by version 2 at once, if it has renewed by a version 1 certificate, which lacks its other addresses.
func (l *liveness) regainAddrs(t, old *tunnel, now mono.Time) {
	if t.cert.Cert.Version() < old.cert.Cert.Version() && len(t.cert.Addrs) < len(old.cert.Addrs) && !t.Initiator() && l.self.id.Credential(cert.Version2) != nil {
		l.dialer.start(t.peer.addr, forRenewal, cert.Version2, now)
	}
}

// onRecvError takes a recv_error. Anyone can send one, and old Nebulas do for
// every duplicate, so all it earns is a test.
func (l *liveness) onRecvError(t *tunnel, from plane.Path, now mono.Time) {
	if !t.primary() || now.Sub(t.Activity().Heard) < quickGap {
		return
	}
	if !t.relayed() {
		l.dialer.retransmit(l.dialer.sending(t.peer.addr), plane.Path{Port: from.Port, Local: from.Local, Link: from.Link, Addr: t.Path().Addr}, now)
	}
	if now.Sub(t.liveness.lastRecvError) < recvErrorGap {
		return
	}
	t.liveness.lastRecvError = now
	t.liveness.disowned = t.liveness.disowned || l.dialer.byAddr[t.peer.addr] == nil
	if (t.liveness.symptom == unreachable || t.liveness.symptom == gotRecvError && t.liveness.tests > quickTests) && t.Activity().Heard == t.liveness.heard {
		l.dialer.start(t.peer.addr, forLostTunnel, t.own.Cert.Version(), now)
	}
	l.verify(t, gotRecvError, now)
}

// verify starts testing a primary tunnel, unless that is under way for as serious a symptom.
func (l *liveness) verify(t *tunnel, why symptom, now mono.Time) {
	p := &t.liveness
	if !t.primary() || why <= p.symptom {
		return
	}
	heard := t.Activity().Heard
	if p.symptom == healthy || heard != p.heard {
		p.silent = 0
	}
	p.symptom, p.heard, p.tests, p.waited = why, heard, 0, 0
	l.probe(t, now)
}

// retest clears the symptom if the peer has been heard, removes a tunnel that has been silent too long, or tests again.
func (l *liveness) retest(t *tunnel, now mono.Time) {
	p := &t.liveness
	if heard := t.Activity().Heard; heard != p.heard && !t.onlyAsks() {
		if p.symptom != unreachable || p.waited >= l.self.cfg.Timers.PendingDeletion {
			l.answered(t, now)
			return
		}
		p.heard, p.silent = heard, 0
	}
	if p.silent >= l.dialer.relays.patience(t) {
		l.dialer.relays.sayGoodbye(t, now)
		l.lifecycle.remove(t, "no answer", now)
		return
	}
	if p.symptom == unheard {
		l.lifecycle.lanes.Check(t.Tunnel, now)
	}
	l.probe(t, now)
}

// onlyAsks reports whether a Laneway peer that we cannot reach has sent no data, and last a test. It does that for as long as it misses our stream.
func (t *tunnel) onlyAsks() bool {
	p, act := &t.liveness, t.Activity()
	return p.symptom == unreachable && !t.Quirks().SendsNoReports && act.Heard == p.asked && act.DataHeard <= p.heard
}

// probe sends a test, and once several have failed also begins a handshake.
func (l *liveness) probe(t *tunnel, now mono.Time) {
	p := &t.liveness
	gap, dial := slowGap, p.tests >= quickTests
	switch {
	case p.symptom == unheard:
		// A busy peer is slow to answer, and a second handshake would only add to its load.
		gap = min(slowGap, (quickGap*4+t.roundTrip())<<min(p.tests, quickTests))
	// A search has failed already, so there are no quick tests.
	case p.symptom == unreachable:
		dial = dial || p.tests > 0 && len(l.dialer.byAddr) < few
		if p.tests == 0 {
			gap = quickGap * quickTests
		}
	case !dial:
		gap = min(slowGap, quickGap+t.roundTrip()/2)
	}
	if dial && p.symptom != gotRecvError && p.waited < path.MaxQueue {
		l.dialer.relocate(t, now)
		if p.sought == 0 {
			p.sought = now
			p.requery.Set(now.Add(queryWait))
		}
	} else if dial {
		l.dialer.start(t.peer.addr, forLostTunnel, t.own.Cert.Version(), now)
	}
	switch {
	case t.nebula.monitor != nil && p.symptom != gotRecvError: // which paces its own tests
		l.checkPath(t, now)
	case !t.Quirks().SinglePath && p.symptom == unreachable && p.tests%2 == 0:
		// Only a packet on the tunnel's own path tells the peer that our address has changed.
		l.out.testOn(t, t.Path(), now)
	default:
		l.out.test(t, now)
	}
	p.tests++
	p.waited += gap
	p.silent += gap
	p.retest.Set(now.Add(gap))
}

// awaitAnswer has a primary's path checked unless the peer is soon heard. An idle hop has no data that would show a dead one.
func (l *liveness) awaitAnswer(t *tunnel, asked mono.Time) {
	if p := &t.liveness; t.primary() && !p.overdue.Armed() {
		p.overdue = l.timers.New(func(now mono.Time) {
			if t.Activity().Heard < asked {
				l.checkSilent(t, now)
			}
		})
		p.overdue.Set(asked.Add(queryWait + t.roundTrip()))
	}
}

// requery repeats a query that may have met a dead path itself. Only a lighthouse can have a peer behind a NAT open another way in.
func (l *liveness) requery(t *tunnel, now mono.Time) {
	p := &t.liveness
	if due := p.sought.Add(repeatWait); now >= due {
		l.dialer.query(t.peer.addr, now)
	} else if l.dialer.unanswered(p.sought, now) {
		p.requery.Set(due)
	}
}

// answered clears the symptom, and stops the tests.
func (l *liveness) answered(t *tunnel, now mono.Time) {
	if t.liveness.symptom != healthy {
		t.liveness.symptom, t.liveness.queried, t.liveness.sought, t.liveness.disowned = healthy, 0, 0, false
		t.liveness.requery.Stop()
		t.liveness.retest.Stop()
		l.dialer.cancelRedial(t, now)
	}
}
