package authority

import (
	"cmp"
	"context"
	"slices"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// leave revokes an ephemeral host at its own wish. It shares the joins' queue, as spot hosts go in crowds too.
func (a *authority) leave(ctx context.Context, from caller, _ *protocol.Leave) (*protocol.Update, error) {
	if _, err := a.ready(ctx); err != nil {
		return nil, err
	}
	g := a.grants.add(ctx.Done(), from.id(), "", func(tx *store.Tx, _ *store.Trust) (*store.Host, error) {
		h, hostErr := tx.Host(from.id())
		rules, err := tx.Rules()
		switch err := cmp.Or(hostErr, err); {
		case err != nil:
			return nil, err
		case h == nil:
			return nil, forbid("that key is not one of this fleet's hosts'")
		case h.Left:
			return h, nil
		case h.ShutOut(): // which stays in sight
			return nil, errRevoked
		case !h.Ephemeral() || slices.ContainsFunc(h.Current.Addrs, rules.IsLighthouse):
			return nil, forbid("only an ephemeral host that is no lighthouse can leave by itself: run 'laneway fleet revoke %s' at the authority", h.Current.Name)
		}
		defer tx.ActAs(from.source())()
		h.Expel(a.Now())
		h.Left = true
		return h, tx.PutHost(h)
	})
	if err := g.await(ctx); err != nil || g.confirmed {
		return &protocol.Update{}, err
	}
	return &protocol.Update{}, a.Store.View(ctx, func(tx *store.Tx) error { return admin.CheckConfirmed(tx, g.head, store.NoSuccessor) })
}
