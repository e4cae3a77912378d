// Package store is the database of a fleet's authority: SQLite, or a PostgreSQL that several share.
// Authorities and the operator's commands all work on it directly. Writers take turns, so a
// transaction that finds a name or an address free can take it.
package store

import (
	"cmp"
	"context"
	"database/sql"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	"golang.org/x/sync/semaphore"
)

const (
	format     = 1
	maxReaders = 8
	// connectTime is for a URL with no connect_timeout, with which pgx would wait for ever.
	connectTime = 10 * time.Second
	// statementTime bounds the wait for each answer, and so not a transaction that imports a large directory.
	statementTime = 20 * time.Second
)

//go:embed schema.sql
var schema string

// Store is an open database. It is safe for concurrent use.
type Store struct {
	db *sql.DB
	// writer queues this process's writers, which SQLite would have sleep and try again.
	writer *semaphore.Weighted
	// readers have a queue of their own, so that a crowd of them keeps no connection from a writer.
	readers *semaphore.Weighted
	dialect
}

// dialect holds the statements in which the two databases differ.
type dialect struct{ lockSchema, countHeads, lockHead string }

var (
	sqlite = dialect{ // whose writers lock the whole file as they begin
		lockSchema: `SELECT 1`,
		countHeads: `SELECT count(*) FROM sqlite_schema WHERE name = 'head'`,
		lockHead:   `SELECT seq FROM head`,
	}
	postgres = dialect{
		lockSchema: `SELECT pg_advisory_xact_lock(hashtext('laneway fleet'))`,
		countHeads: `SELECT count(*) FROM pg_tables WHERE tablename = 'head' AND schemaname = current_schema()`,
		lockHead:   `SELECT seq FROM head FOR UPDATE`,
	}
)

// IsPostgres reports whether a location is a PostgreSQL URL.
func IsPostgres(location string) bool {
	return strings.HasPrefix(location, "postgres://") || strings.HasPrefix(location, "postgresql://")
}

// Open connects to a PostgreSQL URL, or else opens an SQLite file. It creates the tables if there are none.
func Open(ctx context.Context, location string) (_ *Store, err error) {
	s := &Store{writer: semaphore.NewWeighted(1), readers: semaphore.NewWeighted(maxReaders), dialect: sqlite}
	name := location
	if IsPostgres(location) {
		name, s.dialect = "PostgreSQL", postgres // the URL may hold a password
		s.db, err = openPostgres(location)
	} else {
		s.db, err = OpenSQLite(location)
	}
	if err != nil {
		return nil, err
	}
	s.db.SetMaxIdleConns(maxReaders + 1)
	if err := s.migrate(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), s.Close())
	}
	return s, nil
}

func openPostgres(url string) (*sql.DB, error) {
	cfg, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	// An authority that freezes or is cut off in a transaction must not keep the others from writing.
	cfg.RuntimeParams["idle_in_transaction_session_timeout"] = "5s"
	cfg.ConnectTimeout = cmp.Or(cfg.ConnectTimeout, connectTime)
	return stdlib.OpenDB(*cfg), nil
}

func (s *Store) migrate(ctx context.Context) error {
	return s.transact(ctx, nil, func(tx *Tx) error {
		if err := tx.exec(s.lockSchema); err != nil {
			return err
		}
		heads, err := one[int](tx, s.countHeads)
		if err != nil {
			return err
		}
		if heads == 0 {
			return tx.exec(schema + fmt.Sprintf(`INSERT INTO head VALUES (%d, 0)`, format))
		}
		found, err := one[int](tx, `SELECT format FROM head`)
		if err == nil && found != format {
			err = fmt.Errorf("the database has format %d, and this version of Laneway reads %d", found, format)
		}
		return err
	})
}

// Close ends the connections.
func (s *Store) Close() error { return s.db.Close() }

// Update runs f alone among all writers. If it returns nil, what f wrote is on disk.
func (s *Store) Update(ctx context.Context, f func(*Tx) error) error {
	if err := s.writer.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writer.Release(1)
	return s.transact(ctx, nil, withHead(s.lockHead, f))
}

// View runs f on one consistent state of the database, and waits for no writer.
func (s *Store) View(ctx context.Context, f func(*Tx) error) error {
	if err := s.readers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.readers.Release(1)
	return s.transact(ctx, &sql.TxOptions{ReadOnly: true, Isolation: sql.LevelRepeatableRead}, withHead(`SELECT seq FROM head`, f))
}

// Read is View for a function that returns a value.
func Read[T any](ctx context.Context, s *Store, f func(*Tx) (T, error)) (value T, err error) {
	err = s.View(ctx, func(tx *Tx) (err error) {
		value, err = f(tx)
		return err
	})
	return value, err
}

func withHead(query string, f func(*Tx) error) func(*Tx) error {
	return func(tx *Tx) (err error) {
		if tx.head, err = one[int64](tx, query); err != nil {
			return err
		}
		return f(tx)
	}
}

func (s *Store) transact(ctx context.Context, options *sql.TxOptions, f func(*Tx) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(statementTime, cancel)
	defer func() {
		if !silence.Stop() && err != nil {
			err = failed(fmt.Errorf("no answer in %v", statementTime))
		}
	}()
	tx, err := s.db.BeginTx(ctx, options)
	if err != nil {
		return failed(err)
	}
	defer tx.Rollback() //nolint:errcheck // it does nothing after a commit
	if err := f(&Tx{ctx: ctx, sql: tx, silence: silence}); err != nil {
		return err
	}
	return failed(tx.Commit())
}

func failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the fleet's database: %w", err)
}
