package mesh

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// For missedNotices after its path has been repaired, a lighthouse's notice most likely repeats one that was lost.
const missedNotices = time.Second

// discoverer carries out what lighthouse.Discovery asks for.
type discoverer struct {
	hostmap.Env
	discovery   *lighthouse.Discovery
	dialer      *dial.Dialer
	relays      *relay.Manager
	lanes       *lanes.Manager
	responder   *responder
	nebulaPaths *nebula.Paths
	liveness    *liveness
	ownNAT      func(mono.Time) NATStatus
	resolve     func(name string)
	// nextOpening is when askToOpen may begin another.
	nextOpening mono.Time
	lastSent    lastSent
}

// lastSent is the messages that have left at one instant, for a lighthouse that kept this host waiting.
// The host repeats its queries meanwhile. All would leave with the tunnel, and each draw a reply, a notice and its punches.
type lastSent struct {
	on       wire.Index
	at       mono.Time
	payloads map[string]bool
}

// add reports whether a message is new among them.
func (s *lastSent) add(t *hostmap.Tunnel, payload []byte, now mono.Time) bool {
	if s.on != t.LocalIndex() || s.at != now {
		*s = lastSent{t.LocalIndex(), now, map[string]bool{}}
	}
	repeat := s.payloads[string(payload)]
	s.payloads[string(payload)] = true
	return !repeat
}

func (d *discoverer) query(host netip.Addr, now mono.Time) { d.apply(d.discovery.Query(host), now) }

func (d *discoverer) handle(t *hostmap.Tunnel, body []byte, now mono.Time) {
	out, err := d.discovery.Handle(now, t.Cert, body)
	if err != nil && hostmap.Allow(d.Out.LogLimit, now) {
		d.Out.Log.Info("Ignored a lighthouse message", "peer", t.Cert.Name, "error", err)
	}
	d.apply(out, now)
	if now.Sub(d.nebulaPaths.Rescued(t)) < missedNotices {
		for _, host := range out.Seekers {
			d.punchEarly(now, d.discovery.Candidates(host)...)
		}
	}
}

func (d *discoverer) apply(out lighthouse.Output, now mono.Time) {
	for _, send := range out.Sends {
		d.send(send, now)
	}
	if d.resolve != nil {
		for _, name := range out.Resolve {
			d.resolve(name)
		}
	}
	for _, host := range out.Learned {
		d.dialer.Learned(host, out.Callers, now)
		d.nebulaPaths.Sought(d.Table.Primary(host), out.Callers, now)
	}
	for _, host := range out.Seekers {
		d.sought(host, now)
	}
	for _, remote := range out.Punches {
		d.punch(remote, now)
	}
	for _, host := range out.Reach {
		d.reverseHandshake(host, d.Self.Config.Punchy.RespondDelay, now)
	}
	// A seeker that has not come may be waiting at a relay which our NAT does not let in.
	// One that can get in is not dialled, as Nebula would finish its own handshake too, and a second relay tunnel loses data.
	ago := d.discovery.Patience() + queryWait
	missing := func(host netip.Addr) bool {
		t := d.Table.Primary(host)
		return t == nil || now.Sub(t.Activity().Heard) >= ago
	}
	if slices.ContainsFunc(out.Expected, missing) {
		for _, relay := range d.Self.Config.Relay.Relays {
			onItsWay := d.discovery.Expects(relay) && !slices.Contains(out.Expected, relay)
			answered := slices.ContainsFunc(d.Table.TunnelsTo(relay), func(t *hostmap.Tunnel) bool { return t.Stage() == hostmap.Unconfirmed })
			if !onItsWay && !answered {
				d.reverseHandshake(relay, ago, now)
			}
		}
	}
}

// called takes a host's own word that it cannot reach this one.
func (d *discoverer) called(host netip.Addr, from netip.AddrPort, now mono.Time) {
	d.sought(host, now)
	d.punchEarly(now, from)
}

