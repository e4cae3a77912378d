// Package admin is what an operator does to a fleet. Each change is one transaction on the
// database, from which a running authority makes the next policy.
package admin

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/fleet/store"
)

// Admin works on one fleet.
type Admin struct {
	Store *store.Store
	// Now is the clock by which certificates and tokens expire.
	Now func() time.Time
}

// update returns the database's head after f, for AwaitPublished.
func (a Admin) update(ctx context.Context, f func(*store.Tx) error) (head int64, err error) {
	err = a.Store.Update(ctx, func(tx *store.Tx) error {
		defer func() { head = tx.Head() }()
		return f(tx)
	})
	return head, err
}

// later returns the time of a change that must outrank an earlier one, whatever the clock says.
func (a Admin) later(than time.Time) time.Time {
	if now := a.Now(); now.After(than) {
		return now.UTC()
	}
	return than.Add(time.Microsecond)
}

// find returns the hosts that have a name or an overlay address, and at least one.
// A name matches in another case only if it matches none as written.
func find(tx *store.Tx, host string) (found []*store.Host, err error) {
	if found, err = tx.HostsNamed(host); err != nil {
		return nil, err
	}
	if exact := slices.DeleteFunc(slices.Clone(found), func(h *store.Host) bool {
		return !slices.ContainsFunc(h.Issued, func(i store.Issued) bool { return i.Name == host })
	}); len(exact) > 0 {
		found = exact
	}
	// An address comes first, or a host could escape by giving itself another's address for a name.
	if addr, notAddr := netip.ParseAddr(host); notAddr == nil {
		if at, err := tx.HostsAt(addr); err != nil || len(at) > 0 {
			return at, err
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%w %q: see 'laneway fleet status'", errNoHost, host)
	}
	return found, nil
}

// findLive returns the one host of that name or address that is not revoked. Of the keys that one machine has had, that is the latest.
func findLive(tx *store.Tx, host string) (*store.Host, error) {
	found, err := find(tx, host)
	if err != nil {
		return nil, err
	}
	if found = slices.DeleteFunc(found, func(h *store.Host) bool { return h.ShutOut() }); len(found) == 0 {
		return nil, fmt.Errorf("%q has been revoked", host)
	}
	latest := slices.MaxFunc(found, func(a, b *store.Host) int { return a.Changed.Compare(b.Changed) })
	for _, h := range found {
		if h.Current.Name != latest.Current.Name || h.Current.Addrs[0] != latest.Current.Addrs[0] {
			return nil, fmt.Errorf("%q could be %s or %s", host, describe(h), describe(latest))
		}
	}
	return latest, nil
}

func describe(h *store.Host) string {
	return fmt.Sprintf("%s at %s", h.Current.Name, h.Current.Addrs[0])
}
