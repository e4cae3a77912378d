package mesh

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/firewall"
	"laneway/internal/handover"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/underlay"
)

// Preview adds to setup what a successor can work out in advance, for the tunnels that Save would hand over now.
func (m *Mesh) Preview(setup *handover.Setup) {
	for _, t := range m.table.All() {
		setup.Certs, setup.Paths = append(setup.Certs, saveCert(t)), append(setup.Paths, t.Path().Save())
	}
}

// saveCert keeps its result, so that Preview spares Save the work.
func saveCert(t *hostmap.Tunnel) handover.Cert {
	saved := hostmap.StateOf[handover.Cert](t)
	if c := t.Cert.Cert; saved.Raw == "" {
		raw, _ := c.MarshalForHandshakes() // it was read from that form
		*saved = handover.Cert{Version: uint8(c.Version()), Raw: string(raw), PublicKey: string(c.PublicKey())}
	}
	return *saved
}

// Save is in place of Close, and tells no peer. Neither the Mesh nor its Plane may be used again.
// The State's Peers are saved only as they are asked for, so that a successor can install the first meanwhile.
func (m *Mesh) Save(now mono.Time) *handover.Saving {
	var direct, relayed []*hostmap.Peer
	for _, p := range m.table.Peers() {
		m.nebulaPaths.AbortDrain(p, now)
		if slices.ContainsFunc(p.Tunnels(), (*hostmap.Tunnel).Relayed) {
			relayed = append(relayed, p)
		} else {
			direct = append(direct, p)
		}
	}
	peers := slices.Concat(direct, relayed)
	saver := m.plane.Save(now)
	state := &handover.State{Epoch: saver.Epoch, Waiting: saver.Waiting(), Fragmented: saver.Fragmented, Resolved: m.discovery.SaveNames()}
	m.nebulaPaths.Save(state, now)
	state.NATSessions, state.Stranded = m.lanes.NATSessions().Save(now), m.plane.SaveStranded(now)
	state.FirstCalls, state.LastWays = m.dialer.SaveFirstDials(now), m.dialer.SaveLastWays()
	return handover.NewSaving(state, len(peers), func(i int) handover.Peer { return m.savePeer(peers[i], saver, now) })
}

func (m *Mesh) savePeer(p *hostmap.Peer, saver *plane.Saver, now mono.Time) handover.Peer {
	saved := handover.Peer{Order: saver.Order(p.Tunnels()[0].Tunnel)}
	m.dialer.SavePeer(p, &saved, now)
	if t := p.Primary(); t != nil {
		saved.Tunnels = append(saved.Tunnels, m.saveTunnel(t, saver, now))
		m.discovery.Save(t.Cert, &saved)
	}
	for _, t := range p.Tunnels() {
		if !t.Primary() {
			saved.Tunnels = append(saved.Tunnels, m.saveTunnel(t, saver, now))
		}
	}
	return saved
}

func (m *Mesh) saveTunnel(t *hostmap.Tunnel, saver *plane.Saver, now mono.Time) handover.Tunnel {
	saved := handover.Tunnel{
		Cert: saveCert(t), OwnVersion: uint8(t.Own.Cert.Version()), OwnFingerprint: t.Own.Fingerprint,
		Unconfirmed: t.Stage() == hostmap.Unconfirmed, Closing: t.Stage() == hostmap.Closing, Age: now.Sub(t.Created), RTT: t.RoundTrip(),
		Session: saver.Session(t.Tunnel), Suspect: t.Suspect(), Silent: suspect(t), NamedVersion: t.NamedVersion,
	}
	saved.ConfirmedAfter = max(0, t.ConfirmedAt.Sub(t.Created))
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
	verified map[handover.Cert]verifiedCert
	tunnels  []inherited
}

// verifiedCert is zero for one that cannot be read.
type verifiedCert struct {
	peer   *pki.Peer
	filter *firewall.Peer
}

type inherited struct {
	*hostmap.Tunnel
	saved *handover.Tunnel
	of    *handover.Peer
}

// Expect checks the signatures of the certificates that Inherit is likely to meet, and looks up the routes of the paths.
func (m *Mesh) Expect(certs []handover.Cert, paths ...handover.Path) *Successor {
	for _, saved := range paths {
		if path, ok := underlay.InheritDirect(saved, len(m.self.Ports)); ok {
			m.self.Links.Permits(path)
		}
	}
	h := &Successor{Mesh: m, verified: map[handover.Cert]verifiedCert{}, tunnels: make([]inherited, 0, len(certs))}
	for _, c := range certs {
		h.verify(c)
	}
	return h
}

// verify leaves trust and expiry to the liveness check, which knows whether they end a tunnel, and tells the peer.
func (h *Successor) verify(saved handover.Cert) (*pki.Peer, *firewall.Peer) {
	v, known := h.verified[saved]
	if !known {
		if c, err := h.self.Identity.Claimed(cert.Version(saved.Version), []byte(saved.Raw), []byte(saved.PublicKey)); err == nil {
			if v.peer, _ = h.self.Identity.Readmit(c); v.peer != nil {
				v.filter = firewall.PeerOf(v.peer)
			}
		}
		h.verified[saved] = v
	}
	return v.peer, v.filter
}

