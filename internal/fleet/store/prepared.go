package store

import (
	"context"
	"database/sql/driver"
	"errors"

	modernc "modernc.org/sqlite"
)

// maxPrepared is more than the package has, so only those whose text varies fill it.
const maxPrepared = 256

// sqliteFile is a driver.Connector whose connections parse each statement once, as pgx's do. database/sql cannot: it prepares
// on another connection than the transaction's.
type sqliteFile string

func (sqliteFile) Driver() driver.Driver { return new(modernc.Driver) }

func (name sqliteFile) Connect(context.Context) (driver.Conn, error) {
	conn, err := name.Driver().Open(string(name))
	if err != nil {
		return nil, err
	}
	return &preparingConn{conn.(sqliteConn), map[string]statement{}}, nil
}

type sqliteConn interface {
	driver.Conn
	driver.ConnBeginTx
	driver.Validator
}

type statement interface {
	driver.Stmt
	driver.StmtExecContext
	driver.StmtQueryContext
}

// preparingConn runs one statement at a time. None is interrupted, which would take a goroutine for each: a transaction waits only as it begins.
type preparingConn struct {
	sqliteConn
	prepared map[string]statement
}

func (c *preparingConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	s, err := c.prepare(query)
	if err != nil {
		return nil, err
	}
	return s.ExecContext(context.WithoutCancel(ctx), args)
}

func (c *preparingConn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	s, err := c.prepare(query)
	if err != nil {
		return nil, err
	}
	return s.QueryContext(context.WithoutCancel(ctx), args)
}

func (c *preparingConn) prepare(query string) (statement, error) {
	if s := c.prepared[query]; s != nil {
		return s, nil
	}
	if len(c.prepared) == maxPrepared {
		if err := c.forget(); err != nil {
			return nil, err
		}
	}
	s, err := c.Prepare(query)
	if err != nil {
		return nil, err
	}
	c.prepared[query] = s.(statement)
	return c.prepared[query], nil
}

func (c *preparingConn) forget() (err error) {
	for _, s := range c.prepared {
		err = errors.Join(err, s.Close())
	}
	clear(c.prepared)
	return err
}

func (c *preparingConn) Close() error { return errors.Join(c.forget(), c.sqliteConn.Close()) }
