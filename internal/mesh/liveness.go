package mesh

import (
	"errors"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mesh/rendezvous"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

const (
	// renewGap spaces the attempts to replace a tunnel that still works. See renewWait.
	renewGap, firstRenewGap = 30 * time.Second, 10 * time.Second
	// After silentRenewals, which take a quarter of an hour, a silent peer's tunnel is tested.
	silentRenewals = 5
	// versionGap spaces those that offer a version 2 certificate to a peer that may be too old for it. Any other is asked at each check.
	versionGap = 5 * time.Minute

	// A lighthouse's path is checked if a query for a silent peer has had no answer for queryWait. After repeatWait it has been replaced.
	queryWait, repeatWait = 250 * time.Millisecond, 750 * time.Millisecond
	// A search is overdue within wasIdle of the last packet, unless the tunnel was idle.
	wasIdle = 2 * time.Second
	// recvErrorGap spaces the rounds of tests that recv_errors can start.
	recvErrorGap = 250 * time.Millisecond
	// maxHandshakeTrip is how much of a handshake's round trip the quick tests allow for. The rest was most likely
	// the peer's queue, which has long gone. A lost tunnel is so replaced before TCP repeats a SYN.
	maxHandshakeTrip = 250 * time.Millisecond
)

// livenessState is what liveness keeps for each tunnel.
type livenessState struct {
	check         *timer.Timer
	seen          plane.Activity
	renewed       mono.Time
	lastRecvError mono.Time
	// resetReceived says that an unrefuted recv_error came while we had no handshake under way that could explain it.
	resetReceived bool
	// renewals counts the attempts to replace the tunnel. replyLost says that the peer has sent on one whose reply we lacked.
	renewals  int
	replyLost bool
	// offered has the fingerprints that this host had at those attempts.
	offered string
	// checked is when a message that this lighthouse or relay left unanswered last had its path checked.
	checked mono.Time
	// overdue is armed while a relay request awaits any sign of life.
	overdue *timer.Timer
	// checkAt is when check is due.
	checkAt mono.Time
	// polls counts those sent since Activity.Heard was polledAfter.
	polls       int
	polledAfter mono.Time
	wayIn       wayIn

	symptom hostmap.Symptom
	retest  *timer.Timer
	// sought is when the lighthouses were first asked where the peer is, since the symptom began, or 0. requery follows that up.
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

func livenessOf(t *hostmap.Tunnel) *livenessState { return hostmap.StateOf[livenessState](t) }

func (p *livenessState) setCheck(at mono.Time) {
	p.checkAt = at
	p.check.Set(at)
}

func health(t *hostmap.Tunnel) hostmap.Health {
	p := livenessOf(t)
	return hostmap.Health{Symptom: p.symptom, Waited: p.waited, ResetReceived: p.resetReceived}
}

// suspect reports whether a test is overdue.
func suspect(t *hostmap.Tunnel) bool {
	p := livenessOf(t)
	return p.symptom != hostmap.Healthy && p.tests > hostmap.QuickTests || absent(t)
}

// liveness checks primary tunnels: it tests those that may have failed, ends the dead and the
// untrusted, and renews the old.
type liveness struct {
	hostmap.Env
	lifecycle   *lifecycle
	dialer      *dial.Dialer
	rendezvous  *rendezvous.Agent
	relays      *relay.Manager
	lanes       *lanes.Manager
	nebulaPaths *nebula.Paths
	prober      *nebula.Prober
	discovery   *lighthouse.Discovery
	discoverer  *discoverer
}

func (l *liveness) adopt(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	p.seen = t.Activity()
	p.check = l.Timers.New(func(now mono.Time) { l.check(t, now) })
	p.retest = l.Timers.New(func(now mono.Time) { l.retest(t, now) })
	p.requery = l.Timers.New(func(now mono.Time) { l.requery(t, now) })
	l.schedule(t, now)
	// This first test is also what confirms a tunnel that we began.
	if t.ConfirmedAt != now {
		l.verify(t, hostmap.Unheard, now)
	}
}

func (l *liveness) release(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	if p.symptom != hostmap.Healthy { // which a spare never has
		t.EndBypass(now)
	}
	p.check.Stop()
	p.overdue.Stop()
	p.retest.Stop()
	p.requery.Stop()
	p.wayIn.overdue.Stop()
	p.symptom, p.sought = hostmap.Healthy, 0
	t.SetSuspect(false)
}

func (l *liveness) schedule(t *hostmap.Tunnel, now mono.Time) {
	livenessOf(t).setCheck(hostmap.OnGrid(now.Add(l.Self.Config.Timers.ConnectionAlive)))
}

// check is Nebula's periodic look at a tunnel. An idle one costs no sealed packet, but for a rare poll.
func (l *liveness) check(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	if !l.trusted(t, now) {
		return
	}
	act := t.Activity()
	heard, spoke := act.Heard != p.seen.Heard, act.Spoke != p.seen.Spoke
	p.seen = act
	lastSpoke := act.Spoke
	if l.lanes.Listening(t.Tunnel) {
		spoke, lastSpoke = false, act.DataSpoke
	}
	idle := now.Sub(max(act.Heard, lastSpoke, t.Created))
	if l.Self.Config.Tunnels.DropInactive && !heard && !spoke && idle >= l.Self.Config.Tunnels.InactivityTimeout {
		l.lifecycle.closePeer(t.Peer, "inactive", now)
		return
	}
	if l.poll(t, now) {
		l.endVanished(t, now)
		return
	}
	l.schedule(t, now)
	if spoke && !heard {
		l.verify(t, hostmap.Unheard, now)
	}
	l.punch(t, spoke, now)
	if !spoke && !heard {
		l.watchWayIn(t, now)
	}
	// An idle peer needs our new certificate too, before the old one ends or its CA is removed.
	if heard || l.superseded(t) {
		l.renew(t, now)
	}
}

// superseded reports whether t was made with a certificate that this host no longer holds.
func (l *liveness) superseded(t *hostmap.Tunnel) bool { return !l.Self.Identity.Holds(t.Own) }

// renewWithin is how soon a new certificate is offered, however rare the checks are. A fleet's change of CA relies on it.
const renewWithin = 5 * time.Second

// reload judges a tunnel by a new identity.
func (l *liveness) reload(t *hostmap.Tunnel, now mono.Time) {
	if l.trusted(t, now) && t.Primary() && l.superseded(t) {
		p := livenessOf(t)
		if due := hostmap.OnGrid(now.Add(renewWithin)); due < p.checkAt {
			p.setCheck(due)
		}
	}
}

// trusted closes a tunnel whose peer's certificate no longer passes.
func (l *liveness) trusted(t *hostmap.Tunnel, now mono.Time) bool {
	err := l.Self.Identity.Recheck(t.Cert, l.Self.Wall())
	if err == nil || t.Stage() != hostmap.Unconfirmed && !l.Self.Config.PKI.DisconnectInvalid && !errors.Is(err, pki.ErrBlocklisted) {
		return true
	}
	for _, other := range l.Table.TunnelsTo(t.Peer.Addr) {
		if other != t && other.Cert.Fingerprint == t.Cert.Fingerprint && !other.Primary() {
			l.lifecycle.close(other, err.Error(), now)
		}
	}
	l.lifecycle.close(t, err.Error(), now)
	return false
}

// punch keeps a NAT's sessions alive. Nebula's traffic does that for the one address that others hold.
// Ours takes the base's path, so once that has left the primary path, a punch stands in for it there.
func (l *liveness) punch(t *hostmap.Tunnel, spoke bool, now mono.Time) {
	discovery, base := l.discovery, t.BasePath()
	idle := !spoke && l.Self.Config.Punchy.Punch && !discovery.IsLighthouse(t.Peer.Addr)
	var paths []plane.Path
	if !t.Fixed() && (idle || spoke && base != t.Path()) {
		paths = append(paths, t.Path())
	}
	if idle && base != t.Path() {
		paths = append(paths, base)
	}
	if idle && l.Self.Config.Punchy.TargetAllRemotes {
		for _, remote := range discovery.Candidates(t.Peer.Addr) {
			if remote != t.Path().Addr || t.Path().Port != 0 {
				paths = append(paths, l.Self.Routes(remote, 1)...)
			}
		}
	}
	if l.Self.Config.Punchy.Punch {
		paths = append(paths, l.lanes.Standby(t.Tunnel, l.standbyPaths(t), now)...)
	}
	for _, to := range paths {
		l.sendPunch(to, now)
	}
}

func (l *liveness) sendPunch(to plane.Path, now mono.Time) {
	l.Out.Count.Punches++
	l.Plane.SendRaw(to, []byte{1}, now)
}

// standbyPaths returns how many spare paths a peer is shown. Any lighthouse can have this host open more, so they share
// the work of keeping four ways in, which all take one dead route of eight with a pair's own once in 4,096 times.
func (l *liveness) standbyPaths(t *hostmap.Tunnel) int {
	if !l.discovery.IsStatic(t.Peer.Addr) { // so it can have a lighthouse notify us
		return 0
	}
	const waysIn = 4
	lighthouses := 0
	for _, addr := range l.Self.Config.Lighthouse.Hosts {
		if t := l.Table.Primary(addr); t != nil && !t.Quirks().SinglePath {
			lighthouses++
		}
	}
	return max(1, waysIn/max(lighthouses, 1)-1)
}

// renew starts a handshake beside a tunnel whose keys or certificate are old.
func (l *liveness) renew(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	var held string
	for _, c := range l.Self.Identity.Credentials() {
		held += c.Fingerprint
	}
	if p.offered != held { // the peer may have refused only the last certificate
		p.offered, p.renewals = held, 0
	}
	version := t.Own.Cert.Version()
	stale := l.superseded(t) || t.Worn()
	gap, peerHasIt := renewWait(t), t.Cert.Cert.Version() == cert.Version2
	higher := version == cert.Version1 && l.Self.Identity.Credential(cert.Version2) != nil && (peerHasIt || l.Self.Identity.InitiatingVersion() == cert.Version2)
	// A renewal must not depend on a version that the peer has once failed to take.
	if higher && (!stale || p.renewed == 0) {
		if version, stale, gap = cert.Version2, true, versionGap; peerHasIt {
			gap = 0
		}
	}
	if stale && now.Sub(p.renewed) >= gap {
		if t.Activity().Heard < p.renewed && p.renewals >= silentRenewals {
			l.verify(t, hostmap.Unheard, now) // ends the tunnel of a peer that has gone, and with it these attempts
		}
		p.renewed = now
		p.renewals++
		l.dialer.Start(t.Peer.Addr, dial.ForRenewal, version, now)
	}
}

// renewWait returns how long after an attempt to replace t the next is due. A silent peer is dialled
// ever more rarely. It may be only out of reach, and would not know if its tunnel had ended.
func renewWait(t *hostmap.Tunnel) time.Duration {
	switch p := livenessOf(t); {
	case p.renewals == 0:
		return 0
	case t.Activity().Heard < p.renewed:
		return renewGap << (min(p.renewals, silentRenewals) - 1)
	case p.renewals == 1 && !p.replyLost: // or each attempt loses what Nebula sends during it
		return firstRenewGap
	}
	return renewGap
}

// regainAddrs dials a peer by version 2 at once, if it has renewed by a version 1 certificate, which lacks its other addresses.
func (l *liveness) regainAddrs(t, old *hostmap.Tunnel, now mono.Time) {
	if t.Cert.Cert.Version() < old.Cert.Cert.Version() && len(t.Cert.Addrs) < len(old.Cert.Addrs) && !t.Initiator() && l.Self.Identity.Credential(cert.Version2) != nil {
		l.dialer.Start(t.Peer.Addr, dial.ForRenewal, cert.Version2, now)
	}
}

// onRecvError takes a recv_error. Anyone can send one, and old Nebulas do for
// every duplicate, so all it earns is a test.
func (l *liveness) onRecvError(t *hostmap.Tunnel, from plane.Path, now mono.Time) {
	p := livenessOf(t)
	if !t.Primary() || now.Sub(t.Activity().Heard) < hostmap.QuickGap {
		return
	}
	if !t.Fixed() {
		l.lanes.HeardReset(t.Tunnel, now)
		l.dialer.Retransmit(t.Peer.Addr, plane.Path{Port: from.Port, Local: from.Local, Link: from.Link, Addr: t.Path().Addr}, now)
	}
	if now.Sub(p.lastRecvError) < recvErrorGap {
		return
	}
	p.lastRecvError = now
	p.resetReceived = p.resetReceived || !l.dialer.Has(t.Peer.Addr)
	if (p.symptom == hostmap.Unreachable || p.symptom == hostmap.GotRecvError && p.tests > hostmap.QuickTests) && t.Activity().Heard == p.heard {
		l.dialer.Start(t.Peer.Addr, dial.ForLostTunnel, t.Own.Cert.Version(), now)
	}
	l.verify(t, hostmap.GotRecvError, now)
}

// verify starts testing a primary tunnel, unless that is under way for as serious a symptom.
func (l *liveness) verify(t *hostmap.Tunnel, why hostmap.Symptom, now mono.Time) {
	p := livenessOf(t)
	if !t.Primary() || why <= p.symptom {
		return
	}
	heard := t.Activity().Heard
	if p.symptom == hostmap.Healthy || heard != p.heard {
		p.silent = 0
	}
	p.symptom, p.heard, p.tests, p.waited = why, heard, 0, 0
	t.SetSuspect(true)
	l.probe(t, now)
}

// retest clears the symptom if the peer has been heard, removes a tunnel that has been silent too long, or tests again.
func (l *liveness) retest(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	if heard := t.Activity().Heard; heard != p.heard && !onlyAsks(t) {
		if p.symptom != hostmap.Unreachable || p.waited >= l.Self.Config.Timers.PendingDeletion {
			l.answered(t, now)
			return
		}
		p.heard, p.silent = heard, 0
	}
	if p.silent >= l.relays.Patience(t) {
		l.dialer.RememberWay(t)
		l.keepNATOpen(t, now)
		l.relays.SayGoodbye(t, now)
		l.lifecycle.remove(t, "no answer", now)
		return
	}
	if p.symptom == hostmap.Unheard {
		l.lanes.Check(t.Tunnel, now)
	}
	l.probe(t, now)
}

// onlyAsks reports whether a Laneway peer that we cannot reach has sent no data, and last a test. It does that for as long as it misses our stream.
func onlyAsks(t *hostmap.Tunnel) bool {
	p, act := livenessOf(t), t.Activity()
	return p.symptom == hostmap.Unreachable && !t.Quirks().SendsNoReports && act.Heard == p.asked && act.DataHeard <= p.heard
}

// probe sends a test, and once several have failed also begins a handshake.
func (l *liveness) probe(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	gap, redial := hostmap.SlowGap, p.tests >= hostmap.QuickTests
	switch {
	case p.symptom == hostmap.Unheard:
		// A busy peer is slow to answer, and a second handshake would only add to its load.
		gap = min(hostmap.SlowGap, (hostmap.QuickGap*4+t.RoundTrip())<<min(p.tests, hostmap.QuickTests))
	// A search has failed already, so there are no quick tests.
	case p.symptom == hostmap.Unreachable:
		redial = redial || p.tests > 0 && (l.dialer.Len() < hostmap.Few || l.relays.HasSpare(t))
		if p.tests == 0 {
			gap = hostmap.QuickGap * hostmap.QuickTests
		} else {
			t.Bypass(now)
		}
	case !redial:
		rtt, timed := t.Controller().RTT(t)
		if !timed {
			rtt = min(t.RTT, maxHandshakeTrip)
		}
		gap = min(hostmap.SlowGap, hostmap.QuickGap+rtt/2)
	}
	if redial && p.symptom != hostmap.GotRecvError && p.waited < path.MaxQueue {
		l.dialer.Relocate(t, now)
		if p.sought == 0 {
			p.sought = now
			p.requery.Set(now.Add(queryWait))
		}
	} else if redial {
		l.dialer.Start(t.Peer.Addr, dial.ForLostTunnel, t.Own.Cert.Version(), now)
	}
	if c := l.lanes.Candidates(t.Tunnel); redial && c != nil && c.MixedNATs() && len(l.dialer.RelaysTo(t.Peer.Addr)) == 0 {
		l.rendezvous.Call(t.Peer.Addr, wire.NeedTunnel, now)
	}
	switch {
	case l.awaitsRestartedPeer(t): // which would only refuse another
	case l.nebulaPaths.Monitors(t) && p.symptom != hostmap.GotRecvError: // which paces its own tests
		t.Controller().Check(t, now)
	case !t.Quirks().SinglePath && p.symptom == hostmap.Unreachable && p.tests%2 == 0:
		// Only a packet on the tunnel's own path tells the peer that our address has changed.
		l.Out.TestOn(t, t.Path(), now)
	default:
		l.Out.Test(t, now)
	}
	p.tests++
	p.waited += gap
	p.silent += gap
	p.retest.Set(now.Add(gap))
}

// awaitsRestartedPeer reports whether t's peer has disowned it, and has said that the dial to replace it must wait.
func (l *liveness) awaitsRestartedPeer(t *hostmap.Tunnel) bool {
	return livenessOf(t).symptom >= hostmap.GotRecvError && livenessOf(t).lastRecvError > t.Activity().Heard && l.dialer.KeptWaiting(t.Peer.Addr)
}

// awaitAnswer has a primary's path checked unless the peer is soon heard. An idle relay tunnel has no data that would show a dead one.
func (l *liveness) awaitAnswer(t *hostmap.Tunnel, isRelay bool, asked mono.Time) {
	if p := livenessOf(t); t.Primary() && !p.overdue.Armed() {
		p.overdue = l.Timers.New(func(now mono.Time) {
			check := func(now mono.Time) {
				if t.Primary() && t.Activity().Heard < asked {
					l.checkSilent(t, now)
				}
			}
			if !isRelay || !t.Quirks().SinglePath {
				check(now)
			} else if t.Activity().Heard < asked { // if a Nebula relay is only paused, the searches of a dozen hosts overflow its socket
				l.prober.AskElsewhere(t, check, now)
			}
		})
		p.overdue.Set(asked.Add(queryWait + t.RoundTrip()))
	}
}

// requery repeats a query that may have met a dead path itself. Only a lighthouse can have a peer behind a NAT open another way in.
func (l *liveness) requery(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	due := p.sought.Add(repeatWait)
	if now >= due {
		l.discoverer.query(t.Peer.Addr, now)
		return
	}
	// A peer that was being sent to misses the stream. An idle one must be told, and the lighthouse's own path to it may be dead too.
	if c := l.lanes.Candidates(t.Tunnel); c != nil && c.Peer.NAT != wire.NoNAT && p.sought.Sub(t.Activity().Heard) > wasIdle {
		l.rendezvous.Call(t.Peer.Addr, wire.NeedPunch, now)
	}
	if l.checkLighthouses(p.sought, now) {
		p.requery.Set(due)
	}
}

// answered clears the symptom, and stops the tests.
func (l *liveness) answered(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	if p.symptom != hostmap.Healthy {
		p.symptom, p.sought, p.resetReceived = hostmap.Healthy, 0, false
		t.SetSuspect(false)
		t.ReviewWithheld(now)
		t.EndBypass(now)
		p.requery.Stop()
		p.retest.Stop()
		l.dialer.CancelRedial(t, now)
	}
}

// checkLighthouses tests the paths to those that have been silent since a query, and reports whether any has.
// They carry no data, so nothing else would notice a dead one in time.
func (l *liveness) checkLighthouses(asked, now mono.Time) (silent bool) {
	for _, addr := range l.Self.Config.Lighthouse.Hosts {
		if t := l.Table.Primary(addr); t != nil && t.Activity().Heard < asked {
			silent = true
			l.checkSilent(t, now)
		}
	}
	return silent
}

// checkSilent tests the path of a tunnel that has left a message unanswered, at most once in hostmap.SlowGap.
func (l *liveness) checkSilent(t *hostmap.Tunnel, now mono.Time) {
	p := livenessOf(t)
	if now.Sub(p.checked) < hostmap.SlowGap {
		return
	}
	p.checked = now
	t.Controller().Check(t, now)
}

// tested takes the peer's test request.
func (l *liveness) tested(t *hostmap.Tunnel) { livenessOf(t).asked = t.Activity().Heard }

// missedReply notes that a primary's peer has sent on a newer tunnel, whose message 2 we lack.
func (l *liveness) missedReply(t *hostmap.Tunnel) { livenessOf(t).replyLost = true }
