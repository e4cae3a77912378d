package mesh

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/timer"
)

const (
	pingTimeout = time.Second
	// A handshake that timed out stays listed for failureTime, among the last maxFailures.
	failureTime = time.Minute
	maxFailures = 64
)

// Peers describes every peer that has a confirmed tunnel, in the order of their addresses.
func (m *Mesh) Peers(now mono.Time) []PeerStatus {
	var peers []PeerStatus
	for _, t := range m.table.all() {
		if t.primary() {
			peers = append(peers, m.status(t, now))
		}
	}
	return peers
}

// Peer describes the peer that has an overlay address.
func (m *Mesh) Peer(addr netip.Addr, now mono.Time) (PeerStatus, bool) {
	if t := m.table.primaries[addr]; t != nil {
		return m.status(t, now), true
	}
	return PeerStatus{}, false
}

func (m *Mesh) status(t *tunnel, now mono.Time) PeerStatus {
	path := t.Path()
	s := PeerStatus{
		Peer: t.cert, Laneway: t.Laneway(), Lighthouse: m.discovery.IsLighthouse(t.peer.addr),
		Initiator: t.Initiator(), Confirmed: t.Confirmed(), Since: t.created, Tunnels: len(t.peer.tunnels),
		LocalIndex: t.LocalIndex(), RemoteIndex: t.RemoteIndex(),
		Local: path.Local, LocalPort: m.self.ports[path.Port], Remote: path.Addr, RTT: t.roundTrip(), Forbidden: m.self.whyNot(t),
		Suspect: t.liveness.symptom != healthy && t.liveness.tests > quickTests || t.absent(), Duplicate: t.peer.holders.duplicate(now),
		Activity: t.Activity(), Moves: slices.Clone(t.roaming.moves), FullCap: t.FullCap(now),
	}
	if why, dropping := t.Dropping(now); dropping {
		s.Dropping = why.String()
	}
	if !t.Laneway() {
		_, lost := t.Gaps()
		s.Lost = uint64(lost)
	}
	if monitor := t.nebula.monitor; monitor != nil {
		s.Loss = monitor.Loss(now)
	}
	if e := m.relays.entryOf(path); e != nil {
		s.Relay = e.hop.peer.addr
	}
	if status, ok := m.lanes.Status(t.Tunnel, now); ok {
		s.Lanes = &status
	}
	return s
}

// Pending lists the handshakes under way, then those that timed out in the last minute.
func (m *Mesh) Pending() []PendingStatus {
	var pending []PendingStatus
	failed := m.dialer.failures.list
	for _, addr := range sortedAddrs(m.dialer.byAddr) {
		if dl := m.dialer.byAddr[addr]; dl.wanted() {
			status := m.dialer.status(dl)
			// A fresh attempt must not hide why the last one failed.
			if i := slices.IndexFunc(failed, func(f failure) bool { return f.Addr == addr }); i >= 0 {
				status.Failed, status.LastError = true, cmp.Or(status.LastError, failed[i].LastError)
			}
			pending = append(pending, status)
		}
	}
	for _, f := range failed {
		if dl := m.dialer.byAddr[f.Addr]; dl == nil || !dl.wanted() {
			pending = append(pending, f.PendingStatus)
		}
	}
	return pending
}

func (d *dialer) status(dl *dial) PendingStatus {
	s := PendingStatus{
		Addr: dl.addr, Since: dl.began, Attempts: dl.attempts,
		Remotes: slices.Clone(dl.tried), Relays: d.relaysTo(dl.addr),
	}
	if len(s.Relays) == 0 || !d.self.cfg.Relay.UseRelays {
		s.Forbidden = d.self.whyNone(s.Remotes)
		if refused := d.discovery.Refused(dl.addr); len(s.Remotes) == 0 && len(refused) > 0 {
			s.Remotes, s.Forbidden = refused, whyBarred
		}
	}
	if dl.lastErr != nil {
		s.LastError = dl.lastErr.Error()
	}
	return s
}

// failures remembers the latest handshakes that timed out, oldest first.
type failures struct {
	list   []failure
	expiry *timer.Timer
}

type failure struct {
	PendingStatus
	until mono.Time
}

func (f *failures) add(s PendingStatus, now mono.Time) {
	f.forget(s.Addr)
	s.Failed = true
	f.list = append(f.list[max(0, len(f.list)-maxFailures+1):], failure{s, now.Add(failureTime)})
	f.expire(now)
}

