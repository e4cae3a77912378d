package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"laneway/internal/fleet/ledger"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/statedir"
)

const (
	ledgerRetry   = 5 * time.Second
	ledgerTrouble = "This lighthouse cannot keep its copy of the authority's records"
)

// witness keeps the ledger of a host that the policy names as a lighthouse. While it cannot, the host syncs as any other does.
type witness struct {
	dir statedir.Dir
	// excused says that the host keeps none, whatever the policy says.
	excused bool
	// trouble is told why the ledger cannot be kept, or nil.
	trouble func(error)

	ledger *ledger.Ledger // nil unless open
	failed time.Time
}

func (a *Agent) newWitness() witness {
	return witness{dir: a.Dir, excused: a.ForNebula, trouble: func(err error) { a.note(&a.status.Ledger, err, ledgerTrouble) }}
}

// prepare opens the ledger of a lighthouse, and reports whether that is a copy.
func (w *witness) prepare(ctx context.Context, state *State) (copied bool) {
	if w.ledger == nil && !w.excused && time.Since(w.failed) >= ledgerRetry && state.isLighthouse() {
		if err := w.open(ctx); err != nil {
			w.fail(err)
		}
	}
	return w.ledger != nil && w.ledger.Copied()
}

// sync makes one Sync for any host, and hands back whatever the authority asks for. It follows prepare.
func (w *witness) sync(ctx context.Context, client *protocol.Client, state *State, r protocol.Sync) (*protocol.Update, error) {
	if w.ledger != nil {
		r.Ledger, r.LedgerEmpty, r.LedgerCopied = new(w.ledger.Seq()), w.ledger.Empty(), w.ledger.Copied()
	}
	update, err := client.Sync(ctx, r)
	switch {
	case err != nil:
	case update.WantLedger && w.ledger != nil:
		err = w.handBack(ctx, client)
	case update.WantPolicy:
		err = client.Restore(ctx, protocol.Restore{Policy: state.Policy.Bytes})
	}
	return update, err
}

func (s *State) isLighthouse() bool {
	return slices.ContainsFunc(s.Policy.Rules.Lighthouses, func(l policy.Lighthouse) bool { return s.hasAddr(l.Addr) })
}

func (s *State) hasAddr(addr netip.Addr) bool {
	return slices.ContainsFunc(s.certs[len(s.certs)-1].Networks(), func(n netip.Prefix) bool { return n.Addr() == addr })
}

func (w *witness) path() string { return filepath.Join(string(w.dir), ledger.FileName) }

func (w *witness) open(ctx context.Context) (err error) {
	if w.dir == statedir.None {
		return statedir.ErrNone
	}
	if err = w.dir.Create(); err == nil {
		w.ledger, err = ledger.Open(ctx, w.path())
	}
	return err
}

// handBack fails only for the authority's sake. A ledger that is of no use must not keep policies from its host.
func (w *witness) handBack(ctx context.Context, client *protocol.Client) (unsent error) {
	err := w.ledger.HandBack(ctx, func(page []protocol.Record) error {
		unsent = client.Restore(ctx, protocol.Restore{Records: page})
		return unsent
	})
	if protocol.HasStatus(unsent, protocol.StatusForeignLedger) { // this machine has served another fleet, which may want it
		w.close()
		unsent, err = nil, os.Rename(w.path(), fmt.Sprint(w.path(), ".", time.Now().Unix()))
	}
	if err != nil && unsent == nil {
		w.fail(err)
	}
	return unsent
}

// add takes the records of an update, which may be none.
func (w *witness) add(ctx context.Context, u *protocol.Update) {
	if w.ledger == nil {
		return
	}
	if len(u.Records) > 0 {
		now := time.Now().Unix()
		if err := w.ledger.Add(ctx, u.Records, min(now, *cmp.Or(u.Forgotten, &now)), u.MoreRecords); err != nil {
			w.fail(err)
			return
		}
	}
	w.trouble(nil)
}

func (w *witness) fail(err error) {
	w.close()
	w.failed = time.Now()
	w.trouble(fmt.Errorf("%s: %w", w.path(), err))
}

func (w *witness) close() {
	if w.ledger != nil {
		w.ledger.Close()
		w.ledger = nil
	}
}
