package store

import (
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

// Grant is the most that any certificate of a key may have. Only a token or a command writes it.
type Grant struct {
	Groups  []string  `json:"groups"`
	Changed time.Time `json:"changed"`
}

// SetGrant replaces the host's Grant.
func (h *Host) SetGrant(groups []string, now time.Time) {
	if h.Grant != nil {
		now = Later(now, h.Grant.Changed)
	}
	h.Grant = &Grant{groups, now.UTC()}
}

// managed reports whether the fleet decides the host's rights. Until then, the certificate in use does.
func (h *Host) managed() bool { return h.Grant != nil || h.Membership != nil }

// Denies reports whether the host may not have a group. One that is not managed may have any but those that it has lost.
func (h *Host) Denies(group string) bool {
	if h.Grant != nil {
		return !slices.Contains(h.Grant.Groups, group)
	}
	lost := func(i Issued) bool { return i.Blocked && slices.Contains(i.Groups, group) }
	return !slices.Contains(h.Current.Groups, group) && (h.Membership != nil || slices.ContainsFunc(h.Issued, lost))
}

// blocks reports whether one of the host's certificates belongs on the blocklist. What follows from the host's groups
// is not stored, so an old copy of the row does no lasting harm to a certificate that a later command gave.
func (h *Host) blocks(i Issued) bool {
	return h.Revoked || i.Blocked || h.exceeds(i)
}

func (h *Host) exceeds(i Issued) bool { return slices.ContainsFunc(i.Groups, h.Denies) }

// awaitsJudgement reports whether only its groups speak against a certificate, and it has yet to be blocked for them.
func (h *Host) awaitsJudgement(i Issued) bool {
	return !h.Revoked && !i.Blocked && !i.Withheld && h.exceeds(i)
}

// awaitsSuccessor reports whether a certificate is the host's present one only because a change of its groups has given it no other yet,
// or a restore has lost that. An entry for it on a blocklist is then no revocation.
func (h *Host) awaitsSuccessor(i Issued) bool {
	return i.Fingerprint == h.Current.Fingerprint && !h.Revoked && !i.Blocked && (i.Withheld || h.Grant != nil && h.Grant.Changed.After(h.Changed))
}

// Blocks reports whether a certificate of the host's key is on the blocklist, or would be once it is on record.
func (h *Host) Blocks(c cert.Certificate) bool {
	if i := h.Find(c); i != nil {
		return h.blocks(*i)
	}
	return h.blocks(describe(c))
}

// Withholds reports whether a certificate is or has been blocked for its groups, so that the host needs another.
func (h *Host) Withholds(c cert.Certificate) bool {
	i := h.Find(c)
	return i != nil && i.Withheld || slices.ContainsFunc(c.Groups(), h.Denies)
}

// recentIssued is three renewals of both versions, and so more than can be valid at once.
const recentIssued = 6

// Prune forgets certificates that have lapsed. It keeps the latest few, blocked and not, since the clock may be fast.
func (h *Host) Prune(now time.Time) {
	var kept []Issued
	later := map[bool]int{} // by whether they are blocked
	for _, i := range slices.Backward(h.Issued) {
		if later[i.Blocked]++; later[i.Blocked] <= recentIssued || i.Listed || i.Fingerprint == h.Current.Fingerprint || !now.After(i.Lapses()) {
			kept = append(kept, i)
		}
	}
	slices.Reverse(kept)
	h.Issued = kept
}

// Learn takes one or two certificates that another tool has signed, and that a host or its file has in use.
// They are all recorded, and may replace earlier ones, but they never widen the rights of a managed host.
func (h *Host) Learn(certs []cert.Certificate, now time.Time) {
	isNew := h.Record(certs...)
	certs = inForce(certs)
	held, _ := h.Certs()
	if len(held) == 0 {
		h.Assign(certs, begins(certs), Seen)
		return
	}
	if h.succeededBy(certs) {
		h.Assign(certs, begins(certs), Seen)
		h.SetGrant(h.Current.Groups, begins(certs))
		return
	}
	if slices.ContainsFunc(certs, h.Blocks) {
		return
	}
	if h.Source == Reserved || h.Source == Recorded || h.promotedTo(certs) {
		h.Assign(certs, begins(certs), Seen)
		return
	}
	if !isNew && (h.managed() || h.Source == Chosen) || h.managed() && !covers(held, certs) {
		return
	}
	replaces := begins(certs).After(begins(held))
	if expired(certs, now) != expired(held, now) {
		replaces = expired(held, now) && (replaces || covers(held, certs))
	}
	if both := h.WithPartner(certs, now); replaces || len(both) > len(held) && len(certs) == 1 {
		before := *h
		h.Assign(both, begins(both), Seen)
		for i, c := range h.Issued { // a demotion waits for no ledger
			h.Issued[i].Withheld = c.Withheld || h.exceeds(c) && !before.exceeds(c)
		}
	}
}

// Infer takes the certificates that were once signed for the key, and are on record. The latest stands in if no better source
// has given one. It also does if it shows a demotion which the host's file has missed.
func (h *Host) Infer(signed []cert.Certificate, now time.Time) {
	if len(signed) == 0 || h.managed() || h.Source == Chosen || h.Source == Reserved {
		return
	}
	certs := h.latest(signed, now)
	if held, _ := h.Certs(); len(held) > 0 && h.Source != Recorded {
		demotion := !covers(certs, held) && !pki.SameRights(newest(certs), newest(held)) && (h.ShutOut() || covers(held, certs))
		if !demotion || !begins(certs).After(begins(held)) || expired(certs, now) || h.Find(newest(certs)).Blocked {
			return
		}
	}
	if pki.EncodeCerts(certs...) != h.Certificate {
		h.Assign(certs, time.Time{}, Recorded)
	}
}

// latest returns the last certificate to begin, of the valid ones if there are any, with its other version.
func (h *Host) latest(signed []cert.Certificate, now time.Time) []cert.Certificate {
	signed = slices.SortedStableFunc(slices.Values(signed), byBeginning)
	if valid := slices.DeleteFunc(slices.Clone(signed), func(c cert.Certificate) bool { return now.After(c.NotAfter()) }); len(valid) > 0 {
		signed = valid
	}
	return h.pair(signed[len(signed)-1], signed, now)
}

// Choose takes the certificates that an operator has signed with "cert sign". They end the other groups only if the machine has
// joined, with any key, so that it will be sent them and can use them at once. Any other would be cut off until somebody installs them.
func (h *Host) Choose(certs []cert.Certificate, joined bool, now time.Time) {
	c := newest(certs)
	switch {
	case joined && slices.Equal(describe(c).Addrs, h.Current.Addrs):
		h.SetGrant(c.Groups(), now)
	case h.managed():
		h.widen(c.Groups(), now)
	}
	h.Assign(h.WithPartner(certs, now), now, Chosen)
}

// widen grants some groups beside those that the host has.
func (h *Host) widen(more []string, now time.Time) {
	groups := slices.Clone(more)
	for _, i := range h.Issued {
		groups = append(groups, slices.DeleteFunc(slices.Clone(i.Groups), h.Denies)...)
	}
	slices.Sort(groups)
	h.SetGrant(slices.Compact(groups), now)
}

// Prepare records the certificates that a command is about to give the host, and takes nothing from it.
// Only once a ledger has them can its own be blocked, or it might be left with none.
// The grant is dated just after the last, since the command may yet fail, and must then outrank none that a restore has lost.
func (h *Host) Prepare(certs []cert.Certificate, now time.Time) {
	if groups := newest(certs).Groups(); slices.ContainsFunc(groups, h.Denies) {
		h.widen(groups, time.Unix(1, 0))
	}
	h.RecordSigned(now, certs...)
}

// Lacks reports whether Learn would gain anything from the certificates that a host shows.
func (h *Host) Lacks(certs []cert.Certificate) bool {
	return slices.ContainsFunc(certs, func(c cert.Certificate) bool { return h.Find(c) == nil }) || h.succeededBy(certs) || h.promotedTo(inForce(certs))
}

// promotedTo reports whether certs are those of a Grant that is later than the certificate on record, as one from a policy that was handed back is.
func (h *Host) promotedTo(certs []cert.Certificate) bool {
	if h.Grant == nil || !h.Grant.Changed.After(h.Changed) || slices.ContainsFunc(certs, h.Blocks) {
		return false
	}
	held, err := h.Certs()
	lacks := func(groups []string) bool {
		return slices.ContainsFunc(h.Grant.Groups, func(g string) bool { return !slices.Contains(groups, g) })
	}
	return err == nil && lacks(h.Current.Groups) && !lacks(newest(certs).Groups()) && !begins(certs).Before(begins(held)) &&
		pki.CoversButForGroups(newest(held), newest(certs)) && pki.CoversButForGroups(newest(certs), newest(held))
}

// succeededBy reports whether certs come from a change of groups that a restored database has lost: a policy that
// was handed back blocks the certificate on record, and not these later ones, as a revocation would.
func (h *Host) succeededBy(certs []cert.Certificate) bool {
	if h.Revoked || !h.ShutOut() {
		return false
	}
	held, err := h.Certs()
	return err == nil && !begins(certs).Before(begins(held)) && !covers(pki.ByVersion(certs), held) &&
		!slices.ContainsFunc(certs, func(c cert.Certificate) bool { i := h.Find(c); return i != nil && i.Blocked })
}

// Adopt takes the sound certificates that a host shows as it joins. They stay in force, unless the operator has since
// signed one with fewer rights, or has chosen others with a command.
func (h *Host) Adopt(shown []cert.Certificate, now time.Time) {
	h.Learn(shown, now)
	shown = inForce(shown)
	held, _ := h.Certs()
	chosen := h.Source == Chosen && (h.Grant != nil || !expired(held, now))
	narrowed := covers(shown, held) && !begins(shown).After(begins(held))
	if pki.SameRights(newest(shown), newest(held)) || !chosen && !narrowed {
		h.Assign(shown, now, Seen)
	}
}

// WithPartner returns certs, and with a single one the host's other version, if the two can be used together.
func (h *Host) WithPartner(certs []cert.Certificate, now time.Time) []cert.Certificate {
	if len(certs) > 1 {
		return certs
	}
	held, _ := h.Certs() // none for a new host
	return h.pair(certs[0], held, now)
}

func (h *Host) pair(c cert.Certificate, others []cert.Certificate, now time.Time) []cert.Certificate {
	for _, other := range slices.Backward(others) {
		pair := []cert.Certificate{c, other}
		if other.Version() != c.Version() && other.Issuer() == c.Issuer() && pki.SameRights(other, c) && !expired(pair, now) && !h.Blocks(other) {
			return pki.ByVersion(pair)
		}
	}
	return []cert.Certificate{c}
}

// inForce returns a host's certificates by version. Of two that grant different things, only the later counts.
func inForce(certs []cert.Certificate) []cert.Certificate {
	if certs = pki.ByVersion(certs); pki.SameRights(certs[0], newest(certs)) {
		return certs
	}
	return slices.SortedStableFunc(slices.Values(certs), byBeginning)[len(certs)-1:]
}

// newest returns the highest version, which has all the networks.
func newest(byVersion []cert.Certificate) cert.Certificate { return byVersion[len(byVersion)-1] }

// covers reports whether b grants nothing that a does not, in IPv6 either.
func covers(a, b []cert.Certificate) bool {
	have, want := newest(a), newest(b)
	return pki.Covers(have, want) && (have.Version() != cert.Version1 ||
		!slices.ContainsFunc(slices.Concat(want.Networks(), want.UnsafeNetworks()), pki.IsIPv6))
}

func byBeginning(a, b cert.Certificate) int { return a.NotBefore().Compare(b.NotBefore()) }

func begins(certs []cert.Certificate) time.Time {
	return slices.MaxFunc(certs, byBeginning).NotBefore()
}

func expired(certs []cert.Certificate, now time.Time) bool {
	return slices.ContainsFunc(certs, func(c cert.Certificate) bool { return now.After(c.NotAfter()) })
}
