// Package relay sets up relayed paths, as either end of a pair or as the relay between them.
//
// A relay tunnel is a direct tunnel between an end and the relay. It has an Entry for each target, whose index its frames carry.
//
//	state.go             an Entry's roles and states, and every transition
//	manager.go           requests and responses, and where a forwarder's frames go
//	table.go             how entries are made, bounded and removed
//	choice.go            which of a peer's relays carries its data
//	spares.go            the move to another relay, when the one in use falls silent
//	migration.go         the move to a relay tunnel's replacement
//	silence.go           asking again for a target that has fallen silent
//	restart.go           finding out that the host at a replaced relay tunnel has restarted
//	recovery.go          entries and tunnels that only one host still has
//	stranded.go          ending a Nebula's tunnel with the entry that it took
//	crossed_calls.go     keeping two Nebulas' calls from crossing
//	crossed_requests.go  a pair's requests that cross at the oldest Nebula relay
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

// entryPatience is how long an entry through a Nebula relay is tried before it is asked for again, beside four of its relay tunnel's round trips.
const entryPatience = time.Second

// Manager owns the entries. It has three parts in a set-up: asking, being asked, and passing the request on as the relay.
type Manager struct {
	hostmap.Env
	mesh Mesh

	byIndex map[wire.Index]*Entry
	order   list.List // as in entrySet, but of all relay tunnels
	// lapsed lists the relay tunnels that have lost an entry at an end of a pair, which Nebula still has.
	lapsed  []*hostmap.Tunnel
	seekers seekers
}

// New returns one with no entries.
func New(env hostmap.Env, mesh Mesh) *Manager {
	return &Manager{Env: env, mesh: mesh, byIndex: map[wire.Index]*Entry{}}
}

func (e *Entry) setRemote(index wire.Index) {
	e.remote = index
	e.relay.SetRemote(index)
}

// directTunnel returns the direct tunnel to addr, and starts one if there is no tunnel at all.
func (r *Manager) directTunnel(addr netip.Addr, now mono.Time) *hostmap.Tunnel {
	relayTunnel := r.Table.Primary(addr)
	if relayTunnel == nil {
		r.mesh.Dial(addr, now)
	} else if relayTunnel.Relayed() {
		return nil
	}
	return relayTunnel
}

// Request has Mesh.Ready called with a path through a relay to a target. silent says that the target has only stopped answering.
// It asks even for an entry that it has, since the relay's tunnel to the target may be new. But a Nebula relay forwards nothing
// from a request until the target has answered. So an entry there is first given time: after its response, and for as long as
// a healthy tunnel is heard through it, or a silent one was until lately.
func (r *Manager) Request(relay, target netip.Addr, silent bool, now mono.Time) {
	relayTunnel := r.directTunnel(relay, now)
	if relayTunnel == nil || r.awaitsTargetsRequest(relayTunnel, target, now) || r.repairsCrossing(r.entryFor(relayTunnel, target), now) {
		return
	}
	if e := r.entryFor(relayTunnel, target); e != nil && e.role == Endpoint && relayTunnel.Quirks().RelayPausesOnRequest {
		if old := e.predecessor(); e.pausesRelay() && old != nil && old.responded > relayTunnel.Created { // the relay has gone back to the replaced tunnel
			r.mesh.Ready(target, old.tunnel, old.relay.Path(), now)
			return
		}
		if e.holding() || e.pausesRelay() && now.Sub(e.asked) < r.responseTime(e) { // another request could pause the relay under the frames that are held
			return
		}
		works := func(t *hostmap.Tunnel) bool {
			silence, health := now.Sub(t.Activity().Heard), r.mesh.Health(t)
			return silent && !e.unanswered() && max(silence, health.Waited) < pausePatience || health.Symptom == hostmap.Healthy && silence < entryPatience
		}
		via := r.tunnelsVia(e)
		r.repeatResponse(e, via, now)
		switch {
		case !e.usable():
		case silent && slices.ContainsFunc(via, func(t *hostmap.Tunnel) bool { return t.Quirks().DropsTunnelOnRehandshake && works(t) }):
			return // if it is only paused, it would end the tunnel as it read message 1, with our later data still in its socket
		case !e.unanswered() && now.Sub(e.responded) < entryPatience+4*relayTunnel.RoundTrip() || slices.ContainsFunc(via, works):
			r.mesh.Ready(target, e.tunnel, e.relay.Path(), now)
			return
		case e.target != target:
		default:
			r.holdUntilOpen(e, now)
			return
		}
	}
	r.requestOn(relayTunnel, target, now)
}

