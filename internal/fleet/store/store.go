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
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxReaders, maxReadersAhead = 8, 2
	// statementTime bounds the wait for each answer, and so not a transaction that imports a large directory.
	statementTime = 20 * time.Second
)

//go:embed schema.sql
var schema string

//go:embed rounds.sql
var roundsSchema string

// Store is an open database. It is safe for concurrent use.
type Store struct {
	*database
	// writers lets one at a time wait for the turn to write. readers have a queue of their own, so that a crowd of them keeps no connection from a writer.
	writers, readers *semaphore.Weighted
	ahead            *Store
}

type database struct {
	db *sql.DB
	// writer queues this process's writers, which SQLite would have sleep and try again.
	writer  *semaphore.Weighted
	streak  streak // the writer's
	bare    atomic.Pointer[bareRow]
	dialled atomic.Pointer[netip.Addr] // see openPostgres
	dialect
}

func (d *database) withQueues(readers int64) *Store {
	return &Store{database: d, writers: semaphore.NewWeighted(1), readers: semaphore.NewWeighted(readers)}
}

// Ahead returns the same database with queues of its own. However many wait for s, its callers wait for one transaction of theirs at most.
func (s *Store) Ahead() *Store { return cmp.Or(s.ahead, s) }

// dialect holds the statements in which the two databases differ.
type dialect struct {
	// beginWrite comes before a writer takes its lock, unless it is empty.
	beginWrite                       string
	lockSchema, countHeads, readAddr string
	// readHead also names the server's run and its copy of the table, either of which differs once the database has been replaced.
	readHead, forUpdate string
	// readClock is empty if the database has this machine's.
	readClock string
	// textList is a table with a column "value", from the statement's first argument, which is a JSON array.
	textList string
	// fromHex returns an expression for the bytes that another spells.
	fromHex func(text string) string
	engine  Engine
}

var (
	sqlite = dialect{ // whose writers lock the whole file as they begin
		lockSchema: `SELECT 1`,
		countHeads: `SELECT count(*) FROM sqlite_schema WHERE name = 'head'`,
		readHead:   `SELECT seq, '' FROM head`,
		readAddr:   `SELECT ''`,
		textList:   `json_each($1)`,
		fromHex:    func(text string) string { return `unhex(` + text + `)` },
		engine:     InSQLite,
	}

	reading = &sql.TxOptions{ReadOnly: true, Isolation: sql.LevelRepeatableRead}
	// A writer must see what the one before it wrote while it waited, whatever the server's default is.
	writing = &sql.TxOptions{Isolation: sql.LevelReadCommitted}
)

// Open connects to a PostgreSQL URL, or else opens an SQLite file. It creates the tables if there are none.
func Open(ctx context.Context, location string) (_ *Store, err error) {
	s := (&database{writer: semaphore.NewWeighted(1), dialect: sqlite}).withQueues(maxReaders)
	s.ahead = s.withQueues(maxReadersAhead)
	name := location
	if IsPostgres(location) {
		name, s.dialect = "PostgreSQL", postgres // the URL may hold a password
		s.db, err = openPostgres(location, &s.dialled)
	} else {
		s.db, err = OpenSQLite(location)
	}
	if err != nil {
		return nil, err
	}
	s.db.SetMaxIdleConns(maxReaders + maxReadersAhead + 1)
	if err := s.Migrate(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, explainTLS(err)), s.Close())
	}
	return s, nil
}

// IsEmpty reports whether the database answers, and has no fleet. It may have no tables either.
func (s *Store) IsEmpty(ctx context.Context) bool {
	return errors.Is(s.transact(ctx, reading, func(tx *Tx) error {
		if heads, err := one[int](tx, s.countHeads); err != nil || heads == 0 {
			return cmp.Or(err, ErrEmpty)
		}
		_, err := tx.Trust()
		return err
	}), ErrEmpty)
}

// errHeadless is not put right by a new head, which a dump that is being loaded would double.
var errHeadless = errors.New("the fleet's tables have been emptied: unless a dump is being loaded, drop them, and an authority makes and fills them again")

