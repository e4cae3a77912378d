package authority

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// witnesses follows the lighthouses that keep the ledger through this authority, by their IDs.
type witnesses struct {
	mu sync.Mutex
	// lastPages has the latest page that left a lighthouse nothing to fetch. Only such a page proves anything
	// once it is stored, since a row that changes again moves to a later one.
	lastPages map[string]lastPage
	unwritten map[string]progress
	// merged has the connection on which each last had no row that the database lacks.
	merged map[string]netip.AddrPort
}

func newWitnesses() witnesses {
	return witnesses{lastPages: map[string]lastPage{}, unwritten: map[string]progress{}, merged: map[string]netip.AddrPort{}}
}

func (w *witnesses) noteMerged(from caller) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.merged) >= maxConnections {
		clear(w.merged)
	}
	w.merged[from.id()] = from.addr
}

// reconnected reports whether a lighthouse may have been with another copy of the database since noteMerged.
func (w *witnesses) reconnected(from caller) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.merged[from.id()] != from.addr
}

// lastPage ends with the record numbered seq, and was read when the database was at head.
type lastPage struct{ seq, head int64 }

// progress is the word of a lighthouse that has stored every change up to head.
type progress struct {
	head int64
	from netip.Addr
}

func (w *witnesses) sent(host string, page lastPage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastPages[host] = page
}

// hear takes a lighthouse's position.
func (w *witnesses) hear(from caller, seq int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if page, sent := w.lastPages[from.id()]; sent && page.seq == seq {
		w.unwritten[from.id()] = progress{page.head, from.addr.Addr().Unmap()}
	}
}

func (w *witnesses) news() map[string]progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.unwritten)
}

func (w *witnesses) written(news map[string]progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.unwritten, func(host string, p progress) bool { return news[host] == p })
}

// putProgress makes a lighthouse a Witness, if it is none yet.
func (a *authority) putProgress(tx *store.Tx, host string, p progress) error {
	if included, err := tx.Includes(p.head); err != nil || !included { // as after a failover
		return err
	}
	h, err := tx.Host(host)
	if err != nil || h == nil {
		return err
	}
	l, err := tx.Ledger(host)
	if err != nil {
		return err
	}
	if err := tx.Enlist(h, &l); err != nil {
		return err
	}
	l.Stored = max(l.Stored, p.head)
	if l.BesideDatabase, err = a.besideDatabase(tx, h, p.from); err != nil {
		return err
	}
	return tx.PutLedger(l)
}

// besideDatabase reports whether a lighthouse that calls from an address is on the database's machine.
func (a *authority) besideDatabase(tx *store.Tx, h *store.Host, from netip.Addr) (bool, error) {
	servers, err := tx.ServerAddrs()
	if err != nil || slices.Contains(servers, from) {
		return true, err
	}
	if len(servers) > 0 && !slices.ContainsFunc(servers, a.IsOwn) {
		return false, nil
	}
	rules, err := tx.Rules()
	if err != nil {
		return false, err
	}
	// In a cloud, a machine calls itself through a NAT, from an address that none of its interfaces has.
	for _, l := range rules.Lighthouses {
		if slices.Contains(h.Current.Addrs, l.Addr) && slices.ContainsFunc(a.Addresses, func(own config.HostPort) bool {
			return own.Host == from.String() || slices.ContainsFunc(l.Remotes, func(r config.HostPort) bool { return r.Host == own.Host })
		}) {
			return true, nil
		}
	}
	return a.IsOwn(from), nil
}

// recordLabel keeps a record from passing for another, or for anything else that the keyring seals.
func recordLabel(id string) string { return "record " + id }

// addRecords gives a lighthouse its next page. That replaces records, so the database must first have all of them.
func (a *authority) addRecords(ctx context.Context, u *protocol.Update, r *syncRequest) error {
	return a.Store.View(ctx, func(tx *store.Tx) error {
		round, roundErr := tx.Round()
		rules, rulesErr := tx.Rules()
		l, err := tx.Ledger(r.from.id())
		if err := cmp.Or(roundErr, rulesErr, err); err != nil || !slices.ContainsFunc(r.host.Current.Addrs, rules.IsLighthouse) {
			return err
		}
		if round.ID == "" || !round.Over && !l.Vouches(round) { // it would then vouch for what it was given
			return nil
		}
		if u.WantLedger, err = a.wantsLedger(tx, r); err != nil || u.WantLedger {
			return err
		}
		if r.LedgerEmpty {
			a.witnesses.noteMerged(r.from)
		}
		// A ledger that is being filled again holds later rows than its position shows.
		if u.WantLedger = a.witnesses.reconnected(r.from) && (r.LedgerCopied || *r.Ledger < max(l.Stored, round.Head)); u.WantLedger {
			a.invitations.put(r.from, r.invitation(round, true))
			return nil
		}
		return a.addPage(tx, u, r)
	})
}

func (a *authority) addPage(tx *store.Tx, u *protocol.Update, r *syncRequest) error {
	seq := *r.Ledger
	a.witnesses.hear(r.from, seq)
	rows, err := tx.RowsAfter(seq, time.Now())
	if err != nil {
		return err
	}
	for i, size := 0, 0; i < len(rows) && size < protocol.PageBytes; i++ {
		plain, err := json.Marshal(rows[i])
		if err != nil {
			return err
		}
		id := string(rows[i].Table) + "/" + rows[i].ID
		u.Records = append(u.Records, protocol.Record{ID: id, Seq: rows[i].Seq, Until: rows[i].DropAt, Sealed: a.Keys.Seal(recordLabel(id), plain)})
		seq, size = rows[i].Seq, size+len(plain)
	}
	if u.Forgotten = new(int64); len(u.Records) == len(rows) && len(rows) < store.PageRows {
		a.witnesses.sent(r.from.id(), lastPage{seq, tx.Head()})
		a.witnesses.hear(r.from, *r.Ledger) // the page may be empty
		*u.Forgotten, err = tx.Forgotten()  // only now has the ledger the row that says so
	} else {
		u.MoreRecords = seq < tx.Head()
	}
	return err
}
