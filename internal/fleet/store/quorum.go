package store

import (
	"cmp"
	"math"
	"slices"

	"laneway/internal/fleet/policy"
)

// voters is a set of keepers, by their sorted IDs. Some store each change before it is confirmed, and a majority
// of them can end a round. It has policy.LeastVoters or more, or else is empty: a round must then hear every keeper.
type voters []string

// quorum says which ledgers may stand in for the rest. It only adds to Keepers.storedByOne, so a round that hears all can always end.
//
// It changes by joint consensus, as in Raft: from one set to both, and to the other once both have stored that. So any majority
// that an old database asks has either every confirmed change, or a later quorum. See journal/fleet-quorum.md.
type quorum struct {
	// Sets has two while the second takes the place of the first. It has none, or one that is empty, in a fleet with no voters.
	Sets []voters `json:"sets,omitempty"`
	// Ballot is that of the round in which it was written. That and then Step rank it among those of every copy of the database.
	Ballot ballot `json:"ballot"`
	Step   int    `json:"step"`
}

func (tx *Tx) quorum() (quorum, error) {
	p, err := tx.promise()
	return p.quorum(), err
}

func (q quorum) outranks(other quorum) bool {
	return cmp.Or(q.Ballot.compare(other.Ballot), cmp.Compare(q.Step, other.Step)) > 0
}

// spares reports whether a round can end without every keeper.
func (q quorum) spares() bool {
	return len(q.Sets) > 0 && !slices.ContainsFunc(q.Sets, func(set voters) bool { return len(set) == 0 })
}

// among returns those of the keepers that are in the set.
func (set voters) among(all Keepers) Keepers {
	return all.where(func(k Keeper) bool { return slices.Contains(set, k.Host) })
}

// storedBy reports whether some keepers are enough to confirm a change.
func (q quorum) storedBy(some Keepers) bool {
	return !slices.ContainsFunc(q.Sets, func(set voters) bool { return len(set.among(some)) < policy.MustStore(len(set)) })
}

// ends reports whether enough ledgers have been handed back whole in a round, and will confirm nothing for another copy of the database.
func (q quorum) ends(r Round, all Keepers) bool {
	answered := all.where(func(k Keeper) bool { return k.keeps() && k.Vouches(r) && k.Stored >= r.Head })
	return q.spares() && !slices.ContainsFunc(q.Sets, func(set voters) bool { return len(set.among(answered)) < policy.MustAnswer(len(set)) })
}

// confirmed returns the Head up to which enough of the keepers have stored every change.
func (q quorum) confirmed(all Keepers) (head int64) {
	if q.storedBy(nil) {
		return math.MaxInt64
	}
	for _, k := range all {
		if q.storedBy(all.where(func(other Keeper) bool { return other.Stored >= k.Stored })) {
			head = max(head, k.Stored)
		}
	}
	return head
}

// wantedVoters leaves out a keeper that may go back with the database, as one machine's snapshot would then outvote a change.
// A backup does not say where each is, so none is added until it has been heard.
func (all Keepers) wantedVoters(present voters) (set voters) {
	for _, k := range all.where(all.counts) {
		if k.Stored > 0 || slices.Contains(present, k.Host) {
			set = append(set, k.Host)
		}
	}
	if len(set) < policy.LeastVoters {
		return nil
	}
	slices.Sort(set)
	return set
}

// Confirmed returns the Head up to which a restore would lose no change, by the word of some keepers.
func (tx *Tx) Confirmed(all Keepers) (int64, error) {
	q, err := tx.quorum()
	return min(all.storedByOne(), q.confirmed(all)), err
}

// CanConfirm reports whether those of the keepers that are online are enough for the quorum.
func (tx *Tx) CanConfirm(all Keepers) (bool, error) {
	online, onlineErr := tx.reporting(all, isOnline)
	q, err := tx.quorum()
	return q.storedBy(online), cmp.Or(onlineErr, err)
}

// FollowKeepers moves the quorum a step towards the present keepers. It is for a database that has caught up, and is told of the policy in force.
func (tx *Tx) FollowKeepers(inForce Progress) error {
	p, promiseErr := tx.promise()
	all, err := tx.Keepers()
	if err := cmp.Or(promiseErr, err); err != nil {
		return err
	}
	q := p.quorum()
	present := append(q.Sets, nil)[0]
	switch wanted := all.wantedVoters(present); {
	case !q.storedBy(all): // most have been revoked, waived or forced out, and will store nothing more
		q.Sets = nil
	case len(q.Sets) == 2:
		if stored, err := tx.quorumIsStored(all, inForce); err != nil || !stored {
			return err
		}
		q.Sets = q.Sets[1:]
	case !slices.Equal(present, wanted):
		q.Sets = []voters{present, wanted}
	default:
		return nil
	}
	q.Ballot, q.Step = p.ballot, q.Step+1
	return putSetting(tx, ballotID, promise{p.ballot, &q})
}

// quorumIsStored reports whether the quorum is confirmed, and the policy that tells the starting hosts of it.
func (tx *Tx) quorumIsStored(all Keepers, inForce Progress) (bool, error) {
	written, seqErr := tx.row(settings, ballotID)
	confirmed, confirmedErr := tx.Confirmed(all)
	lacking, err := tx.KeepersWithout(inForce.Serial, NoSuccessor)
	return min(confirmed, inForce.Published) >= written.seq && len(lacking) == 0, cmp.Or(seqErr, confirmedErr, err)
}

// Quorum returns a policy's.
func (tx *Tx) Quorum() (published policy.Quorum, err error) {
	q, err := tx.quorum()
	if err != nil || !q.spares() {
		return nil, err
	}
	published = make(policy.Quorum, len(q.Sets))
	for i, set := range q.Sets {
		for _, id := range set {
			h, err := tx.Host(id)
			if h == nil { // as while a ledger is being handed back
				return nil, err
			}
			published[i] = append(published[i], h.Current.Addrs[0])
		}
	}
	return published, nil
}
