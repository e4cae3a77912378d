package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"laneway/internal/fleet/store"
)

// keeperTime is how long a grant waits for a lighthouse that is restarting.
const keeperTime = 3 * time.Second

// Delay is an error that time or the operator can remove. Its text is fit for a host to see.
type Delay string

func (d Delay) Error() string { return string(d) }

// ErrRolledBack is for a change that the database had, and has lost.
const ErrRolledBack Delay = "the database has gone back to an earlier state: try again"

func errCatchingUp(answers store.Answers) Delay {
	return Delay("the authority waits for a lighthouse to confirm that its database is the newest: " + answers.Advice())
}

func errNoCopy(what string, lighthouses []string) Delay {
	return Delay(what + ": " + adviceOn(lighthouses))
}

func adviceOn(lighthouses []string) string {
	return "let " + strings.Join(lighthouses, " and ") + " reach the authority, or revoke a lighthouse that is gone for good, or take it out with 'laneway fleet policy'"
}

// CheckCaughtUp fails until every ledger that may hold a confirmed change is in the database.
func CheckCaughtUp(tx *store.Tx) error {
	round, err := tx.Round()
	if err != nil {
		return err
	}
	if restored, err := tx.Restored(); err != nil || round.Over && !restored {
		return err
	}
	answers, err := tx.Answers(round)
	if err != nil {
		return err
	}
	return errCatchingUp(answers)
}

// CheckConfirmed fails unless the database has the changes up to head, and would get them back after a restore.
func CheckConfirmed(tx *store.Tx, head int64, s store.Successor) error {
	if included, err := tx.Includes(head); err != nil {
		return err
	} else if !included {
		return ErrRolledBack
	}
	// An old copy may not know all of the keepers, nor all that the change should have covered.
	if restored, err := tx.Restored(); err != nil {
		return err
	} else if restored {
		return CheckCaughtUp(tx)
	}
	keepers, err := tx.KeepersFor(s)
	if err != nil {
		return err
	}
	if confirmed, err := tx.Confirmed(keepers); err != nil || confirmed >= head {
		return err
	}
	return errNoCopy("a restore would lose the change until a lighthouse has stored it", keepers.Lacking(head))
}

// BeginGrant comes first in each transaction that grants something.
func BeginGrant(tx *store.Tx) error {
	if err := CheckCaughtUp(tx); err != nil {
		return err
	}
	if revoking, err := tx.Revoking(); err != nil || len(revoking) == 0 {
		return err
	}
	if err := RevokeAgain(tx); err != nil {
		return err
	}
	return tx.ForgetRevoking()
}

// RevokeAgain extends the latest revocations to the earlier keys that the database has learned of since.
func RevokeAgain(tx *store.Tx) error {
	defer tx.ActAs("an earlier revocation")()
	revoking, err := tx.Revoking()
	for _, r := range revoking {
		found, err := find(tx, r.Host)
		if err != nil && !errors.Is(err, errNoHost) {
			return err
		}
		for _, h := range found {
			if !r.Covers(h) {
				continue
			}
			h.Expel(r.At)
			if err := tx.PutHost(h); err != nil {
				return err
			}
		}
	}
	return err
}

// await repeats a check for as long as it returns a Delay, up to limit.
func (a Admin) await(ctx context.Context, limit time.Duration, check func(*store.Tx) error) error {
	for deadline := time.Now().Add(limit); ; {
		began := time.Now()
		if err := a.Store.View(ctx, check); !isDelay(err) || !time.Now().Before(deadline) {
			return err
		}
		// A large fleet's reads take time, and a wait that has been long can bear to be a tenth longer.
		time.Sleep(max(pollGap, time.Since(began), min(time.Until(deadline), (limit-time.Until(deadline))/10)))
	}
}

func isDelay(err error) bool {
	_, is := errors.AsType[Delay](err)
	return is
}

// Confirm returns once a restore would not lose the changes up to head.
func (a Admin) Confirm(ctx context.Context, head int64) error {
	return a.await(ctx, authorityTime, func(tx *store.Tx) error {
		err := CheckConfirmed(tx, head, a.successor)
		if isDelay(err) {
			if _, none := running(tx); none != nil {
				return none
			}
		}
		return err
	})
}

// ConfirmPolicy returns once a lighthouse would have a policy after a restart. Without the authority, the fleet starts from the newest
// that they have. A ledger does not show that: it is sealed, and may take rows on a disk that has no room for another file.
func (a Admin) ConfirmPolicy(ctx context.Context, serial uint64) error {
	return a.await(ctx, authorityTime, func(tx *store.Tx) error {
		lacking, err := tx.KeepersWithout(serial, a.successor)
		if err != nil || len(lacking) == 0 {
			return err
		}
		return Delay(fmt.Sprintf("a power cut would undo the change until a lighthouse has stored policy %d: see what 'laneway fleet status' says of %s",
			serial, strings.Join(lacking, " and ")))
	})
}

// confirmAll returns once a lighthouse has all that the database now holds, and the policy that follows from that, whose serial it returns.
func (a Admin) confirmAll(ctx context.Context) (uint64, error) {
	head, err := store.Read(ctx, a.Store, func(tx *store.Tx) (int64, error) { return tx.Head(), nil })
	if err != nil {
		return 0, err
	}
	serial, err := a.AwaitPublished(ctx, head)
	if err == nil {
		err = a.Confirm(ctx, head)
	}
	if err == nil {
		err = a.ConfirmPolicy(ctx, serial)
	}
	return serial, err
}

var (
	errNoHost  = errors.New("no host has the name or address")
	errNoToken = errors.New("there is no token")
)

// takeAway is for a change that cannot wait for the database to catch up, unless that lacks the host or token.
func (a Admin) takeAway(ctx context.Context, f func(*store.Tx) error) (head int64, err error) {
	if head, err = a.update(ctx, f); !errors.Is(err, errNoHost) && !errors.Is(err, errNoToken) {
		return head, err
	}
	if behind := a.AwaitSigning(ctx); behind != nil {
		return 0, errors.Join(err, behind)
	}
	return a.update(ctx, f)
}

// Grant runs f once the database is known to be the newest. It returns the head after f, once a ledger has the rows that f has put.
// While no lighthouse is there to store them it changes nothing, since a host could not be given what it is granted.
func (a Admin) Grant(ctx context.Context, f func(*store.Tx) error) (head int64, err error) {
	if err := a.AwaitSigning(ctx); err != nil {
		return 0, err
	}
	if err := a.await(ctx, keeperTime, a.checkKeeperOnline); err != nil && !isDelay(err) { // f may need none
		return 0, err
	}
	var put int64
	head, err = a.update(ctx, func(tx *store.Tx) error {
		if err := BeginGrant(tx); err != nil {
			return err
		}
		before := tx.Head()
		err := f(tx)
		if put = tx.LatestPut(); err != nil || tx.Head() == before {
			return err
		}
		return a.checkKeeperOnline(tx)
	})
	if err != nil {
		return 0, err
	}
	return head, a.Confirm(ctx, put)
}

func (a Admin) checkKeeperOnline(tx *store.Tx) error {
	absent, err := tx.AbsentKeepers(a.successor)
	if err != nil || len(absent) == 0 {
		return err
	}
	return errNoCopy("nothing is granted while no lighthouse can store it", absent)
}
