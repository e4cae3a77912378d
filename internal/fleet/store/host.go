package store

import (
	"cmp"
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
	// Source says how they came to be the host's.
	Source Source `json:"source,omitempty"`
	// Prepared says that a ledger had them on record before they became the host's, so that it need not wait for one.
	Prepared bool `json:"prepared,omitempty"`
	// Grant is nil until the host's groups are changed.
	Grant *Grant `json:"grant,omitempty"`
	// Issued has every certificate that is known for the key, until a renewal finds it expired.
	Issued []Issued `json:"issued"`
	// Membership is nil for a host that has not joined: the authority then renews nothing by itself.
	Membership *Membership `json:"membership,omitempty"`
	// Changed is when Certificate or Membership last did.
	Changed time.Time `json:"changed"`
	Revoked bool      `json:"revoked,omitempty"`
	// Expelled is when "fleet revoke" first named the machine. An entry of a blocklist names only a key.
	Expelled time.Time `json:"expelled,omitzero"`
	// Left says that it is Revoked at its own wish.
	Left bool `json:"left,omitempty"`
	// Witness says that the host has stored the ledger, as a lighthouse.
	Witness bool `json:"witness,omitempty"`
	// Export is nil until "fleet export" has something to remember.
	Export *Export `json:"export,omitempty"`
}

// Source says how much a host's certificate can be relied on to show what the operator wants.
type Source string

// The sources, weakest first.
const (
	Reserved Source = "reserved" // "init" has signed it, and may have failed to write its files
	Recorded Source = "recorded" // it was signed once, and may never have been used
	Seen     Source = ""         // the host or its file has it
	Chosen   Source = "chosen"   // a token or a command of the fleet had it signed
)

// Membership is what a host keeps of its token.
type Membership struct {
	Token     string        `json:"token"` // its hash
	Lifetime  time.Duration `json:"lifetime"`
	Ephemeral bool          `json:"ephemeral,omitempty"`
	// Adopted says that the host had a certificate before, and so can run without following the fleet.
	Adopted bool `json:"adopted,omitempty"`
	// Since is when it joined, by the clock that dates its reports.
	Since time.Time `json:"since,omitzero"`
	// Until is zero unless the host is a guest. The fleet signs it no certificate that ends later.
	Until time.Time `json:"until,omitzero"`
}

// LifetimeAt returns that of a certificate which is signed at some time. It is not positive once a guest's time is up.
func (m *Membership) LifetimeAt(now time.Time) time.Duration {
	if m.Until.IsZero() {
		return m.Lifetime
	}
	return min(m.Lifetime, m.Until.Sub(now))
}

// Until is zero for a host that is no guest.
func (h *Host) Until() time.Time { return cmp.Or(h.Membership, new(Membership)).Until }

// Ended reports whether the host is a guest whose time is up.
func (h *Host) Ended(now time.Time) bool { return !h.Until().IsZero() && !now.Before(h.Until()) }

// IsLast reports whether a certificate ends with a guest's time, to within the second that it counts in.
func (h *Host) IsLast(notAfter time.Time) bool {
	return !h.Until().IsZero() && h.Until().Unix()-notAfter.Unix() <= 1
}

// Issued describes a certificate.
type Issued struct {
	Fingerprint string         `json:"fingerprint"`
	Issuer      string         `json:"issuer"`
	Name        string         `json:"name"`
	Addrs       []netip.Addr   `json:"addrs"` // never empty
	Groups      []string       `json:"groups,omitempty"`
	Subnets     []netip.Prefix `json:"subnets,omitempty"` // 0.2.0 records none, and no Version
	Version     cert.Version   `json:"version,omitempty"`
	NotAfter    time.Time      `json:"not_after"`
	// Blocked says that it is on the blocklist, even if its host is not revoked.
	Blocked bool `json:"blocked,omitempty"`
	// Withheld says that it has been on the blocklist for its groups. Hosts go on refusing it, even if those are granted later.
	Withheld bool `json:"withheld,omitempty"`
	// Listed says that the blocklist in the CA's directory names it. It is then kept past its expiry, so that the entry is judged only once.
	Listed bool `json:"listed,omitempty"`
	// Signed is when the fleet signed it, which is after it begins. For another tool's, it is when it begins.
	Signed time.Time `json:"signed,omitzero"`
}

// Lapses is when even a host with a slow clock has stopped accepting the certificate.
func (i Issued) Lapses() time.Time { return i.NotAfter.Add(pki.ClockSlack) }

// HostID names the host that has a public key.
func HostID(key []byte) string { return hex.EncodeToString(key) }

