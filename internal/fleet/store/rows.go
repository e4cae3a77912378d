package store

import (
	"cmp"
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"laneway/internal/fleet/policy"
)

// changeMemory is how long Includes remembers. A lighthouse that was off for longer hands its ledger back, which does no harm.
const changeMemory = 30 * 24 * time.Hour

// knownChanges has those, and the latest change to each row, however old.
const knownChanges = `(SELECT seq FROM changes UNION ALL SELECT seq FROM hosts UNION ALL SELECT seq FROM tokens UNION ALL SELECT seq FROM settings) AS known`

// table is one of those whose rows are numbered as they change.
type table string

const (
	hosts    table = "hosts"
	tokens   table = "tokens"
	settings table = "settings"
)

// Row is a host, a token or a setting, in the form in which it is copied to a lighthouse or a backup.
type Row struct {
	Table  table           `json:"table"`
	ID     string          `json:"id"`
	Seq    int64           `json:"seq"`
	DropAt int64           `json:"drop_at"`
	Body   json.RawMessage `json:"body"`
}

type rowKey struct {
	table table
	id    string
}

// storedRow is zero if there is none.
type storedRow struct {
	seq  int64
	body string
}

func (tx *Tx) row(t table, id string) (storedRow, error) {
	r, known := tx.rows[rowKey{t, id}]
	if known {
		return r, nil
	}
	err := tx.each(func(rows *sql.Rows) error { return rows.Scan(&r.seq, &r.body) }, `SELECT seq, body FROM `+string(t)+` WHERE id = $1`, id)
	if err == nil {
		tx.rows[rowKey{t, id}] = r
	}
	return r, err
}

func get[T any](tx *Tx, t table, id string) (*T, error) {
	r, err := tx.row(t, id)
	if err != nil || r.seq == 0 {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal([]byte(r.body), value); err != nil {
		return nil, failed(err)
	}
	return value, nil
}

// put writes a row, unless it is there already.
func put[T any](tx *Tx, t table, id string, dropAt int64, value T) (changed bool, err error) {
	body, encodeErr := encodeBody(value)
	old, err := tx.row(t, id)
	if err := cmp.Or(encodeErr, err); err != nil || old.body == body {
		tx.latestPut = max(tx.latestPut, old.seq)
		return false, err
	}
	tx.advance()
	tx.latestPut, tx.rows[rowKey{t, id}] = tx.head, storedRow{tx.head, body}
	return true, tx.exec(`INSERT INTO `+string(t)+` VALUES ($1, $2, $3, $4)
		ON CONFLICT (id) DO UPDATE SET seq = excluded.seq, drop_at = excluded.drop_at, body = excluded.body`, id, tx.head, dropAt, body)
}

// HostSeq returns the number of the latest change to a host.
func (tx *Tx) HostSeq(id string) (int64, error) {
	r, err := tx.row(hosts, id)
	return r.seq, err
}

// HostsAfter returns the IDs of those that have changed since Head was seq.
func (tx *Tx) HostsAfter(seq int64) ([]string, error) {
	return column[string](tx, `SELECT id FROM hosts WHERE seq > $1`, seq)
}

// PageRows is the most that RowsAfter returns.
const PageRows = 500

// RowsAfter returns the first of the rows that have changed since Head was seq, in the order of their changes.
// It leaves out the rows of the log that a ledger need not keep past a time, which may be zero.
func (tx *Tx) RowsAfter(seq int64, now time.Time) (changed []Row, err error) {
	err = tx.each(func(rows *sql.Rows) error {
		var r Row
		err := rows.Scan(&r.Table, &r.ID, &r.Seq, &r.DropAt, (*[]byte)(&r.Body))
		changed = append(changed, r)
		return err
	}, `SELECT 'hosts', id, seq, drop_at, body FROM hosts WHERE seq > $1
		UNION ALL SELECT 'tokens', id, seq, drop_at, body FROM tokens WHERE seq > $1
		UNION ALL SELECT 'settings', id, seq, drop_at, body FROM settings WHERE seq > $1 AND (drop_at > $3 OR id NOT LIKE '`+logPrefix+`%')
		ORDER BY seq LIMIT $2`, seq, PageRows, now.Unix())
	return changed, err
}

// Unseen leaves out the rows that this database has itself written, which is all of a ledger after a plain restart.
func (tx *Tx) Unseen(rows []Row) ([]Row, error) {
	list := []byte("0")
	for _, r := range rows {
		list = strconv.AppendInt(append(list, ','), r.Seq, 10)
	}
	seen, err := column[int64](tx, `SELECT seq FROM `+knownChanges+` WHERE seq IN (`+string(list)+`) ORDER BY seq`)
	return slices.DeleteFunc(rows, func(r Row) bool {
		_, found := slices.BinarySearch(seen, r.Seq)
		return found
	}), err
}

// Merge adds what a row from another copy of the database knows. The order and the age of the rows
// do not matter: none undoes a revocation, gives a token a use back, or replaces a later setting.
func (tx *Tx) Merge(r Row, now time.Time) error {
	if r.Table == settings && strings.HasPrefix(r.ID, logPrefix) {
		return tx.mergeLog(r, now)
	}
	if forgotten, err := tx.hasForgotten(r, now); err != nil || forgotten {
		return err
	}
	switch {
	case r.Table == hosts:
		return decodeTo(r, tx.mergeHost)
	case r.Table == tokens:
		return decodeTo(r, tx.mergeToken)
	case r.ID == trustID:
		return decodeTo(r, tx.mergeTrust)
	case r.ID == rulesID:
		return decodeTo[*policy.Rules](r, tx.MergeRules)
	case r.ID == previousID:
		return decodeTo(r, tx.MergePreviousRules)
	case r.ID == boostsID:
		return decodeTo(r, func(b Boosts) error { return tx.MergeBoosts(b, now) })
	case r.ID == blocklistID:
		return decodeTo(r, tx.Block)
	case r.ID == lapsesID:
		return decodeTo(r, tx.noteLapses)
	case r.ID == movedID:
		return decodeTo(r, tx.mergeMove)
	case r.ID == hearsayID:
		return decodeTo(r, tx.mergeHearsay)
	case r.ID == ballotID:
		return decodeTo(r, tx.mergePromise)
	case r.ID == forgottenID:
		return decodeTo(r, tx.NoteForgotten)
	}
	return nil
}

func decodeTo[T any](r Row, use func(T) error) error {
	var value T
	if err := json.Unmarshal(r.Body, &value); err != nil {
		return fmt.Errorf("row %q of %s: %w", r.ID, r.Table, err)
	}
	return use(value)
}

func (tx *Tx) mergeHost(theirs *Host) error {
	ours, err := tx.Host(theirs.ID)
	if err != nil {
		return err
	}
	if ours == nil {
		return tx.PutHost(theirs)
	}
	ours.merge(theirs)
	return tx.PutHost(ours)
}

func (tx *Tx) mergeToken(theirs *Token) error {
	ours, err := tx.Token(theirs.Hash)
	if err != nil {
		return err
	}
	if ours != nil {
		theirs.Used, theirs.Withdrawn = max(theirs.Used, ours.Used), theirs.Withdrawn || ours.Withdrawn
	}
	return tx.PutToken(theirs)
}
