package store

import (
	"cmp"
	"time"
)

// ballot ranks a round among those of every copy of the database, as in Paxos. A round ends only once each ledger, or a majority,
// has stored its ballot, and a copy that is handed back a higher one begins again. So no two copies grant at once.
type ballot struct {
	Began time.Time `json:"began"`
	Round string    `json:"round"`
}

func (b ballot) compare(other ballot) int {
	return cmp.Or(b.Began.Compare(other.Began), cmp.Compare(b.Round, other.Round))
}

// promise is the row with the highest ballot, and the highest quorum.
type promise struct {
	ballot
	// Quorum is nil if a release that knows of none has written the row. That confirms at one ledger, and so ends any earlier quorum.
	Quorum *quorum `json:"quorum,omitempty"`
}

func (p promise) quorum() quorum { return *cmp.Or(p.Quorum, &quorum{Ballot: p.ballot}) }

func (tx *Tx) promise() (promise, error) { return settingOrZero[promise](tx, ballotID) }

func (tx *Tx) raiseBallot(round string) error {
	last, err := tx.promise()
	if err != nil {
		return err
	}
	return putSetting(tx, ballotID, promise{ballot{Later(time.Now(), last.Began), round}, new(last.quorum())})
}

func (tx *Tx) mergePromise(theirs promise) error {
	ours, err := tx.promise()
	if err != nil {
		return err
	}
	merged := promise{ours.ballot, new(ours.quorum())}
	if theirs.compare(ours.ballot) > 0 {
		merged.ballot = theirs.ballot
	}
	if theirs.quorum().outranks(ours.quorum()) {
		merged.Quorum = new(theirs.quorum())
	}
	return putSetting(tx, ballotID, merged)
}
