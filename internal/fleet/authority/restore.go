package authority

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// invitations has the callers that have been asked for a Restore, by their IDs. An old
// database may not know them, or may block them, so that is all that lets them make one.
type invitations struct {
	mu   sync.Mutex
	open map[string]invitation
}

// invitation follows a ledger's pages. That for a policy is zero.
type invitation struct {
	round    string
	position int64
	// behind says that the database has been at that position, and so has whatever a damaged record said.
	behind bool
	copied bool // see Sync.LedgerCopied
	// ownClock says that it drops the records that lapse without waiting for Update.Forgotten.
	ownClock bool
	// The records that have come so far.
	opened, damaged int
	remains         store.Remains
}

// invitation is told whether the database has been at the ledger's position.
func (r *syncRequest) invitation(round store.Round, included bool) invitation {
	return invitation{round: round.ID, position: *r.Ledger, behind: included && *r.Ledger != 0, copied: r.LedgerCopied, ownClock: r.Time.IsZero()}
}

func (i invitation) answer() store.Answer {
	switch {
	case i.copied:
		return store.Copied
	case i.damaged > 0 && !i.behind:
		return store.Damaged
	}
	return store.Whole
}

func (all *invitations) put(from caller, i invitation) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil || len(all.open) >= maxConnections {
		all.open = map[string]invitation{}
	}
	all.open[from.id()] = i
}

func (all *invitations) get(from caller) (i invitation, invited bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	i, invited = all.open[from.id()]
	return i, invited
}

// compare asks for what a host has and the database lacks. The policy comes first, since it
// may name other lighthouses, and the ledger may end the round.
func (a *authority) compare(tx *store.Tx, r *syncRequest) (lacks protocol.Update, err error) {
	if !a.inForce(r.header) {
		if known, err := tx.KnowsPolicy(r.header); err != nil || !known {
			a.invitations.put(r.from, invitation{})
			return protocol.Update{WantPolicy: true}, err
		}
	}
	lacks.WantLedger, err = a.wantsLedger(tx, r)
	return lacks, err
}

// wantsLedger is true once in each round, and whenever a ledger is at a position that the database has never had.
// The position alone would not do: after a ledger is handed back it starts again from 0, and still holds every row.
func (a *authority) wantsLedger(tx *store.Tx, r *syncRequest) (bool, error) {
	if r.Ledger == nil || r.LedgerEmpty {
		return false, nil
	}
	round, roundErr := tx.Round()
	l, ledgerErr := tx.Ledger(r.from.id())
	included, err := tx.Includes(*r.Ledger)
	if err := cmp.Or(roundErr, ledgerErr, err); err != nil {
		return false, err
	}
	answered := l.Round == round.ID && (l.Answer != store.Empty || round.Over)
	if included && (answered || r.host == nil) { // a stranger's answer has nowhere to be noted
		return false, nil
	}
	a.invitations.put(r.from, r.invitation(round, included))
	return true, nil
}

// hearAnswer notes the answers that come with no page: that of an empty ledger, and that of a lighthouse
// whose position shows that it has handed back, though its last page was a full one.
func (a *authority) hearAnswer(ctx context.Context, r *syncRequest) error {
	if r.Ledger == nil || *r.Ledger != 0 {
		return nil
	}
	if i, _ := a.invitations.get(r.from); i.position != 0 && i.opened > 0 && !r.LedgerEmpty {
		a.invitations.put(r.from, invitation{})
		return a.Store.Update(ctx, func(tx *store.Tx) error { return a.endHandBack(tx, r.from, i) })
	} else if !r.LedgerEmpty {
		return nil
	}
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		round, err := tx.Round()
		if err != nil {
			return err
		}
		return a.putAnswer(tx, r.from, round.ID, store.Empty)
	})
}

// endHandBack follows a ledger's last page.
func (a *authority) endHandBack(tx *store.Tx, from caller, i invitation) error {
	if i.round != "" && (i.ownClock || !i.remains.Noted) {
		if err := tx.NoteForgotten(i.remains.Forgotten(a.Now())); err != nil {
			return err
		}
	}
	return a.putAnswer(tx, from, i.round, i.answer())
}

