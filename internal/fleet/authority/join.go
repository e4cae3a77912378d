package authority

import (
	"context"
	"errors"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// ledgerWait leaves a host the time to hear why its join waits. It is no shorter because in a crowd
// the ledger queues behind the other joins, and a request that was repeated would lengthen that queue.
const ledgerWait = 7 * time.Second

// errDryRun rolls a transaction back.
var errDryRun = errors.New("a dry run")

// join confirms nothing that only the database has, since a restore would then give the address and the token's use out again.
func (a *authority) join(ctx context.Context, from caller, j *protocol.Join) (*protocol.Update, error) {
	e, err := a.ready(ctx)
	if err != nil {
		return nil, err
	}
	var h *store.Host
	var head int64
	if err := a.issue(ctx, func(tx *store.Tx, trust *store.Trust) (err error) {
		h, err = a.admit(tx, trust, e, from, j)
		if head = tx.Head(); err == nil && j.DryRun {
			return errDryRun
		}
		return err
	}); errors.Is(err, errDryRun) {
		invalid, err := store.Read(ctx, a.Store, func(tx *store.Tx) ([]string, error) { return tx.Invalid(a.Now()) })
		return &protocol.Update{Policy: e.Bytes, Invalid: invalid}, err
	} else if err != nil {
		return nil, err
	}
	a.confirmed.await(ctx, ledgerWait, func(confirmed int64) bool { return confirmed >= head })
	if err := a.Store.View(ctx, func(tx *store.Tx) error { return admin.CheckConfirmed(tx, head, store.Successor(h.ID)) }); err != nil {
		return nil, err
	}
	a.Log.Info("A host has joined", "name", h.Current.Name, "address", h.Current.Addrs[0], "from", from.addr)
	return &protocol.Update{Policy: e.Bytes, Certificate: h.Certificate}, nil
}
