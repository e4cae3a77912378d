package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

const (
	pollGap = 20 * time.Millisecond
	// authorityTime leaves an authority that is just starting the time to catch up, also with --trust-database.
	authorityTime = 10 * time.Second
)

// ErrNoAuthority says why nothing is signed or copied.
const ErrNoAuthority Delay = "no authority is running, or it cannot write to its database: start 'laneway fleet serve', or see its log"

// running returns at least one authority, or ErrNoAuthority.
func running(tx *store.Tx) ([]*store.Authority, error) {
	all, err := tx.Authorities()
	if all = slices.DeleteFunc(all, func(a *store.Authority) bool { return !a.Running(time.Now()) }); err == nil && len(all) == 0 {
		err = ErrNoAuthority
	}
	return all, err
}

// AwaitSigning returns once the database is known to be the newest. A copy of one that had
// caught up says so too, but its authority stands still, and one that starts begins a round.
func (a Admin) AwaitSigning(ctx context.Context) error {
	beats := map[string]uint64{}
	if err := a.Store.Update(ctx, func(tx *store.Tx) error {
		all, err := tx.Authorities()
		for _, authority := range all {
			beats[authority.ID] = authority.Beats
		}
		return cmp.Or(err, tx.Nudge())
	}); err != nil {
		return err
	}
	return a.await(ctx, authorityTime, func(tx *store.Tx) error {
		all, err := running(tx)
		if !slices.ContainsFunc(all, func(a *store.Authority) bool { return a.Beats > beats[a.ID] }) {
			return cmp.Or[error](err, ErrNoAuthority)
		}
		return CheckCaughtUp(tx)
	})
}

// AwaitPublished returns the serial of the first policy that takes account of the database up to head.
func (a Admin) AwaitPublished(ctx context.Context, head int64) (serial uint64, err error) {
	err = a.await(ctx, authorityTime, func(tx *store.Tx) error {
		if included, err := tx.Includes(head); !included {
			return cmp.Or[error](err, ErrRolledBack)
		}
		all, err := running(tx)
		if i := slices.IndexFunc(all, func(a *store.Authority) bool { return a.Published >= head }); i >= 0 {
			serial = all[i].Serial
			return nil
		}
		return cmp.Or[error](err, CheckCaughtUp(tx), ErrNoAuthority)
	})
	return serial, err
}

// Present reads what must not come from an old database.
func Present[T any](ctx context.Context, a Admin, read func(*store.Tx) (T, error)) (value T, err error) {
	if err := a.AwaitSigning(ctx); err != nil {
		return value, err
	}
	err = a.await(ctx, authorityTime, func(tx *store.Tx) (err error) {
		if err = CheckCaughtUp(tx); err == nil {
			value, err = read(tx)
		}
		return err
	})
	return value, err
}

// Newest returns the policy that takes account of all that the database now holds.
func (a Admin) Newest(ctx context.Context) (*policy.Signed, error) {
	return Present(ctx, a, func(tx *store.Tx) (*policy.Signed, error) {
		trust, err := tx.Trust()
		if err != nil {
			return nil, err
		}
		p, err := tx.Policy(trust.Key, nil) // which the beat that ended the wait has brought up to date
		if err == nil && p == nil {
			err = ErrNoAuthority
		}
		return p, err
	})
}

// Tally names the hosts that have yet to confirm something. It leaves out revoked hosts, and those whose certificates have ended.
type Tally struct {
	Confirmed int `json:"confirmed"`
	// Online hosts are slow or have a problem, Offline ones catch up as they return, and NotJoined ones need "fleet export".
	Online    []string `json:"slow,omitempty"`
	Offline   []string `json:"offline,omitempty"`
	NotJoined []string `json:"not_joined,omitempty"`
	// Unsure ones have joined, but may be running without the fleet.
	Unsure []string `json:"unsure,omitempty"`
}

// Left counts the hosts that have not confirmed.
func (t Tally) Left() int { return len(t.Online) + len(t.Offline) + len(t.NotJoined) + len(t.Unsure) }

// Complete reports whether no host is left.
func (t Tally) Complete() bool { return t.Left() == 0 }

// AwaitSerial waits for up to limit until every online host has stored a policy, and those that are given their present certificates.
func (a Admin) AwaitSerial(ctx context.Context, serial uint64, limit time.Duration, reissued ...*store.Host) (Tally, error) {
	return a.awaitHosts(ctx, limit, func(r *store.Report) bool {
		return r.Serial >= serial && !slices.ContainsFunc(reissued, func(h *store.Host) bool { return h.ID == r.Host && h.Current.Fingerprint != r.Fingerprint })
	})
}

func (a Admin) awaitHosts(ctx context.Context, limit time.Duration, has func(*store.Report) bool) (t Tally, err error) {
	const errSlow Delay = "a host has yet to confirm" // which the tally says
	hosts, err := store.Read(ctx, a.Store, (*store.Tx).HostsInUse)
	if err != nil {
		return t, err
	}
	hosts = slices.DeleteFunc(hosts, func(h *store.Host) bool { return h.ShutOut() || a.Now().After(h.Current.NotAfter) })
	slices.SortFunc(hosts, func(a, b *store.Host) int { return units.CompareNames(a.Current.Name, b.Current.Name) })
	err = a.await(ctx, limit, func(tx *store.Tx) error {
		reports, err := tx.Reports(time.Now())
		t = Tally{}
		for _, h := range hosts {
			switch r := reports[h.ID]; {
			case h.MayNotFollow(r):
				t.Unsure = append(t.Unsure, h.Current.Name)
			case r != nil && r.Stored && has(r):
				t.Confirmed++
			case r != nil && r.Online:
				t.Online = append(t.Online, h.Current.Name)
			case h.Membership != nil:
				t.Offline = append(t.Offline, h.Current.Name)
			default:
				t.NotJoined = append(t.NotJoined, h.Current.Name)
			}
		}
		if err == nil && len(t.Online) > 0 {
			err = errSlow
		}
		return err
	})
	if errors.Is(err, errSlow) {
		err = nil
	}
	return t, err
}
