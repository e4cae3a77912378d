package store

import (
	"bytes"
	"database/sql"

	"laneway/internal/fleet/policy"
)

// Serial returns the highest that any policy is known to have had.
func (tx *Tx) Serial() (uint64, error) {
	return one[uint64](tx, `SELECT coalesce(max(serial), 0) FROM policies`)
}

// Policy returns the one in force. That is nil if a host has shown one as high, so that another must be signed.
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

// NotePolicy records that the database accounts for all that a policy says.
func (tx *Tx) NotePolicy(h policy.Header) error {
	return tx.addPolicy(int64(h.Serial), h.Digest[:], nil)
}

// KnowsPolicy reports whether PutPolicy or NotePolicy has been given a policy.
func (tx *Tx) KnowsPolicy(h policy.Header) (bool, error) {
	return one[bool](tx, `SELECT true FROM policies WHERE serial = $1 AND digest = $2`, int64(h.Serial), h.Digest[:])
}

func (tx *Tx) addPolicy(serial int64, digest, signed []byte) error {
	return tx.exec(`INSERT INTO policies VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`, serial, digest, signed)
}

func (tx *Tx) copyPolicies(to *Tx) error {
	return tx.each(func(rows *sql.Rows) error {
		var serial int64
		var digest, signed []byte
		if err := rows.Scan(&serial, &digest, &signed); err != nil {
			return err
		}
		return to.addPolicy(serial, digest, signed)
	}, `SELECT serial, digest, signed FROM policies`)
}
