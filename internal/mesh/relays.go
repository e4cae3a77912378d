package mesh

import (
	"container/list"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// wayPatience is how long a way through a Nebula relay is tried before it is asked for again, beside four of its hop's round trips.
const wayPatience = time.Second

// relays sets up relaying in all three roles: asking, being asked, and in between.
type relays struct {
	Env
	mesh relayMesh

	byIndex map[wire.Index]*relayEntry
	order   list.List // as in relayHop, but of all hops
	// lapsed lists the hops that have lost an entry at an end of a pair, which Nebula still has.
	lapsed []*tunnel
}

// newRelays returns one with no entries.
func newRelays(env Env, mesh relayMesh) *relays {
	return &relays{Env: env, mesh: mesh, byIndex: map[wire.Index]*relayEntry{}}
}

func (e *relayEntry) setRemote(index wire.Index) {
	e.remote = index
	e.relay.SetRemote(index)
}

// hopTo returns the direct tunnel to addr, and starts one if there is no tunnel at all.
func (r *relays) hopTo(addr netip.Addr, now mono.Time) *tunnel {
	hop := r.Table.primaries[addr]
	if hop == nil {
		r.mesh.Dial(addr, now)
	} else if hop.relayed() {
		return nil
	}
	return hop
}

// request has ready called with a way through relay to far, for a dial. It asks even for one that it has, since the relay's
// other hop may be new. But a Nebula relay forwards nothing to far from a request until far has answered. So a way through
// one is first given time: after its grant, and for as long as a healthy tunnel is heard by it, or a silent one was until lately.
func (r *relays) request(relay, far netip.Addr, silent bool, now mono.Time) {
	hop := r.hopTo(relay, now)
	if hop == nil {
		return
	}
	if e := r.wayOn(hop, far); e != nil && e.role == Endpoint && hop.Quirks().RelayPausesOnRequest {
		if old := e.predecessor(); e.pausesRelay() && old != nil && old.granted > hop.created { // the relay has gone back to that hop
			r.mesh.Ready(far, old.hop, old.relay.Path(), now)
			return
		}
		if e.holding() || e.pausesRelay() && now.Sub(e.asked) < r.grantTime(e) { // another request could shut it on the frames that are held
			return
		}
		works := func(t *tunnel) bool {
			silence, health := now.Sub(t.Activity().Heard), r.mesh.Health(t)
			return silent && !e.unanswered() && max(silence, health.Waited) < pausePatience || health.Symptom == healthy && silence < wayPatience
		}
		via := r.tunnelsVia(e)
		r.repeatGrant(e, via, now)
		switch {
		case !e.usable():
		case silent && slices.ContainsFunc(via, func(t *tunnel) bool { return t.Quirks().DropsTunnelOnRehandshake && works(t) }):
			return // if it is only paused, it would end the tunnel as it read the call, with our later data still in its socket
		case !e.unanswered() && now.Sub(e.granted) < wayPatience+4*hop.roundTrip() || slices.ContainsFunc(via, works):
			r.mesh.Ready(far, e.hop, e.relay.Path(), now)
			return
		case e.far != far:
		default:
			r.holdUntilOpen(e, now)
			return
		}
	}
	r.requestOn(hop, far, now)
}

// wayOn returns hop's entry for far, or else the one that far's tunnel takes, which is named after another of its addresses.
func (r *relays) wayOn(hop *tunnel, far netip.Addr) *relayEntry {
	named := entriesOf(hop).byFar[far]
	if t := r.Table.primaries[far]; named == nil && t != nil {
		if e := r.entryOf(t.Path()); e != nil && e.hop == hop {
			return e
		}
	}
	return named
}

func (r *relays) requestOn(hop *tunnel, far netip.Addr, now mono.Time) {
	msg := wire.RelayControl{Type: wire.RelayRequest, Form: wire.NewForm, From: r.Self.id.Addrs()[0], To: far}
	if hop.cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	if e := r.entry(hop, far, Endpoint, now); e != nil {
		msg.InitiatorIndex = e.local
		r.sendRequest(e, msg, now)
	}
}

func (r *relays) send(hop *tunnel, msg wire.RelayControl, now mono.Time) {
	if msg.Form == wire.NewForm || msg.From.Is4() && msg.To.Is4() {
		r.Out.count.Tx.Relay++
		hop.Send(wire.TypeRelayControl, 0, msg.Append(nil), now)
		r.mesh.Requested(hop, now)
		// A Nebula relay is spared: if it is only paused, the searches of a dozen callers overflow its socket.
		if msg.Type == wire.RelayRequest && (!hop.Quirks().SinglePath || !r.Self.id.IsOwn(msg.From)) {
			r.mesh.AwaitAnswer(hop, now)
		}
	}
}

func (r *relays) handle(hop *tunnel, body []byte, now mono.Time) {
	msg, err := wire.ParseRelayControl(body)
	switch {
	case err != nil:
		r.Out.log.Debug("Ignored a relay message", "peer", hop.cert.Name, "error", err)
	case hop.relayed() || msg.InitiatorIndex == 0:
	case msg.Type == wire.RelayResponse && msg.ResponderIndex != 0:
		r.granted(hop, msg, now)
	case msg.Type != wire.RelayRequest || r.Self.id.IsOwn(msg.From):
	case r.Self.id.IsOwn(msg.To):
		r.accept(hop, msg, now)
	case r.Self.cfg.Relay.AmRelay:
		r.passOn(hop, msg, now)
	}
}

// accept is the target's part.
func (r *relays) accept(hop *tunnel, msg wire.RelayControl, now mono.Time) {
	if e := r.entry(hop, msg.From, Endpoint, now); e != nil {
		// Nebula passes on each of the far host's repeats, though the way from us may be shut until we ask.
		repeated := e.usable() && e.remote == msg.InitiatorIndex && hop.Quirks().RelayPausesOnRequest
		e.setRemote(msg.InitiatorIndex)
		msg.Type, msg.ResponderIndex = wire.RelayResponse, e.local
		r.send(hop, msg, now)
		if e.pausesRelay() {
			r.tryWay(e, now)
			return
		}
		if !repeated {
			e.establish(opened, now)
		}
		r.moveTunnelsTo(e, now)
	}
}

// passOn is the relay's part on the way out.
func (r *relays) passOn(hop *tunnel, msg wire.RelayControl, now mono.Time) {
	if !slices.Contains(hop.cert.Addrs, msg.From) {
		msg.From = hop.peer.addr
	}
	target := r.hopTo(msg.To, now)
	if target == nil || target.peer == hop.peer {
		return
	}
	in, out := r.entry(hop, msg.To, Forwarder, now), r.entry(target, msg.From, Forwarder, now)
	// Making room for the second can evict the first, along with its former other half.
	if !r.holds(in) || !r.holds(out) {
		for _, half := range []*relayEntry{in, out} {
			if r.holds(half) && half.other == nil {
				r.remove(half, now)
			}
		}
		return
	}
	in.setRemote(msg.InitiatorIndex)
	in.other, out.other, in.form = out, in, msg.Form
	r.forward(in, out)
	if target.cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	out.form = msg.Form
	msg.InitiatorIndex, msg.ResponderIndex = out.local, 0
	r.send(target, msg, now)
}

// granted takes a response, as the host that asked or as the relay.
func (r *relays) granted(hop *tunnel, msg wire.RelayControl, now mono.Time) {
	e := r.byIndex[msg.InitiatorIndex]
	if e == nil || e.hop != hop {
		return
	}
	e.setRemote(msg.ResponderIndex)
	e.establish(responseCame, now)
	if e.role == Endpoint && e.holding() {
		e.reopen.Set(now)
	} else if e.role == Endpoint {
		r.open(e, now)
	} else if in := e.other; r.holds(in) && in.remote != 0 && r.Self.cfg.Relay.AmRelay {
		// Nebula asks only once for a way that it moves, and does not say if our response is lost.
		if !in.usable() && in.hop.Quirks().RequestsEntryOnce && in.predecessor() != nil {
			in.on(ackDue)
			r.repeatUntilGranted(in, now)
		}
		in.establish(opened, now)
		r.forward(in, e)
		r.send(in.hop, wire.RelayControl{
			Type: wire.RelayResponse, Form: in.form, From: e.far, To: in.far,
			InitiatorIndex: in.remote, ResponderIndex: in.local,
		}, now)
	} else {
		r.forward(e, in)
	}
}

// forward derives where the frames of middle entries go, those of the entries for the same host on their peers' other tunnels, and those that come the other way.
func (r *relays) forward(entries ...*relayEntry) {
	for _, e := range entries {
		if !r.holds(e) {
			continue
		}
		for _, t := range e.hop.peer.tunnels {
			if twin := entriesOf(t).byFar[e.far]; twin != nil && twin.role == Forwarder {
				r.forwardOne(twin)
			}
		}
		r.forwardFacing(e)
	}
}

// forwardFacing is forward for the entries that lead to e's host from its far one. There is one for each address that has been called, and e.other is only the last.
func (r *relays) forwardFacing(e *relayEntry) {
	for _, t := range r.Table.tunnelsTo(e.far) {
		for _, addr := range e.hop.cert.Addrs {
			if facing := entriesOf(t).byFar[addr]; facing != nil && facing.role == Forwarder {
				r.forwardOne(facing)
			}
		}
	}
}

// forwardOne chooses the granted entry on the far host's primary, or else the other half once that is granted. Until then frames go where they went.
func (r *relays) forwardOne(e *relayEntry) {
	if r.holds(e.other) && e.other.usable() {
		e.onward = e.other
	}
	if e.onward != nil {
		if next := e.onward.successor(); next != nil && next.usable() {
			e.onward = next
		}
	}
	if e.other != nil && !r.holds(e.other) && r.holds(e.onward) { // an upgrade hands over only the other half
		e.other = e.onward
	}
	if r.holds(e.onward) && r.Self.cfg.Relay.AmRelay {
		e.relay.ForwardTo(e.onward.relay)
	} else {
		e.relay.ForwardTo(nil)
	}
}

// forwardAll follows a change of relay.am_relay.
func (r *relays) forwardAll() {
	for _, e := range r.byIndex {
		r.forward(e)
	}
}

func (r *relays) tunnelsVia(e *relayEntry) []*tunnel {
	return slices.DeleteFunc(r.Table.tunnelsTo(e.far), func(t *tunnel) bool { return t.Path().Relay != e.relay.Path().Relay })
}
