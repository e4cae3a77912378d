package mesh

import (
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Handle takes one event from the plane.
func (m *Mesh) Handle(e plane.Event, now mono.Time) {
	if e.Tunnel == nil && m.self.Links.Barred(e.From.Local) || m.lanes.Post(e, now) {
		return
	}
	if e.Kind != plane.EventLaneControl { // which comes from any of the peer's ports, so package lanes finds the way back
		e.From = m.self.Links.Answer(e.From)
	}
	switch e.Kind {
	case plane.EventHandshake:
		m.out.Count.Rx.Handshake++
		if e.Header.Counter == 1 {
			m.responder.handle(e.From, e.Body, now)
		} else {
			m.dialer.HandleReply(e, now)
		}
	case plane.EventRecvError:
		if e.Body == nil {
			m.recvErrors.handle(e.Header, e.From, now)
		} else {
			m.answerDirections(e, now)
		}
	case plane.EventUnknownIndex:
		m.handleUnknownIndex(e, now)
	case plane.EventWanted:
		if m.table.Primary(e.Addr) == nil && !m.dialer.Start(e.Addr, dial.ForData, 0, now) {
			m.plane.Abandon(e.Addr, now, now)
		}
	case plane.EventConfirmed, plane.EventMessage, plane.EventLaneControl, plane.EventRoamed, plane.EventActive, plane.EventOvertaken, plane.EventUnvalidated, plane.EventReturned, plane.EventUnheard:
		if t := m.table.Find(e.Tunnel); t != nil {
			m.handleSealed(t, e, now)
		}
	}
}

func (m *Mesh) answerDirections(e plane.Event, now mono.Time) {
	if m.directions == nil {
		return
	}
	if own := m.directions(e.Body); own != nil {
		m.plane.SendRaw(e.From, wire.DirectionsAnswer(own), now)
	}
}

func (m *Mesh) handleUnknownIndex(e plane.Event, now mono.Time) {
	switch {
	case e.Body != nil:
		m.relays.Revive(e.Header.Index, e.From, e.Body, now)
	case e.Framed == 0:
	case m.relays.EndedHere(e.Header.Index):
		// Nebula ignores a recv_error for an entry, but takes one for a relayed tunnel from anywhere.
		e.Header.Index = e.Framed
	case m.relays.Has(e.Header.Index):
		return
	}
	m.recvErrors.unknown(e.Header, e.From, now)
}

func (m *Mesh) handleSealed(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	switch {
	case e.Kind == plane.EventConfirmed:
		if t.ConfirmedAt = now; t.Stage() == hostmap.Unconfirmed {
			m.responder.confirm(t, e, now)
		}
	case t.Stage() == hostmap.Unconfirmed:
	case e.Kind == plane.EventMessage:
		m.handleMessage(t, e, now)
	case e.Kind == plane.EventRoamed:
		m.roaming.roam(t, e.From, now)
	case e.Kind == plane.EventOvertaken:
		m.replaceOvertaken(t, now)
	case e.Kind == plane.EventUnvalidated:
		m.validator.begin(t, now)
	case e.Kind == plane.EventUnheard:
		m.liveness.verify(t, hostmap.Unheard, now)
	default:
		t.Controller().Handle(t, e, now)
	}
}

// replaceOvertaken ends a tunnel that answers every test and yet cannot deliver. The next one made outranks all others.
// A spare with a rank stays, for the stragglers of the peer's last run.
func (m *Mesh) replaceOvertaken(t *hostmap.Tunnel, now mono.Time) {
	if !t.Primary() && t.Ranked() {
		return
	}
	m.lifecycle.close(t, "it was ranked behind another run of the peer", now)
	if t.Peer.Primary() == nil {
		m.dialer.Start(t.Peer.Addr, dial.ForData, t.Own.Cert.Version(), now)
	}
}

func (m *Mesh) handleMessage(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	count := &m.out.Count
	switch h := e.Header; {
	case h.Type == wire.TypeLighthouse:
		count.Rx.Lighthouse++
		m.discoverer.handle(t, e.Body, now)
	case h.Type == wire.TypeRelayControl:
		count.Rx.Relay++
		m.relays.Handle(t, e.Body, now)
	case h.Type == wire.TypeClose:
		count.Rx.Close++
		m.lifecycle.remove(t, "closed by the peer", now)
	case h.Type == wire.TypeTest && h.Subtype == wire.SubtypeTestRequest:
		count.Rx.TestRequest++
		count.Tx.TestResponse++
		m.liveness.tested(t)
		m.relays.Tested(t, wire.LabelOf(e.Body), m.relays.EntryOf(e.From), now)
		m.roaming.answerTest(t, e, now)
	case h.Type == wire.TypeTest:
		count.Rx.TestResponse++
		pingReplied(t, wire.LabelOf(e.Body), now)
		m.liveness.answered(t, now)
		m.validator.replied(t, e, now)
		m.dialer.Replied(t, now)
		m.nebulaPaths.Replied(t, e, now)
		m.roaming.replied(t, wire.LabelOf(e.Body), now)
		m.closer.Replied(t, now)
		m.relays.Replied(t, wire.LabelOf(e.Body), m.relays.EntryOf(e.From), now)
	}
}
