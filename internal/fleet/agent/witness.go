package agent

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"laneway/internal/fleet/ledger"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

const (
	ledgerRetry   = 5 * time.Second
	ledgerTrouble = "This lighthouse cannot keep its copy of the authority's records"
)

// witness keeps the ledger of a host that the policy names as a lighthouse. While it cannot, the host syncs as any other does.
type witness struct {
	*Agent
	ledger *ledger.Ledger // nil unless open
	failed time.Time
}

// position returns the value for protocol.Sync.Ledger.
func (w *witness) position(ctx context.Context, state *State, id *pki.Identity) *int64 {
	if w.ledger == nil && time.Since(w.failed) >= ledgerRetry && slices.ContainsFunc(id.Addrs(), state.Policy.Rules.IsLighthouse) {
		if err := w.open(ctx); err != nil {
			w.fail(err)
		}
	}
	if w.ledger == nil {
		return nil
	}
	return new(w.ledger.Seq())
}

func (w *witness) open(ctx context.Context) (err error) {
	if w.Dir == statedir.None {
		return statedir.ErrNone
	}
	if err = w.Dir.Create(); err == nil {
		w.ledger, err = ledger.Open(ctx, filepath.Join(string(w.Dir), ledger.FileName))
	}
	return err
}

// add takes the records of an update, which may be none.
func (w *witness) add(ctx context.Context, records []protocol.Record) {
	if w.ledger == nil {
		return
	}
	if len(records) > 0 {
		if err := w.ledger.Add(ctx, records, time.Now()); err != nil {
			w.fail(err)
			return
		}
	}
	w.note(&w.status.Ledger, nil, ledgerTrouble)
}

func (w *witness) fail(err error) {
	w.close()
	w.failed = time.Now()
	w.note(&w.status.Ledger, fmt.Errorf("%s: %w", filepath.Join(string(w.Dir), ledger.FileName), err), ledgerTrouble)
}

func (w *witness) close() {
	if w.ledger != nil {
		w.ledger.Close()
		w.ledger = nil
	}
}