// Migrate brings the database to the latest format. It waits for no writer if there is nothing to do.
func (s *Store) Migrate(ctx context.Context) error {
	steps := []string{schema + `INSERT INTO head VALUES (1, 0);`, roundsSchema}
	var format int
	readFormat := func(tx *Tx) (err error) {
		if heads, err := one[int](tx, s.countHeads); err != nil || heads == 0 {
			return err
		}
		if format, err = one[int](tx, `SELECT format FROM head`); err == nil && format == 0 {
			err = errHeadless
		} else if err == nil && (format < 0 || format > len(steps)) {
			err = fmt.Errorf("the database has format %d, and this version of Laneway reads 1 to %d", format, len(steps))
		}
		return err
	}
	if err := s.transact(ctx, reading, readFormat); err != nil || format == len(steps) {
		return err
	}
	return s.transact(ctx, writing, func(tx *Tx) error {
		if err := tx.exec(s.lockSchema); err != nil {
			return err
		}
		if err := readFormat(tx); err != nil {
			return err
		}
		return tx.exec(strings.Join(steps[format:], "") + fmt.Sprintf(`UPDATE head SET format = %d`, len(steps)))
	})
}

// Close ends the connections.
func (s *Store) Close() error { return s.db.Close() }

// Update runs f alone among all writers. If it returns nil, what f wrote is on disk.
func (s *Store) Update(ctx context.Context, f func(*Tx) error) error {
	return s.update(ctx, unlessMoved(f))
}

func (s *Store) update(ctx context.Context, f func(*Tx) error) error {
	if err := s.writers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writers.Release(1)
	if err := s.writer.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.writer.Release(1)
	if s.engine == InSQLite {
		s.streak.giveWay()
		defer s.streak.end()
	}
	return s.transact(ctx, writing, withHead(s.readHead+s.forUpdate, f))
}

// View runs f on one consistent state of the database, and waits for no writer.
func (s *Store) View(ctx context.Context, f func(*Tx) error) error {
	return s.view(ctx, unlessMoved(f))
}

func (s *Store) view(ctx context.Context, f func(*Tx) error) error {
	if err := s.readers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.readers.Release(1)
	return s.transact(ctx, reading, withHead(s.readHead, f))
}

// Read is View for a function that returns a value.
func Read[T any](ctx context.Context, s *Store, f func(*Tx) (T, error)) (value T, err error) {
	err = s.View(ctx, func(tx *Tx) (err error) {
		value, err = f(tx)
		return err
	})
	return value, err
}

// errMixed keeps a dump's old rows from passing for part of what has been rebuilt from the ledgers.
var errMixed = errors.New("a dump has been loaded over the fleet's database, which was not empty: drop its tables, or load the dump again with 'pg_restore --clean'")

func withHead(query string, f func(*Tx) error) func(*Tx) error {
	return func(tx *Tx) error {
		heads := 0
		if err := tx.each(func(rows *sql.Rows) error { heads++; return rows.Scan(&tx.head, &tx.server) }, query); err != nil {
			return err
		}
		if heads > 1 {
			return errMixed
		}
		return f(tx)
	}
}

func (s *Store) transact(ctx context.Context, options *sql.TxOptions, f func(*Tx) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence, committing := time.AfterFunc(statementTime, cancel), false
	defer func() {
		if !silence.Stop() && err != nil {
			err = failed(fmt.Errorf("no answer in %v", statementTime))
		}
		if committing && err != nil {
			err = fmt.Errorf("%w, and the change may or may not have been made", err)
		}
	}()
	conn, err := s.db.Conn(ctx)
	if err != nil {
		return failed(err)
	}
	defer conn.Close()
	tx, err := conn.BeginTx(ctx, options)
	if err != nil {
		return failed(err)
	}
	defer tx.Rollback() //nolint:errcheck // it does nothing after a commit
	t := &Tx{
		ctx: ctx, conn: conn, sql: tx, silence: silence, database: s.database, rows: map[rowKey]storedRow{},
		unusedLabels: map[string]bool{}, addresses: addressSurvey{taken: map[[16]byte]bool{}},
	}
	if !options.ReadOnly && s.beginWrite != "" {
		if err := t.exec(s.beginWrite); err != nil {
			return err
		}
	}
	if err := f(t); err != nil {
		return err
	}
	if err := cmp.Or(t.putLog(), t.putChanges(), t.flush()); err != nil {
		return err
	}
	committing = !options.ReadOnly
	return failed(tx.Commit())
}

func failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the fleet's database: %w", err)
}
