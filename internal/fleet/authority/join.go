package authority

import (
	"context"
	"net/http"
	"time"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// crowdWait leaves a host the time to hear why its join waits.
const crowdWait = 5 * time.Second

var errUnwitnessed = protocol.Refuse(http.StatusServiceUnavailable,
	"a join waits until a lighthouse has stored it: let one reach the authority, or revoke those that are gone for good")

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
		head = tx.Head()
		return err
	}); err != nil {
		return nil, err
	}
	// In a crowd the ledger queues behind the other joins, and a request that was repeated would lengthen that queue.
	w := a.witnessed.await(ctx, crowdWait, func(w store.Witnessed) bool { return w.Covers(head) })
	if w.Head < head && !a.TrustDatabase {
		if kept, err := store.Read(ctx, a.Store, (*store.Tx).HasWitness); err != nil {
			return nil, err
		} else if kept {
			return nil, errUnwitnessed
		}
	}
	a.Log.Info("A host has joined", "name", h.Current.Name, "address", h.Current.Addrs[0], "from", from.addr)
	return &protocol.Update{Policy: e.Bytes, Certificate: h.Certificate}, nil
}
