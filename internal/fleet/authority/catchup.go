package authority

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

const (
	// secondOpinion is how long the other lighthouses have before a policy is signed without them.
	secondOpinion = 2 * time.Second
	// stragglerTime is how long a majority waits for the other lighthouses. It lets all that run call, and they may know more.
	stragglerTime = time.Second
	// catchUpWait is how long a request waits for the authority to catch up.
	catchUpWait = secondOpinion + time.Second
)

// stage is how far an authority can rely on its database.
type stage int

const (
	// waiting authorities sign nothing.
	waiting stage = iota
	// suspecting ones cannot rule out that it is old. They publish, for the sake of revocations and of
	// lighthouses that lack their address, but tell no host that its policy is the newest.
	suspecting
	// vouched ones have the word of each ledger that can confirm a change that it has lost nothing.
	vouched
	// granting ones have every ledger's, or a majority's.
	granting
)

// standing is what an authority may do at present.
type standing struct {
	stage   stage
	round   string
	edition *edition // nil while waiting
	reason  string   // why it is not granting
	alone   bool     // it knows of no authority at another address
}

var noDatabase = standing{reason: "the authority cannot use its database: see its log"}

func (a *authority) lacksDatabase() bool {
	s, _ := a.standing.load()
	return s == noDatabase
}

func catchingUp(round store.Round, answers store.Answers) standing {
	return standing{round: round.ID, reason: "the authority signs nothing until a lighthouse has confirmed that its database is the newest: " + answers.Advice()}
}

func (s standing) refusal() *protocol.Refusal {
	refusal := protocol.Refuse(http.StatusServiceUnavailable, "%s", s.reason)
	refusal.Stay = s.alone // or a crowd's new handshakes would keep the round from ending
	return refusal
}

// catchUp begins, continues or ends a round. The caller holds a.stepping, and adds the edition.
func (a *authority) catchUp(tx *store.Tx) (standing, error) {
	round, err := a.currentRound(tx)
	if err != nil {
		return standing{}, err
	}
	if err := admin.RevokeAgain(tx); err != nil {
		return standing{}, err
	}
	if last, _ := a.standing.load(); last.round != round.ID {
		a.roundSeen = time.Now()
	}
	if !round.Over {
		answers, err := tx.Answers(round)
		if err != nil {
			return standing{}, err
		}
		if !answers.Complete() && !a.waiver.grants() || a.callsRoll(answers) || a.awaitsStragglers(answers) {
			return a.meanwhile(tx, round, answers)
		}
		if !answers.Complete() {
			a.Log.Warn("The database is trusted without the word of every lighthouse", "silent", answers.Silent, "emptied", answers.Emptied)
			if err := tx.NoteForgotten(a.Now().Unix()); err != nil { // for all that the others know
				return standing{}, err
			}
		}
		if err := tx.EndRound(round, a.Now()); err != nil {
			return standing{}, err
		}
	}
	return standing{stage: granting, round: round.ID}, tx.ForgetRevoking()
}

// callsRoll reports whether the authority still listens for a host or lighthouse that knows more. It
// must if only its own machine vouches for the database, since a snapshot takes all of that back together.
func (a *authority) callsRoll(answers store.Answers) bool {
	return !answers.Independent && time.Now().Before(a.rollCallEnds)
}

func (a *authority) awaitsStragglers(answers store.Answers) bool {
	return answers.Majority && !answers.FromAll() && time.Since(a.roundSeen) < stragglerTime
}

// currentRound begins one as the authority starts, as another server takes over, and if the database has gone back.
func (a *authority) currentRound(tx *store.Tx) (store.Round, error) {
	round, roundErr := tx.Round()
	restored, err := tx.Restored()
	if err := cmp.Or(roundErr, err); err != nil {
		return round, err
	}
	if intact, err := a.intact(tx); err != nil {
		return round, err
	} else if !intact {
		a.Log.Warn("The database has been rolled back, so the authority catches up before it signs again")
		if err := tx.SetRestored(true); err != nil {
			return round, err
		}
	} else if round.ID != "" && a.row.Beats > 0 && (!round.Over || !restored) {
		return round, nil
	}
	return tx.BeginRound()
}

// intact reports whether the database still has all that this run has seen in it.
func (a *authority) intact(tx *store.Tx) (bool, error) {
	head, _ := a.head.load()
	return tx.Includes(head)
}

// meanwhile returns the standing in a round that cannot end yet.
func (a *authority) meanwhile(tx *store.Tx, round store.Round, answers store.Answers) (standing, error) {
	s := catchingUp(round, answers)
	restored, err := tx.Restored()
	if err != nil {
		return s, err
	}
	revoking, err := tx.Revoking()
	last, _ := a.standing.load()
	switch urgent := !restored && len(revoking) > 0 || a.waiver.publishes(); {
	case last.round != round.ID || !answers.Vouched && !urgent:
		a.publishFrom = time.Now().Add(secondOpinion)
	case time.Now().Before(a.publishFrom):
	case answers.Vouched && !answers.Unheard && !restored && !a.callsRoll(answers):
		s.stage = vouched
	default:
		s.stage = suspecting
	}
	return s, err
}

// ready returns the edition in force, once the authority is granting.
func (a *authority) ready(ctx context.Context) (*edition, error) {
	s := a.standing.await(ctx, catchUpWait, func(s standing) bool { return s.stage == granting })
	if s.stage != granting {
		return nil, s.refusal()
	}
	return s.edition, nil
}

// issue runs a transaction that may sign a certificate. No host is given that until it is confirmed.
func (a *authority) issue(ctx context.Context, f func(*store.Tx, *store.Trust) error) error {
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		if intact, err := a.intact(tx); err != nil {
			return err
		} else if !intact {
			return admin.ErrRolledBack
		}
		if err := admin.BeginGrant(tx); err != nil {
			return err
		}
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		return f(tx, trust)
	})
}