func (f *failures) has(addr netip.Addr) bool {
	return slices.ContainsFunc(f.list, func(old failure) bool { return old.Addr == addr })
}

func (f *failures) triedRelays(addr netip.Addr) bool {
	return slices.ContainsFunc(f.list, func(old failure) bool { return old.Addr == addr && len(old.Relays) > 0 })
}

func (f *failures) forget(addr netip.Addr) {
	f.list = slices.DeleteFunc(f.list, func(old failure) bool { return old.Addr == addr })
}

func (f *failures) expire(now mono.Time) {
	if f.list = slices.DeleteFunc(f.list, func(old failure) bool { return old.until <= now }); len(f.list) > 0 {
		f.expiry.Set(f.list[0].until)
	}
}

// Connect starts a handshake with addr, unless there is a tunnel already.
func (m *Mesh) Connect(addr netip.Addr, now mono.Time) error {
	if m.self.id.IsOwn(addr) {
		return ErrOwnAddress
	}
	if m.table.primaries[addr] == nil && m.dialer.start(addr, forData, 0, now) == nil {
		return fmt.Errorf("%d handshakes are already under way", maxDials)
	}
	return nil
}

// ClosePeer closes every tunnel to the peer that has an overlay address.
func (m *Mesh) ClosePeer(addr netip.Addr, now mono.Time) error {
	t := m.table.primaries[addr]
	if t == nil {
		return ErrNoTunnel
	}
	m.lifecycle.closePeer(t.peer, "closed by the operator", now)
	return nil
}

// ping is an operator's test request to a Nebula peer.
type ping struct {
	sent    mono.Time
	timeout *timer.Timer
	done    func([]lanes.PingResult, error)
}

// Ping measures the round trip on each lane to addr, or on a Nebula peer's one
// tunnel, after a handshake if need be. It calls done exactly once.
func (m *Mesh) Ping(addr netip.Addr, now mono.Time, done func([]lanes.PingResult, error)) {
	if m.self.id.IsOwn(addr) {
		done(nil, ErrOwnAddress)
		return
	}
	m.dialer.reach(addr, forData, func(t *tunnel, now mono.Time) {
		switch {
		case t == nil:
			done(nil, fmt.Errorf("%w: the handshake was not answered", ErrNoTunnel))
		case t.Laneway():
			m.lanes.Ping(t.Tunnel, now, func(results []lanes.PingResult) { done(results, nil) })
		default:
			p := &ping{sent: now, done: done, timeout: m.timers.New(func(mono.Time) { t.endPings(0) })}
			p.timeout.Set(now.Add(pingTimeout))
			t.pings = append(t.pings, p)
			m.out.test(t, now)
		}
	}, now)
}

// endPings reports the time of a test reply, or 0 for none, to whoever waits for one.
func (t *tunnel) endPings(answered mono.Time) {
	pings := t.pings
	t.pings = nil
	for _, p := range pings {
		p.timeout.Stop()
		p.done([]lanes.PingResult{{RTT: max(0, answered.Sub(p.sent)), Lost: answered == 0}}, nil)
	}
}

// Stats returns the tables' sizes and the counters.
func (m *Mesh) Stats() Stats {
	found := m.discovery.Stats()
	s := Stats{Counters: m.out.count, Lanes: m.lanes.Stats(), Tables: Tables{
		Peers: len(m.table.peers), Tunnels: len(m.table.byLocal), Unconfirmed: m.responder.waiting.Len(),
		Pending: len(m.dialer.byAddr), Relays: len(m.relays.byIndex), Queued: m.gate.Len(), Timers: m.timers.Len(),
		Lookups: len(m.table.primaries) + len(m.table.byRemote) + len(m.dialer.byIndex) + len(m.responder.answers) +
			len(m.table.byUnderlay) + len(m.nebulaPaths.byPrefix) + len(m.relays.byIndex) + found.Tunnels,
		Hints: found.Hints,
	}}
	s.Tables.LanewayPeers = m.table.laneway
	s.Counters.LighthouseRx, s.Counters.LighthouseTx = found.Received, found.Sent
	// Lighthouse messages are counted where they are made, since a QueryHandler's never pass through here.
	s.Counters.Rx.Lighthouse += found.HandlerQueries
	for _, sent := range found.Sent {
		s.Counters.Tx.Lighthouse += sent
	}
	return s
}
