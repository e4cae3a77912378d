package report

import (
	"net/netip"
	"time"

	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/store"
)

// Member is a host that the fleet has now. Those that send no summaries are known only so.
type Member struct {
	archive.Host
	State   State
	Version string
}

// Members lists those that are not revoked, and whose certificates have not ended.
func Members(tx *store.Tx) (members []Member, err error) {
	hosts, err := tx.HostsInUse()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	reports, err := tx.Reports(now)
	for _, h := range hosts {
		if h.ShutOut() || now.After(h.Lapses()) {
			continue
		}
		m := Member{Host: archive.Host{Name: h.Current.Name, Addr: h.Current.Addrs[0], Groups: h.Current.Groups}, State: NotJoined}
		if h.Membership != nil {
			m.State = Offline
		}
		if r := reports[h.ID]; r != nil {
			from, _ := netip.ParseAddrPort(r.From) // or else it has no site by network
			if m.Underlay, m.Version = from.Addr().Unmap(), r.Version; r.Online {
				m.State = Online
			}
		}
		members = append(members, m)
	}
	return members, err
}
