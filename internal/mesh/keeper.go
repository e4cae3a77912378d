package mesh

import (
	"errors"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/plane"
)

const (
	// renewGap spaces the attempts to replace a tunnel that still works.
	renewGap = 30 * time.Second

	// A doubt that has a cause asks quickTests times, about quickGap apart, before
	// it begins a handshake. Loss on a healthy path seldom takes them all.
	quickTests = 4
	quickGap   = 40 * time.Millisecond
	slowGap    = time.Second
	// hintGap spaces the doubts that recv_error can raise.
	hintGap = 250 * time.Millisecond
)

// cause is why a tunnel is in doubt, in rising order of weight.
type cause uint8

const (
	noDoubt cause = iota
	// unheard: the tunnel is new, or what we sent brought nothing back.
	unheard
	// hinted: an unauthenticated recv_error says that the peer has lost it.
	hinted
	// unreachable: our packets do not get there, so only a test reply will do as proof.
	unreachable
)

// pulse is the keeper's part of a tunnel.
type pulse struct {
	check   *timer.Timer
	seen    plane.Activity
	renewed mono.Time
	hinted  mono.Time
	// checked is when a query that this lighthouse left unanswered last had its path checked.
	checked mono.Time

	doubt cause
	// sought is when the lighthouses were last asked where the peer is, during this doubt, or 0.
	sought mono.Time
	ask    *timer.Timer
	// heard is Activity.Heard as it was when we last looked, during a doubt.
	heard mono.Time
	tests int
	// waited adds up the pauses between tests, not the clock, so that a pause of
	// this process does not count against the peer.
	waited, silent time.Duration
}

// keeper watches primary tunnels: it tests the doubtful, ends the dead and the
// untrusted, and renews the old.
type keeper struct {
	self   *self
	out    *outbox
	plane  *plane.Plane
	timers *timer.Queue
	roster *roster
	dialer *dialer
}

func (k *keeper) adopt(t *tunnel, now mono.Time) {
	t.pulse.seen = t.Activity()
	t.pulse.check = k.timers.New(func(now mono.Time) { k.check(t, now) })
	t.pulse.ask = k.timers.New(func(now mono.Time) { k.ask(t, now) })
	k.schedule(t, now)
	// This first test is also what confirms a tunnel that we began.
	if t.confirmed != now {
		k.doubt(t, unheard, now)
	}
}

func (k *keeper) release(t *tunnel) {
	t.pulse.check.Stop()
	t.pulse.ask.Stop()
	t.pulse.doubt = noDoubt
}

// onGrid puts a routine timer off a little, so that many tunnels share one wake-up.
func onGrid(at mono.Time) mono.Time {
	const grid = mono.Time(500 * time.Millisecond)
	return at - at%grid + grid
}

func (k *keeper) schedule(t *tunnel, now mono.Time) {
	t.pulse.check.Set(onGrid(now.Add(k.self.cfg.Timers.ConnectionAlive)))
}

// check is Nebula's periodic look at a tunnel. An idle one costs no sealed packet.
func (k *keeper) check(t *tunnel, now mono.Time) {
	if !k.trusted(t, now) {
		return
	}
	act := t.Activity()
	heard, spoke := act.Heard != t.pulse.seen.Heard, act.Spoke != t.pulse.seen.Spoke
	t.pulse.seen = act
	idle := now.Sub(max(act.Heard, act.Spoke, t.created))
	if k.self.cfg.Tunnels.DropInactive && !heard && !spoke && idle >= k.self.cfg.Tunnels.InactivityTimeout {
		k.roster.closePeer(t.peer, "inactive", now)
		return
	}
	k.schedule(t, now)
	switch {
	case spoke && !heard:
		k.doubt(t, unheard, now)
	case !spoke:
		k.punch(t, now)
	}
	// An idle peer needs our new certificate too, before the old one ends or its CA is removed.
	if heard || k.superseded(t) {
		k.renew(t, now)
	}
}

// superseded reports whether t was made with a certificate that this host no longer holds.
func (k *keeper) superseded(t *tunnel) bool {
	current := k.self.id.Credential(t.own.Cert.Version())
	return current == nil || current.Fingerprint != t.own.Fingerprint
}

// trusted closes a tunnel whose peer's certificate no longer passes.
func (k *keeper) trusted(t *tunnel, now mono.Time) bool {
	err := k.self.id.Recheck(t.cert, k.self.wall())
	if err == nil || t.stage != unconfirmed && !k.self.cfg.PKI.DisconnectInvalid && !errors.Is(err, pki.ErrBlocklisted) {
		return true
	}
	for _, other := range k.roster.table.tunnelsTo(t.peer.addr) {
		if other != t && other.cert.Fingerprint == t.cert.Fingerprint && !other.primary() {
			k.roster.close(other, err.Error(), now)
		}
	}
	k.roster.close(t, err.Error(), now)
	return false
}