// entryFor returns a relay tunnel's entry for a target, or else the one that the target's tunnel takes, which is named after another of its addresses.
func (r *Manager) entryFor(relayTunnel *hostmap.Tunnel, target netip.Addr) *Entry {
	named := entriesOf(relayTunnel).byTarget[target]
	if t := r.Table.Primary(target); named == nil && t != nil {
		if e := r.EntryOf(t.Path()); e != nil && e.tunnel == relayTunnel {
			return e
		}
	}
	return named
}

func (r *Manager) requestOn(relayTunnel *hostmap.Tunnel, target netip.Addr, now mono.Time) {
	msg := wire.RelayControl{Type: wire.RelayRequest, Form: wire.NewForm, From: r.Self.Identity.Addrs()[0], To: target}
	if relayTunnel.Cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	if e := r.entry(relayTunnel, target, Endpoint, now); e != nil {
		// A Nebula relay asks only once for an entry that it moves. If the response is lost, it leaves our requests unanswered.
		if e.response != nil && !e.relay.Heard() {
			r.send(relayTunnel, *e.response, now)
		}
		msg.InitiatorIndex = e.local
		r.sendRequest(e, msg, now)
	}
}

func (r *Manager) send(relayTunnel *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	if msg.Form == wire.NewForm || msg.From.Is4() && msg.To.Is4() {
		r.Out.Count.Tx.Relay++
		relayTunnel.Send(wire.TypeRelayControl, 0, msg.Append(nil), now)
		r.mesh.Requested(relayTunnel, now)
		if msg.Type == wire.RelayRequest {
			r.mesh.AwaitAnswer(relayTunnel, r.Self.Identity.IsOwn(msg.From), now)
		}
	}
}

// Handle takes a relay control message.
func (r *Manager) Handle(relayTunnel *hostmap.Tunnel, body []byte, now mono.Time) {
	msg, err := wire.ParseRelayControl(body)
	switch {
	case err != nil:
		r.Out.Log.Debug("Ignored a relay message", "peer", relayTunnel.Cert.Name, "error", err)
	case relayTunnel.Relayed() || msg.InitiatorIndex == 0:
	case msg.Type == wire.RelayResponse && msg.ResponderIndex != 0:
		r.takeResponse(relayTunnel, msg, now)
	case msg.Type != wire.RelayRequest:
	case r.Self.Identity.IsOwn(msg.From):
		if r.Self.Identity.IsOwn(msg.To) {
			r.acceptRepair(relayTunnel, msg, now)
		}
	case r.Self.Identity.IsOwn(msg.To):
		r.accept(relayTunnel, msg, now)
	case r.Self.Config.Relay.AmRelay:
		r.passOn(relayTunnel, msg, now)
	}
}

// accept is the target's part.
func (r *Manager) accept(relayTunnel *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	noteCrossing(entriesOf(relayTunnel).byTarget[msg.From], now)
	if e := r.entry(relayTunnel, msg.From, Endpoint, now); e != nil {
		// Nebula passes on each of the target's repeats, though it may forward nothing of ours until we ask.
		repeated := e.usable() && e.remote == msg.InitiatorIndex && relayTunnel.Quirks().RelayPausesOnRequest
		e.setRemote(msg.InitiatorIndex)
		msg.Type, msg.ResponderIndex = wire.RelayResponse, e.local
		r.send(relayTunnel, msg, now)
		if relayTunnel.Quirks().RelayPausesOnRequest && now.Sub(relayTunnel.Created) < r.Patience(relayTunnel) { // so it may have an earlier tunnel
			e.response = &msg
		}
		if e.pausesRelay() {
			r.testEntry(e, now)
			return
		}
		if !repeated {
			e.establish(opened, now)
		}
		r.moveTunnelsTo(e, now)
	}
}

