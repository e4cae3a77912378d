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

// Reenlist follows a change of the rules. A lighthouse that returns to them with its ledger begins anew, as an old database may not know of that.
func (tx *Tx) Reenlist(before Keepers) error {
	after, err := tx.Keepers()
	for _, k := range after {
		k.Since = tx.head
		if err == nil && !before.Include(Keepers{k}) {
			err = tx.PutLedger(k.Ledger)
		}
	}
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

func (all Keepers) where(is func(Keeper) bool) Keepers {
	return slices.DeleteFunc(slices.Clone(all), func(k Keeper) bool { return !is(k) })
}

// Include reports whether some keepers are among them.
func (all Keepers) Include(some Keepers) bool {
	return !slices.ContainsFunc(some, func(k Keeper) bool {
		return !slices.ContainsFunc(all, func(other Keeper) bool { return other.Host == k.Host })
	})
}

// namesBut returns those of all but some.
func (all Keepers) namesBut(some Keepers) (names []string) {
	for _, k := range all {
		if !slices.Contains(some, k) {
			names = append(names, k.name())
		}
	}
	return names
}

// Keepers returns them.
func (tx *Tx) Keepers() (Keepers, error) {
	all, err := tx.lighthouseLedgers()
	slices.SortStableFunc(all, func(a, b Keeper) int { return cmp.Compare(a.Since, b.Since) })
	return all.where(Keeper.keeps), err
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
		report, err := tx.Report(k.Host)
		if err := cmp.Or(keysErr, err); err != nil {
			return nil, err
		}
		if isOnline(report) || !slices.ContainsFunc(keys, func(h *Host) bool {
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

// storedByOne returns the Head up to which a round that hears every keeper gets each change back. With no keeper there is nothing to wait for.
//
// An old database waits only for the keepers that it knows of, and for those that their ledgers tell of.
// So a later one counts once an earlier one has stored its beginning. A ledger that may be lost with the database tells only of the first.
func (all Keepers) storedByOne() (head int64) {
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
func (all Keepers) Lacking(head int64) []string {
	return all.namesBut(all.where(func(k Keeper) bool { return k.Stored >= head }))
}

// AbsentKeepers names those whose copy would count, if too few of them are connected to an authority.
func (tx *Tx) AbsentKeepers(s Successor) ([]string, error) {
	all, err := tx.KeepersFor(s)
	if err != nil {
		return nil, err
	}
	return tx.namesUnlessEnough(all.where(all.counts), isOnline)
}

// KeepersWithout names those that have neither the policy with a serial nor a later one on their disks, unless enough have.
func (tx *Tx) KeepersWithout(serial uint64, s Successor) ([]string, error) {
	all, err := tx.KeepersFor(s)
	if err != nil {
		return nil, err
	}
	return tx.namesUnlessEnough(all, func(r *Report) bool { return r != nil && r.Stored && r.Serial >= serial })
}

// namesUnlessEnough names the keepers whose reports are not good, unless the others could confirm a change.
func (tx *Tx) namesUnlessEnough(all Keepers, good func(*Report) bool) ([]string, error) {
	some, reportsErr := tx.reporting(all, good)
	q, err := tx.quorum()
	if err := cmp.Or(reportsErr, err); err != nil || len(some) > 0 && q.storedBy(some) {
		return nil, err
	}
	return all.namesBut(some), nil
}

// reporting returns the keepers whose reports are good. One that has made none has nil.
func (tx *Tx) reporting(all Keepers, good func(*Report) bool) (some Keepers, err error) {
	for _, k := range all {
		r, err := tx.Report(k.Host)
		if err != nil {
			return nil, err
		}
		if good(r) {
			some = append(some, k)
		}
	}
	return some, nil
}

func isOnline(r *Report) bool { return r != nil && r.Online }
