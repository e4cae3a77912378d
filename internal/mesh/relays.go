package mesh

import (
	"container/list"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

const (
	// The pause before a relay repeats a request of its own doubles from firstReplay to lastReplay.
	firstReplay = 250 * time.Millisecond
	lastReplay  = 16 * time.Second
)

// relays sets up relaying in all three roles: asking, being asked, and in between.
type relays struct {
	self      *self
	out       *messenger
	plane     *plane.Plane
	timers    *timer.Queue
	rand      *rand.Rand
	lifecycle *lifecycle
	// dial starts a handshake with a relay or a target that we have no tunnel to.
	dial func(netip.Addr, mono.Time)
	// ready is told each time a relay says that it leads to a host.
	ready func(netip.Addr, plane.Path, mono.Time)

	byIndex map[wire.Index]*relayEntry
	order   list.List // as in relayHop, but of all hops
	// lapsed lists the hops that have lost an entry at an end of a pair, which Nebula still has.
	lapsed []*tunnel
}

func (e *relayEntry) setRemote(index wire.Index) {
	e.remote = index
	e.relay.SetRemote(index)
}

// hopTo returns the direct tunnel to addr, and starts one if there is no tunnel at all.
func (r *relays) hopTo(addr netip.Addr, now mono.Time) *tunnel {
	hop := r.lifecycle.table.primaries[addr]
	if hop == nil {
		r.dial(addr, now)
	} else if hop.relayed() {
		return nil
	}
	return hop
}

// request asks relay for a way to far. It asks even when it has one, since the
// relay's other hop may be new.
func (r *relays) request(relay, far netip.Addr, now mono.Time) {
	if hop := r.hopTo(relay, now); hop != nil {
		r.requestOn(hop, far, now)
	}
}

func (r *relays) requestOn(hop *tunnel, far netip.Addr, now mono.Time) {
	msg := wire.RelayControl{Type: wire.RelayRequest, Form: wire.NewForm, From: r.self.id.Addrs()[0], To: far}
	if hop.cert.Cert.Version() == cert.Version1 {
		msg.Form = wire.OldForm
	}
	if e := r.entry(hop, far, false, now); e != nil {
		msg.InitiatorIndex = e.local
		r.send(hop, msg, now)
	}
}

func (r *relays) send(hop *tunnel, msg wire.RelayControl, now mono.Time) {
	if msg.Form == wire.NewForm || msg.From.Is4() && msg.To.Is4() {
		r.out.count.Tx.Relay++
		hop.Send(wire.TypeRelayControl, 0, msg.Append(nil), now)
	}
}

func (r *relays) handle(hop *tunnel, body []byte, now mono.Time) {
	msg, err := wire.ParseRelayControl(body)
	switch {
	case err != nil:
		r.out.log.Debug("Ignored a relay message", "peer", hop.cert.Name, "error", err)
	case hop.relayed() || msg.InitiatorIndex == 0:
	case msg.Type == wire.RelayResponse && msg.ResponderIndex != 0:
		r.granted(hop, msg, now)
	case msg.Type != wire.RelayRequest || r.self.id.IsOwn(msg.From):
	case r.self.id.IsOwn(msg.To):
		r.accept(hop, msg, now)
	case r.self.cfg.Relay.AmRelay:
		r.passOn(hop, msg, now)
	}
}

// accept is the target's part.
func (r *relays) accept(hop *tunnel, msg wire.RelayControl, now mono.Time) {
	if e := r.entry(hop, msg.From, false, now); e != nil {
		e.setRemote(msg.InitiatorIndex)
		msg.Type, msg.ResponderIndex = wire.RelayResponse, e.local
		r.send(hop, msg, now)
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
	in, out := r.entry(hop, msg.To, true, now), r.entry(target, msg.From, true, now)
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
	if !e.middle {
		r.moveTunnelsTo(e, now)
		r.ready(e.far, e.relay.Path(), now)
	} else if in := e.other; r.holds(in) && in.remote != 0 && r.self.cfg.Relay.AmRelay {
		in.relay.ForwardTo(e.relay)
		e.relay.ForwardTo(in.relay)
		r.send(in.hop, wire.RelayControl{
			Type: wire.RelayResponse, Form: in.form, From: e.far, To: in.far,
			InitiatorIndex: in.remote, ResponderIndex: in.local,
		}, now)
	}
}

// moveTunnelsTo moves the tunnels to e's far host off an older tunnel to the same relay.
func (r *relays) moveTunnelsTo(e *relayEntry, now mono.Time) {
	for _, t := range r.lifecycle.table.tunnelsTo(e.far) {
		if old := r.entryOf(t.Path()); old != nil && old != e && old.hop.peer == e.hop.peer && e.hop.primary() {
			r.lifecycle.drain(t, now)
			if t.move(e.relay.Path(), now); t.Laneway() {
				r.lifecycle.lanes.Wake(t.Tunnel, now)
			}
		}
	}
}

// migrate asks again, on a peer's new tunnel, for the ways on the old that we use. If our new certificate
// is the cause, it also moves those that we are the relay for, since Nebula moves only its busy ones.
func (r *relays) migrate(old *tunnel, now mono.Time) {
	hop := old.peer.primary
	renewed := hop.own.Fingerprint != old.own.Fingerprint
	for _, far := range sortedAddrs(old.relays.byFar) {
		switch e := old.relays.byFar[far]; {
		case e == nil: // evicted to make room for an earlier one
		case len(r.tunnelsVia(e)) > 0:
			r.request(old.peer.addr, far, now)
		case renewed && r.replay(e, now) && hop.relays.byFar[far] != nil:
			r.replayUntilGranted(hop.relays.byFar[far], now)
		}
	}
}

// replay passes on the request of e's opposite hop again, if it has one.
func (r *relays) replay(e *relayEntry, now mono.Time) bool {
	in := e.other
	if in == nil || in.other != e || !r.self.cfg.Relay.AmRelay {
		return false
	}
	r.passOn(in.hop, wire.RelayControl{Type: wire.RelayRequest, Form: in.form, From: e.far, To: in.far, InitiatorIndex: in.remote}, now)
	return true
}

// replayUntilGranted replays until e is granted. Nebula takes a way for made once it has answered, and never asks for it itself.
func (r *relays) replayUntilGranted(e *relayEntry, now mono.Time) {
	gap := firstReplay
	e.timer.Stop()
	e.timer = r.timers.New(func(now mono.Time) {
		if e.remote == 0 && r.replay(e, now) && gap < lastReplay {
			gap *= 2
			e.timer.Set(now.Add(gap))
		}
	})
	e.timer.Set(now.Add(gap))
}

func (r *relays) tunnelsVia(e *relayEntry) []*tunnel {
	return slices.DeleteFunc(r.lifecycle.table.tunnelsTo(e.far), func(t *tunnel) bool { return t.Path().Relay != e.relay.Path().Relay })
}

// stopForwarding takes effect when relay.am_relay is turned off.
func (r *relays) stopForwarding() {
	for _, e := range r.byIndex {
		if e.middle {
			e.relay.ForwardTo(nil)
		}
	}
}
