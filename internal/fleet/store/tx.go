package store

import (
	"context"
	"database/sql"
	"encoding/json"
	"time"
)

// Tx is a transaction. It is valid until the function that was given it returns.
type Tx struct {
	ctx  context.Context
	sql  *sql.Tx
	head int64
	// silence ends the transaction, unless another statement begins in time.
	silence *time.Timer
}

// Head is the number of the latest change to a host, a token or a setting.
func (tx *Tx) Head() int64 { return tx.head }

// advance numbers a change. The numbers follow the clock, so that a restored database does not give one out again.
func (tx *Tx) advance() error {
	tx.head = max(tx.head+1, time.Now().UnixMicro())
	if err := tx.exec(`UPDATE head SET seq = $1`, tx.head); err != nil {
		return err
	}
	return tx.exec(`INSERT INTO changes VALUES ($1)`, tx.head)
}

// Includes reports whether the database has been through the state in which Head was seq.
func (tx *Tx) Includes(seq int64) (bool, error) {
	if seq == 0 || seq == tx.head {
		return true, nil
	}
	return one[bool](tx, `SELECT true FROM changes WHERE seq = $1`, seq)
}

func (tx *Tx) exec(query string, args ...any) error {
	tx.silence.Reset(statementTime)
	_, err := tx.sql.ExecContext(tx.ctx, query, args...)
	return failed(err)
}

// each calls scan for each row of a query.
func (tx *Tx) each(scan func(*sql.Rows) error, query string, args ...any) error {
	tx.silence.Reset(statementTime)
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
