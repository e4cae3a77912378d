package store

import (
	"database/sql"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

// OpenSQLite opens a file whose commits outlast a loss of power, and creates it for its owner alone.
func OpenSQLite(path string) (*sql.DB, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// An existing file is not opened here, since closing it would drop this process's locks on it.
	if f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		f.Close()
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	options := url.Values{"_txlock": {"immediate"}, "_pragma": {"busy_timeout(10000)", "journal_mode(WAL)", "synchronous(FULL)", "foreign_keys(ON)"}}
	return sql.OpenDB(sqliteFile((&url.URL{Scheme: "file", Path: path, RawQuery: options.Encode()}).String())), nil
}

const (
	// SQLite has no queue: a writer in another process tries again every 100 ms, and must find the file free.
	pauseForOthers = 120 * time.Millisecond
	longestStreak  = time.Second
)

// streak is a run of transactions with no pause between them, as in a crowd of joins.
type streak struct{ began, ended time.Time }

// giveWay comes before a transaction, and pauses a streak that would keep a revocation waiting.
func (s *streak) giveWay() {
	if time.Since(s.began) > longestStreak {
		time.Sleep(pauseForOthers - time.Since(s.ended))
	}
	if time.Since(s.ended) >= pauseForOthers {
		s.began = time.Now()
	}
}

func (s *streak) end() { s.ended = time.Now() }
