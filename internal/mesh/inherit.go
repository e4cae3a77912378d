package mesh

import (
	"errors"
	"fmt"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/firewall"
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
)

// Certs lists the certificates that Save would hand over now.
func (m *Mesh) Certs() []handover.Cert {
	var certs []handover.Cert
	for _, t := range m.table.all() {
		certs = append(certs, saveCert(t.cert.Cert))
	}
	return certs
}

func saveCert(c cert.Certificate) handover.Cert {
	raw, _ := c.MarshalForHandshakes() // it was read from that form
	return handover.Cert{Version: uint8(c.Version()), Raw: string(raw), PublicKey: string(c.PublicKey())}
}

// Save is in place of Close, and tells no peer. Neither the Mesh nor its Plane may be used again.
func (m *Mesh) Save(now mono.Time) *handover.State {
	peers := m.table.Peers()
	for _, p := range peers {
		m.nebulaPaths.abortDrain(p, now)
	}
	saver := m.plane.Save(now)
	state := &handover.State{Epoch: saver.Epoch, Waiting: saver.Waiting(), Fragmented: saver.Fragmented, Resolved: m.discovery.SaveNames()}
	m.nebulaPaths.Save(state, now)
	state.FirstCalls = m.dialer.saveFirstCalls(now)
	var relayed []handover.Peer
	for _, p := range peers {
		saved := handover.Peer{Order: saver.Order(p.tunnels[0].Tunnel)}
		m.dialer.savePeer(p, &saved, now)
		if t := p.primary; t != nil {
			saved.Tunnels = append(saved.Tunnels, m.saveTunnel(t, saver, now))
			m.discovery.Save(t.cert, &saved)
		}
		for _, t := range p.tunnels {
			if !t.primary() {
				saved.Tunnels = append(saved.Tunnels, m.saveTunnel(t, saver, now))
			}
		}
		if slices.ContainsFunc(p.tunnels, (*tunnel).relayed) {
			relayed = append(relayed, saved)
		} else {
			state.Peers = append(state.Peers, saved)
		}
	}
	state.Peers = append(state.Peers, relayed...)
	return state
}

func (m *Mesh) saveTunnel(t *tunnel, saver *plane.Saver, now mono.Time) handover.Tunnel {
	saved := handover.Tunnel{
		Cert: saveCert(t.cert.Cert), OwnVersion: uint8(t.own.Cert.Version()), OwnFingerprint: t.own.Fingerprint,
		Unconfirmed: t.stage == unconfirmed, Closing: t.stage == closing, Age: now.Sub(t.created), RTT: t.roundTrip(),
		Session: saver.Session(t.Tunnel),
	}
	saved.ConfirmedAfter = max(0, t.confirmed.Sub(t.created))
	m.nebulaPaths.SaveTunnel(t, &saved, now)
	m.lanes.Save(t.Tunnel, &saved.Session, now)
	// The event that confirms a tunnel may still have been waiting its turn.
	saved.Session.Confirmed = saved.Session.Confirmed && !saved.Unconfirmed
	m.relays.Save(t, &saved, now)
	return saved
}

// Successor puts another process's tunnels into a new Mesh, in three steps. Only the last sends anything.
type Successor struct {
	*Mesh
	verified map[handover.Cert]*pki.Peer // nil for one that cannot be read
	tunnels  []inherited
}

type inherited struct {
	*tunnel
	saved *handover.Tunnel
	of    *handover.Peer
}

// Expect checks the signatures of certificates that Inherit is likely to meet.
func (m *Mesh) Expect(certs []handover.Cert) *Successor {
	h := &Successor{Mesh: m, verified: map[handover.Cert]*pki.Peer{}}
	for _, c := range certs {
		h.verify(c)
	}
	return h
}

// verify leaves trust and expiry to the liveness check, which knows whether they end a tunnel, and tells the peer.
func (h *Successor) verify(saved handover.Cert) *pki.Peer {
	peer, known := h.verified[saved]
	if !known {
		if c, err := h.self.id.Claimed(cert.Version(saved.Version), []byte(saved.Raw), []byte(saved.PublicKey)); err == nil {
			peer, _ = h.self.id.Readmit(c)
		}
		h.verified[saved] = peer
	}
	return peer
}

