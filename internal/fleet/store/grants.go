package store

import (
	"cmp"
	"slices"

	"laneway/internal/fleet/policy"
)

// maxGrants keeps them to about 100 KB of a policy.
const maxGrants = 1000

// Grants returns a policy's Grants and EphemeralGrants.
func (tx *Tx) Grants() (_ policy.Grants, ephemeral map[string]policy.Grant, _ error) {
	keys, err := bodies[Host](tx, `WITH granted AS (SELECT id FROM hosts WHERE body LIKE '%"grant":%' ORDER BY seq DESC LIMIT $1)
		SELECT body FROM hosts WHERE id IN (
		SELECT b.host FROM granted JOIN addresses a ON a.host = granted.id JOIN addresses b ON b.address = a.address) ORDER BY id`, maxGrants)
	ephemeral = map[string]policy.Grant{}
	for _, h := range keys {
		if g := h.Grant; g != nil && h.Ephemeral() && !h.ShutOut() {
			ephemeral[h.ID] = policy.Grant{Name: h.Current.Name, Groups: g.Groups, At: g.Changed.Unix(), Nanos: int64(g.Changed.Nanosecond())}
		}
	}
	all := grantsByMachine(slices.DeleteFunc(keys, func(h *Host) bool { return h.ShutOut() || h.Ephemeral() }))
	told, hearsayErr := tx.Hearsay()
	all.Merge(told.Grants)
	return all, ephemeral, cmp.Or(err, hearsayErr)
}

// grantsByMachine gives each every group that any key of its machine may have, so that it refuses no sound certificate on record.
func grantsByMachine(keys []*Host) policy.Grants {
	var granted []Machine
	merged := map[Machine]policy.Grant{}
	for _, h := range keys {
		g := merged[h.Machine()]
		if h.Grant != nil {
			if g.At == 0 {
				granted = append(granted, h.Machine())
			}
			if g.Groups = append(g.Groups, h.Grant.Groups...); h.Grant.Changed.After(g.Time()) {
				g.At, g.Nanos = h.Grant.Changed.Unix(), int64(h.Grant.Changed.Nanosecond())
			}
		}
		for _, i := range h.Issued {
			if !h.blocks(i) {
				g.Groups = append(g.Groups, i.Groups...)
			}
		}
		merged[h.Machine()] = g
	}
	all := policy.Grants{}
	for _, m := range granted {
		g := merged[m]
		slices.Sort(g.Groups)
		g.Name, g.Groups = m.Name, slices.Compact(g.Groups)
		all[m.Addr] = append(all[m.Addr], g)
	}
	return all
}
