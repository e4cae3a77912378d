package store

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Round is one catching up of the database with the lighthouses' ledgers. One begins whenever
// the database may have gone back, and nothing is granted until it is over.
type Round struct {
	ID     string `json:"id"`
	Server string `json:"server"` // the run of PostgreSQL under which it began
	Head   int64  `json:"head"`   // the change that wrote its ballot
	Over   bool   `json:"over"`
}

// Round returns the latest. That is the zero Round if another server or another copy of the database has taken over since it began.
func (tx *Tx) Round() (Round, error) {
	r, err := first(bodies[Round](tx, `SELECT body FROM rounds`))
	if r == nil || r.Server != tx.server {
		return Round{}, err
	}
	if highest, err := tx.promise(); err != nil || highest.Round != r.ID {
		return Round{}, err
	}
	return *r, err
}

// mayLackGrant reports whether a ledger could still bring a later Grant of a host. Until the database is known to be old, the host's own
// policy would have shown that. An ephemeral host's waits in any round, since no other tool signs for one.
func (tx *Tx) mayLackGrant(h *Host) (bool, error) {
	round, roundErr := tx.Round()
	restored, err := tx.Restored()
	return restored || !round.Over && h.Ephemeral(), cmp.Or(roundErr, err)
}

// BeginRound puts a new round in the place of the latest.
func (tx *Tx) BeginRound() (Round, error) {
	r := Round{ID: rand.Text(), Server: tx.server}
	if err := tx.raiseBallot(r.ID); err != nil {
		return r, err
	}
	r.Head = tx.head
	return r, tx.putRound(r)
}

// EndRound declares the database the newest. Unless a majority has, a lighthouse that has not answered is taken for gone, until it returns.
func (tx *Tx) EndRound(r Round, now time.Time) error {
	lighthouses, ledgersErr := tx.lighthouseLedgers()
	q, quorumErr := tx.quorum()
	restored, err := tx.Restored()
	if err := cmp.Or(ledgersErr, quorumErr, err); err != nil {
		return err
	}
	for _, k := range lighthouses {
		if q.ends(r, lighthouses) || k.Round == r.ID || !k.mayKeep(restored) {
			continue
		}
		k.WaivedAt = tx.head
		if err := tx.PutLedger(k.Ledger); err != nil {
			return err
		}
	}
	r.Over = true
	return cmp.Or(tx.putRound(r), tx.forgetAgain(restored, now), tx.SetRestored(false), tx.JudgeGroups(0))
}

// EndWaivers takes the Unseen rows of a ledger. A lighthouse that was given up before one of them was
// written may have returned in the history that the database has lost, so it is waited for again.
func (tx *Tx) EndWaivers(unseen []Row) error {
	lighthouses, err := tx.lighthouseLedgers()
	for _, k := range lighthouses {
		if !k.waived() || !slices.ContainsFunc(unseen, func(r Row) bool { return r.Seq > k.WaivedAt }) {
			continue
		}
		k.WaivedAt = 0
		if err := cmp.Or(tx.PutLedger(k.Ledger), tx.SetRestored(true)); err != nil {
			return err
		}
	}
	return err
}

func (tx *Tx) putRound(r Round) error {
	body, err := encodeBody(r)
	if err != nil {
		return err
	}
	return tx.exec(`UPDATE rounds SET nudges = nudges + 1, body = $1`, body)
}

// Nudge has each running authority write its row at once.
func (tx *Tx) Nudge() error { return tx.exec(`UPDATE rounds SET nudges = nudges + 1`) }

// Nudges counts those, and the changes to the round and to the ledgers.
func (tx *Tx) Nudges() (int64, error) { return one[int64](tx, `SELECT nudges FROM rounds`) }

