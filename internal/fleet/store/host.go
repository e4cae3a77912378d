package store

import (
	"encoding/hex"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

// Host is the holder of one key.
type Host struct {
	ID string `json:"id"` // see HostID
	// Certificate is the PEM of the one or two that the host should be using. Renewals copy their subject.
	Certificate string `json:"certificate"`
	// Current describes the last of those.
	Current Issued `json:"current"`
	// Issued has every certificate that is known for the key, until a renewal finds it expired.
	Issued []Issued `json:"issued"`
	// Membership is nil for a host that has not joined: the authority then renews nothing by itself.
	Membership *Membership `json:"membership,omitempty"`
	// Changed is when Certificate or Membership last did.
	Changed time.Time `json:"changed"`
	Revoked bool      `json:"revoked,omitempty"`
	// Witness says that the host has stored the ledger, as a lighthouse.
	Witness bool `json:"witness,omitempty"`
}

// Membership is what a host keeps of its token.
type Membership struct {
	Token     string        `json:"token"` // its hash
	Lifetime  time.Duration `json:"lifetime"`
	Ephemeral bool          `json:"ephemeral,omitempty"`
}

// Issued describes a certificate.
type Issued struct {
	Fingerprint string       `json:"fingerprint"`
	Issuer      string       `json:"issuer"`
	Name        string       `json:"name"`
	Addrs       []netip.Addr `json:"addrs"` // never empty
	Groups      []string     `json:"groups,omitempty"`
	NotAfter    time.Time    `json:"not_after"`
	// Blocked says that it is on the blocklist, even if its host is not revoked.
	Blocked bool `json:"blocked,omitempty"`
}

// Lapses is when even a host with a slow clock has stopped accepting the certificate.
func (i Issued) Lapses() time.Time { return i.NotAfter.Add(pki.ClockSlack) }

// HostID names the host that has a public key.
func HostID(key []byte) string { return hex.EncodeToString(key) }

func describe(c cert.Certificate) Issued {
	i := Issued{Fingerprint: pki.Fingerprint(c), Issuer: c.Issuer(), Name: c.Name(), Groups: c.Groups(), NotAfter: time.Unix(c.NotAfter().Unix(), 0).UTC()}
	for _, n := range c.Networks() {
		i.Addrs = append(i.Addrs, n.Addr())
	}
	return i
}

// Certs parses Certificate.
func (h *Host) Certs() ([]cert.Certificate, error) { return pki.ParseCerts([]byte(h.Certificate)) }

// Find returns the entry of a certificate, or nil. A P-256 signature has a twin, which is the same certificate.
func (h *Host) Find(c cert.Certificate) *Issued {
	twin, _ := cert.CalculateAlternateFingerprint(c) // none for another curve
	return h.entry(pki.Fingerprint(c), twin)
}

func (h *Host) entry(fingerprints ...string) *Issued {
	if i := slices.IndexFunc(h.Issued, func(i Issued) bool { return slices.Contains(fingerprints, i.Fingerprint) }); i >= 0 {
		return &h.Issued[i]
	}
	return nil
}

// record adds certificates to Issued, and reports whether any was new.
func (h *Host) record(certs []cert.Certificate) (added bool) {
	for _, c := range certs {
		if h.Find(c) == nil {
			h.Issued, added = append(h.Issued, describe(c)), true
		}
	}
	return added
}

// Assign makes certs, which were signed at the given time, those that the host should be using.
func (h *Host) Assign(certs []cert.Certificate, signed time.Time) {
	certs = pki.ByVersion(certs)
	h.record(certs)
	h.Certificate, h.Current, h.Changed = pki.EncodeCerts(certs...), describe(certs[len(certs)-1]), signed.UTC()
}

// Learn takes certificates that were signed elsewhere and are used together, and reports whether any was new.
// They replace the host's only if they are later, so that an old one cannot undo a change of groups.
// For the same reason, of two that grant different things only the later counts.
func (h *Host) Learn(certs []cert.Certificate) bool {
	if !h.record(certs) {
		return false
	}
	byBeginning := func(a, b cert.Certificate) int { return a.NotBefore().Compare(b.NotBefore()) }
	begins := func(list []cert.Certificate) time.Time { return slices.MaxFunc(list, byBeginning).NotBefore() }
	if !SameGrant(certs) {
		certs = slices.SortedStableFunc(slices.Values(pki.ByVersion(certs)), byBeginning)[len(certs)-1:]
	}
	held, _ := h.Certs() // none for a new host
	blocked := slices.ContainsFunc(certs, func(c cert.Certificate) bool { return h.Find(c).Blocked })
	if len(held) == 0 || !blocked && begins(certs).After(begins(held)) {
		h.Assign(certs, begins(certs))
	}
	return true
}

// SameGrant reports whether a host's one or two certificates agree in all but IPv6, which version 1 cannot hold.
func SameGrant(certs []cert.Certificate) bool {
	ipv4 := func(networks []netip.Prefix) []netip.Prefix {
		return slices.DeleteFunc(slices.SortedFunc(slices.Values(networks), netip.Prefix.Compare), func(p netip.Prefix) bool { return p.Addr().Is6() })
	}
	groups := func(c cert.Certificate) []string { return slices.Sorted(slices.Values(c.Groups())) }
	a, b := certs[0], certs[len(certs)-1]
	return a.Name() == b.Name() && slices.Equal(groups(a), groups(b)) &&
		slices.Equal(ipv4(a.Networks()), ipv4(b.Networks())) && slices.Equal(ipv4(a.UnsafeNetworks()), ipv4(b.UnsafeNetworks()))
}

// ShutOut is also true if only the host's present certificate is blocked, since a renewal would undo that.
func (h *Host) ShutOut() bool { return h.Revoked || h.entry(h.Current.Fingerprint).Blocked }

// Lapses is when the last of the host's certificates does.
func (h *Host) Lapses() time.Time {
	return slices.MaxFunc(h.Issued, func(a, b Issued) int { return a.NotAfter.Compare(b.NotAfter) }).Lapses()
}

// Ephemeral reports whether the host is forgotten once its certificates have lapsed.
func (h *Host) Ephemeral() bool { return h.Membership != nil && h.Membership.Ephemeral }

// merge adds what another copy of the row knows. Revocation is never undone.
func (h *Host) merge(other *Host) {
	if other.Changed.After(h.Changed) {
		h.Certificate, h.Current, h.Changed = other.Certificate, other.Current, other.Changed
	}
	if other.Membership != nil && (h.Membership == nil || h.Changed.Equal(other.Changed)) {
		h.Membership = other.Membership
	}
	h.Revoked, h.Witness = h.Revoked || other.Revoked, h.Witness || other.Witness
	for _, theirs := range other.Issued {
		if ours := h.entry(theirs.Fingerprint); ours != nil {
			ours.Blocked = ours.Blocked || theirs.Blocked
		} else {
			h.Issued = append(h.Issued, theirs)
		}
	}
}
