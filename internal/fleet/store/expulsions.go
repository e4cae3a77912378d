package store

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/fleet/policy"
)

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
	expelled, err := bodies[Host](tx, latest+`SELECT body FROM expelled ORDER BY id`, policy.MaxExpulsions)
	told, hearsayErr := tx.Hearsay()
	for _, h := range expelled {
		all = append(all, h.expulsion())
	}
	lost := slices.SortedFunc(maps.Values(told.Expelled), func(a, b policy.Expulsion) int { return cmp.Compare(a.Key, b.Key) })
	oldestCA := cmp.Or(trust.In(CAFormer), trust.In(CASigning)).begins()
	all = slices.DeleteFunc(append(all, lost...), func(e policy.Expulsion) bool { return oldestCA.Unix() > e.At })
	if err := cmp.Or(err, hearsayErr); err != nil || len(all) == 0 {
		return nil, nil, err
	}
	// For a plain UNION, SQLite reads every host's names and addresses in order.
	sharing, err := bodies[Host](tx, latest+`SELECT body FROM hosts WHERE id IN (
		SELECT b.host FROM expelled JOIN names a ON a.host = expelled.id JOIN names b ON b.name = a.name AND b.host <> a.host UNION ALL
		SELECT b.host FROM expelled JOIN addresses a ON a.host = expelled.id JOIN addresses b ON b.address = a.address AND b.host <> a.host)
		ORDER BY id`, policy.MaxExpulsions)
	if err != nil {
		return nil, nil, err
	}
	more, err := tx.hostsLike(lost)
	successors = told.Successors
	for _, h := range append(sharing, more...) {
		if !h.Revoked {
			successors = append(successors, h.ID)
		}
	}
	slices.Sort(successors)
	return all, slices.Compact(successors), err
}

// hostsLike returns those that share a name or an address with expelled hosts that have no row.
func (tx *Tx) hostsLike(lost []policy.Expulsion) (all []*Host, err error) {
	add := func(found []*Host, failure error) { all, err = append(all, found...), cmp.Or(err, failure) }
	for _, e := range lost {
		for _, name := range e.Names {
			add(tx.HostsNamed(name))
		}
		for _, addr := range e.Addrs {
			add(tx.HostsAt(addr))
		}
	}
	return all, err
}
