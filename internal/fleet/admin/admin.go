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
	// By names the operator in the log.
	By string

	successor store.Successor // of the command in hand
}

// update returns the database's head after f, for AwaitPublished.
func (a Admin) update(ctx context.Context, f func(*store.Tx) error) (head int64, err error) {
	err = a.Store.Update(ctx, func(tx *store.Tx) error {
		defer func() { head = tx.Head() }()
		tx.ActAs(a.By)
		return f(tx)
	})
	return head, err
}

func (a Admin) later(than time.Time) time.Time { return store.Later(a.Now(), than) }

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

// findKeys returns the keys, but for revoked ones, of the one machine with a name or address. The one in use comes last.
func findKeys(tx *store.Tx, host string) ([]*store.Host, error) {
	found, err := find(tx, host)
	if err != nil {
		return nil, err
	}
	if found = slices.DeleteFunc(found, (*store.Host).ShutOut); len(found) == 0 {
		return nil, fmt.Errorf("%q has been revoked", host)
	}
	for _, h := range found {
		if h.Machine() != found[0].Machine() {
			return nil, fmt.Errorf("%q could be %s or %s", host, describe(found[0]), describe(h))
		}
	}
	return found, tx.SortByUse(found)
}

// findLive returns the last of findKeys.
func findLive(tx *store.Tx, host string) (*store.Host, error) {
	keys, err := findKeys(tx, host)
	if err != nil {
		return nil, err
	}
	return keys[len(keys)-1], nil
}

func describe(h *store.Host) string {
	return fmt.Sprintf("%s at %s", h.Current.Name, h.Current.Addrs[0])
}