// punch keeps a NAT's mapping alive.
func (k *keeper) punch(t *tunnel, now mono.Time) {
	discovery := k.dialer.discovery
	if !k.self.cfg.Punchy.Punch || discovery.IsLighthouse(t.peer.addr) {
		return
	}
	var paths []plane.Path
	if !t.relayed() {
		paths = append(paths, t.Path())
	}
	if k.self.cfg.Punchy.TargetAllRemotes {
		for _, remote := range discovery.Candidates(t.peer.addr) {
			if remote != t.Path().Addr || t.Path().Port != 0 {
				paths = append(paths, k.self.routes(remote, 1)...)
			}
		}
	}
	for _, to := range paths {
		k.out.count.Punches++
		k.plane.SendRaw(to, []byte{1}, now)
	}
}

// renew starts a handshake beside a tunnel whose keys or certificate are old.
func (k *keeper) renew(t *tunnel, now mono.Time) {
	version := t.own.Cert.Version()
	stale := k.superseded(t) || t.Worn()
	// A peer that fails to take the higher version is asked only once.
	higher := k.self.id.InitiatingVersion() == cert.Version2 || t.cert.Cert.Version() == cert.Version2
	if higher && version == cert.Version1 && k.self.id.Credential(cert.Version2) != nil && t.pulse.renewed == 0 {
		version, stale = cert.Version2, true
	}
	if stale && now.Sub(t.pulse.renewed) >= renewGap {
		if t.Activity().Heard < t.pulse.renewed {
			k.doubt(t, unheard, now) // ends the tunnel of a peer that has gone, and with it these attempts
		}
		t.pulse.renewed = now
		k.dialer.start(t.peer.addr, forRenewal, version, now)
	}
}

// hint takes a recv_error. Anyone can send one, and Nebula 1.9.6 and older do for
// every duplicate, so all it earns is a test.
func (k *keeper) hint(t *tunnel, from plane.Path, now mono.Time) {
	if !t.primary() || now.Sub(t.Activity().Heard) < quickGap {
		return
	}
	if !t.relayed() {
		k.dialer.kick(k.dialer.sending(t.peer.addr), plane.Path{Port: from.Port, Local: from.Local, Link: from.Link, Addr: t.Path().Addr}, now)
	}
	if now.Sub(t.pulse.hinted) < hintGap {
		return
	}
	t.pulse.hinted = now
	if (t.pulse.doubt == unreachable || t.pulse.doubt == hinted && t.pulse.tests > quickTests) && t.Activity().Heard == t.pulse.heard {
		k.dialer.start(t.peer.addr, forDoubt, t.own.Cert.Version(), now)
	}
	k.doubt(t, hinted, now)
}

// doubt starts testing a primary tunnel, unless that is under way for as good a cause.
func (k *keeper) doubt(t *tunnel, why cause, now mono.Time) {
	p := &t.pulse
	if !t.primary() || why <= p.doubt {
		return
	}
	heard := t.Activity().Heard
	if p.doubt == noDoubt || heard != p.heard {
		p.silent = 0
	}
	p.doubt, p.heard, p.tests, p.waited = why, heard, 0, 0
	k.probe(t, now)
}

// ask ends a doubt, one way or the other, or goes on with it.
func (k *keeper) ask(t *tunnel, now mono.Time) {
	p := &t.pulse
	if heard := t.Activity().Heard; heard != p.heard {
		if p.doubt != unreachable || p.waited >= k.self.cfg.Timers.PendingDeletion {
			k.answered(t, now)
			return
		}
		p.heard, p.silent = heard, 0
	}
	if p.silent >= k.self.cfg.Timers.PendingDeletion {
		k.roster.remove(t, "no answer", now)
		return
	}
	if p.doubt == unheard && t.Laneway() {
		k.roster.lanes.Check(t.Tunnel, now)
	}
	k.probe(t, now)
}

// probe sends a test, and once several have failed also begins a handshake.
func (k *keeper) probe(t *tunnel, now mono.Time) {
	p := &t.pulse
	gap, dial := slowGap, p.tests >= quickTests
	switch {
	case p.doubt == unheard:
		// A busy peer is slow to answer, and a second handshake would only add to its load.
		gap = min(slowGap, (quickGap*4+t.roundTrip())<<min(p.tests, quickTests))
	// A search has failed already, so there are no quick tests.
	case p.doubt == unreachable:
		dial = dial || p.tests > 0 && len(k.dialer.byAddr) < few
		if p.tests == 0 {
			gap = quickGap * quickTests
		}
	case !dial:
		gap = min(slowGap, quickGap+t.roundTrip()/2)
	}
	if dial && p.doubt != hinted && p.waited < path.MaxQueue {
		k.dialer.seek(t, now)
	} else if dial {
		k.dialer.start(t.peer.addr, forDoubt, t.own.Cert.Version(), now)
	}
	if t.Laneway() && p.doubt == unreachable && p.tests%2 == 0 {
		// Only a packet on the home pair tells the peer that our address has changed.
		k.out.testOn(t, t.Path(), now)
	} else {
		k.out.test(t, now)
	}
	p.tests++
	p.waited += gap
	p.silent += gap
	p.ask.Set(now.Add(gap))
}

// answered ends a doubt.
func (k *keeper) answered(t *tunnel, now mono.Time) {
	if t.pulse.doubt != noDoubt {
		t.pulse.doubt, t.pulse.sought = noDoubt, 0
		t.pulse.ask.Stop()
		k.dialer.reassure(t, now)
	}
}
