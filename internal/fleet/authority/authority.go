// Package authority is "laneway fleet serve". It leases addresses, signs and renews certificates, and
// signs a new policy whenever the database calls for one. The operator's commands only write to the database.
//
// An authority cannot always tell whether its database has been restored from a backup. So each run begins
// a round of catching up with the lighthouses' ledgers, and nothing is granted until that is over (catchup.go).
package authority

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/config"
	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/identity"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
)

// Options says what to run.
type Options struct {
	Store *store.Store
	Keys  *keyring.Keyring
	// Addresses are where hosts reach this authority.
	Addresses []config.HostPort
	// IsOwn reports whether this machine has an address.
	IsOwn func(netip.Addr) bool
	// TrustDatabase ends the first round without the lighthouses that do not answer.
	TrustDatabase bool
	Log           *slog.Logger
	// Now is the clock by which certificates and tokens expire.
	Now func() time.Time
	// Issuers reaches those of the identities in the rules.
	Issuers http.RoundTripper
	// Summaries keeps the hosts', unless it is nil.
	Summaries *archive.Writer
	// Answered, if set, is told of each request but a hello.
	Answered func(path string, status int)
}

type authority struct {
	Options
	waiver      waiver
	presence    presence
	failures    failures
	witnesses   witnesses
	invitations invitations
	stranded    stranded
	grants      grants
	reads       hostReads
	soundTokens soundTokens
	idTokens    *identity.Verifier

	standing watched[standing]
	// head is the database's when it was last read, and confirmed how far the ledgers had that.
	head, confirmed watched[int64]

	// leaseFrom is where the search for a free address begins, unless it is nil. None above it was free.
	leaseFrom atomic.Pointer[netip.Addr]

	stepping turn            // guards the fields below
	row      store.Authority // as it was last written
	nudges   int64           // the database's count of them by then
	// roundSeen is when this run first knew of the latest round.
	roundSeen time.Time
	// publishFrom is when a policy may be signed in a round that is not over.
	publishFrom time.Time
	// rollCallEnds is when the running hosts will have found this run.
	rollCallEnds time.Time
	// servingSince is when, by Options.Now, hosts last could not have had their renewals.
	servingSince time.Time
	headcount    headcount
}

// Serve answers hosts on a TCP listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, o Options) error {
	a := &authority{
		Options: o, row: store.Authority{ID: rand.Text(), Addresses: o.Addresses},
		presence: presence{hosts: map[string]*visitor{}}, witnesses: newWitnesses(), stepping: newTurn(), grants: grants{cost: firstCost, more: make(chan struct{}, 1)},
		stranded: stranded{turn: newTurn(), stopgaps: map[string]string{}}, reads: make(hostReads), idTokens: identity.NewVerifier(o.Issuers, o.Now),
	}
	away, err := store.Read(ctx, o.Store, absence)
	if err != nil {
		return err
	}
	a.rollCallEnds = time.Now().Add(min(away, rollCall)) // hosts back off for no longer than they have been failing
	if o.TrustDatabase {
		last, err := store.Read(ctx, o.Store, func(tx *store.Tx) (*policy.Signed, error) { return tx.Policy(o.Keys.Public(), nil) })
		if err != nil {
			return err
		}
		a.waiver.began, a.waiver.addresses = time.Now(), o.Addresses
		a.waiver.see(last)
	}
	if err := a.step(ctx); err != nil {
		return err
	}
	a.Log.Info("The authority is running", "listen", listener.Addr(), "addresses", o.Addresses, "phase", a.row.Phase)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return a.serveHTTPS(running, listener) })
	group.Go(func() error { a.follow(running); return nil })
	group.Go(func() error { a.grantInGroups(running); return nil })
	for range readGroups {
		group.Go(func() error { a.readInGroups(running); return nil })
	}
	err = group.Wait()
	a.signOff(context.WithoutCancel(ctx))
	return err
}
