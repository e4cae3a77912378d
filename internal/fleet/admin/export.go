package admin

import (
	"cmp"
	"context"
	"maps"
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
		if given != nil {
			if given, err = a.complete(tx, *given, next.Own); err != nil {
				return err
			}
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

// complete adds what a copy of a host's settings does not tell: whose certificates its blocklist names, and perhaps the names of its files.
func (a Admin) complete(tx *store.Tx, given policy.Own, last *policy.Own) (*policy.Own, error) {
	last = cmp.Or(last, &policy.Own{})
	given.LastCredentials = cmp.Or(given.LastCredentials, last.LastCredentials)
	if len(given.Barred) == 0 {
		return &given, nil
	}
	known := policy.Holders{}
	maps.Copy(known, last.Barred) // which may have lapsed since
	hosts, err := tx.Hosts()
	for _, h := range hosts {
		maps.Copy(known, h.Holders(a.Now()))
	}
	maps.DeleteFunc(known, func(fingerprint string, _ policy.Holder) bool { _, listed := given.Barred[fingerprint]; return !listed })
	given.Barred = known
	return &given, err
}

// Renewals returns, sorted, the fingerprints by which a Nebula can refuse the holders of some certificates.
func (a Admin) Renewals(ctx context.Context, barred policy.Holders) ([]string, error) {
	return store.Read(ctx, a.Store, func(tx *store.Tx) (found []string, _ error) {
		for listed, holder := range barred {
			h, err := tx.Host(holder.Key)
			if err != nil {
				return nil, err
			} else if h == nil {
				continue
			}
			for fingerprint, next := range h.Holders(a.Now()) {
				if fingerprint != listed && holder.RenewedBy(next) {
					found = append(found, fingerprint)
				}
			}
		}
		slices.Sort(found)
		return slices.Compact(found), nil
	})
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
