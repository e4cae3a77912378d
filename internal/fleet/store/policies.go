package store

import (
	"bytes"
	"time"

	"laneway/internal/fleet/policy"
)

// Serial returns the highest that any policy is known to have had.
func (tx *Tx) Serial() (uint64, error) {
	return one[uint64](tx, `SELECT coalesce(max(serial), 0) FROM policies`)
}

// Policy returns the one with the highest serial. That is nil if a host has shown another as high, so that another must be signed.
// It returns last, which may be nil, if that is still the one.
func (tx *Tx) Policy(key policy.Key, last *policy.Signed) (*policy.Signed, error) {
	serial, err := tx.Serial()
	if err != nil {
		return nil, err
	}
	digests, err := column[[]byte](tx, `SELECT digest FROM policies WHERE serial = $1`, int64(serial))
	if err != nil || len(digests) != 1 {
		return nil, err
	}
	if last != nil && last.Serial == serial && bytes.Equal(last.Digest[:], digests[0]) {
		return last, nil
	}
	signed, err := one[[]byte](tx, `SELECT signed FROM policies WHERE serial = $1`, int64(serial))
	if err != nil || len(signed) == 0 {
		return nil, err
	}
	return policy.Open(signed, key)
}

// PutPolicy puts a new policy in force.
func (tx *Tx) PutPolicy(p *policy.Signed) error {
	if err := tx.exec(`UPDATE policies SET signed = NULL WHERE signed IS NOT NULL`); err != nil {
		return err
	}
	return tx.addPolicy(int64(p.Serial), p.Digest[:], p.Bytes)
}

// MergePolicy makes the database account for a policy that it does not remember signing.
func (tx *Tx) MergePolicy(p *policy.Signed, now time.Time) error {
	if known, err := tx.KnowsPolicy(p.Header); err != nil || known {
		return err
	}
	trust, err := tx.Trust()
	if err != nil {
		return err
	}
	trust.mergeCAs(trust.casOf(p))
	trust.mergeDrops(p.Dropped)
	if err := tx.PutTrust(trust); err != nil {
		return err
	}
	if err := tx.mergeRevocations(&p.Policy, now); err != nil {
		return err
	}
	if err := tx.MergeRules(&p.Rules); err != nil {
		return err
	}
	// If it says all that this database would, it can stay. Two copies would otherwise outbid each other for ever.
	if serial, err := tx.Serial(); err != nil {
		return err
	} else if p.Serial > serial {
		return tx.PutPolicy(p)
	}
	return tx.addPolicy(int64(p.Serial), p.Digest[:], nil)
}

// KnowsPolicy reports whether PutPolicy or MergePolicy has been given a policy.
func (tx *Tx) KnowsPolicy(h policy.Header) (bool, error) {
	return one[bool](tx, `SELECT true FROM policies WHERE serial = $1 AND digest = $2`, int64(h.Serial), h.Digest[:])
}

func (tx *Tx) addPolicy(serial int64, digest, signed []byte) error {
	return tx.exec(`INSERT INTO policies VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`, serial, digest, signed)
}
