package mesh

import (
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// NATStatus is what this host is behind, as the Laneways in its static_host_map see it.
type NATStatus struct {
	// Seen is empty if none of them is connected. Kind is the hardest that any sees.
	Seen []netip.AddrPort
	Kind wire.NAT
	// Sessions counts those that lanes.nat.sessions bounds.
	Sessions int
}

// NAT describes the host's NAT.
func (m *Mesh) NAT(now mono.Time) NATStatus {
	s := NATStatus{Sessions: m.lanes.NATSessions().Len(now)}
	for _, host := range m.self.Config.StaticHosts {
		t := m.table.Primary(host.Addr)
		if t == nil {
			continue
		}
		c := m.lanes.Candidates(t.Tunnel)
		if c == nil || !c.Peer.Seen.IsValid() || c.OwnNAT < s.Kind {
			continue
		}
		if c.OwnNAT > s.Kind {
			s.Kind, s.Seen = c.OwnNAT, nil
		}
		if !slices.Contains(s.Seen, c.Peer.Seen) {
			s.Seen = append(s.Seen, c.Peer.Seen)
		}
	}
	return s
}
