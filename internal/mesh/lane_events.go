package mesh

import (
	"laneway/internal/lanes"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
)

// laneSettings returns a snapshot, which a reload replaces.
func (m *Mesh) laneSettings() lanes.Settings {
	frozen := hostmap.Self{Config: m.self.Config, Identity: m.self.Identity}
	return lanes.SettingsOf(frozen.Config, frozen.Allows)
}

func lanePeer(t *hostmap.Tunnel) lanes.Peer {
	return lanes.Peer{Name: t.Cert.Name, Addrs: t.Cert.Addrs, Record: &t.Peer.Paths}
}

func (m *Mesh) handleLaneEvent(e lanes.Event, now mono.Time) {
	t := m.table.Find(e.Tunnel)
	if t == nil {
		return
	}
	switch e.Kind {
	case lanes.EventSuspect:
		m.liveness.verify(t, hostmap.Unreachable, now)
	case lanes.EventReached:
		if t.Bypassed() { // whose flows return with the reply
			m.out.Test(t, now)
		}
	case lanes.EventRelaySilent:
		m.relays.TrySpares(t, now)
	case lanes.EventQuery:
		m.discoverer.query(t.Peer.Addr, now)
	case lanes.EventAnnounce:
		m.discovery.UpdateSoon(now)
	case lanes.EventPathFailed:
		m.nebulaPaths.PathFailed(now)
	case lanes.EventMigrate:
		m.roaming.migrate(t, e.Path, hostmap.Forced, "its lanes have left that link", now)
	case lanes.EventSignal:
		m.rendezvous.Handle(t, e.Signal, e.Path.Addr, now)
	case lanes.EventScanNear:
		m.rendezvous.ScanNear(e.Path.Addr, now)
	}
}