// punchEarly is for a host whose packets have left already, so that the punch need not wait for them.
// A punchy.delay above the default is taken to be for a NAT that needs the wait.
func (d *discoverer) punchEarly(now mono.Time, remotes ...netip.AddrPort) {
	if d.Self.Config.Punchy.Delay <= time.Second {
		for _, remote := range remotes {
			d.punch(remote, now)
		}
	}
}

func (d *discoverer) sought(host netip.Addr, now mono.Time) {
	d.relays.Sought(host, now)
	switch t := d.carrier(host); {
	case t == nil:
		// Our NAT will not let it in, so the two handshakes cannot cross.
		if slices.Contains(d.Self.Config.Relay.Relays, host) && d.ownNAT(now).Kind == wire.ChangesPorts {
			d.reverseHandshake(host, 0, now)
		}
	case t.Quirks().SendsNoReports && d.relays.HasEntries(t) && !d.Self.Config.Relay.AmRelay:
		d.liveness.awaitAnswer(t, true, now)
	default:
		d.lanes.Sought(t.Tunnel, now)
	}
}

func (d *discoverer) punch(remote netip.AddrPort, now mono.Time) {
	if d.hasCome(remote, d.Table.PrimariesAt(remote), d.Self.Config.Punchy.Delay, now) {
		return
	}
	d.Out.Count.HolePunches++
	for _, route := range d.Self.Links.Routes(remote) { // the initiator may know any of our addresses
		for _, route.Port = range append(d.dialer.SeenPorts(), 0) {
			d.Plane.SendRaw(route, []byte{0}, now)
		}
	}
}

// send delivers a message to a lighthouse, after a handshake if need be.
func (d *discoverer) send(m lighthouse.Send, now mono.Time) {
	d.dialer.ReachOrRetry(m.To, dial.ForControl, func(t *hostmap.Tunnel, now mono.Time) {
		if t != nil && (t.Retried == 0 || d.lastSent.add(t, m.Payload, now)) {
			t.Send(wire.TypeLighthouse, 0, m.Payload, now)
			d.lanes.Requested(t.Tunnel, now)
		}
	}, now)
}

// reverseHandshake tests the tunnel to a host that has been wanted for some time, and makes one if need be.
func (d *discoverer) reverseHandshake(host netip.Addr, ago time.Duration, now mono.Time) {
	// Only the host's own tunnels count, as another peer may have the same private address.
	come := func(remote netip.AddrPort) bool { return d.hasCome(remote, d.Table.TunnelsTo(host), ago, now) }
	if slices.ContainsFunc(d.discovery.Candidates(host), come) {
		return
	}
	d.dialer.Reach(host, dial.ForReverse, func(t *hostmap.Tunnel, now mono.Time) {
		if t != nil {
			d.Out.Test(t, now)
			d.lanes.Requested(t.Tunnel, now)
		}
	}, now)
}

// carrier returns the tunnel on whose paths a host's datagrams arrive: its own, or its relay's. It is nil if there is none.
func (d *discoverer) carrier(host netip.Addr) *hostmap.Tunnel {
	t := d.Table.Primary(host)
	if t != nil {
		if e := d.relays.EntryOf(t.Path()); e != nil {
			return e.Tunnel()
		}
	}
	return t
}

// hasCome reports whether an initiator that a lighthouse announced some time ago has since got through from an address,
// to the queue or on one of some tunnels, and so needs no help. A slow host would otherwise dial all those that wait in its queue.
func (d *discoverer) hasCome(from netip.AddrPort, tunnels []*hostmap.Tunnel, ago time.Duration, now mono.Time) bool {
	return d.responder.queued[from] != nil ||
		slices.ContainsFunc(tunnels, func(t *hostmap.Tunnel) bool {
			return t.Primary() && t.Path().Addr == from && now.Sub(t.Activity().Heard) < ago
		})
}
