package store

import (
	"maps"
	"slices"
	"time"

	"laneway/internal/units"
)

// Blocklist returns, sorted, the fingerprints that hosts must refuse at a time.
func (tx *Tx) Blocklist(now time.Time) ([]string, error) {
	list, err := column[string](tx, `SELECT fingerprint FROM blocked WHERE drop_at > $1`, now.Unix())
	if err != nil {
		return nil, err
	}
	bare, err := tx.bareFingerprints()
	return slices.Compact(slices.Sorted(slices.Values(append(list, bare...)))), err
}

// Invalid is Blocklist, followed by the certificates on record that have ended.
func (tx *Tx) Invalid(now time.Time) ([]string, error) {
	list, err := tx.Blocklist(now)
	if err != nil {
		return nil, err
	}
	all, err := tx.Hosts()
	for _, h := range all {
		for _, c := range h.Issued {
			if now.After(c.NotAfter) {
				list = append(list, c.Fingerprint)
			}
		}
	}
	return list, err
}

// bareFingerprints are the entries whose certificates are unknown. So is their expiry, and they stay for ever.
// The caller must not change them.
func (tx *Tx) bareFingerprints() ([]string, error) {
	seq, err := one[int64](tx, `SELECT seq FROM settings WHERE id = $1`, blocklistID)
	if err != nil {
		return nil, err
	}
	if last := tx.bare.Load(); last != nil && last.seq == seq {
		return last.fingerprints, nil
	}
	fingerprints, err := settingOrZero[[]string](tx, blocklistID)
	if err == nil {
		tx.bare.Store(&bareRow{seq, fingerprints})
	}
	return fingerprints, err
}

// bareRow is their row as it was last decoded. It can have megabytes, and an authority needs it in every write, while other writers wait.
type bareRow struct {
	seq          int64
	fingerprints []string
}

// Block adds fingerprints to the blocklist. Each entry whose certificate is known goes into its host's row, and leaves the list when that expires.
// It is for those that are handed back, which may only show a change of groups.
func (tx *Tx) Block(fingerprints []string) error { return tx.block(fingerprints, nil) }

// BlockListed is Block for an operator's sorted list, of which an entry for a host's present certificate always shuts that out.
func (tx *Tx) BlockListed(fingerprints []string) error { return tx.block(fingerprints, fingerprints) }

func (tx *Tx) block(fingerprints, byOperator []string) error {
	if err := tx.mergeHearsay(&Hearsay{}); err != nil { // which may explain an entry, now that its host has a row
		return err
	}
	earlier, err := tx.bareFingerprints()
	if err != nil || len(earlier)+len(fingerprints) == 0 {
		return err
	}
	bare, staying := map[string]bool{}, lapses{}
	for _, f := range slices.Concat(earlier, fingerprints) {
		bare[f] = true
	}
	all, err := tx.Hosts()
	if err != nil {
		return err
	}
	for _, h := range all {
		listed := false
		for i, c := range h.Issued {
			switch _, meant := slices.BinarySearch(byOperator, c.Fingerprint); {
			case !bare[c.Fingerprint]:
				continue
			case !meant && h.awaitsSuccessor(c): // the entry stays bare until then, or it would shut the host out
				h.Issued[i].Withheld, staying[c.Fingerprint] = true, c.Lapses().Unix()
			default:
				h.Issued[i].Blocked = true
				delete(bare, c.Fingerprint)
			}
			listed = true
		}
		if !listed {
			continue
		}
		if err := tx.PutHost(h); err != nil {
			return err
		}
	}
	if err := tx.noteLapses(staying); err != nil {
		return err
	}
	next := slices.Sorted(maps.Keys(bare))
	added := slices.DeleteFunc(slices.Clone(next), func(f string) bool { _, known := slices.BinarySearch(earlier, f); return known })
	if len(added) > 0 {
		tx.Log(Entry{Action: ActionBlock, Detail: units.Count(len(added), "fingerprint") + ", the first being " + added[0]})
	}
	return putSetting(tx, blocklistID, next)
}
