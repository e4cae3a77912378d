package admin

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/units"
)

// NoteExport records that a host is given its file, and returns its own settings, or nil if they are not known. Those are
// the given ones, or else the latest on record. It grants nothing, so a rollback need not wait for a lighthouse.
func (a Admin) NoteExport(ctx context.Context, id string, given *policy.Own) (own *policy.Own, err error) {
	_, err = a.update(ctx, func(tx *store.Tx) error {
		r, reportErr := tx.Report(id)
		h, err := tx.Host(id)
		if h == nil || reportErr != nil {
			return cmp.Or[error](err, reportErr, ErrRolledBack)
		}
		last := *cmp.Or(h.Export, &store.Export{})
		next := last
		if r != nil && r.Own != nil && (last.Own == nil || r.Online || r.Seen.After(last.Changed)) {
			next.Own = r.Own
		}
		if next.Own = cmp.Or(given, next.Own); h.Membership != nil {
			next.Token = h.Membership.Token
		}
		if own = next.Own; given == nil && reflect.DeepEqual(next, last) {
			return nil
		}
		next.Changed, h.Export = a.later(last.Changed), &next
		return tx.PutHost(h)
	})
	return own, err
}

// LivingOnExports names the hosts that do not follow the fleet, or may not, and whose certificate is not among those that were written to files.
func (a Admin) LivingOnExports(ctx context.Context, written []cert.Certificate) ([]string, error) {
	inFile := map[string]bool{}
	for _, c := range written {
		inFile[pki.Fingerprint(c)] = true
	}
	return store.Read(ctx, a.Store, func(tx *store.Tx) (names []string, err error) {
		reports, reportsErr := tx.Reports(time.Now())
		hosts, err := tx.HostsInUse()
		for _, h := range hosts {
			r := reports[h.ID]
			apart := h.MayNotFollow(r) || h.Membership == nil && r == nil
			if apart && !inFile[h.Current.Fingerprint] && !h.ShutOut() && a.Now().Before(h.Current.NotAfter) {
				names = append(names, h.Current.Name)
			}
		}
		slices.SortFunc(names, units.CompareNames)
		return names, cmp.Or(reportsErr, err)
	})
}