// Inherit installs the tunnels of peers, which may come later than the rest of the state. It leaves out those whose port or relay is gone.
func (h *Successor) Inherit(state *handover.State, peers iter.Seq[*handover.Peer], now mono.Time) error {
	h.plane.Inherit(state)
	h.plane.InheritStranded(state.Stranded, now)
	h.discovery.InheritNames(state.Resolved)
	h.nebulaPaths.Inherit(state, now)
	h.lanes.NATSessions().Inherit(state.NATSessions, now)
	h.dialer.InheritLastWays(state.LastWays)
	for p := range peers {
		before := len(h.tunnels)
		for j := range p.Tunnels {
			if err := h.install(&p.Tunnels[j], p, now); err != nil {
				return fmt.Errorf("inherit the tunnel with index %d: %w", p.Tunnels[j].Session.LocalIndex, err)
			}
		}
		if len(h.tunnels) > before {
			h.tunnels[before].InheritOrder(&p.Order, now)
			h.dialer.Inherit(p.Call, h.tunnels[before].Peer.Addr, !p.Called, now)
		}
	}
	for _, t := range h.tunnels {
		h.relays.InheritPairs(t.saved.Relays)
	}
	h.relays.ForwardAll()
	for _, first := range state.FirstCalls {
		h.dialer.Inherit(&first.Call, first.Addr, first.Lingering, now)
	}
	h.plane.InheritWaiting(state.Waiting, now)
	return nil
}

// HoldsUntrusted reports whether some certificate no longer passes. Resume must then come before any data moves.
func (h *Successor) HoldsUntrusted() bool {
	wall := h.self.Wall()
	return slices.ContainsFunc(h.tunnels, func(t inherited) bool { return h.self.Identity.Recheck(t.Cert, wall) != nil })
}

func (h *Successor) install(saved *handover.Tunnel, of *handover.Peer, now mono.Time) error {
	l := h.self
	peer, filter := h.verify(saved.Cert)
	if peer == nil {
		return nil
	}
	pt, err := h.plane.InheritTunnel(&saved.Session, peer.Addrs, filter, len(l.Ports), now)
	if errors.Is(err, plane.ErrNoWay) {
		return nil
	} else if err != nil {
		return err
	}
	// The liveness check replaces the tunnel if the certificate that it was made with is not the present one.
	own := *l.Identity.Initiating()
	if held := l.Identity.Credential(cert.Version(saved.OwnVersion)); held != nil {
		own = *held
	}
	own.Fingerprint = saved.OwnFingerprint
	t := &hostmap.Tunnel{Tunnel: pt, Cert: peer, Own: &own, Created: now.Add(-saved.Age), RTT: saved.RTT, NamedVersion: saved.NamedVersion}
	h.table.Insert(t)
	h.tunnels = append(h.tunnels, inherited{Tunnel: t, saved: saved, of: of})
	if err := h.relays.Inherit(t, saved, now); err != nil {
		return err
	}
	if saved.Unconfirmed {
		h.responder.awaitConfirmation(t, &answer{asked: t.Created, offered: t.Offer() != nil}, now)
		return nil
	}
	t.Accept(h.lifecycle.controllerFor(t))
	if saved == &of.Tunnels[0] && !saved.Closing {
		h.plane.SetPrimary(pt, now)
		pt.SetSuspect(saved.Suspect)
		if saved.Silent {
			markAbsent(t)
		}
	}
	if t.Laneway() {
		return h.lanes.Inherit(pt, &saved.Session, lanePeer(t), now)
	}
	return nil
}

// Resume puts the tunnels under control. Their data need not wait for it, unless HoldsUntrusted.
func (h *Successor) Resume(now mono.Time) {
	for _, t := range h.tunnels {
		if t.Stage() != hostmap.Live {
			continue
		}
		t.ConfirmedAt = now // which spares it the test that a new tunnel gets
		switch {
		case t.Peer.Primary() != nil:
			if h.lifecycle.retire(t.Tunnel, now); t.saved.Closing {
				t.MarkClosed(now)
			}
		case t.saved.Closing:
			h.lifecycle.remove(t.Tunnel, "replaced", now)
		default:
			h.nebulaPaths.InheritTunnel(t.Tunnel, t.saved, now)
			h.lifecycle.promote(t.Tunnel, now)
			h.discovery.Inherit(t.Cert, t.of, now)
			h.relays.Resume(t.Tunnel, now)
			if t.saved.Suspect {
				h.liveness.verify(t.Tunnel, hostmap.Unheard, now)
			}
		}
		if t.ConfirmedAt = 0; t.Confirmed() {
			t.ConfirmedAt = t.Created.Add(t.saved.ConfirmedAfter)
		}
	}
	for _, t := range h.tunnels {
		if t.Stage() != hostmap.Gone && h.liveness.trusted(t.Tunnel, now) {
			h.relays.FinishMove(t.Tunnel, now)
		}
	}
	var watched []*hostmap.Tunnel
	for _, t := range h.tunnels {
		if t.saved.Watched {
			watched = append(watched, t.Tunnel)
		}
	}
	h.nebulaPaths.ResumeTests(watched, now)
	h.dialer.Resume(now)
	// The checks begin afresh, so a run of upgrades would put a renewal off for good.
	// And Nebula may have answered a renewal that cannot go on, as our certificate has changed again. It then sends on a tunnel whose keys we lack.
	for _, t := range h.tunnels {
		if t.Primary() && !h.dialer.Has(t.Peer.Addr) && h.liveness.superseded(t.Tunnel) {
			h.liveness.renew(t.Tunnel, now)
		}
	}
}