// Answers says how far a round has got.
type Answers struct {
	// Silent and Emptied name the lighthouses that may have had the only copy of a confirmed change.
	Silent, Emptied []string
	// Vouched says that a whole ledger has been merged, or that none has ever been kept.
	Vouched bool
	// Independent says that one such is from another machine than the database's.
	Independent bool
	// Unheard says that a ledger which could have confirmed a change by itself has not answered, or that no such ledger is whole.
	Unheard bool
	// Majority says that the whole ledgers have every confirmed change between them, whatever the others have.
	Majority bool
	// Spares says that a majority would do.
	Spares bool
}

// Complete reports whether the round can end.
func (a Answers) Complete() bool { return a.Majority || a.FromAll() }

// FromAll reports whether there is nobody left to hear from.
func (a Answers) FromAll() bool { return a.Vouched && len(a.Silent)+len(a.Emptied) == 0 }

// Advice says for whom the round waits, and how to go on without.
func (a Answers) Advice() string {
	const waive = "run 'laneway fleet serve' once with --trust-database"
	switch {
	case a.Majority:
	case len(a.Silent) > 0 && a.Spares:
		return fmt.Sprintf("most of the lighthouses must answer with whole ledgers, so let %s reach the authority, or if that cannot be, %s", strings.Join(a.Silent, " or "), waive)
	case len(a.Silent) > 0:
		return fmt.Sprintf("let %s reach the authority, or for a lighthouse that is gone for good, %s", strings.Join(a.Silent, " and "), waive)
	case len(a.Emptied) > 0:
		return fmt.Sprintf("the ledger of %s is lost or damaged, or is itself a restored copy, so to go on without it, %s", strings.Join(a.Emptied, " and "), waive)
	case !a.Vouched:
		return "let a lighthouse that still has its state directory reach the authority, or if there is none, " + waive
	}
	return "try again in a few seconds"
}

// Answers returns those of a round.
func (tx *Tx) Answers(r Round) (a Answers, err error) {
	restored, err := tx.Restored()
	if err != nil {
		return a, err
	}
	lighthouses, err := tx.lighthouseLedgers()
	if err != nil {
		return a, err
	}
	q, err := tx.quorum()
	if err != nil {
		return a, err
	}
	a.Spares, a.Majority = q.spares(), q.ends(r, lighthouses)
	whole := func(k Keeper) bool { return k.Vouches(r) }
	a.Independent = slices.ContainsFunc(lighthouses, func(k Keeper) bool { return whole(k) && !k.BesideDatabase })
	a.Vouched = slices.ContainsFunc(lighthouses, whole) || !restored && !slices.ContainsFunc(lighthouses, Keeper.keeps)
	keepers := lighthouses.where(Keeper.keeps)
	a.Unheard = slices.ContainsFunc(keepers, func(k Keeper) bool {
		return keepers.counts(k) && k.Round != r.ID || !k.BesideDatabase && !a.Independent
	})
	for _, k := range lighthouses {
		switch {
		case k.Round != r.ID:
			if k.mayKeep(restored) {
				a.Silent = append(a.Silent, k.name())
			}
		case !k.keeps():
		case k.Answer == Whole:
			if k.Stored < r.Head { // so it could still confirm what another copy grants
				a.Silent = append(a.Silent, k.name())
			}
		case !a.Vouched || restored && (!k.BesideDatabase || !a.Independent):
			a.Emptied = append(a.Emptied, k.name())
		}
	}
	if !restored {
		return a, nil
	}
	unknown, err := tx.unknownLighthouses()
	a.Silent = append(a.Silent, unknown...)
	return a, err
}

// unknownLighthouses returns the addresses of those whose present certificates an old database lacks.
// A policy that was handed back has added them to the rules, or blocked what they had before a change of groups.
func (tx *Tx) unknownLighthouses() (unknown []string, err error) {
	rules, err := tx.Rules()
	if err != nil {
		return nil, err
	}
	for _, l := range rules.Lighthouses {
		at, err := tx.HostsAt(l.Addr)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(at, func(h *Host) bool { return h.Revoked || !h.ShutOut() }) {
			unknown = append(unknown, l.Addr.String())
		}
	}
	return unknown, nil
}
