package store

import (
	"cmp"
	"slices"
	"time"
)

// Forgotten returns the Unix time up to which the rows that lapse may have been dropped, or 0 until a round has ended.
// A ledger drops no later one, so after a restore it can still say whether that host was revoked.
func (tx *Tx) Forgotten() (int64, error) { return settingOrZero[int64](tx, forgottenID) }

// NoteForgotten raises that.
func (tx *Tx) NoteForgotten(until int64) error {
	if was, err := tx.Forgotten(); err != nil || was >= until {
		return err
	}
	return putSetting(tx, forgottenID, until)
}

// Remains is what the rows of a ledger show of those that it has dropped.
type Remains struct {
	// Noted says that it has the row of Forgotten. An authority on 0.2.0 writes none.
	Noted bool
	// firstLapse is the least DropAt, and lastWrite the Unix time of the latest change.
	firstLapse, lastWrite int64
}

// Add takes a page.
func (r *Remains) Add(rows []Row) {
	for _, row := range rows {
		r.Noted = r.Noted || row.Table == settings && row.ID == forgottenID
		r.lastWrite = max(r.lastWrite, time.UnixMicro(row.Seq).Unix())
		if row.DropAt != 0 {
			r.firstLapse = min(cmp.Or(r.firstLapse, row.DropAt), row.DropAt)
		}
	}
}

// Forgotten is for a whole ledger that goes by its own clock. That drops every lapsed row at each write, and so has dropped none that
// lapses after one which it still has. In case its clock is slow, what had lapsed by the authority's last change counts as forgotten too.
func (r Remains) Forgotten(now time.Time) int64 {
	if r.firstLapse == 0 {
		return now.Unix()
	}
	return min(now.Unix(), max(r.firstLapse-1, r.lastWrite))
}

// hasForgotten also asks the clock, since one that was fast may have dropped rows too soon.
func (tx *Tx) hasForgotten(r Row, now time.Time) (bool, error) {
	if r.DropAt == 0 || r.DropAt > now.Unix() {
		return false, nil
	}
	until, err := tx.Forgotten()
	return r.DropAt <= until, err
}

// DropExpired forgets ephemeral hosts whose certificates have lapsed, and old tokens. It returns the number of hosts.
func (tx *Tx) DropExpired(now time.Time) (int, error) {
	hosts, hostsErr := column[int64](tx, `DELETE FROM hosts WHERE drop_at > 0 AND drop_at <= $1 RETURNING drop_at`, now.Unix())
	tokens, err := column[int64](tx, `DELETE FROM tokens WHERE drop_at <= $1 RETURNING drop_at`, now.Unix())
	clear(tx.rows)
	if err := cmp.Or(hostsErr, err, tx.dropOldLog(now)); err != nil {
		return 0, err
	}
	if dropped := slices.Concat(hosts, tokens); len(dropped) > 0 {
		if err := tx.NoteForgotten(slices.Max(dropped)); err != nil {
			return 0, err
		}
	}
	return len(hosts), tx.exec(`DELETE FROM changes WHERE seq < (SELECT max(seq) FROM changes WHERE seq < $1)`, time.Now().Add(-changeMemory).UnixMicro())
}

// forgetAgain drops from an old database, as a round ends, the hosts that the fleet may have forgotten since. No ledger can say
// whether those were revoked, or their addresses leased again. The others have lapsed in the outage, and may still be running.
func (tx *Tx) forgetAgain(restored bool, now time.Time) error {
	until, err := tx.Forgotten()
	if err == nil && until == 0 { // 0.2.0 kept no note of what it dropped, and no ledger has shown that
		until = now.Unix()
		err = tx.NoteForgotten(until)
	}
	if err == nil && restored {
		_, err = tx.DropExpired(time.Unix(min(until, now.Unix()), 0))
	}
	return err
}
