package store

import (
	"net/netip"
	"time"
)

// tokenMemory is how long an expired token is kept, so that its refusal can say why.
const tokenMemory = 30 * 24 * time.Hour

// identityMemory is shorter, as there is such a token for each join. It allows for the clocks of several authorities.
const identityMemory = 24 * time.Hour

// Token is what a join token grants, and how much of it is left.
type Token struct {
	Hash string `json:"hash"`
	// Name is a shell pattern that the host's name must fit, if it is not empty.
	Name           string         `json:"name,omitempty"`
	Groups         []string       `json:"groups,omitempty"`
	UnsafeNetworks []netip.Prefix `json:"unsafe_networks,omitempty"`
	Lifetime       time.Duration  `json:"lifetime"` // of each certificate
	Ephemeral      bool           `json:"ephemeral,omitempty"`
	Expires        time.Time      `json:"expires"`
	Uses           int            `json:"uses"`
	Used           int            `json:"used"`
	Withdrawn      bool           `json:"withdrawn,omitempty"`
	// FromIdentity says that it stands for an ID token, and is on record so that that works only once.
	FromIdentity bool `json:"from_identity,omitempty"`
	// Until is as in Membership.
	Until time.Time `json:"until,omitzero"`
	// Replaces is the ID of a host whose machine's name, address and rights go to the one that joins, in place of the above.
	Replaces string `json:"replaces,omitempty"`
}

// Membership returns what a host keeps of the token.
func (t *Token) Membership() *Membership {
	return &Membership{Token: t.Hash, Lifetime: t.Lifetime, Ephemeral: t.Ephemeral, Until: t.Until}
}

// ID is short enough to type, and gives nothing away.
func (t *Token) ID() string { return t.Hash[:12] }

// Usable reports whether another host could join with the token.
func (t *Token) Usable(now time.Time) bool {
	return !t.Withdrawn && t.Used < t.Uses && now.Before(t.Expires)
}

// Token returns the token with a hash, or nil.
func (tx *Tx) Token(hash string) (*Token, error) { return get[Token](tx, tokens, hash) }

// Tokens returns them all, the first to expire first.
func (tx *Tx) Tokens() ([]*Token, error) {
	return bodies[Token](tx, `SELECT body FROM tokens ORDER BY drop_at, id`)
}

// PutToken adds or replaces a token.
func (tx *Tx) PutToken(t *Token) error {
	if err := tx.logToken(t); err != nil {
		return err
	}
	memory := tokenMemory
	if t.FromIdentity {
		memory = identityMemory
	}
	_, err := put(tx, tokens, t.Hash, t.Expires.Add(memory).Unix(), t)
	return err
}

// JoinedWith counts the hosts on record that last joined with a token. After a merge they may be more than it has Used.
func (tx *Tx) JoinedWith(hash string) (int, error) {
	return one[int](tx, `SELECT count(*) FROM hosts WHERE body LIKE $1`, `%"token":"`+hash+`"%`)
}
