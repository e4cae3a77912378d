package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/compat"
	"laneway/internal/firewall"
	"laneway/internal/handover"
	"laneway/internal/handshake"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/wire"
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
	addrs := sortedAddrs(m.table.peers)
	for _, addr := range addrs {
		if p := m.table.peers[addr]; p.drain.tunnel != nil { // the successor will not wait for it
			m.nebulaPaths.undrained(p, now)
		}
	}
	saver := m.plane.Save(now)
	state := &handover.State{Epoch: saver.Epoch, Waiting: saver.Waiting(), Fragmented: saver.Fragmented, Resolved: m.discovery.SaveNames()}
	if failed := m.nebulaPaths.failed; failed != 0 {
		state.PathFailed = max(1, now.Sub(failed))
	}
	state.FirstCalls = m.dialer.saveFirstCalls(now)
	var relayed []handover.Peer
	for _, addr := range addrs {
		p := m.table.peers[addr]
		saved := handover.Peer{Order: saver.Order(p.tunnels[0].Tunnel)}
		if dl := m.dialer.byAddr[addr]; dl != nil && dl.prepared() {
			if saved.Called = dl.wanted(); p.primary != nil && p.primary.Quirks().SendsBeforeConfirm {
				saved.Call = m.dialer.save(dl, now)
			}
		}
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

func (d *dialer) save(dl *dial, now mono.Time) *handover.Call {
	return &handover.Call{
		Attempt: dl.attempt.Save(), Version: uint8(dl.version), Early: d.plane.Early(dl.attempt.Index, now),
		Silence: dl.purpose == forSilence, LostTunnel: dl.purpose == forLostTunnel,
		CallBack: dl.purpose == forCallBack, Control: dl.purpose == forControl, Data: dl.purpose == forData,
	}
}

func purposeOf(saved *handover.Call) purpose {
	switch {
	case saved.Silence:
		return forSilence
	case saved.LostTunnel:
		return forLostTunnel
	case saved.CallBack:
		return forCallBack
	case saved.Control:
		return forControl
	case saved.Data:
		return forData
	}
	return forRenewal
}

// maxFirstCalls bounds those that are handed over, as each adds a public-key operation to the pause.
const maxFirstCalls = 128

// saveFirstCalls takes the newest, since the others are more often to hosts that are away.
func (d *dialer) saveFirstCalls(now mono.Time) (saved []handover.FirstCall) {
	addrs := slices.DeleteFunc(sortedAddrs(d.byAddr), func(addr netip.Addr) bool {
		return !d.byAddr[addr].prepared() || d.lifecycle.table.primaries[addr] != nil
	})
	slices.SortStableFunc(addrs, func(a, b netip.Addr) int { return cmp.Compare(d.byAddr[b].began, d.byAddr[a].began) })
	for _, addr := range addrs[:min(len(addrs), maxFirstCalls)] {
		dl := d.byAddr[addr]
		saved = append(saved, handover.FirstCall{Addr: addr, Call: *d.save(dl, now), Lingering: !dl.wanted()})
	}
	return saved
}

func (m *Mesh) saveTunnel(t *tunnel, saver *plane.Saver, now mono.Time) handover.Tunnel {
	saved := handover.Tunnel{
		Cert: saveCert(t.cert.Cert), OwnVersion: uint8(t.own.Cert.Version()), OwnFingerprint: t.own.Fingerprint,
		Unconfirmed: t.stage == unconfirmed, Closing: t.stage == closing, Age: now.Sub(t.created), RTT: t.roundTrip(),
		Session: saver.Session(t.Tunnel), RelaySalt: t.relays.salt, RelayLapsed: slices.Contains(m.relays.lapsed, t),
	}
	saved.ConfirmedAfter = max(0, t.confirmed.Sub(t.created))
	if monitor := t.nebula.monitor; monitor != nil {
		monitor.Save(&saved, now)
		saved.Watched = t.flowing(2*time.Second, now) || monitor.Unproven() || monitor.Silent()
	}
	m.lanes.Save(t.Tunnel, &saved.Session, now)
	// The event that confirms a tunnel may still have been waiting its turn.
	saved.Session.Confirmed = saved.Session.Confirmed && !saved.Unconfirmed
	for _, far := range sortedAddrs(t.relays.byFar) {
		e := t.relays.byFar[far]
		relay := handover.Relay{
			Far: far, LocalIndex: uint32(e.local), RemoteIndex: uint32(e.remote),
			Middle: e.role == Forwarder, NewForm: e.form == wire.NewForm, Newest: e.relay.Newest(),
			Awaited: e.role == Endpoint && e.pausesRelay(),
		}
		relay.Held, relay.Holding = e.relay.Held(now)
		if e.other != nil {
			relay.Other = uint32(e.other.local)
		}
		saved.Relays = append(saved.Relays, relay)
	}
	return saved
}

// Successor puts another process's tunnels into a new Mesh, in three steps. Only the last sends anything.
type Successor struct {
	*Mesh
	verified map[handover.Cert]*pki.Peer // nil for one that cannot be read
	tunnels  []inherited
	calls    []inheritedCall
}

// inheritedCall is a handshake that was out.
type inheritedCall struct {
	addr      netip.Addr
	attempt   *handshake.Attempt
	saved     *handover.Call
	lingering bool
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
	if state.PathFailed > 0 {
		h.nebulaPaths.failed = max(1, now.Add(-state.PathFailed))
	}
	for i := range state.Peers {
		p, before := &state.Peers[i], len(h.tunnels)
		for j := range p.Tunnels {
			if err := h.install(&p.Tunnels[j], p, now); err != nil {
				return fmt.Errorf("inherit the tunnel with index %d: %w", p.Tunnels[j].Session.LocalIndex, err)
			}
		}
		if len(h.tunnels) > before {
			h.tunnels[before].InheritOrder(&p.Order, now)
			h.expectReply(p.Call, h.tunnels[before].peer.addr, !p.Called, now)
		}
	}
	for _, t := range h.tunnels {
		for _, saved := range t.saved.Relays {
			e, other := h.relays.byIndex[wire.Index(saved.LocalIndex)], h.relays.byIndex[wire.Index(saved.Other)]
			if e.other = other; other != nil && !other.usable() {
				e.onward = other.predecessor()
			}
		}
	}
	h.relays.forwardAll()
	for _, first := range state.FirstCalls {
		h.expectReply(&first.Call, first.Addr, first.Lingering, now)
	}
	h.plane.InheritWaiting(state.Waiting, now)
	return nil
}

// expectReply has the plane keep the data of a handshake that was out, if one was, as that may be read before Resume.
func (h *Successor) expectReply(saved *handover.Call, addr netip.Addr, lingering bool, now mono.Time) {
	if saved == nil {
		return
	}
	if attempt, err := h.self.host.Inherit(saved.Attempt); err == nil {
		h.plane.InheritEarly(attempt.Index, addr, saved.Early, len(h.self.ports), now)
		h.calls = append(h.calls, inheritedCall{addr, attempt, saved, lingering})
	}
}

// inherit goes on with another process's dial. That may have read the reply, so message 1 is repeated if it is still wanted.
func (d *dialer) inherit(call inheritedCall, now mono.Time) {
	why, t := purposeOf(call.saved), d.lifecycle.table.primaries[call.addr]
	if d.byAddr[call.addr] != nil {
		d.plane.Unexpect(call.attempt.Index)
		return
	}
	dl := d.add(call.addr, why, cert.Version(call.saved.Version), now)
	dl.sent = now
	if d.expect(dl, call.attempt, d.self.host); call.lingering {
		d.linger(dl, Lingering, now)
		return
	}
	if t != nil && why < forRenewal { // so that an answer on the old tunnel calls it off
		d.lifecycle.verify(t, unheard, now)
	}
	d.try(dl, now)
	if t == nil {
		d.ask(dl, now)
	}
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
	if t.relays.salt = saved.RelaySalt; saved.RelayLapsed {
		h.relays.lapsed = append(h.relays.lapsed, t)
	}
	h.table.insert(t)
	h.tunnels = append(h.tunnels, inherited{tunnel: t, saved: saved, of: of})
	for _, r := range saved.Relays {
		role := Endpoint
		if r.Middle {
			role = Forwarder
		}
		e := h.relays.add(t, r.Far, role, wire.Index(r.LocalIndex), now)
		if e == nil {
			return fmt.Errorf("relay index %d is in use", r.LocalIndex)
		}
		if e.relay.Inherit(r.Newest); r.RemoteIndex != 0 && !r.Awaited {
			e.establish(opened, t.created)
		}
		if r.Holding || len(r.Held) > 0 {
			e.relay.InheritHold(r.Held, now)
		}
		if e.setRemote(wire.Index(r.RemoteIndex)); r.NewForm {
			e.form = wire.NewForm
		} else {
			e.form = wire.OldForm
		}
	}
	if saved.Unconfirmed {
		t.answer = &answer{asked: t.created, tunnel: t, offered: t.Offer() != nil}
		h.responder.awaitConfirmation(t, now)
		return nil
	}
	t.stage, t.controller = live, h.lifecycle.controllerFor(t)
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
			compat.Inherit(&t.peer.paths, t.saved, h.self.cheaper(t.Path()), now)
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
	h.resumeTests(now)
	for _, call := range h.calls {
		h.dialer.inherit(call, now)
	}
	// Nebula may have answered a renewal that cannot go on, as our certificate has changed again. It then sends on a tunnel whose keys we lack.
	for _, t := range h.tunnels {
		if t.primary() && t.Quirks().SendsBeforeConfirm && h.dialer.byAddr[t.peer.addr] == nil && h.liveness.superseded(t.tunnel) {
			h.liveness.renew(t.tunnel, now)
		}
	}
}

// resumeTests tests the paths to Nebula peers that were being watched. If one has died, no more data may come to wake its monitor.
func (h *Successor) resumeTests(now mono.Time) {
	at, paths := now.Add(compat.Interval), &h.nebulaPaths
	for _, each := range h.tunnels {
		if t := each.tunnel; each.saved.Watched {
			// A timer of its own, or the monitor would do nothing until its turn.
			h.timers.New(func(now mono.Time) { paths.Check(t, now) }).Set(at)
			at = at.Add(revalidationGap)
		}
	}
}
