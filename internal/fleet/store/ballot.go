package store

import (
	"cmp"
	"time"
)

// ballot ranks a round among those of every copy of the database, as in Paxos. A round ends only once each ledger has
// stored its ballot, and a copy that is handed back a higher one begins again. So no two copies grant at once.
type ballot struct {
	Began time.Time `json:"began"`
	Round string    `json:"round"`
}

func (tx *Tx) ballot() (ballot, error) { return settingOrZero[ballot](tx, ballotID) }

func (tx *Tx) raiseBallot(round string) error {
	last, err := tx.ballot()
	if err != nil {
		return err
	}
	return putSetting(tx, ballotID, ballot{Later(time.Now(), last.Began), round})
}

func (tx *Tx) mergeBallot(theirs ballot) error {
	ours, err := tx.ballot()
	if err != nil || cmp.Or(theirs.Began.Compare(ours.Began), cmp.Compare(theirs.Round, ours.Round)) <= 0 {
		return err
	}
	return putSetting(tx, ballotID, theirs)
}
