package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// Records is what a CA's directory has on its hosts.
type Records struct {
	// Stamp differs for any other state of the directory.
	Stamp string
	// InUse has the certificates in the hosts' own files. Those that share a file and a key are in one slice.
	InUse [][]cert.Certificate
	// All also has those that were signed once, and may never have been used.
	All       []cert.Certificate
	Blocklist []string // sorted
	// Partial says that a file could not be read. It may have the certificate which shows an entry of the blocklist
	// to be a demotion, so a listed host is only blocked, and not yet revoked for good.
	Partial bool
	// Pruned reports whether a certificate was on the blocklist until it expired.
	Pruned func(cert.Certificate) bool
}

// HasImported reports whether Import or Found has been given the records with a stamp.
func (a Admin) HasImported(ctx context.Context, stamp string) (bool, error) {
	stamps, err := store.Read(ctx, a.Store, (*store.Tx).Imported)
	return slices.Contains(stamps, stamp), err
}

// Import adds the certificates and revocations that were made without the authority. It never takes one away.
func (a Admin) Import(ctx context.Context, r Records) error {
	if done, err := a.HasImported(ctx, r.Stamp); done || err != nil {
		return err
	}
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		// This ends the latest revocations, which would otherwise also hit a successor that the directory now brings.
		if err := BeginGrant(tx); err != nil && !isDelay(err) {
			return err
		}
		tx.ActAs(byDirectory)
		return a.importRecords(tx, r)
	})
}

// keyRecords is the part of Records that is about one key.
type keyRecords struct {
	inUse [][]cert.Certificate
	all   []cert.Certificate
}

func (a Admin) importRecords(tx *store.Tx, r Records) error {
	trust, err := tx.Trust()
	if err != nil {
		return err
	}
	byKey := map[string]keyRecords{}
	for _, c := range slices.Concat(append(r.InUse, r.All)...) {
		k := byKey[string(c.PublicKey())]
		byKey[string(c.PublicKey())] = keyRecords{all: append(k.all, c)}
	}
	for _, certs := range r.InUse {
		k := byKey[string(certs[0].PublicKey())]
		byKey[string(certs[0].PublicKey())] = keyRecords{append(k.inUse, certs), k.all}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		k := byKey[key]
		h, err := tx.HostFor(k.all[0])
		if err != nil {
			return err
		}
		if err := r.addTo(h, k, trust, a.Now()); err != nil {
			return err
		}
		if err := tx.PutImported(h); err != nil {
			return err
		}
	}
	if err := r.revokeListed(tx); err != nil {
		return err
	}
	return tx.NoteImported(r.Stamp)
}

// revokeListed applies the directory's blocklist to the certificates that only the database has.
func (r Records) revokeListed(tx *store.Tx) error {
	if err := tx.BlockListed(r.Blocklist); err != nil || len(r.Blocklist) == 0 || r.Partial {
		return err
	}
	hosts, err := tx.Hosts()
	for _, h := range hosts {
		if _, listed := slices.BinarySearch(r.Blocklist, h.Current.Fingerprint); listed && err == nil {
			h.Revoked = true
			err = tx.PutHost(h)
		}
	}
	return err
}

// addTo brings a host's row up to date. An entry of the blocklist is judged once, when it is first read: it revokes
// the host, unless that has been given other rights since.
func (r Records) addTo(h *store.Host, k keyRecords, trust *store.Trust, now time.Time) error {
	known, list := h.Certificate != "", &policy.Policy{Blocklist: r.Blocklist}
	var judged, unjudged []cert.Certificate
	for _, c := range k.all {
		if entry := h.Find(c); list.Blocks(c) && entry != nil && entry.Blocked {
			judged = append(judged, c)
		} else if list.Blocks(c) {
			unjudged = append(unjudged, c)
		}
	}
	// Hosts would refuse these, so they replace no certificate that works.
	untrusted := func(c cert.Certificate) bool {
		if !known || c.Issuer() == h.Current.Issuer {
			return false
		}
		ca, _, err := trust.Issuer(c)
		return err != nil || ca.State == store.CARetired
	}
	for _, certs := range k.inUse {
		held, _ := h.Certs() // none for a new host
		switch {
		case k.undoes(certs, judged) && (h.ShutOut() || !pki.Covers(held[len(held)-1], certs[len(certs)-1])):
			for _, c := range certs {
				if h.Record(c) {
					h.Find(c).Blocked = true
				}
			}
		case !untrusted(certs[0]):
			h.Learn(certs, now)
		}
	}
	h.Record(k.all...)
	for _, c := range slices.Concat(judged, unjudged) {
		entry := h.Find(c)
		entry.Blocked, entry.Listed = true, true
	}
	h.Infer(slices.DeleteFunc(k.all, untrusted), now)
	held, err := h.Certs()
	if slices.ContainsFunc(held, list.Blocks) || slices.ContainsFunc(held, r.Pruned) || k.undoes(held, unjudged) {
		h.Revoked = h.Revoked || !r.Partial
		for _, c := range held {
			h.Find(c).Blocked = true
		}
	}
	return err
}

// undoes reports whether one of certs grants all that one of the listed certificates did.
// An entry does not count if the host's file has one that grants more, as it then ends only what a promotion has superseded.
func (k keyRecords) undoes(certs, listed []cert.Certificate) bool {
	return slices.ContainsFunc(listed, func(l cert.Certificate) bool {
		covers := func(c cert.Certificate) bool { return pki.Covers(c, l) }
		promotes := func(c cert.Certificate) bool {
			return covers(c) && !pki.Covers(l, c) && !c.NotBefore().Before(l.NotBefore())
		}
		return slices.ContainsFunc(certs, covers) && !slices.ContainsFunc(slices.Concat(k.inUse...), promotes)
	})
}
