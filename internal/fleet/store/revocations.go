package store

import (
	"cmp"
	"database/sql"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"laneway/internal/fleet/policy"
)

// lapses has the Unix time at which each of some fingerprints leaves the blocklist.
type lapses map[string]int64

// PolicyBlocklist is Blocklist without the entries that a host's policy has brought back, once their time is up.
func (tx *Tx) PolicyBlocklist(now time.Time) ([]string, error) {
	list, err := tx.Blocklist(now)
	if err != nil {
		return nil, err
	}
	noted, err := settingOrZero[lapses](tx, lapsesID)
	return slices.DeleteFunc(list, func(entry string) bool { return noted[entry] != 0 && noted[entry] <= now.Unix() }), err
}

// noteLapses is for entries whose certificates are unknown.
func (tx *Tx) noteLapses(more lapses) error {
	noted, err := settingOrZero[lapses](tx, lapsesID)
	if err != nil || len(more) == 0 {
		return err
	}
	maps.Copy(more, noted)
	return putSetting(tx, lapsesID, more)
}

func (tx *Tx) allLapses() (lapses, error) {
	noted, err := settingOrZero[lapses](tx, lapsesID)
	if err != nil {
		return nil, err
	}
	all := maps.Collect(maps.All(noted))
	return all, tx.each(func(rows *sql.Rows) error {
		var entry string
		var at int64
		err := rows.Scan(&entry, &at)
		all[entry] = at
		return err
	}, `SELECT fingerprint, drop_at FROM blocked`)
}

// Revocations returns those of a policy with a blocklist. It reads every host.
func (tx *Tx) Revocations(blocklist []string) (r policy.Revocations, err error) {
	known, err := tx.allLapses()
	if err != nil {
		return r, err
	}
	for _, entry := range blocklist {
		r.AddLapse(time.Unix(known[entry], 0))
	}
	revoked, err := bodies[Host](tx, `SELECT body FROM hosts WHERE body LIKE '%"revoked":true%' ORDER BY id`)
	for _, h := range revoked {
		if h.Revoked {
			r.Keys = append(r.Keys, keyPrefix(h.ID)...)
		}
	}
	return r, err
}

func keyPrefix(host string) []byte {
	key, _ := hex.DecodeString(host) // HostID made it
	prefix := make([]byte, policy.KeyPrefixLen)
	copy(prefix, key)
	return prefix
}

// mergeRevocations takes what a policy says of hosts. It blocks what that does, but for the entries that have lapsed since.
func (tx *Tx) mergeRevocations(p *policy.Policy, now time.Time) error {
	if err := cmp.Or(tx.withholdRegrouped(p), tx.mergeHearsay(hearsayOf(p))); err != nil { // which tell a change of groups from a revocation
		return err
	}
	known, err := tx.allLapses()
	if err != nil {
		return err
	}
	var live []string
	learned := lapses{}
	for i, entry := range p.Blocklist {
		at := p.Lapse(i)
		if at.IsZero() || at.After(now) {
			live = append(live, entry)
		}
		if at.After(now) && known[entry] == 0 {
			learned[entry] = at.Unix()
		}
	}
	if err := tx.noteLapses(learned); err != nil {
		return err
	}
	return tx.Block(live)
}

// withholdRegrouped ends each present certificate that a policy lists, if that also tells of a change to the host's groups
// which came after it was signed, and which the database has lost. The row may have changed since, and so outrank that grant.
func (tx *Tx) withholdRegrouped(p *policy.Policy) error {
	if len(p.Grants)+len(p.EphemeralGrants) == 0 {
		return nil
	}
	all, err := tx.Hosts()
	for _, h := range all {
		g := p.Grants.Find(h.Machine().Addr, h.Machine().Name)
		if own, ok := p.EphemeralGrants[h.ID]; ok {
			g = &own
		}
		if _, listed := slices.BinarySearch(p.Blocklist, h.Current.Fingerprint); !listed || g == nil || h.ShutOut() || err != nil {
			continue
		}
		if i := h.entry(h.Current.Fingerprint); g.Time().After(i.Signed) && (h.Grant == nil || !g.Time().Equal(h.Grant.Changed)) {
			i.Withheld = true
			err = tx.PutHost(h)
		}
	}
	return err
}
