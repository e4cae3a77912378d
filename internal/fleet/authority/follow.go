package authority

import (
	"context"
	"slices"
	"time"

	"laneway/internal/fleet/store"
)

const (
	// pollGap is how often the database is read for the changes of commands and other authorities.
	pollGap = 50 * time.Millisecond
	// databaseTime bounds a wait for the database.
	databaseTime = 10 * time.Second
	// addressMemory is how long hosts are still told of an authority that has stopped.
	addressMemory = 7 * 24 * time.Hour
)

// follow keeps the authority in step with the database until ctx ends.
func (a *authority) follow(ctx context.Context) {
	for gap := pollGap; ; {
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return
		}
		gap = pollGap
		if err := a.step(ctx); err != nil && ctx.Err() == nil {
			a.Log.Error("Joins, renewals and changes wait for the database", "error", err)
			gap = store.Heartbeat
		}
	}
}

// step reads the database, and writes to it if there is cause.
func (a *authority) step(ctx context.Context) error {
	a.stepping.Lock()
	defer a.stepping.Unlock()
	ctx, cancel := context.WithTimeout(ctx, databaseTime)
	defer cancel()
	due, err := store.Read(ctx, a.Store, a.writeIsDue)
	if err != nil || !due {
		return err
	}
	return a.write(ctx)
}

func (a *authority) writeIsDue(tx *store.Tx) (bool, error) {
	all, err := tx.Authorities()
	if err != nil {
		return false, err
	}
	own := a.witnesses.state()
	a.witnessed.store(own.With(all))
	head, _ := a.head.load()
	return tx.Head() != head || own != a.row.Witnessed || a.presence.changed() || time.Since(a.row.Seen) >= store.Heartbeat, nil
}

// write does all of an authority's own work in one transaction. The caller holds a.stepping.
func (a *authority) write(ctx context.Context) error {
	last, _ := a.edition.load()
	row, reports, own := a.row, a.presence.unwritten(time.Now()), a.witnesses.state()
	row.Seen, row.Progress = time.Now(), store.Progress{Phase: store.CatchingUp, Witnessed: own}
	var next *edition
	var head int64
	err := a.Store.Update(ctx, func(tx *store.Tx) error {
		head = tx.Head()
		others, err := a.otherAuthorities(tx)
		if err != nil {
			return err
		}
		ready, err := a.caughtUp(tx, others)
		if err != nil {
			return err
		}
		if ready {
			if next, err = a.publish(tx, last, store.Addresses(append(others, &row))); err != nil {
				return err
			}
			row.Phase, row.Published, row.Serial = store.Signing, head, next.Serial
		}
		return putReports(tx, &row, reports)
	})
	if err != nil {
		return err
	}
	a.row = row
	a.presence.written(reports)
	a.edition.store(next) // first, or a rolled-back database would pass for intact while there is an edition
	a.head.store(head)
	if next != nil && (last == nil || last.Serial != next.Serial) {
		a.Log.Info("A policy is in force", "serial", next.Serial, "blocklist", len(next.Blocklist))
	}
	return nil
}

func putReports(tx *store.Tx, row *store.Authority, reports []*store.Report) error {
	for _, r := range reports {
		r.Authority = row.ID
		if err := tx.PutReport(r); err != nil {
			return err
		}
	}
	return tx.PutAuthority(row)
}

// otherAuthorities also drops the rows of earlier runs at this one's addresses, and of those long gone.
func (a *authority) otherAuthorities(tx *store.Tx) (others []*store.Authority, err error) {
	all, err := tx.Authorities()
	for _, other := range all {
		switch replaced := !other.Running(time.Now()) && slices.Equal(other.Addresses, a.Addresses); {
		case other.ID == a.row.ID:
		case replaced || time.Since(other.Seen) > addressMemory:
			if err := tx.DropAuthority(other.ID); err != nil {
				return nil, err
			}
		default:
			others = append(others, other)
		}
	}
	return others, err
}

// signOff tells the commands that this authority has stopped, which they would otherwise conclude from its silence.
func (a *authority) signOff(ctx context.Context) {
	a.stepping.Lock()
	defer a.stepping.Unlock()
	ctx, cancel := context.WithTimeout(ctx, databaseTime)
	defer cancel()
	a.row.Seen, a.row.Phase = time.Now(), store.Stopped
	reports := a.presence.unwritten(never)
	if err := a.Store.Update(ctx, func(tx *store.Tx) error { return putReports(tx, &a.row, reports) }); err != nil {
		a.Log.Warn("Cannot note in the database that the authority has stopped", "error", err)
	}
}
