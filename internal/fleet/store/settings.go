package store

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// The rows of the table settings.
const (
	trustID     = "trust"
	rulesID     = "rules"
	blocklistID = "blocklist"
	importedID  = "imported"
	restoredID  = "restored"
	stoppedID   = "stopped"
	lapsesID    = "lapses"
	movedID     = "moved"
	ballotID    = "ballot"
	hearsayID   = "hearsay"
	returnedID  = "returned"
	forgottenID = "forgotten"
)

// ErrEmpty says that no authority has yet set the database up.
var ErrEmpty = errors.New("the fleet's database is empty: start 'laneway fleet serve', or if it is running, give it 10 s to fill that")

// Trust is the fleet's identity and its CAs.
type Trust struct {
	Key     policy.Key   `json:"key"`
	Network netip.Prefix `json:"network"` // from which addresses are leased
	CAs     []CA         `json:"cas"`     // oldest first
	Dropped policy.Drops `json:"dropped,omitempty"`
	Changed time.Time    `json:"changed"`
}

// CAState says what part a CA plays.
type CAState string

// A CA of the fleet's own goes through the first four in order. Exactly one is signing.
const (
	CANext    CAState = "next"    // trusted, and signs nothing yet
	CASigning CAState = "signing" // trusted
	CAFormer  CAState = "former"  // trusted until the hosts have left it
	CARetired CAState = "retired"
	CAForeign CAState = "foreign" // trusted, and somebody else's
)

// CA is a certificate authority.
type CA struct {
	Certificate string  `json:"certificate"` // PEM
	Fingerprint string  `json:"fingerprint"`
	State       CAState `json:"state"`
	// SealedKey lets other authorities sign with a CA that one of them has made. Opening it takes the fleet's key.
	SealedKey []byte `json:"sealed_key,omitempty"`
	// Added is when a foreign CA came to be trusted.
	Added time.Time `json:"added,omitzero"`
}

// Cert parses Certificate.
func (ca *CA) Cert() (cert.Certificate, error) {
	c, _, err := cert.UnmarshalCertificateFromPEM([]byte(ca.Certificate))
	return c, err
}

// In returns the first CA in a state, or nil.
func (t *Trust) In(state CAState) *CA {
	if i := slices.IndexFunc(t.CAs, func(ca CA) bool { return ca.State == state }); i >= 0 {
		return &t.CAs[i]
	}
	return nil
}

// Find returns the CA with a fingerprint, in any state, or nil.
func (t *Trust) Find(fingerprint string) *CA {
	if i := slices.IndexFunc(t.CAs, func(ca CA) bool { return ca.Fingerprint == fingerprint }); i >= 0 {
		return &t.CAs[i]
	}
	return nil
}

// Has reports whether a CA is among them, in any state.
func (t *Trust) Has(fingerprint string) bool { return t.Find(fingerprint) != nil }

// HasLeft reports whether a CA was the fleet's own before the one that is signing.
func (t *Trust) HasLeft(c cert.Certificate) bool {
	earlier := t.CAs[:slices.IndexFunc(t.CAs, func(ca CA) bool { return ca.State == CASigning })]
	return slices.ContainsFunc(earlier, func(ca CA) bool { return ca.Fingerprint == pki.Fingerprint(c) && ca.State != CAForeign })
}

// Issuer returns the CA of the fleet's own that has signed a host's certificate, and that CA's certificate.
// It judges neither expiry nor the blocklist.
func (t *Trust) Issuer(c cert.Certificate) (*CA, cert.Certificate, error) {
	i := slices.IndexFunc(t.CAs, func(ca CA) bool { return ca.Fingerprint == c.Issuer() && ca.State != CAForeign && ca.Certificate != "" })
	if i < 0 || c.IsCA() || len(c.Networks()) == 0 {
		return nil, nil, fmt.Errorf("%q is not a host's certificate from this fleet's CA", c.Name())
	}
	issuer, err := t.CAs[i].Cert()
	if err != nil {
		return nil, nil, err
	}
	if c.Curve() != issuer.Curve() || !c.CheckSignature(issuer.PublicKey()) {
		return nil, nil, fmt.Errorf("%q: %w", c.Name(), cert.ErrSignatureMismatch)
	}
	return &t.CAs[i], issuer, cert.CheckCAConstraints(issuer, c)
}

func setting[T any](tx *Tx, id string) (*T, error) {
	value, err := get[T](tx, settings, id)
	if err == nil && value == nil {
		err = ErrEmpty
	}
	return value, err
}

func settingOrZero[T any](tx *Tx, id string) (zero T, _ error) {
	value, err := get[T](tx, settings, id)
	if value == nil {
		return zero, err
	}
	return *value, err
}

func putSetting[T any](tx *Tx, id string, value T) error {
	_, err := put(tx, settings, id, 0, value)
	return err
}

// Trust returns the fleet's identity and CAs, or ErrEmpty.
func (tx *Tx) Trust() (*Trust, error) { return setting[Trust](tx, trustID) }

// PutTrust replaces them.
func (tx *Tx) PutTrust(t *Trust) error { return cmp.Or(tx.logTrust(t), putSetting(tx, trustID, t)) }

// Rules returns the shared rules, or ErrEmpty.
func (tx *Tx) Rules() (*policy.Rules, error) { return setting[policy.Rules](tx, rulesID) }

// PutRules replaces them.
func (tx *Tx) PutRules(r *policy.Rules) error { return putSetting(tx, rulesID, r) }

// MergeRules replaces them if r is the later.
func (tx *Tx) MergeRules(r *policy.Rules) error {
	ours, err := get[policy.Rules](tx, settings, rulesID)
	if err != nil || ours != nil && !r.Changed.After(ours.Changed) {
		return err
	}
	return tx.PutRules(r)
}

// maxImported leaves room for the directory of each authority.
const maxImported = 16

// Imported returns the stamps of the CA directories that were last read into the database.
func (tx *Tx) Imported() ([]string, error) { return settingOrZero[[]string](tx, importedID) }

// NoteImported adds to them.
func (tx *Tx) NoteImported(stamp string) error {
	stamps, err := tx.Imported()
	if err != nil || slices.Contains(stamps, stamp) {
		return err
	}
	return putSetting(tx, importedID, append(stamps[max(0, len(stamps)+1-maxImported):], stamp))
}

// Restored reports whether the database is known to be an old copy, which has yet to catch up.
func (tx *Tx) Restored() (bool, error) { return settingOrZero[bool](tx, restoredID) }

// SetRestored changes that.
func (tx *Tx) SetRestored(restored bool) error {
	if was, err := tx.Restored(); err != nil || was == restored {
		return err
	}
	return putSetting(tx, restoredID, restored)
}

// StoppedFor returns the last new CA for which "rotate-ca" has shown its second stop.
func (tx *Tx) StoppedFor() (string, error) { return settingOrZero[string](tx, stoppedID) }

// SetStoppedFor changes that.
func (tx *Tx) SetStoppedFor(fingerprint string) error { return putSetting(tx, stoppedID, fingerprint) }