func describe(c cert.Certificate) Issued {
	return Issued{
		Fingerprint: pki.Fingerprint(c), Issuer: c.Issuer(), Name: c.Name(), Addrs: pki.AddrsOf(c.Networks()), Groups: c.Groups(),
		Subnets: c.UnsafeNetworks(), Version: c.Version(), NotAfter: time.Unix(c.NotAfter().Unix(), 0).UTC(),
	}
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

// Record adds certificates to Issued, and reports whether any was new.
func (h *Host) Record(certs ...cert.Certificate) (added bool) {
	return h.RecordSigned(time.Time{}, certs...)
}

// RecordSigned is Record for certificates whose time of signing is known.
func (h *Host) RecordSigned(at time.Time, certs ...cert.Certificate) (added bool) {
	for _, c := range certs {
		if known := h.Find(c); known != nil {
			known.complete(describe(c))
			continue
		}
		i := describe(c)
		i.Signed = cmp.Or(at, c.NotBefore()).UTC()
		h.Issued, added = append(h.Issued, i), true
	}
	return added
}

// complete adds what 0.2.0 did not record, from another entry for the same certificate.
func (i *Issued) complete(other Issued) {
	if i.Version == 0 {
		i.Subnets, i.Version = other.Subnets, other.Version
	}
}

// completeHeld does that for the host's present certificates, of which the row may have the only copy.
func (h *Host) completeHeld() {
	held, _ := h.Certs() // none for a new host
	for _, c := range held {
		if known := h.Find(c); known != nil {
			known.complete(describe(c))
		}
	}
}

// Assign makes certs, which were signed at the given time, those that the host should be using.
func (h *Host) Assign(certs []cert.Certificate, signed time.Time, source Source) {
	certs = pki.ByVersion(certs)
	h.completeHeld()
	h.RecordSigned(signed, certs...)
	h.Certificate, h.Current, h.Source, h.Changed = pki.EncodeCerts(certs...), describe(newest(certs)), source, Later(signed, h.Changed)
	h.Prepared = false
}

// Later returns the time of a change that must outrank an earlier one, whatever the clock says.
func Later(now, than time.Time) time.Time {
	if now.After(than) {
		return now.UTC()
	}
	return than.Add(time.Microsecond)
}

// ShutOut is also true if only the host's present certificate is blocked, since a renewal would undo that.
func (h *Host) ShutOut() bool { return h.Revoked || h.entry(h.Current.Fingerprint).Blocked }

// Lapses is when the last of the host's certificates does.
func (h *Host) Lapses() time.Time {
	return slices.MaxFunc(h.Issued, func(a, b Issued) int { return a.NotAfter.Compare(b.NotAfter) }).Lapses()
}

// Ephemeral reports whether the host is forgotten once its certificates have lapsed.
func (h *Host) Ephemeral() bool { return h.Membership != nil && h.Membership.Ephemeral }

// hasSuccessorOf reports whether h has replaced and blocked the certificate that another copy of the row takes for sound.
// That copy can still have the later change, as a command or a join may have kept the certificate.
func (h *Host) hasSuccessorOf(other *Host) bool {
	blocks := func(by, of *Host) bool { i := by.entry(of.Current.Fingerprint); return i != nil && i.Blocked }
	return blocks(h, other) && !blocks(other, other) && !blocks(h, h) && !blocks(other, h)
}

// overrules reports whether a command has set the very groups of the certificate of h since another copy of the row changed those, and no other right.
func (h *Host) overrules(other *Host) bool {
	ours, ourErr := h.Certs()
	theirs, err := other.Certs()
	return cmp.Or(ourErr, err) == nil && h.Source == Chosen && h.Grant.outranks(other.Grant) && h.Grant.Changed.After(other.Changed) &&
		pki.HasAll(h.Grant.Groups, h.Current.Groups) && pki.HasAll(h.Current.Groups, h.Grant.Groups) &&
		slices.Equal(h.Current.Addrs, other.Current.Addrs) && pki.CoversButForGroups(newest(theirs), newest(ours))
}

// merge adds what another copy of the row knows. Revocation is never undone.
func (h *Host) merge(other *Host) {
	if other.Membership != nil && (h.Membership == nil || !h.Changed.After(other.Changed)) {
		h.Membership = other.Membership
	}
	takeTheirs, overruled := other.Changed.After(h.Changed), false
	switch {
	case other.hasSuccessorOf(h):
		overruled = h.overrules(other)
		takeTheirs = !overruled
	case h.hasSuccessorOf(other):
		overruled = other.overrules(h)
		takeTheirs = overruled
	}
	if takeTheirs {
		h.Certificate, h.Current, h.Source, h.Prepared = other.Certificate, other.Current, other.Source, other.Prepared
	}
	if other.Changed.After(h.Changed) {
		h.Changed = other.Changed
	}
	if other.Grant.outranks(h.Grant) {
		h.Grant = other.Grant
	}
	h.Revoked, h.Witness = h.Revoked || other.Revoked, h.Witness || other.Witness
	h.Left = h.Left || other.Left
	h.Export = laterExport(h.Export, other.Export)
	if other.Expelled.After(h.Expelled) {
		h.Expelled = other.Expelled
	}
	for _, theirs := range other.Issued {
		if ours := h.entry(theirs.Fingerprint); ours != nil {
			ours.Blocked, ours.Withheld = ours.Blocked || theirs.Blocked, ours.Withheld || theirs.Withheld
			ours.complete(theirs)
			if theirs.Signed.After(ours.Signed) {
				ours.Signed = theirs.Signed
			}
		} else {
			h.Issued = append(h.Issued, theirs)
		}
	}
	if current := h.entry(h.Current.Fingerprint); overruled { // it stays on the blocklist, and is renewed
		current.Blocked, current.Withheld = false, true
	}
}
