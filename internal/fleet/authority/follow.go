package authority

import (
	"context"
	"errors"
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

// step reads the database, and writes to it if there is cause. It goes ahead of the hosts' requests, so only the database itself can make it late.
func (a *authority) step(ctx context.Context) error {
	a.stepping.Lock()
	defer a.stepping.Unlock()
	ctx, cancel := context.WithTimeout(ctx, databaseTime)
	defer cancel()
	due, err := store.Read(ctx, a.Store.Ahead(), a.writeIsDue)
	if err == nil && due {
		err = a.write(ctx)
	}
	if err != nil {
		a.standing.store(noDatabase)
	}
	return err
}

func (a *authority) writeIsDue(tx *store.Tx) (bool, error) {
	nudges, err := tx.Nudges()
	head, _ := a.head.load()
	return tx.Head() != head || nudges != a.nudges || len(a.witnesses.news()) > 0 || a.presence.changed() || time.Since(a.row.Seen) >= store.Heartbeat, err
}

// beat is one transaction with all of an authority's own work.
type beat struct {
	row      store.Authority
	reports  []*store.Report
	progress map[string]progress

	standing                standing
	head, confirmed, nudges int64
	changedHosts            []string
}

// write makes a beat. The caller holds a.stepping.
func (a *authority) write(ctx context.Context) error {
	last, _ := a.standing.load()
	b := &beat{row: a.row, reports: a.presence.unwritten(time.Now()), progress: a.witnesses.news()}
	b.row.Seen, b.row.Beats, b.row.Progress = time.Now(), a.row.Beats+1, store.Progress{Phase: store.CatchingUp}
	if err := a.Store.Ahead().Update(ctx, func(tx *store.Tx) error {
		for _, part := range []func(*store.Tx, *beat) error{a.putNews, a.decide, a.takeStock} {
			if err := part(tx, b); err != nil {
				return err
			}
		}
		return tx.PutAuthority(b.row)
	}); err != nil {
		return err
	}
	a.row, a.nudges = b.row, b.nudges
	if b.standing.stage == granting {
		a.waiver.end()
	}
	a.presence.written(b.reports)
	a.witnesses.written(b.progress)
	a.confirmed.store(b.confirmed)
	a.standing.store(b.standing)
	a.head.store(b.head)
	a.presence.wake(b.changedHosts)
	if e := b.standing.edition; e != nil && (last.edition == nil || last.edition.Serial != e.Serial) {
		a.Log.Info("A policy is in force", "serial", e.Serial, "blocklist", len(e.Blocklist))
	}
	return nil
}

// putNews writes what the hosts have said.
func (a *authority) putNews(tx *store.Tx, b *beat) error {
	for _, r := range b.reports {
		r.Authority = b.row.ID
		if err := tx.PutReport(r); err != nil {
			return err
		}
	}
	for host, p := range b.progress {
		if err := a.putProgress(tx, host, p); err != nil {
			return err
		}
	}
	return nil
}

// decide finds the authority's standing, and publishes if that allows it.
func (a *authority) decide(tx *store.Tx, b *beat) error {
	others, err := a.otherAuthorities(tx)
	if err != nil {
		return err
	}
	if b.standing, err = a.catchUp(tx); err != nil {
		return err
	}
	b.standing.alone = !slices.ContainsFunc(others, func(other *store.Authority) bool { return !slices.Equal(other.Addresses, a.Addresses) })
	if err := a.dropExpired(tx, b.standing); err != nil || b.standing.stage == waiting {
		return err
	}
	if err := tx.JudgeGroups(a.row.Published); err != nil {
		return err
	}
	if b.standing.stage == granting {
		if err := tx.FollowKeepers(a.row.Progress); err != nil {
			return err
		}
	}
	last, _ := a.standing.load()
	if b.standing.edition, err = a.publish(tx, last.edition, store.Addresses(append(others, &b.row))); err != nil {
		return err
	}
	if b.row.Published, b.row.Serial = tx.Head(), b.standing.edition.Serial; b.standing.stage == granting {
		b.row.Phase = store.Signing
	}
	return nil
}

// takeStock reads what the waiting requests are woken by.
func (a *authority) takeStock(tx *store.Tx, b *beat) error {
	keepers, err := tx.Keepers()
	if err != nil {
		return err
	}
	if before, _ := a.head.load(); before != 0 {
		if b.changedHosts, err = tx.HostsAfter(before); err != nil {
			return err
		}
	}
	if b.confirmed, err = tx.Confirmed(keepers); err != nil {
		return err
	}
	b.head = tx.Head()
	b.nudges, err = tx.Nudges()
	return err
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
	last := &beat{row: a.row, reports: a.presence.unwritten(never)}
	if err := a.Store.Ahead().Update(ctx, func(tx *store.Tx) error { return errors.Join(a.putNews(tx, last), tx.PutAuthority(a.row)) }); err != nil {
		a.Log.Warn("Cannot note in the database that the authority has stopped", "error", err)
	}
}
