package authority

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// witnesses follows the lighthouses that keep the ledger through this authority.
type witnesses struct {
	mu    sync.Mutex
	seq   int64
	heard time.Time
}

func (w *witnesses) stored(seq int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seq, w.heard = max(w.seq, seq), time.Now()
}

func (w *witnesses) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seq = 0
}

func (w *witnesses) state() store.Witnessed {
	w.mu.Lock()
	defer w.mu.Unlock()
	return store.Witnessed{Head: w.seq, Connected: time.Since(w.heard) < protocol.PollTime+nextPollTime}
}

// recordLabel keeps a record from passing for another, or for anything else that the keyring seals.
func recordLabel(id string) string { return "record " + id }

// addRecords gives a lighthouse that has stored the ledger up to seq its next page.
func (a *authority) addRecords(ctx context.Context, u *protocol.Update, seq int64) error {
	return a.Store.View(ctx, func(tx *store.Tx) error {
		// The database may have been rolled back while the request waited, and a later record would hide that.
		if included, err := tx.Includes(seq); err != nil || !included {
			u.WantLedger = true
			return err
		}
		rows, err := tx.RowsAfter(seq)
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			seq = tx.Head() // any later changes were to rows that have been dropped
		}
		a.witnesses.stored(seq)
		for i, size := 0, 0; i < len(rows) && size < protocol.PageBytes; i++ {
			plain, err := json.Marshal(rows[i])
			if err != nil {
				return err
			}
			id := string(rows[i].Table) + "/" + rows[i].ID
			u.Records = append(u.Records, protocol.Record{ID: id, Seq: rows[i].Seq, Until: rows[i].DropAt, Sealed: a.Keys.Seal(recordLabel(id), plain)})
			size += len(plain)
		}
		return nil
	})
}

// restore takes back what the database has lost. It is all signed or sealed, so the sender need not be trusted.
func (a *authority) restore(ctx context.Context, from caller, r *protocol.Restore) (*protocol.Update, error) {
	rows := make([]store.Row, len(r.Records))
	for i, record := range r.Records {
		plain, err := a.Keys.Open(recordLabel(record.ID), record.Sealed)
		if err == nil {
			err = json.Unmarshal(plain, &rows[i])
		}
		if err != nil {
			return nil, protocol.Refuse(http.StatusBadRequest, "record %.80q: %v", record.ID, err)
		}
	}
	var shown *policy.Signed
	if r.Policy != nil {
		var err error
		if shown, err = policy.Open(r.Policy, a.Keys.Public()); err != nil {
			return nil, protocol.Refuse(http.StatusBadRequest, "%v", err)
		}
	}
	changed := false
	err := a.Store.Update(ctx, func(tx *store.Tx) error {
		before := tx.Head()
		defer func() { changed = tx.Head() != before }()
		for _, row := range rows {
			if err := tx.Merge(row, a.Now()); err != nil {
				return err
			}
		}
		if e, _ := a.edition.load(); e == nil && tx.Head() != before { // so this start was no plain restart
			if err := tx.SetRestored(true); err != nil {
				return err
			}
		}
		if shown == nil {
			return tx.Block(nil) // the rows may have brought the certificates of bare fingerprints
		}
		return mergePolicy(tx, shown)
	})
	if err != nil {
		return nil, err
	}
	if changed {
		a.Log.Warn("A host has handed back changes that the database lacked", "from", from.addr)
	}
	// The host must not be sent a policy that lacks what it has just shown.
	a.stepping.Lock()
	defer a.stepping.Unlock()
	return &protocol.Update{}, a.write(ctx)
}

// mergePolicy makes the database account for a policy that it does not remember signing.
func mergePolicy(tx *store.Tx, p *policy.Signed) error {
	if known, err := tx.KnowsPolicy(p.Header); err != nil || known {
		return err
	}
	trust, err := tx.Trust()
	if err != nil {
		return err
	}
	// Hosts may have certificates of a CA that came after the backup. Until a ledger brings its key, it is only trusted.
	for _, c := range p.Trusted {
		ca := store.CA{Certificate: pki.EncodeCerts(c), Fingerprint: pki.Fingerprint(c), State: store.CAFormer}
		if slices.Contains(p.Lineage, ca.Fingerprint) && !trust.Has(ca.Fingerprint) {
			trust.CAs = append(trust.CAs, ca)
		}
	}
	for i, ca := range trust.CAs {
		if ca.State != store.CASigning && slices.Contains(p.Lineage, ca.Fingerprint) && !strings.Contains(p.CAs, ca.Certificate) {
			trust.CAs[i].State = store.CARetired
		}
	}
	if err := tx.PutTrust(trust); err != nil {
		return err
	}
	if err := tx.Block(p.Blocklist); err != nil {
		return err
	}
	if err := tx.MergeRules(&p.Rules); err != nil {
		return err
	}
	return tx.NotePolicy(p.Header)
}
