package mesh

import (
	"errors"
	"net/netip"
	"slices"

	"laneway/internal/lighthouse"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/relay"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

// This file has the calls that only the commands of Nebula's control socket need.

var errUnusableRemote = errors.New("that address has no route, is inside the overlay, or is barred by lighthouse.remote_allow_list")

// TunnelStatus describes one of a peer's tunnels.
type TunnelStatus struct {
	PeerStatus
	Primary    bool
	Candidates []netip.AddrPort
	Entries    []relay.Status
}

// Tunnels describes the confirmed tunnels of the peer that has an overlay address.
func (m *Mesh) Tunnels(addr netip.Addr, now mono.Time) (all []TunnelStatus) {
	for _, t := range m.table.TunnelsTo(addr) {
		if t.Stage() == hostmap.Live {
			all = append(all, TunnelStatus{m.status(t, now), t.Primary(), m.discovery.Candidates(addr), relay.StatusOf(t)})
		}
	}
	return all
}

// Senders is hostmap.Table.Senders.
func (m *Mesh) Senders(addr netip.Addr) []*pki.Peer { return m.table.Senders(addr) }

// Handshakes is Pending without those that have ended.
func (m *Mesh) Handshakes() []PendingStatus {
	return slices.DeleteFunc(m.Pending(), func(p PendingStatus) bool { return !m.dialer.Sending(p.Addr) })
}

// KnownHosts is lighthouse.Discovery.Hosts.
func (m *Mesh) KnownHosts() []netip.Addr { return m.discovery.Hosts() }

// Sources is lighthouse.Discovery.Sources.
func (m *Mesh) Sources(addr netip.Addr) map[netip.Addr]lighthouse.Addresses {
	return m.discovery.Sources(addr)
}

// QueryLighthouses asks where a host is.
func (m *Mesh) QueryLighthouses(addr netip.Addr, now mono.Time) { m.discoverer.query(addr, now) }

// CreateTunnel is Connect for a host with neither a tunnel nor a handshake. It also tries remote, if that is valid.
func (m *Mesh) CreateTunnel(addr netip.Addr, remote netip.AddrPort, now mono.Time) error {
	switch {
	case m.table.Primary(addr) != nil:
		return errors.New("there is a tunnel to that address already")
	case m.dialer.Sending(addr):
		return errors.New("a handshake with that address is under way already")
	case remote.IsValid() && !m.discovery.Suggest(now, addr, remote):
		return errUnusableRemote
	}
	return m.Connect(addr, now)
}

// ChangeRemote moves a peer's base tunnel to an underlay address.
func (m *Mesh) ChangeRemote(addr netip.Addr, remote netip.AddrPort, now mono.Time) error {
	t, routes := m.table.Primary(addr), m.self.Routes(remote, 1)
	if t == nil {
		return ErrNoTunnel
	}
	if len(routes) == 0 || !m.roaming.allows(t, routes[0]) || !m.discovery.Suggest(now, addr, remote) {
		return errUnusableRemote
	}
	m.roaming.migrate(t, routes[0], hostmap.AfterDrain, "the operator chose that address", now)
	return nil
}

// ForgetPeer is ClosePeer without telling the peer.
func (m *Mesh) ForgetPeer(addr netip.Addr, now mono.Time) error {
	const why = "dropped by the operator"
	primary := m.table.Primary(addr)
	if primary == nil {
		return ErrNoTunnel
	}
	for _, t := range m.table.TunnelsTo(addr) {
		if t != primary { // which goes last, so that no spare takes its place
			m.lifecycle.remove(t, why, now)
		}
	}
	m.lifecycle.remove(primary, why, now)
	return nil
}
