// Package ledger is a lighthouse's copy of the authority's hosts, tokens and settings. An authority
// whose database is restored from a backup, or lost, learns from it what has happened since.
package ledger

import (
	"context"
	"database/sql"
	"errors"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// FileName is that of the ledger in a state directory. The digit is its format's.
const FileName = "fleet-ledger-1.db"

const schema = `
CREATE TABLE IF NOT EXISTS records (id TEXT PRIMARY KEY, drop_at INTEGER NOT NULL, sealed BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS records_by_drop_at ON records (drop_at);
CREATE TABLE IF NOT EXISTS position AS SELECT 0 AS seq;
CREATE TABLE IF NOT EXISTS written_in AS SELECT '' AS file;`

// unfinished stands for the identity of a file that was empty or a copy, until it has been filled.
const unfinished = "unfinished"

// Ledger is an SQLite file of sealed records.
type Ledger struct {
	db    *sql.DB
	seq   int64
	empty bool
	// file is the identity of this one, and writtenIn that of the one that the last records were added to, if it is known.
	file, writtenIn string
}

// Open creates the file if it is missing.
func Open(ctx context.Context, path string) (*Ledger, error) {
	db, err := store.OpenSQLite(path)
	if err != nil {
		return nil, err
	}
	l := &Ledger{db: db}
	if _, err = db.ExecContext(ctx, schema); err == nil {
		err = db.QueryRowContext(ctx, `SELECT seq, file FROM position, written_in`).Scan(&l.seq, &l.writtenIn)
	}
	if err == nil {
		l.file, err = identify(path)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	l.empty = l.seq == 0
	return l, nil
}

// Close closes the file.
func (l *Ledger) Close() error { return l.db.Close() }

// Seq is that of the last record that was added.
func (l *Ledger) Seq() int64 { return l.seq }

// Empty reports whether no record has ever been added.
func (l *Ledger) Empty() bool { return l.empty }

// Copied reports whether the file is a copy that has not been filled again, or has only its first pages. The original may have had more.
func (l *Ledger) Copied() bool { return l.writtenIn != "" && l.writtenIn != l.file }

// Add stores records in the place of those with the same IDs, and drops those whose time was up by a Unix time. more says that other pages follow.
func (l *Ledger) Add(ctx context.Context, records []protocol.Record, forgotten int64, more bool) error {
	writtenIn := l.file
	if more && (l.empty || l.Copied()) {
		writtenIn = unfinished
	}
	tx, err := l.db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // it does nothing after a commit
	seq := l.seq
	for _, r := range records {
		if _, err := tx.ExecContext(ctx, `REPLACE INTO records VALUES (?, ?, ?)`, r.ID, r.Until, r.Sealed); err != nil {
			return err
		}
		seq = r.Seq
	}
	const finish = `DELETE FROM records WHERE drop_at > 0 AND drop_at <= $1; UPDATE position SET seq = $2; UPDATE written_in SET file = $3`
	if _, err := tx.ExecContext(ctx, finish, forgotten, seq, writtenIn); err != nil {
		return err
	}
	if err := tx.Commit(); err != nil {
		return err
	}
	l.seq, l.empty, l.writtenIn = seq, false, writtenIn
	return nil
}

// HandBack gives every record to send, a page at a time. Seq is then 0, so that the authority sends its own from the start.
func (l *Ledger) HandBack(ctx context.Context, send func([]protocol.Record) error) error {
	for after := ""; ; {
		page, err := l.page(ctx, after)
		if err != nil {
			return err
		}
		if err := send(page); err != nil {
			return err
		}
		if protocol.IsLastPage(page) {
			break
		}
		after = page[len(page)-1].ID
	}
	l.seq = 0 // a restart before the next Add only repeats this
	return nil
}

func (l *Ledger) page(ctx context.Context, after string) (page []protocol.Record, err error) {
	rows, err := l.db.QueryContext(ctx, `SELECT id, sealed FROM records WHERE id > ? ORDER BY id`, after)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for size := 0; size < protocol.PageBytes && rows.Next(); {
		var r protocol.Record
		if err := rows.Scan(&r.ID, &r.Sealed); err != nil {
			return nil, err
		}
		page, size = append(page, r), size+len(r.Sealed)
	}
	return page, rows.Err()
}
