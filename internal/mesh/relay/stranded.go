package relay

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/hop"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
)

// A Nebula that loses its entry keeps the tunnel that went through it, and sends nothing that could be answered. So its relay
// ends that tunnel, by naming it in recv_errors. That is safe only for the end that called: it has no other relay for the
// tunnel, and it can call again. The end that answered may have every relay that the call came by, and be unable to call.

// oneWayAfter is how long data must have gone only to the caller, for that to count as a mere receiver. It would
// not call again, and the stream may go on by another relay. This is longer than the gap between two pings.
const oneWayAfter = 1200 * time.Millisecond

// stranded returns the entries whose hosts are to be told, if the pair of a forwarder's entry ends now.
func (r *Manager) stranded(e *Entry, now mono.Time) []*Entry {
	if e.other == nil || e.successor() != nil {
		return nil
	}
	caller, callee := e, e.other
	if !r.mayTell(caller) || !caller.relay.Inner().Called {
		caller, callee = callee, caller
	}
	if !r.mayTell(caller) || !caller.relay.Inner().Called {
		return nil
	}
	sent, received := caller.relay.Inner().Data, callee.relay.Inner().Data
	elsewhere := callee.relay.Inner().Index == 0 // it sends by another relay
	if elsewhere {
		received = now
	}
	quiet, byNebula := now.Sub(max(sent, received)), callee.tunnel.Quirks().KeepsTunnelWithNoRelay
	oneWay := byNebula && received.Sub(sent) > oneWayAfter && quiet < r.Patience(e.tunnel) // the stream may only have ceased to reach this relay
	switch {
	case oneWay && !elsewhere && callee.tunnel.Quirks().KeepsOneRelay && r.mayTell(callee): // so the stream ends here in any case
		return []*Entry{caller, callee}
	case oneWay:
		return nil
	case quiet >= idleTime && r.mayTell(callee):
		return []*Entry{caller, callee}
	case quiet >= idleTime || byNebula: // if both of a busy pair were to call, Nebula would send what it has queued behind later packets
		return []*Entry{caller}
	}
	return nil // a Laneway calls unasked
}

func (r *Manager) mayTell(e *Entry) bool {
	return e.tunnel.Quirks().KeepsTunnelWithNoRelay && !r.Self.AsNebula && r.Self.Config.Listen.SendRecvError.Allow(e.tunnel.Guide().Path().Addr.Addr())
}

// endInner precedes the end of an entry.
func (r *Manager) endInner(e *Entry, now mono.Time) {
	for _, half := range r.stranded(e, now) {
		for range 2 * compat.RecvErrors { // as nothing shows the loss of one
			r.Out.RecvError(half.tunnel.Guide().Path(), half.relay.Inner().Index, now)
		}
		half.relay.SetInner(hop.Inner{})
	}
}

// Closing follows our close of a replaced relay tunnel, which takes its entries from the peer at once.
func (r *Manager) Closing(relayTunnel *hostmap.Tunnel, now mono.Time) {
	for _, e := range unmoved(relayTunnel) {
		r.endInner(e, now)
	}
}
