package store

import (
	"cmp"
	"math"
	"slices"
)

// Answer is what a lighthouse had to hand back.
type Answer string

// Only a whole ledger shows that the database has lost nothing.
const (
	Whole   Answer = "whole"
	Damaged Answer = "damaged"
	Empty   Answer = "empty"
	Copied  Answer = "copied" // its file has been restored, perhaps along with the database
)

// Ledger is what the authorities know of a lighthouse's copy of the rows.
type Ledger struct {
	Host string `json:"host"`
	// Round is the last in which it gave an Answer.
	Round  string `json:"round"`
	Answer Answer `json:"answer"`
	// Stored is the Head up to which it has stored every change, and Since the one at which it last began to be kept.
	Stored int64 `json:"stored"`
	Since  int64 `json:"since"`
	// BesideDatabase says that it is on the database's machine, and may be lost with that.
	BesideDatabase bool `json:"beside_database"`
	// WaivedAt is the Head at which the operator went on without it, or 0.
	WaivedAt int64 `json:"waived_at"`
}

func (l Ledger) waived() bool { return l.WaivedAt != 0 }

// Vouches reports whether it has been handed back whole in a round.
func (l Ledger) Vouches(r Round) bool { return l.Round == r.ID && l.Answer == Whole }

// Ledger returns what is known of a host's, which may be nothing.
func (tx *Tx) Ledger(host string) (Ledger, error) {
	l, err := first(bodies[Ledger](tx, `SELECT body FROM ledgers WHERE host = $1`, host))
	return *cmp.Or(l, &Ledger{Host: host}), err
}

// PutLedger replaces that, unless the host is not on record.
func (tx *Tx) PutLedger(l Ledger) error {
	if old, err := tx.Ledger(l.Host); err != nil || old == l {
		return err
	}
	body, err := encodeBody(l)
	if err != nil {
		return err
	}
	if err := tx.Nudge(); err != nil {
		return err
	}
	return tx.exec(`INSERT INTO ledgers SELECT id, $2 FROM hosts WHERE id = $1 ON CONFLICT (host) DO UPDATE SET body = excluded.body`, l.Host, body)
}

// Keeper is a lighthouse with its ledger.
type Keeper struct {
	Ledger
	host *Host
}

func (k Keeper) keeps() bool  { return k.host.Witness && !k.waived() }
func (k Keeper) name() string { return k.host.Current.Name }

// mayKeep is also true, in an old database, of one that had only joined. It may have begun its ledger since.
func (k Keeper) mayKeep(restored bool) bool {
	return k.keeps() || restored && !k.waived() && k.host.Membership != nil
}

// Enlist makes a lighthouse a keeper, if it is new or was waived. That is a change, so the other ledgers can tell an old database of it.
func (tx *Tx) Enlist(h *Host, l *Ledger) (err error) {
	switch {
	case !h.Witness:
		h.Witness = true
		err = tx.PutHost(h)
	case l.waived():
		err = putSetting(tx, returnedID, tx.head)
	default:
		return nil
	}
	l.Since, l.WaivedAt = tx.head, 0
	return err
}

func (tx *Tx) lighthouseLedgers() (all Keepers, err error) {
	lighthouses, err := tx.Lighthouses()
	for _, h := range lighthouses {
		l, err := tx.Ledger(h.ID)
		if err != nil {
			return nil, err
		}
		all = append(all, Keeper{l, h})
	}
	return all, err
}

// Keepers are the lighthouses that keep the ledger, in the order in which they began.
type Keepers []Keeper

// Keepers returns them.
func (tx *Tx) Keepers() (Keepers, error) {
	all, err := tx.lighthouseLedgers()
	slices.SortStableFunc(all, func(a, b Keeper) int { return cmp.Compare(a.Since, b.Since) })
	return slices.DeleteFunc(all, func(k Keeper) bool { return !k.keeps() }), err
}

// Successor is the ID of the key that a change is for, AnySuccessor, or NoSuccessor. A lighthouse that
// is being reinstalled with that key could never store the changes that let it start.
type Successor string

// A token may be for any.
const NoSuccessor, AnySuccessor Successor = "", "any"

// KeepersFor is Keepers without one that is not online, and at whose address the successor is on record.
func (tx *Tx) KeepersFor(s Successor) (awaited Keepers, err error) {
	all, err := tx.Keepers()
	if err != nil || s == NoSuccessor {
		return all, err
	}
	for _, k := range all {
		keys, keysErr := tx.HostsAt(k.host.Current.Addrs[0])
		online, err := tx.online(k.Host)
		if err := cmp.Or(keysErr, err); err != nil {
			return nil, err
		}
		if online || !slices.ContainsFunc(keys, func(h *Host) bool {
			return h.ID != k.Host && !h.ShutOut() && (s == Successor(h.ID) || s == AnySuccessor && !h.Witness)
		}) {
			awaited = append(awaited, k)
		}
	}
	return awaited, nil
}

// counts reports whether a keeper's copy is the best that the fleet can have.
func (all Keepers) counts(k Keeper) bool {
	return !k.BesideDatabase || !slices.ContainsFunc(all, func(k Keeper) bool { return !k.BesideDatabase })
}

// Confirmed returns the Head up to which a restore would lose no change. With no keeper there is nothing to wait for.
//
// An old database waits only for the keepers that it knows of, and for those that their ledgers tell of.
// So a later one counts once an earlier one has stored its beginning. A ledger that may be lost with the database tells only of the first.
func (all Keepers) Confirmed() (head int64) {
	if len(all) == 0 {
		return math.MaxInt64
	}
	told, counted := all[0].Since, false
	for _, k := range all {
		switch {
		case k.Since > told:
			return head
		case all.counts(k):
			head, counted = max(head, k.Stored), true
			told = max(all[0].Since, head)
		case !counted:
			told = max(told, k.Stored)
		}
	}
	return head
}

// Lacking names those that have not stored the changes up to head.
func (all Keepers) Lacking(head int64) (names []string) {
	for _, k := range all {
		if k.Stored < head {
			names = append(names, k.name())
		}
	}
	return names
}

// AbsentKeepers names those whose copy would count, if none of them is connected to an authority.
func (tx *Tx) AbsentKeepers(s Successor) (names []string, err error) {
	all, err := tx.KeepersFor(s)
	for _, k := range all {
		if !all.counts(k) {
			continue
		}
		if online, err := tx.online(k.Host); err != nil || online {
			return nil, err
		}
		names = append(names, k.name())
	}
	return names, err
}

// KeepersWithout names them all, unless one has a policy with a serial, or a later one, on its disk.
func (tx *Tx) KeepersWithout(serial uint64, s Successor) (names []string, err error) {
	all, err := tx.KeepersFor(s)
	for _, k := range all {
		if r, err := tx.Report(k.Host); err != nil || r != nil && r.Stored && r.Serial >= serial {
			return nil, err
		}
		names = append(names, k.name())
	}
	return names, err
}

func (tx *Tx) online(host string) (bool, error) {
	r, err := tx.Report(host)
	return r != nil && r.Online, err
}