// putAnswer does nothing once another round has begun, as the earlier pages may have gone to another database.
func (a *authority) putAnswer(tx *store.Tx, from caller, asked string, answer store.Answer) error {
	round, roundErr := tx.Round()
	h, hostErr := tx.Host(from.id())
	l, err := tx.Ledger(from.id())
	if err := cmp.Or(roundErr, hostErr, err); err != nil || h == nil || round.ID != asked || l.Round == asked && l.Answer == store.Whole {
		return err
	}
	l.Round, l.Answer = asked, answer
	if l.BesideDatabase, err = a.besideDatabase(tx, h, from.addr.Addr().Unmap()); err != nil {
		return err
	}
	return tx.PutLedger(l)
}

// restore takes back what the database has lost. It is all signed or sealed, so the sender need not be trusted.
func (a *authority) restore(ctx context.Context, from caller, r *protocol.Restore) (*protocol.Update, error) {
	take := a.takePage
	if r.Policy != nil {
		take = a.takePolicy
	}
	if err := take(ctx, from, r); err != nil {
		return nil, err
	}
	// The host must not be sent a policy that lacks what it has just shown.
	a.stepping.Lock()
	defer a.stepping.Unlock()
	return &protocol.Update{}, a.write(ctx)
}

func (a *authority) takePolicy(ctx context.Context, from caller, r *protocol.Restore) error {
	shown, err := policy.Open(r.Policy, a.Keys.Public())
	if err != nil {
		return protocol.Refuse(http.StatusBadRequest, "%v", err)
	}
	a.waiver.see(shown)
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		before := tx.Head()
		was, err := tx.Rules()
		if err := cmp.Or(err, tx.MergePolicy(shown, a.Now()), tx.Nudge()); err != nil || tx.Head() == before {
			return err
		}
		a.Log.Warn("A host has handed back changes that the database lacked", "from", from.addr)
		another := shown.Rules.Changed.After(was.Changed) &&
			slices.ContainsFunc(shown.Rules.Lighthouses, func(l policy.Lighthouse) bool { return !was.IsLighthouse(l.Addr) })
		if round, err := tx.Round(); err != nil || round.Over && !another { // and then no ledger has more
			return err
		}
		return tx.SetRestored(true)
	})
}

func (a *authority) takePage(ctx context.Context, from caller, r *protocol.Restore) error {
	i, _ := a.invitations.get(from)
	rows, damage := a.openRecords(r.Records)
	i.opened, i.damaged = i.opened+len(rows), i.damaged+len(r.Records)-len(rows)
	i.remains.Add(rows)
	if damage != nil && i.opened == 0 && i.round != "" {
		return protocol.Refuse(protocol.StatusForeignLedger, "no record of the ledger opens: %v", damage)
	} else if damage != nil && i.opened == 0 {
		return protocol.Refuse(http.StatusBadRequest, "the page: %v", damage)
	} else if damage != nil {
		a.Log.Warn("A lighthouse's ledger has damaged records", "from", from.addr, "count", i.damaged)
	}
	err := a.Store.Update(ctx, func(tx *store.Tx) error {
		if err := a.mergeRows(tx, from, rows); err != nil || !protocol.IsLastPage(r.Records) {
			return err
		}
		return a.endHandBack(tx, from, i)
	})
	if err == nil {
		a.witnesses.noteMerged(from)
	}
	if err != nil || protocol.IsLastPage(r.Records) {
		i = invitation{}
	}
	a.invitations.put(from, i)
	return err
}

// openRecords goes on past a damaged one, and returns its error with the others.
func (a *authority) openRecords(records []protocol.Record) (rows []store.Row, damage error) {
	for _, record := range records {
		var row store.Row
		plain, err := a.Keys.Open(recordLabel(record.ID), record.Sealed)
		if err == nil {
			err = json.Unmarshal(plain, &row)
		}
		if damage = cmp.Or(damage, err); err == nil {
			rows = append(rows, row)
		}
	}
	return rows, damage
}

// mergeRows has every ledger asked if this one shows the database to be old.
func (a *authority) mergeRows(tx *store.Tx, from caller, rows []store.Row) error {
	before := tx.Head()
	rows, err := tx.Unseen(rows)
	if err != nil {
		return err
	}
	for _, row := range rows {
		if err := tx.Merge(row, a.Now()); err != nil {
			return err
		}
	}
	if err := tx.EndWaivers(rows); err != nil || tx.Head() == before {
		return err
	}
	a.Log.Warn("A host has handed back changes that the database lacked", "from", from.addr)
	if err := tx.Block(nil); err != nil { // the rows may explain what only a policy had said
		return err
	}
	return tx.SetRestored(true)
}