// Inherit installs the tunnels. It leaves out those whose port or relay is gone.
func (h *Successor) Inherit(state *handover.State, now mono.Time) error {
	h.plane.Inherit(state)
	h.discovery.InheritNames(state.Resolved)
	h.nebulaPaths.Inherit(state, now)
	for i := range state.Peers {
		p, before := &state.Peers[i], len(h.tunnels)
		for j := range p.Tunnels {
			if err := h.install(&p.Tunnels[j], p, now); err != nil {
				return fmt.Errorf("inherit the tunnel with index %d: %w", p.Tunnels[j].Session.LocalIndex, err)
			}
		}
		if len(h.tunnels) > before {
			h.tunnels[before].InheritOrder(&p.Order, now)
			h.dialer.Inherit(p.Call, h.tunnels[before].peer.addr, !p.Called, now)
		}
	}
	for _, t := range h.tunnels {
		h.relays.InheritPairs(t.saved.Relays)
	}
	h.relays.forwardAll()
	for _, first := range state.FirstCalls {
		h.dialer.Inherit(&first.Call, first.Addr, first.Lingering, now)
	}
	h.plane.InheritWaiting(state.Waiting, now)
	return nil
}

// HoldsUntrusted reports whether some certificate no longer passes. Resume must then come before any data moves.
func (h *Successor) HoldsUntrusted() bool {
	wall := h.self.wall()
	return slices.ContainsFunc(h.tunnels, func(t inherited) bool { return h.self.id.Recheck(t.cert, wall) != nil })
}

func (h *Successor) install(saved *handover.Tunnel, of *handover.Peer, now mono.Time) error {
	peer, l := h.verify(saved.Cert), h.self
	if peer == nil {
		return nil
	}
	pt, err := h.plane.InheritTunnel(&saved.Session, peer.Addrs, firewall.PeerOf(peer), len(l.ports), now)
	if errors.Is(err, plane.ErrNoWay) {
		return nil
	} else if err != nil {
		return err
	}
	// The liveness check replaces the tunnel if the certificate that it was made with is not the present one.
	own := *l.id.Initiating()
	if held := l.id.Credential(cert.Version(saved.OwnVersion)); held != nil {
		own = *held
	}
	own.Fingerprint = saved.OwnFingerprint
	t := &tunnel{Tunnel: pt, cert: peer, own: &own, created: now.Add(-saved.Age), rtt: saved.RTT}
	h.table.insert(t)
	h.tunnels = append(h.tunnels, inherited{tunnel: t, saved: saved, of: of})
	if err := h.relays.Inherit(t, saved, now); err != nil {
		return err
	}
	if saved.Unconfirmed {
		h.responder.awaitConfirmation(t, &answer{asked: t.created, offered: t.Offer() != nil}, now)
		return nil
	}
	t.Accept(h.lifecycle.controllerFor(t))
	if saved == &of.Tunnels[0] && !saved.Closing {
		h.plane.SetPrimary(pt, now)
	}
	if t.Laneway() {
		return h.lanes.Inherit(pt, &saved.Session, peer.Name, now)
	}
	return nil
}

// Resume puts the tunnels under control. Their data need not wait for it, unless HoldsUntrusted.
func (h *Successor) Resume(now mono.Time) {
	for _, t := range h.tunnels {
		if t.stage != live {
			continue
		}
		t.confirmed = now // which spares it the test that a new tunnel gets
		switch {
		case t.peer.primary != nil:
			if h.lifecycle.retire(t.tunnel, now); t.saved.Closing {
				t.markClosed(now)
			}
		case t.saved.Closing:
			h.lifecycle.remove(t.tunnel, "replaced", now)
		default:
			h.nebulaPaths.InheritTunnel(t.tunnel, t.saved, now)
			h.lifecycle.promote(t.tunnel, now)
			h.discovery.Inherit(t.cert, t.of, now)
			h.relays.resume(t.tunnel, now)
		}
		if t.confirmed = 0; t.Confirmed() {
			t.confirmed = t.created.Add(t.saved.ConfirmedAfter)
		}
	}
	for _, t := range h.tunnels {
		if t.stage != gone && h.liveness.trusted(t.tunnel, now) {
			h.relays.finishMove(t.tunnel, now)
		}
	}
	var watched []*tunnel
	for _, t := range h.tunnels {
		if t.saved.Watched {
			watched = append(watched, t.tunnel)
		}
	}
	h.nebulaPaths.ResumeTests(watched, now)
	h.dialer.Resume(now)
	// Nebula may have answered a renewal that cannot go on, as our certificate has changed again. It then sends on a tunnel whose keys we lack.
	for _, t := range h.tunnels {
		if t.primary() && t.Quirks().SendsBeforeConfirm && !h.dialer.has(t.peer.addr) && h.liveness.superseded(t.tunnel) {
			h.liveness.renew(t.tunnel, now)
		}
	}
}
