package store

import (
	"database/sql"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// Revoking is a revocation to which a ledger may yet bring more keys.
type Revoking struct {
	Host string // a name or an address
	At   time.Time
}

// Covers reports whether a key had the name or address by the time of the revocation. One that got it later is a replacement.
func (r Revoking) Covers(h *Host) bool {
	addr, _ := netip.ParseAddr(r.Host) // no host has the zero one
	return slices.ContainsFunc(h.Issued, func(i Issued) bool {
		return !i.Signed.After(r.At) && (strings.EqualFold(i.Name, r.Host) || slices.Contains(i.Addrs, addr))
	})
}

// NoteRevoking remembers some. Of two for one name, the later covers more.
func (tx *Tx) NoteRevoking(all ...Revoking) error {
	const upsert = `INSERT INTO revoking VALUES ($1, $2)
		ON CONFLICT (host) DO UPDATE SET revoked_at = excluded.revoked_at WHERE excluded.revoked_at > revoking.revoked_at`
	for _, r := range all {
		if err := tx.exec(upsert, []byte(r.Host), r.At.UnixNano()); err != nil {
			return err
		}
	}
	return nil
}

// Revoking returns them.
func (tx *Tx) Revoking() (all []Revoking, err error) {
	err = tx.each(func(rows *sql.Rows) error {
		var host string
		var at int64
		err := rows.Scan(&host, &at)
		all = append(all, Revoking{host, time.Unix(0, at)})
		return err
	}, `SELECT host, revoked_at FROM revoking`)
	return all, err
}

// ForgetRevoking is for when they have been applied to a database that has caught up.
func (tx *Tx) ForgetRevoking() error { return tx.exec(`DELETE FROM revoking`) }
