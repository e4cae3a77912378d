package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

// The log is rows of the table settings, which an authority of 0.2.0 can share: it hands them on to the ledgers, and reads none.
// Each has the entries of one transaction, so a crowd's joins share a row. See journal/fleet-log.md.
const (
	logPrefix = "log/"
	// maxLogRow bounds the entries of a row.
	maxLogRow = 500

	// LogMemory is how long the database and its backups keep an entry.
	LogMemory = 400 * 24 * time.Hour
	// A ledger keeps it for less, as each start of an authority reads the ledgers whole. The joins of ephemeral hosts have no other bound.
	ledgerLogMemory, ledgerSpotMemory = 30 * 24 * time.Hour, 3 * 24 * time.Hour
)

// Action is the kind of an Entry.
type Action string

// The actions.
const (
	ActionFound    Action = "found"    // the database was first filled
	ActionToken    Action = "token"    // one was made
	ActionWithdraw Action = "withdraw" // a token
	ActionJoin     Action = "join"
	ActionSign     Action = "sign" // a key was given a certificate with other rights, or its first, and not by a token
	ActionGroups   Action = "groups"
	ActionRevoke   Action = "revoke"
	ActionLeave    Action = "leave"
	ActionBlock    Action = "block" // certificates that are not on record
	ActionRules    Action = "rules"
	ActionCA       Action = "ca"
	ActionBoost    Action = "boost"
)

// Actions lists them.
var Actions = []Action{ActionFound, ActionToken, ActionWithdraw, ActionJoin, ActionSign, ActionGroups, ActionRevoke, ActionLeave, ActionBlock, ActionRules, ActionCA, ActionBoost}

// Entry is one change. "laneway fleet log --json" prints it, so fields are added but never renamed.
type Entry struct {
	At     time.Time `json:"at"`
	By     string    `json:"by"` // empty for one that an older program has made
	Action Action    `json:"action"`

	Host      string     `json:"host,omitempty"`
	Address   netip.Addr `json:"address,omitzero"`
	Groups    []string   `json:"groups,omitempty"` // that the host or the token has from now on
	Ephemeral bool       `json:"ephemeral,omitempty"`
	Token     string     `json:"token,omitempty"` // its ID
	CA        string     `json:"ca,omitempty"`    // its fingerprint
	Detail    string     `json:"detail,omitempty"`
	Diff      string     `json:"diff,omitempty"` // of the rules
}

// ActAs has the changes to hosts, tokens and CAs logged in somebody's name, until the result is called.
// With no name nothing is logged, as befits a merge, which brings the entries that were made at the time.
func (tx *Tx) ActAs(who string) (end func()) {
	before := tx.actor
	tx.actor = who
	return func() { tx.actor = before }
}

// Log fills in At and By. The entry is written with the transaction, or not at all.
func (tx *Tx) Log(e Entry) {
	if tx.actor != "" {
		e.At, e.By = time.Now().UTC(), tx.actor
		tx.entries = append(tx.entries, e)
	}
}

// putLog comes last in a transaction. Its rows are confirmed with the others, since a ledger vouches only for whole transactions.
func (tx *Tx) putLog() error {
	for entries := range slices.Chunk(tx.entries, maxLogRow) {
		memory := ledgerSpotMemory
		if slices.ContainsFunc(entries, func(e Entry) bool { return e.Action != ActionJoin && e.Action != ActionLeave || !e.Ephemeral }) {
			memory = ledgerLogMemory
		}
		id := fmt.Sprintf("%s%d-%08x", logPrefix, tx.head, rand.Uint32())
		tx.rows[rowKey{settings, id}] = storedRow{} // which spares asking for it
		if _, err := put(tx, settings, id, time.Now().Add(memory).Unix(), entries); err != nil {
			return err
		}
	}
	return nil
}

// mergeLog passes over a row that the database would drop again.
func (tx *Tx) mergeLog(r Row, now time.Time) error {
	if r.DropAt < now.Add(-LogMemory).Unix() {
		return nil
	}
	if ours, err := tx.row(settings, r.ID); err != nil || ours.seq != 0 {
		return err
	}
	_, err := put(tx, settings, r.ID, r.DropAt, r.Body) // as it is, since a later program may have added fields
	return err
}

// dropOldLog counts from when the ledgers have let go of a row, so that none brings it back.
func (tx *Tx) dropOldLog(now time.Time) error {
	before := now.Add(-LogMemory)
	return tx.exec(`DELETE FROM settings WHERE seq < $1 AND drop_at < $2 AND id LIKE '`+logPrefix+`%'`, before.UnixMicro(), before.Unix())
}

// Entries returns the whole log, oldest first.
func (tx *Tx) Entries() (all []Entry, err error) {
	rows, err := bodies[[]Entry](tx, `SELECT body FROM settings WHERE id LIKE '`+logPrefix+`%' ORDER BY id`)
	for _, entries := range rows {
		all = append(all, *entries...)
	}
	slices.SortStableFunc(all, func(a, b Entry) int { return cmp.Compare(a.At.UnixNano(), b.At.UnixNano()) })
	return all, err
}
