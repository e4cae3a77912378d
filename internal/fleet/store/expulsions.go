package store

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/fleet/policy"
)

// maxExpulsions keeps them to about 200 KB of a policy.
const maxExpulsions = 1000

// Expel revokes a host, and with it any certificate of its machine that is not on record.
func (h *Host) Expel(now time.Time) {
	if h.Revoked = true; !h.Ephemeral() { // for which only the authority has signed
		h.Expelled = cmp.Or(h.Expelled, now.UTC())
	}
}

func (h *Host) expulsion() policy.Expulsion {
	e := policy.Expulsion{Key: h.ID, At: h.Expelled.Unix()}
	for _, i := range h.Issued {
		e.Names, e.Addrs = append(e.Names, i.Name), append(e.Addrs, i.Addrs...)
	}
	slices.Sort(e.Names)
	slices.SortFunc(e.Addrs, netip.Addr.Compare)
	e.Names, e.Addrs = slices.Compact(e.Names), slices.Compact(e.Addrs)
	return e
}

// Expulsions returns a policy's Expelled and Successors. A host is left out once the CAs of its time are retired.
func (tx *Tx) Expulsions(trust *Trust) (all []policy.Expulsion, successors []string, err error) {
	const latest = `WITH expelled AS (SELECT id, body FROM hosts WHERE id IN (SELECT host FROM blocked) AND body LIKE '%"expelled":%' ORDER BY seq DESC LIMIT $1) `
	expelled, err := bodies[Host](tx, latest+`SELECT body FROM expelled ORDER BY id`, maxExpulsions)
	oldestCA := cmp.Or(trust.In(CAFormer), trust.In(CASigning)).begins()
	for _, h := range expelled {
		if !oldestCA.After(h.Expelled) {
			all = append(all, h.expulsion())
		}
	}
	if err != nil || len(all) == 0 {
		return nil, nil, err
	}
	sharing, err := bodies[Host](tx, latest+`SELECT body FROM hosts WHERE id IN (
		SELECT b.host FROM expelled JOIN names a ON a.host = expelled.id JOIN names b ON b.name = a.name AND b.host <> a.host UNION
		SELECT b.host FROM expelled JOIN addresses a ON a.host = expelled.id JOIN addresses b ON b.address = a.address AND b.host <> a.host)
		ORDER BY id`, maxExpulsions)
	for _, h := range sharing {
		if !h.Revoked {
			successors = append(successors, h.ID)
		}
	}
	return all, successors, err
}
