package store

import (
	"time"

	"laneway/internal/fleet/policy"
)

// Export is what "fleet export" remembers of a host.
type Export struct {
	Changed time.Time `json:"changed"`
	// Token is that of the host's Membership at the time, if it had one.
	Token string `json:"token,omitempty"`
	// Own is nil if the host's settings are not known.
	Own *policy.Own `json:"own,omitempty"`
}

func laterExport(a, b *Export) *Export {
	if a == nil || b != nil && b.Changed.After(a.Changed) {
		return b
	}
	return a
}

// MayNotFollow reports whether a member may be running without the fleet: as a Nebula,
// on its exported file, or as it did before its adoption. r is its last report, or nil.
func (h *Host) MayNotFollow(r *Report) bool {
	if h.Membership == nil || r != nil && r.Online {
		return false
	}
	return h.Export != nil && h.Export.Token == h.Membership.Token || h.Membership.Adopted && (r == nil || r.Seen.Before(h.Membership.Since))
}

// Holders describes those of the host's certificates that have not lapsed, and that no command or blocklist has named.
func (h *Host) Holders(now time.Time) policy.Holders {
	h.completeHeld()
	found := policy.Holders{}
	for _, i := range h.Issued {
		if !i.Blocked && now.Before(i.Lapses()) {
			found[i.Fingerprint] = policy.Holder{Key: h.ID, Name: i.Name, Groups: i.Groups, Addrs: i.Addrs, Subnets: i.Subnets, Version: i.Version}
		}
	}
	return found
}

// Report returns the latest of a host, or nil.
func (tx *Tx) Report(host string) (*Report, error) {
	reports, err := tx.reports(time.Now(), `SELECT body FROM reports WHERE host = $1`, host)
	return reports[host], err
}
