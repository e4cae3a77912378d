package policy

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"time"
)

const (
	lapseLen = 4
	// KeyPrefixLen is how much of a public key names it among the revoked ones.
	KeyPrefixLen = 8
)

// Revocations says what fingerprints cannot, for an authority that has lost its records and has only a host's policy to go by.
// It is packed, since it grows with the blocklist.
type Revocations struct {
	// Lapses has, for each entry of the blocklist, the Unix time at which it leaves, or 0.
	Lapses []byte `json:"lapses,omitempty"`
	// Keys has the start of each revoked host's public key.
	Keys []byte `json:"keys,omitempty"`
}

// AddLapse describes the next entry of the blocklist. The zero time is for one that stays.
func (r *Revocations) AddLapse(at time.Time) {
	r.Lapses = binary.BigEndian.AppendUint32(r.Lapses, uint32(min(max(0, at.Unix()), math.MaxUint32)))
}

// Describe sets the policy's Revocations, unless its blocklist needs the room.
func (p *Policy) Describe(r Revocations) {
	p.Revocations = r
	if body, err := json.Marshal(p); err != nil || len(body) > MaxSize {
		p.Revocations = Revocations{}
	}
}

// Lapse returns when an entry of the blocklist leaves it, or the zero time if that is never or not known.
func (p *Policy) Lapse(i int) time.Time {
	if len(p.Revocations.Lapses) != lapseLen*len(p.Blocklist) {
		return time.Time{}
	}
	if seconds := binary.BigEndian.Uint32(p.Revocations.Lapses[lapseLen*i:]); seconds > 0 {
		return time.Unix(int64(seconds), 0)
	}
	return time.Time{}
}

// RevokedKeys returns the start of each.
func (p *Policy) RevokedKeys() iter.Seq[[]byte] {
	return slices.Chunk(p.Revocations.Keys, KeyPrefixLen)
}
