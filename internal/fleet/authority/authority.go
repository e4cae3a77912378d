// Package authority is "laneway fleet serve". It leases addresses, signs and renews certificates, and
// signs a new policy whenever the database calls for one. The operator's commands only write to the database.
//
// An authority cannot always tell whether its database has been restored from a backup. So each run begins
// by catching up with the lighthouses' ledgers, and signs nothing until then (catchup.go).
package authority

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/config"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
)

// Options says what to run.
type Options struct {
	Store *store.Store
	Keys  *keyring.Keyring
	// Addresses are where hosts reach this authority.
	Addresses []config.HostPort
	// TrustDatabase lets it sign at once, with no lighthouse's word that the database is the newest.
	TrustDatabase bool
	Log           *slog.Logger
	// Now is the clock by which certificates and tokens expire.
	Now func() time.Time
}

type authority struct {
	Options
	catchUp  catchUp
	presence presence
	failures failures

	// edition is nil while the authority is catching up.
	edition watched[*edition]
	// head is the database's when it was last read, and witnessed how far a lighthouse has stored it.
	head      watched[int64]
	witnessed watched[store.Witnessed]
	witnesses witnesses

	// leaseFrom is where the search for a free address begins, unless it is nil. None above it was free.
	leaseFrom atomic.Pointer[netip.Addr]

	stepping sync.Mutex
	row      store.Authority // as it was last written
}

// Serve answers hosts on a TCP listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, o Options) error {
	a := &authority{Options: o, presence: presence{hosts: map[string]*visitor{}}, row: store.Authority{ID: rand.Text(), Addresses: o.Addresses}}
	if o.TrustDatabase {
		a.catchUp.finish()
	}
	if err := a.step(ctx); err != nil {
		return err
	}
	a.Log.Info("The authority is running", "listen", listener.Addr(), "addresses", o.Addresses, "phase", a.row.Phase)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return a.serveHTTPS(running, listener) })
	group.Go(func() error { a.follow(running); return nil })
	err := group.Wait()
	a.signOff(context.WithoutCancel(ctx))
	return err
}