// passOn is the relay's part in a request.
func (r *Manager) passOn(relayTunnel *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	if !slices.Contains(relayTunnel.Cert.Addrs, msg.From) {
		msg.From = relayTunnel.Peer.Addr
	}
	onward := r.directTunnel(msg.To, now)
	if onward == nil || onward.Peer == relayTunnel.Peer {
		return
	}
	in, out := r.entry(relayTunnel, msg.To, Forwarder, now), r.entry(onward, msg.From, Forwarder, now)
	// Making room for the second can evict the first, along with its former other half.
	if !r.exists(in) || !r.exists(out) {
		for _, half := range []*Entry{in, out} {
			if r.exists(half) && half.other == nil {
				r.remove(half, now)
			}
		}
		return
	}
	in.setRemote(msg.InitiatorIndex)
	in.other, out.other, in.form = out, in, msg.Form
	r.forward(in, out)
	if onward.Cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	out.form = msg.Form
	msg.InitiatorIndex, msg.ResponderIndex = out.local, 0
	r.send(onward, msg, now)
}

// takeResponse takes a response, as the host that asked or as the relay.
func (r *Manager) takeResponse(relayTunnel *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	e := r.byIndex[msg.InitiatorIndex]
	if e == nil || e.tunnel != relayTunnel {
		return
	}
	e.setRemote(msg.ResponderIndex)
	e.establish(responseCame, now)
	e.response = nil
	if e.role == Endpoint && e.holding() {
		e.reopen.Set(now)
	} else if e.role == Endpoint {
		r.open(e, now)
	} else if in := e.other; r.exists(in) && in.remote != 0 && r.Self.Config.Relay.AmRelay {
		// Nebula asks only once for an entry that it moves, and does not say if our response is lost.
		if !in.usable() && in.tunnel.Quirks().RequestsEntryOnce && in.predecessor() != nil {
			in.on(ackDue)
			r.repeatUntilAnswered(in, now)
		}
		in.establish(opened, now)
		r.forward(in, e)
		r.send(in.tunnel, wire.RelayControl{
			Type: wire.RelayResponse, Form: in.form, From: e.target, To: in.target,
			InitiatorIndex: in.remote, ResponderIndex: in.local,
		}, now)
	} else {
		r.forward(e, in)
	}
}

// forward derives where a forwarder's frames go: those of some entries, of their twins on the same peer's other tunnels, and of the opposite direction.
func (r *Manager) forward(entries ...*Entry) {
	for _, e := range entries {
		if !r.exists(e) {
			continue
		}
		for _, t := range e.tunnel.Peer.Tunnels() {
			if twin := entriesOf(t).byTarget[e.target]; twin != nil && twin.role == Forwarder {
				r.forwardOne(twin)
			}
		}
		r.forwardFacing(e)
	}
}

// forwardFacing does so for the opposite direction of e. That has an entry for each of our peer's addresses that has been asked for, and e.other is only the last.
func (r *Manager) forwardFacing(e *Entry) {
	for _, t := range r.Table.TunnelsTo(e.target) {
		for _, addr := range e.tunnel.Cert.Addrs {
			if facing := entriesOf(t).byTarget[addr]; facing != nil && facing.role == Forwarder {
				r.forwardOne(facing)
			}
		}
	}
}

// forwardOne chooses the established entry on the target's primary, or else the other half once that is established. Until then frames go where they went.
func (r *Manager) forwardOne(e *Entry) {
	if r.exists(e.other) && e.other.usable() {
		e.onward = e.other
	}
	if e.onward != nil {
		if next := e.onward.successor(); next != nil && next.usable() {
			e.onward = next
		}
	}
	if e.other != nil && !r.exists(e.other) && r.exists(e.onward) { // an upgrade hands over only the other half
		e.other = e.onward
	}
	if r.exists(e.onward) && r.Self.Config.Relay.AmRelay {
		e.relay.ForwardTo(e.onward.relay)
		e.relay.YieldCalls(yieldTime(e.tunnel, e.onward.tunnel))
	} else {
		e.relay.ForwardTo(nil)
	}
}

// ForwardAll follows a change of relay.am_relay.
func (r *Manager) ForwardAll() {
	for _, e := range r.byIndex {
		r.forward(e)
	}
}

func (r *Manager) tunnelsVia(e *Entry) []*hostmap.Tunnel {
	return slices.DeleteFunc(r.Table.TunnelsTo(e.target), func(t *hostmap.Tunnel) bool { return t.Path().Relay != e.relay.Path().Relay })
}
