// Package relay sets up relayed paths, as either end of a pair or as the relay between them.
//
// A relay tunnel is a direct tunnel between an end and the relay. It has an Entry for each target, whose index its frames carry.
//
//	state.go      an Entry's roles and states, and every transition
//	manager.go    requests and responses, and where a forwarder's frames go
//	table.go      how entries are made, bounded and removed
//	migration.go  the move to a relay tunnel's replacement
//	silence.go    asking again for a target that has fallen silent
//	restart.go    finding out that the host at a replaced relay tunnel has restarted
//	recovery.go   entries and tunnels that only one host still has
package relay

import (
	"container/list"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// wayPatience is how long a way through a Nebula relay is tried before it is asked for again, beside four of its hop's round trips.
const wayPatience = time.Second

// Manager sets up relaying in all three roles: asking, being asked, and in between.
type Manager struct {
	hostmap.Env
	mesh Mesh

	byIndex map[wire.Index]*Entry
	order   list.List // as in relayHop, but of all hops
	// lapsed lists the hops that have lost an entry at an end of a pair, which Nebula still has.
	lapsed []*hostmap.Tunnel
}

// New returns one with no entries.
func New(env hostmap.Env, mesh Mesh) *Manager {
	return &Manager{Env: env, mesh: mesh, byIndex: map[wire.Index]*Entry{}}
}

func (e *Entry) setRemote(index wire.Index) {
	e.remote = index
	e.relay.SetRemote(index)
}

// hopTo returns the direct tunnel to addr, and starts one if there is no tunnel at all.
func (r *Manager) hopTo(addr netip.Addr, now mono.Time) *hostmap.Tunnel {
	hop := r.Table.Primary(addr)
	if hop == nil {
		r.mesh.Dial(addr, now)
	} else if hop.Relayed() {
		return nil
	}
	return hop
}

// Request has ready called with a way through relay to far, for a dial. It asks even for one that it has, since the relay's
// other hop may be new. But a Nebula relay forwards nothing to far from a request until far has answered. So a way through
// one is first given time: after its grant, and for as long as a healthy tunnel is heard by it, or a silent one was until lately.
func (r *Manager) Request(relay, far netip.Addr, silent bool, now mono.Time) {
	hop := r.hopTo(relay, now)
	if hop == nil {
		return
	}
	if e := r.wayOn(hop, far); e != nil && e.role == Endpoint && hop.Quirks().RelayPausesOnRequest {
		if old := e.predecessor(); e.pausesRelay() && old != nil && old.granted > hop.Created { // the relay has gone back to that hop
			r.mesh.Ready(far, old.hop, old.relay.Path(), now)
			return
		}
		if e.holding() || e.pausesRelay() && now.Sub(e.asked) < r.grantTime(e) { // another request could shut it on the frames that are held
			return
		}
		works := func(t *hostmap.Tunnel) bool {
			silence, health := now.Sub(t.Activity().Heard), r.mesh.Health(t)
			return silent && !e.unanswered() && max(silence, health.Waited) < pausePatience || health.Symptom == hostmap.Healthy && silence < wayPatience
		}
		via := r.tunnelsVia(e)
		r.repeatGrant(e, via, now)
		switch {
		case !e.usable():
		case silent && slices.ContainsFunc(via, func(t *hostmap.Tunnel) bool { return t.Quirks().DropsTunnelOnRehandshake && works(t) }):
			return // if it is only paused, it would end the tunnel as it read the call, with our later data still in its socket
		case !e.unanswered() && now.Sub(e.granted) < wayPatience+4*hop.RoundTrip() || slices.ContainsFunc(via, works):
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
func (r *Manager) wayOn(hop *hostmap.Tunnel, far netip.Addr) *Entry {
	named := entriesOf(hop).byFar[far]
	if t := r.Table.Primary(far); named == nil && t != nil {
		if e := r.EntryOf(t.Path()); e != nil && e.hop == hop {
			return e
		}
	}
	return named
}

func (r *Manager) requestOn(hop *hostmap.Tunnel, far netip.Addr, now mono.Time) {
	msg := wire.RelayControl{Type: wire.RelayRequest, Form: wire.NewForm, From: r.Self.Identity.Addrs()[0], To: far}
	if hop.Cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	if e := r.entry(hop, far, Endpoint, now); e != nil {
		msg.InitiatorIndex = e.local
		r.sendRequest(e, msg, now)
	}
}

func (r *Manager) send(hop *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	if msg.Form == wire.NewForm || msg.From.Is4() && msg.To.Is4() {
		r.Out.Count.Tx.Relay++
		hop.Send(wire.TypeRelayControl, 0, msg.Append(nil), now)
		r.mesh.Requested(hop, now)
		// A Nebula relay is spared: if it is only paused, the searches of a dozen callers overflow its socket.
		if msg.Type == wire.RelayRequest && (!hop.Quirks().SinglePath || !r.Self.Identity.IsOwn(msg.From)) {
			r.mesh.AwaitAnswer(hop, now)
		}
	}
}

func (r *Manager) Handle(hop *hostmap.Tunnel, body []byte, now mono.Time) {
	msg, err := wire.ParseRelayControl(body)
	switch {
	case err != nil:
		r.Out.Log.Debug("Ignored a relay message", "peer", hop.Cert.Name, "error", err)
	case hop.Relayed() || msg.InitiatorIndex == 0:
	case msg.Type == wire.RelayResponse && msg.ResponderIndex != 0:
		r.granted(hop, msg, now)
	case msg.Type != wire.RelayRequest || r.Self.Identity.IsOwn(msg.From):
	case r.Self.Identity.IsOwn(msg.To):
		r.accept(hop, msg, now)
	case r.Self.Config.Relay.AmRelay:
		r.passOn(hop, msg, now)
	}
}

// accept is the target's part.
func (r *Manager) accept(hop *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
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
func (r *Manager) passOn(hop *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	if !slices.Contains(hop.Cert.Addrs, msg.From) {
		msg.From = hop.Peer.Addr
	}
	target := r.hopTo(msg.To, now)
	if target == nil || target.Peer == hop.Peer {
		return
	}
	in, out := r.entry(hop, msg.To, Forwarder, now), r.entry(target, msg.From, Forwarder, now)
	// Making room for the second can evict the first, along with its former other half.
	if !r.holds(in) || !r.holds(out) {
		for _, half := range []*Entry{in, out} {
			if r.holds(half) && half.other == nil {
				r.remove(half, now)
			}
		}
		return
	}
	in.setRemote(msg.InitiatorIndex)
	in.other, out.other, in.form = out, in, msg.Form
	r.forward(in, out)
	if target.Cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	out.form = msg.Form
	msg.InitiatorIndex, msg.ResponderIndex = out.local, 0
	r.send(target, msg, now)
}

// granted takes a response, as the host that asked or as the relay.
func (r *Manager) granted(hop *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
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
	} else if in := e.other; r.holds(in) && in.remote != 0 && r.Self.Config.Relay.AmRelay {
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
func (r *Manager) forward(entries ...*Entry) {
	for _, e := range entries {
		if !r.holds(e) {
			continue
		}
		for _, t := range e.hop.Peer.Tunnels() {
			if twin := entriesOf(t).byFar[e.far]; twin != nil && twin.role == Forwarder {
				r.forwardOne(twin)
			}
		}
		r.forwardFacing(e)
	}
}

// forwardFacing is forward for the entries that lead to e's host from its far one. There is one for each address that has been called, and e.other is only the last.
func (r *Manager) forwardFacing(e *Entry) {
	for _, t := range r.Table.TunnelsTo(e.far) {
		for _, addr := range e.hop.Cert.Addrs {
			if facing := entriesOf(t).byFar[addr]; facing != nil && facing.role == Forwarder {
				r.forwardOne(facing)
			}
		}
	}
}

// forwardOne chooses the granted entry on the far host's primary, or else the other half once that is granted. Until then frames go where they went.
func (r *Manager) forwardOne(e *Entry) {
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
	if r.holds(e.onward) && r.Self.Config.Relay.AmRelay {
		e.relay.ForwardTo(e.onward.relay)
	} else {
		e.relay.ForwardTo(nil)
	}
}

// ForwardAll follows a change of am_relay.
func (r *Manager) ForwardAll() {
	for _, e := range r.byIndex {
		r.forward(e)
	}
}

func (r *Manager) tunnelsVia(e *Entry) []*hostmap.Tunnel {
	return slices.DeleteFunc(r.Table.TunnelsTo(e.far), func(t *hostmap.Tunnel) bool { return t.Path().Relay != e.relay.Path().Relay })
}
