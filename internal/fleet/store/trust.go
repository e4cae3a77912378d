package store

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// lifeOfCA has the states of a CA of the fleet's own, in their order.
var lifeOfCA = []CAState{CANext, CASigning, CAFormer, CARetired}

// mergeTrust keeps, for each CA of others, the last addition or drop that either copy has. The fleet's own never go back to an earlier state.
func (tx *Tx) mergeTrust(theirs *Trust) error {
	ours, err := get[Trust](tx, settings, trustID)
	switch {
	case err != nil:
		return err
	case ours == nil:
		return tx.PutTrust(theirs)
	case theirs.Changed.After(ours.Changed):
		ours, theirs = theirs, ours
	}
	ours.mergeCAs(theirs.CAs)
	ours.mergeDrops(theirs.Dropped)
	return tx.PutTrust(ours)
}

// casOf returns what a policy tells of the CAs, which is neither their keys nor which one signs.
func (t *Trust) casOf(p *policy.Signed) (cas []CA) {
	for _, c := range p.Trusted {
		if added, foreign := p.Added[pki.Fingerprint(c)]; foreign {
			cas = append(cas, CA{Certificate: pki.EncodeCerts(c), Fingerprint: pki.Fingerprint(c), State: CAForeign, Added: added})
		}
	}
	signing := slices.Index(p.Lineage, t.In(CASigning).Fingerprint)
	for i, fingerprint := range p.Lineage {
		trusted := slices.IndexFunc(p.Trusted, func(c cert.Certificate) bool { return pki.Fingerprint(c) == fingerprint })
		switch {
		case trusted < 0:
			cas = append(cas, CA{Fingerprint: fingerprint, State: CARetired})
		case signing < 0: // the policy is older than that CA, so what it trusts may have been retired since
		case i < signing:
			cas = append(cas, CA{Certificate: pki.EncodeCerts(p.Trusted[trusted]), Fingerprint: fingerprint, State: CAFormer})
		case i > signing:
			cas = append(cas, CA{Certificate: pki.EncodeCerts(p.Trusted[trusted]), Fingerprint: fingerprint, State: CANext})
		}
	}
	return cas
}

func (t *Trust) mergeCAs(cas []CA) {
	for _, theirs := range cas {
		switch ours := t.Find(theirs.Fingerprint); {
		case theirs.State == CAForeign:
			t.mergeAddition(theirs)
		case ours != nil:
			ours.merge(theirs)
		default:
			t.CAs = append(t.CAs, theirs)
			slices.SortStableFunc(t.CAs, func(a, b CA) int { return a.begins().Compare(b.begins()) })
		}
	}
	t.chooseSigning()
}

// mergeAddition passes over a CA that was only in the directory as the database was filled, since that may be an old copy.
func (t *Trust) mergeAddition(theirs CA) {
	switch ours := t.Find(theirs.Fingerprint); {
	case !theirs.AddedByCommand() || !theirs.Added.After(t.Dropped[theirs.Fingerprint]):
	case ours == nil:
		t.CAs = append(t.CAs, theirs)
		delete(t.Dropped, theirs.Fingerprint)
	case ours.State == CAForeign && theirs.Added.After(ours.Added):
		ours.Added = theirs.Added
	}
}

// AddedByCommand is false of a foreign CA that the fleet has trusted from its beginning.
func (ca *CA) AddedByCommand() bool { return ca.Added.Unix() > 0 }

func (ca *CA) merge(other CA) {
	ca.Certificate = cmp.Or(ca.Certificate, other.Certificate)
	if slices.Index(lifeOfCA, other.State) > slices.Index(lifeOfCA, ca.State) {
		ca.State = other.State
	}
	if ca.State == CARetired {
		ca.SealedKey = nil
	} else if ca.KeyIsLost() {
		ca.SealedKey = other.SealedKey
	}
}

// begins is the zero time for a retired CA that is known only by its fingerprint.
func (ca *CA) begins() time.Time {
	c, err := ca.Cert()
	if err != nil {
		return time.Time{}
	}
	return c.NotBefore()
}

// KeyIsLost is true of a CA that only a host's policy has told of.
func (ca *CA) KeyIsLost() bool { return len(ca.SealedKey) == 0 }

// chooseSigning leaves exactly one CA signing: the newest that did, or else the newest of the best that are left.
func (t *Trust) chooseSigning() {
	for _, state := range []CAState{CASigning, CANext, CAFormer, CARetired} {
		for i, ca := range slices.Backward(t.CAs) {
			if ca.State != state {
				continue
			}
			for other := t.In(CASigning); other != nil; other = t.In(CASigning) {
				other.State = CAFormer
			}
			t.CAs[i].State = CASigning
			return
		}
	}
}

// Foreign returns the CAs of others that the fleet trusts.
func (t *Trust) Foreign() (cas []cert.Certificate) {
	for _, ca := range t.CAs {
		if c, err := ca.Cert(); ca.State == CAForeign && err == nil {
			cas = append(cas, c)
		}
	}
	return cas
}

// Added returns when a foreign CA came to be trusted, or the zero time if it is not.
func (t *Trust) Added(fingerprint string) time.Time {
	if i := slices.IndexFunc(t.CAs, func(ca CA) bool { return ca.Fingerprint == fingerprint }); i >= 0 {
		return t.CAs[i].Added
	}
	return time.Time{}
}

// Outdated returns the foreign CAs that were added before the time of their drop.
func (t *Trust) Outdated(drops policy.Drops) (fingerprints []string) {
	for _, ca := range t.CAs {
		if ca.endedBy(drops) {
			fingerprints = append(fingerprints, ca.Fingerprint)
		}
	}
	return fingerprints
}

func (ca *CA) endedBy(drops policy.Drops) bool {
	return ca.State == CAForeign && drops[ca.Fingerprint].After(ca.Added)
}

// AddForeign trusts those of some CAs that are not among the fleet's already.
func (t *Trust) AddForeign(cas []cert.Certificate, now time.Time) {
	for _, ca := range cas {
		if fingerprint := pki.Fingerprint(ca); !t.Has(fingerprint) {
			t.CAs = append(t.CAs, CA{Certificate: pki.EncodeCerts(ca), Fingerprint: fingerprint, State: CAForeign, Added: Later(now, t.Dropped[fingerprint])})
			delete(t.Dropped, fingerprint)
		}
	}
}

// Drop ends the trust in those of some CAs that are foreign. They are not kept as retired, or rules that name them would admit the fleet's own hosts.
func (t *Trust) Drop(fingerprints []string, now time.Time) {
	drops := policy.Drops{}
	for _, ca := range t.CAs {
		if slices.Contains(fingerprints, ca.Fingerprint) {
			drops[ca.Fingerprint] = Later(now, ca.Added)
		}
	}
	t.mergeDrops(drops)
}

// mergeDrops spares a CA that has been added since.
func (t *Trust) mergeDrops(drops policy.Drops) {
	t.CAs = slices.DeleteFunc(t.CAs, func(ca CA) bool { return ca.endedBy(drops) })
	t.Dropped = maps.Collect(maps.All(t.Dropped)) // not nil
	for fingerprint, at := range drops {
		if !t.Has(fingerprint) && at.After(t.Dropped[fingerprint]) {
			t.Dropped[fingerprint] = at
		}
	}
}
