package store

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
)

// Tx is a transaction. It is valid until the function that was given it returns.
type Tx struct {
	ctx       context.Context
	conn      *sql.Conn
	sql       *sql.Tx
	unsent    pgx.Batch // see flush
	head      int64
	latestPut int64
	*database
	// changes has the numbers that advance has given out, until the commit writes them.
	changes []int64
	// rows has those that have been read or written by their IDs. Nobody else can change them meanwhile.
	rows map[rowKey]storedRow
	// unusedLabels, by labelKey, and addresses are what is known of the tables that are derived from hosts.
	unusedLabels map[string]bool
	addresses    addressSurvey
	server       string         // see dialect.readHead
	skew         *time.Duration // see clockSkew
	// entries are for the log, and actor is as in ActAs.
	entries []Entry
	actor   string
	// silence ends the transaction, unless another statement begins in time.
	silence *time.Timer
}

// Head is the number of the latest change to a host, a token or a setting.
func (tx *Tx) Head() int64 { return tx.head }

// LatestPut is the number of the latest change to any row that this transaction has put, even if it found the row as it was.
func (tx *Tx) LatestPut() int64 { return tx.latestPut }

// advance numbers a change. The numbers follow the clock, so that a restored database does not give one out again.
// While the clock is behind them, a random step sees to that.
func (tx *Tx) advance() {
	if now := time.Now().UnixMicro(); now > tx.head {
		tx.head = now
	} else {
		tx.head += 1 + rand.Int64N(10_000)
	}
	tx.changes = append(tx.changes, tx.head)
}

func (tx *Tx) putChanges() error {
	if len(tx.changes) == 0 {
		return nil
	}
	return cmp.Or(tx.exec(`UPDATE head SET seq = $1`, tx.head), tx.exec(`INSERT INTO changes SELECT CAST(value AS BIGINT) FROM `+tx.textList, listOf(tx.changes)))
}

// listOf returns the argument of dialect.textList.
func listOf[T int64 | string](values []T) string {
	list, _ := json.Marshal(values) // it cannot fail
	return string(list)
}

// Includes reports whether the database has been through the state in which Head was seq.
func (tx *Tx) Includes(seq int64) (bool, error) {
	if seq == 0 || seq == tx.head || slices.Contains(tx.changes, seq) {
		return true, nil
	}
	return one[bool](tx, `SELECT true FROM `+knownChanges+` WHERE seq = $1 LIMIT 1`, seq)
}

// clockSkew returns how far the database's clock is ahead of this machine's. Machines compare times by that one.
func (tx *Tx) clockSkew() (time.Duration, error) {
	if tx.readClock == "" {
		return 0, nil
	}
	if tx.skew == nil {
		now, err := one[time.Time](tx, tx.readClock)
		if err != nil {
			return 0, err
		}
		tx.skew = new(time.Until(now))
	}
	return *tx.skew, nil
}

// exec may leave a statement's error to a later call, or to the commit.
func (tx *Tx) exec(query string, args ...any) error {
	if tx.engine == InPostgres && len(args) > 0 { // one with none may be a script
		tx.unsent.Queue(query, args...)
		return nil
	}
	if err := tx.flush(); err != nil {
		return err
	}
	_, err := tx.sql.ExecContext(tx.ctx, query, args...)
	return failed(err)
}

// each calls scan for each row of a query.
func (tx *Tx) each(scan func(*sql.Rows) error, query string, args ...any) error {
	if err := tx.flush(); err != nil {
		return err
	}
	rows, err := tx.sql.QueryContext(tx.ctx, query, args...)
	if err != nil {
		return failed(err)
	}
	defer rows.Close()
	for rows.Next() {
		if err := scan(rows); err != nil {
			return failed(err)
		}
	}
	return failed(rows.Err())
}

// column returns the values of a query that selects one column.
func column[T any](tx *Tx, query string, args ...any) (values []T, err error) {
	err = tx.each(func(rows *sql.Rows) error {
		values = append(values, *new(T))
		return rows.Scan(&values[len(values)-1])
	}, query, args...)
	return values, err
}

// one returns the first value of a column, or the zero value.
func one[T any](tx *Tx, query string, args ...any) (T, error) {
	return first(column[T](tx, query, args...))
}

func first[T any](values []T, err error) (value T, _ error) {
	if len(values) > 0 {
		value = values[0]
	}
	return value, err
}

// bodies decodes a column of JSON.
func bodies[T any](tx *Tx, query string, args ...any) (values []*T, err error) {
	err = tx.each(func(rows *sql.Rows) error {
		var body []byte
		if err := rows.Scan(&body); err != nil {
			return err
		}
		values = append(values, new(T))
		return json.Unmarshal(body, values[len(values)-1])
	}, query, args...)
	return values, err
}

// encodeBody returns JSON in ASCII, which a PostgreSQL of any encoding stores as it is. Asking for UTF-8 as the client's encoding
// would not do: that refuses the letters which the database's lacks, and garbles those that were stored without it.
func encodeBody[T any](value T) (string, error) {
	text, err := json.Marshal(value)
	if utf8.RuneCount(text) == len(text) {
		return string(text), err
	}
	var ascii []byte
	for _, unit := range utf16.Encode([]rune(string(text))) {
		if unit < utf8.RuneSelf {
			ascii = append(ascii, byte(unit))
		} else {
			ascii = fmt.Appendf(ascii, `\u%04x`, unit)
		}
	}
	return string(ascii), err
}
