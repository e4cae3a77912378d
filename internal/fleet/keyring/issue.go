package keyring

import (
	"errors"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// Issue signs one certificate for each subject, and assigns them to a host. They end with the CA if that ends sooner.
func (k *Keyring) Issue(trust *store.Trust, h *store.Host, subjects []cert.TBSCertificate, lifetime time.Duration, now time.Time) error {
	if lifetime <= 0 { // which Sign would take for the CA's
		return errors.New("the host is a guest whose time is up")
	}
	signer, err := k.Signer(trust)
	if err != nil {
		return err
	}
	certs := make([]cert.Certificate, len(subjects))
	for i, subject := range subjects {
		// Certificates count whole seconds and Ed25519 signs alike each time, so this could be one that is blocked.
		for at := now; certs[i] == nil || h.Find(certs[i]) != nil; at = at.Add(time.Second) {
			if !at.Add(lifetime).Before(signer.Cert.NotAfter()) {
				lifetime = 0
			}
			if certs[i], err = signer.Sign(subject, at, lifetime); err != nil {
				return err
			}
		}
	}
	h.Prune(now)
	h.Assign(certs, now, store.Chosen)
	return nil
}

// Renew signs a host's certificates again, without any group that it is denied.
func (k *Keyring) Renew(trust *store.Trust, h *store.Host, now time.Time) error {
	if h.Source != store.Chosen { // and a renewal chooses nothing
		defer func() { h.Source = store.Seen }()
	}
	return k.Reissue(trust, h, now, func(*cert.TBSCertificate) {})
}

// Reissue is Renew with a change to what they say. It refuses certificates that the fleet's CAs did not sign.
// A host that has not joined keeps their length of life.
func (k *Keyring) Reissue(trust *store.Trust, h *store.Host, now time.Time, change func(*cert.TBSCertificate)) error {
	certs, err := h.Certs()
	if err != nil {
		return err
	}
	subjects := make([]cert.TBSCertificate, len(certs))
	var lifetime time.Duration
	for i, c := range certs {
		_, issuer, err := trust.Issuer(c)
		if err != nil {
			return err
		}
		subjects[i] = pki.Subject(c)
		subjects[i].Groups = slices.DeleteFunc(slices.Clone(c.Groups()), h.Denies)
		change(&subjects[i])
		if EndsWith(c.NotAfter(), issuer) { // so it may have been cut short
			c = issuer
		}
		lifetime = max(lifetime, Lifetime(c))
	}
	if h.Membership != nil {
		lifetime = h.Membership.LifetimeAt(now)
	}
	return k.Issue(trust, h, subjects, lifetime, now)
}

// WithoutGroups returns the PEM of a host's certificates, signed again with none. They are on record, but renewals do not copy them.
func (k *Keyring) WithoutGroups(trust *store.Trust, h *store.Host, lifetime time.Duration, now time.Time) (string, error) {
	spare := *h
	spare.Membership = &store.Membership{Lifetime: lifetime, Until: h.Until()}
	err := k.Reissue(trust, &spare, now, func(subject *cert.TBSCertificate) { subject.Groups = nil })
	h.Issued = spare.Issued
	return spare.Certificate, err
}

// Succeed gives next, which has another public key, the certificates that a renewal would give old.
func (k *Keyring) Succeed(trust *store.Trust, old, next *store.Host, key []byte, m *store.Membership, now time.Time) error {
	spare := *old
	spare.Issued, spare.Membership = slices.Clone(old.Issued), m
	if err := k.Reissue(trust, &spare, now, func(subject *cert.TBSCertificate) { subject.PublicKey = key }); err != nil {
		return err
	}
	certs, err := spare.Certs()
	if err == nil {
		next.Assign(certs, now, store.Chosen)
	}
	return err
}

// Lifetime returns the duration for which a certificate was signed, if it was backdated as ours are.
func Lifetime(c cert.Certificate) time.Duration {
	whole := c.NotAfter().Sub(c.NotBefore())
	return max(whole-pki.ClockSlack, whole/2)
}

// EndsWith reports whether a CA could sign no certificate that ends later.
func EndsWith(notAfter time.Time, ca cert.Certificate) bool {
	return ca.NotAfter().Unix()-notAfter.Unix() <= 1
}
