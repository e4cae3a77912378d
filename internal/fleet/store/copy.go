package store

import (
	"context"
	"database/sql"
	"errors"
	"time"
)

// Engine is the kind of database that a fleet lives in.
type Engine string

// Several authorities can share only PostgreSQL.
const (
	InSQLite   Engine = "sqlite"
	InPostgres Engine = "postgres"
)

// ErrMoved is the error of every transaction on an SQLite file that is only a copy of a fleet in PostgreSQL.
// An authority that went on with it would give out what the others do.
var ErrMoved = errors.New("the fleet has moved to PostgreSQL, and fleet.db is only a copy: " +
	"start 'laneway fleet serve' with --database and the URL, or if PostgreSQL and the other authorities are gone for good, with --database fleet.db")

// move is the last change of a fleet's Engine. Ledgers carry it to the copies that were made before.
type move struct {
	To Engine `json:"to"`
	At int64  `json:"at"` // in Unix microseconds
}

func unlessMoved(f func(*Tx) error) func(*Tx) error {
	return func(tx *Tx) error {
		if tx.engine == InPostgres {
			return f(tx)
		}
		if last, err := settingOrZero[move](tx, movedID); err != nil {
			return err
		} else if last.To == InPostgres {
			return ErrMoved
		}
		return f(tx)
	}
}

// SetEngine records where the fleet lives from now on.
func (s *Store) SetEngine(ctx context.Context, engine Engine) error {
	return s.update(ctx, func(tx *Tx) error {
		last, err := settingOrZero[move](tx, movedID)
		if err != nil || last.To == engine {
			return err
		}
		if last.To == InPostgres {
			if err := tx.SetRestored(true); err != nil {
				return err
			}
		}
		return putSetting(tx, movedID, move{engine, max(last.At+1, time.Now().UnixMicro())})
	})
}

func (tx *Tx) mergeMove(theirs move) error {
	ours, err := settingOrZero[move](tx, movedID)
	if err != nil || ours.At >= theirs.At {
		return err
	}
	return putSetting(tx, movedID, theirs)
}

// Snapshot is a database but for what hosts and authorities have reported. It is held in
// memory, so that no transaction on the source waits for the disk that it is written to.
type Snapshot struct {
	Trust *Trust

	restored bool
	revoking []Revoking
	rows     []Row
	policies []policyRow
}

type policyRow struct {
	serial         int64
	digest, signed []byte
}

// Snapshot reads one, also from a database that has moved.
func (s *Store) Snapshot(ctx context.Context) (*Snapshot, error) {
	snapshot := new(Snapshot)
	return snapshot, s.view(ctx, snapshot.read)
}

// MarkAsOld is for one that the fleet goes on without. By the time it is used, a name that was being revoked may be another host's.
func (s *Snapshot) MarkAsOld() { s.restored, s.revoking = true, nil }

func (s *Snapshot) read(tx *Tx) (err error) {
	if s.Trust, err = tx.Trust(); err != nil {
		return err
	}
	if s.restored, err = tx.Restored(); err != nil {
		return err
	}
	if s.revoking, err = tx.Revoking(); err != nil {
		return err
	}
	for seq := int64(0); ; seq = s.rows[len(s.rows)-1].Seq {
		page, err := tx.RowsAfter(seq, time.Time{})
		if err != nil {
			return err
		}
		if s.rows = append(s.rows, page...); len(page) < PageRows {
			break
		}
	}
	return tx.each(func(rows *sql.Rows) error {
		var p policyRow
		err := rows.Scan(&p.serial, &p.digest, &p.signed)
		s.policies = append(s.policies, p)
		return err
	}, `SELECT serial, digest, signed FROM policies`)
}

// Merge adds what a snapshot knows.
func (s *Store) Merge(ctx context.Context, snapshot *Snapshot) error {
	return s.update(ctx, func(tx *Tx) error {
		for _, r := range snapshot.rows {
			if err := tx.Merge(r, time.Time{}); err != nil { // only an authority at work knows what to drop
				return err
			}
		}
		for _, p := range snapshot.policies {
			if err := tx.addPolicy(p.serial, p.digest, p.signed); err != nil {
				return err
			}
		}
		if err := tx.NoteRevoking(snapshot.revoking...); err != nil || !snapshot.restored {
			return err
		}
		return tx.SetRestored(true)
	})
}
