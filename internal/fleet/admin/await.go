package admin

import (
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
	// publishTime leaves an authority that is just starting the time to catch up.
	publishTime = 5 * time.Second
)

// Why no policy is signed.
var (
	ErrNoAuthority = errors.New("no authority is running: start 'laneway fleet serve'")
	ErrCatchingUp  = errors.New("the authority waits for a lighthouse to confirm that its database is the newest: see 'laneway fleet status'")
)

// poll reads the database until done is true or limit has passed. A large fleet's reads take time, and it rests for as long.
func (a Admin) poll(ctx context.Context, limit time.Duration, done func(*store.Tx) (bool, error)) error {
	for deadline := time.Now().Add(limit); ; {
		began := time.Now()
		if ok, err := store.Read(ctx, a.Store, done); ok || err != nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(max(pollGap, time.Since(began)))
	}
}

// awaitAuthority returns the first signing authority of which good holds.
func (a Admin) awaitAuthority(ctx context.Context, good func(*store.Authority) bool) (found *store.Authority, err error) {
	var why error
	err = a.poll(ctx, publishTime, func(tx *store.Tx) (bool, error) {
		all, err := tx.Authorities()
		why = ErrNoAuthority
		for _, authority := range all {
			switch {
			case !authority.Running(time.Now()):
			case authority.Phase == store.CatchingUp:
				why = ErrCatchingUp
			case good(authority):
				found = authority
			}
		}
		return found != nil, err
	})
	if err == nil && found == nil {
		err = why
	}
	return found, err
}

// AwaitSigning returns once the database is known to be the newest. A backup has the row of a signing authority too, but that stands still.
func (a Admin) AwaitSigning(ctx context.Context) error {
	first := map[string]time.Time{}
	_, err := a.awaitAuthority(ctx, func(authority *store.Authority) bool {
		if _, again := first[authority.ID]; !again {
			first[authority.ID] = authority.Seen
		}
		return !first[authority.ID].Equal(authority.Seen)
	})
	return err
}

// AwaitPublished returns the serial of the first policy that takes account of the database up to head.
// It includes AwaitWitness.
func (a Admin) AwaitPublished(ctx context.Context, head int64) (serial uint64, err error) {
	publisher, err := a.awaitAuthority(ctx, func(authority *store.Authority) bool { return authority.Published >= head })
	if err != nil {
		return 0, err
	}
	return publisher.Serial, a.AwaitWitness(ctx, head)
}

// Newest returns the policy that takes account of all that the database now holds.
func (a Admin) Newest(ctx context.Context) (*policy.Signed, error) {
	if err := a.AwaitSigning(ctx); err != nil {
		return nil, err
	}
	var p *policy.Signed // which the heartbeat that ended that wait has brought up to date
	err := a.poll(ctx, publishTime, func(tx *store.Tx) (bool, error) {
		trust, err := tx.Trust()
		if err == nil {
			p, err = tx.Policy(trust.Key, nil)
		}
		return p != nil, err
	})
	if err == nil && p == nil {
		err = ErrNoAuthority
	}
	return p, err
}

// Grant runs f once the database is known to be the newest, and returns the head after it once a ledger has that.
func (a Admin) Grant(ctx context.Context, f func(*store.Tx) error) (head int64, err error) {
	if err := a.AwaitSigning(ctx); err != nil {
		return 0, err
	}
	if head, err = a.update(ctx, f); err != nil {
		return 0, err
	}
	return head, a.Confirm(ctx, head)
}

// Confirm returns once a restore would not lose the changes up to head.
func (a Admin) Confirm(ctx context.Context, head int64) error {
	if err := a.AwaitWitness(ctx, head); err != nil {
		return err
	}
	if atRisk, err := a.Unwitnessed(ctx, head); err != nil || !atRisk {
		return err
	}
	return errors.New("no lighthouse has stored the change, so a restore would lose it")
}

// AwaitWitness gives a connected lighthouse the time to store the changes up to head.
func (a Admin) AwaitWitness(ctx context.Context, head int64) error {
	return a.poll(ctx, store.WitnessWait, func(tx *store.Tx) (bool, error) {
		all, err := tx.Authorities()
		return store.Witnessed{}.With(all).Covers(head), err
	})
}

// Unwitnessed reports whether lighthouses keep the ledger, and none is known to have it up to head.
func (a Admin) Unwitnessed(ctx context.Context, head int64) (bool, error) {
	return store.Read(ctx, a.Store, func(tx *store.Tx) (bool, error) {
		all, err := tx.Authorities()
		if err != nil || (store.Witnessed{}).With(all).Head >= head {
			return false, err
		}
		return tx.HasWitness()
	})
}

// Tally names the hosts that have yet to confirm something. It leaves out revoked hosts, and those whose certificates have ended.
type Tally struct {
	Confirmed int
	// Online hosts are slow or have a problem, Offline ones catch up as they return, and NotJoined ones need "fleet export".
	Online, Offline, NotJoined []string
}

// Complete reports whether no host is left.
func (t Tally) Complete() bool { return len(t.Online)+len(t.Offline)+len(t.NotJoined) == 0 }

// AwaitSerial waits for up to limit until every online host has stored a policy.
func (a Admin) AwaitSerial(ctx context.Context, serial uint64, limit time.Duration) (Tally, error) {
	return a.awaitHosts(ctx, limit, func(r *store.Report) bool { return r.Serial >= serial })
}

func (a Admin) awaitHosts(ctx context.Context, limit time.Duration, has func(*store.Report) bool) (t Tally, err error) {
	hosts, err := store.Read(ctx, a.Store, (*store.Tx).Hosts)
	if err != nil {
		return t, err
	}
	hosts = slices.DeleteFunc(hosts, func(h *store.Host) bool { return h.ShutOut() || a.Now().After(h.Current.NotAfter) })
	slices.SortFunc(hosts, func(a, b *store.Host) int { return units.CompareNames(a.Current.Name, b.Current.Name) })
	err = a.poll(ctx, limit, func(tx *store.Tx) (bool, error) {
		reports, err := tx.Reports(time.Now())
		t = Tally{}
		for _, h := range hosts {
			switch r := reports[h.ID]; {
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
		return len(t.Online) == 0, err
	})
	return t, err
}
