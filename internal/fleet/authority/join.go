package authority

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// errDryRun rolls a transaction back.
var errDryRun = errors.New("a dry run")

// join confirms nothing that only the database has, since a restore would then give the address and the token's use out again.
func (a *authority) join(ctx context.Context, from caller, j *protocol.Join) (*protocol.Update, error) {
	e, err := a.ready(ctx)
	if err != nil {
		return nil, err
	}
	t, err := a.readTicket(ctx, e, from, j)
	if err != nil {
		return nil, err
	}
	admit := func(tx *store.Tx, trust *store.Trust) (*store.Host, error) { return a.admit(tx, trust, e, from, j, t) }
	if j.DryRun {
		return a.dryRun(ctx, e, admit)
	}
	g, err := a.earlierJoin(ctx, from, j, t.hash)
	if err != nil {
		return nil, err
	}
	if g != nil {
		a.awaitConfirmed(ctx, g.head)
	} else {
		g = a.grants.add(ctx.Done(), from.id(), cmp.Or(j.Name, j.Hostname), admit)
		err := g.await(ctx)
		from.conn.newcomer = protocol.HasStatus(err, http.StatusTooManyRequests)
		if err != nil {
			return nil, err
		}
	}
	if !g.confirmed { // unless it is for a lighthouse's next key, this says why
		if err := a.Store.View(ctx, func(tx *store.Tx) error { return admin.CheckConfirmed(tx, g.head, store.Successor(g.host.ID)) }); err != nil {
			return nil, err
		}
	}
	a.Log.Info("A host has joined", "name", g.host.Current.Name, "address", g.host.Current.Addrs[0], "from", from.addr)
	if s, _ := a.standing.load(); s.edition != nil { // which may have a revocation that came meanwhile
		e = s.edition
	}
	return &protocol.Update{Policy: e.Bytes, Certificate: g.host.Certificate}, nil
}

func (a *authority) dryRun(ctx context.Context, e *edition, admit func(*store.Tx, *store.Trust) (*store.Host, error)) (*protocol.Update, error) {
	err := a.issue(ctx, func(tx *store.Tx, trust *store.Trust) error {
		_, err := admit(tx, trust)
		return cmp.Or(err, errDryRun)
	})
	if !errors.Is(err, errDryRun) {
		return nil, err
	}
	invalid, err := store.Read(ctx, a.Store, func(tx *store.Tx) ([]string, error) { return tx.Invalid(a.Now()) })
	return &protocol.Update{Policy: e.Bytes, Invalid: invalid}, err
}

// earlierJoin answers a request that is repeated, by a read. It returns nil for any other.
func (a *authority) earlierJoin(ctx context.Context, from caller, j *protocol.Join, hash string) (g *grant, err error) {
	if from.conn.newcomer { // so that being refused again costs nothing
		return nil, nil
	}
	err = a.viewHost(ctx, from.id(), func(tx *store.Tx) error {
		h, err := tx.Host(from.id())
		if h == nil {
			return err
		}
		if err := admin.CheckCaughtUp(tx); err != nil {
			return err
		}
		if repeated, err := a.repeats(tx, h, from, j, hash); err != nil || !repeated {
			return err
		}
		g = &grant{host: h}
		g.head, err = tx.HostSeq(h.ID)
		return err
	})
	return g, err
}
