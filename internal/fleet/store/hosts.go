package store

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"laneway/internal/fleet/policy"
)

// Host returns the host with an ID, or nil.
func (tx *Tx) Host(id string) (*Host, error) { return get[Host](tx, hosts, id) }

// Hosts returns them all, in no order.
func (tx *Tx) Hosts() ([]*Host, error) { return bodies[Host](tx, `SELECT body FROM hosts`) }

// HostsNamed returns those with a certificate that has a name, in any case.
func (tx *Tx) HostsNamed(name string) ([]*Host, error) {
	if tx.unusedLabels[labelKey(name)] {
		return nil, nil
	}
	return bodies[Host](tx, `SELECT body FROM hosts JOIN names ON host = id WHERE name = $1 ORDER BY seq`, nameKey(name))
}

// HostsNamedFrom returns those with a certificate whose name has a first label, in any case.
func (tx *Tx) HostsNamedFrom(label string) ([]*Host, error) {
	if tx.unusedLabels[labelKey(label)] {
		return nil, nil
	}
	return bodies[Host](tx, `SELECT body FROM hosts JOIN names ON host = id WHERE name = $1 OR name >= $2 AND name < $3`,
		nameKey(label), nameKey(label+"."), nameKey(label+"/")) // the byte after "."
}

// HostsAt returns those with a certificate that has an overlay address.
func (tx *Tx) HostsAt(addr netip.Addr) ([]*Host, error) {
	return bodies[Host](tx, `SELECT body FROM hosts JOIN addresses ON host = id WHERE address = $1 ORDER BY seq`, addressKey(addr))
}

// HostsAtAny is HostsAt for each address of a certificate.
func (tx *Tx) HostsAtAny(networks []netip.Prefix) (all []*Host, err error) {
	for _, network := range networks {
		at, err := tx.HostsAt(network.Addr())
		if err != nil {
			return nil, err
		}
		all = append(all, at...)
	}
	return all, nil
}

// VacatedAddresses returns those of which every holder has left, with the longest vacant first.
func (tx *Tx) VacatedAddresses() (all []netip.Addr, err error) {
	keys, err := column[[]byte](tx, `SELECT address FROM addresses JOIN hosts ON host = id WHERE address IN (SELECT address FROM addresses JOIN blocked USING (host))
		GROUP BY address HAVING min(CASE WHEN body LIKE '%"left":true%' THEN 1 ELSE 0 END) = 1 ORDER BY max(seq)`)
	for _, key := range keys {
		all = append(all, netip.AddrFrom16([16]byte(key)).Unmap())
	}
	return all, err
}

// Lighthouses returns the hosts that the rules name as such, but for revoked ones. Of several keys at one address
// it returns the one in use, or while that has yet to store the ledger, the last that did.
func (tx *Tx) Lighthouses() (all []*Host, err error) {
	rules, err := tx.Rules()
	if err != nil {
		return nil, err
	}
	for _, l := range rules.Lighthouses {
		at, err := tx.HostsAt(l.Addr)
		if err != nil {
			return nil, err
		}
		at = slices.DeleteFunc(at, (*Host).ShutOut)
		if used := slices.DeleteFunc(slices.Clone(at), func(h *Host) bool { return !h.Witness }); len(used) > 0 {
			at = used
		}
		if err := tx.SortByUse(at); err != nil {
			return nil, err
		}
		all = append(all, at[max(0, len(at)-1):]...)
	}
	return all, nil
}

// RevokedLighthouses returns the addresses in the rules at which every host on record is shut out.
func (tx *Tx) RevokedLighthouses(rules *policy.Rules) (revoked []netip.Addr, err error) {
	for _, l := range rules.Lighthouses {
		at, err := tx.HostsAt(l.Addr)
		if err != nil {
			return nil, err
		}
		if len(at) > 0 && len(slices.DeleteFunc(at, (*Host).ShutOut)) == 0 {
			revoked = append(revoked, l.Addr)
		}
	}
	return revoked, nil
}

// A certificate's name may hold bytes that PostgreSQL refuses in text.
func nameKey(name string) []byte { return []byte(strings.ToLower(name)) }

func addressKey(addr netip.Addr) []byte {
	b := addr.As16()
	return b[:]
}

// PutHost adds or replaces a host.
func (tx *Tx) PutHost(h *Host) error {
	if err := tx.withhold(h); err != nil {
		return err
	}
	return tx.PutImported(h)
}

// PutImported is PutHost, but leaves it to JudgeGroups to block a certificate for its groups. A CA's directory
// keeps what "cert sign" wrote when the database goes back, and is read before any ledger or host can say so.
func (tx *Tx) PutImported(h *Host) error {
	var dropAt int64
	if h.Ephemeral() {
		dropAt = h.Lapses().Unix()
	}
	old, err := tx.Host(h.ID)
	if err != nil {
		return err
	}
	if changed, err := put(tx, hosts, h.ID, dropAt, h); err != nil || !changed {
		return err
	}
	tx.logHost(old, h)
	was, is := indexOf(old), indexOf(h)
	return cmp.Or(
		reindex(tx, "names", h.ID, was.names, is.names, func(name string) error {
			delete(tx.unusedLabels, labelKey(name))
			return tx.exec(`INSERT INTO names VALUES ($1, $2)`, []byte(name), h.ID)
		}),
		reindex(tx, "addresses", h.ID, was.addresses, is.addresses, func(addr [16]byte) error {
			tx.addresses.taken[addr] = true
			return tx.exec(`INSERT INTO addresses VALUES ($1, $2)`, addr[:], h.ID)
		}),
		reindex(tx, "blocked", h.ID, was.blocked, is.blocked, func(b blockedRow) error {
			return tx.exec(`INSERT INTO blocked VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`, b.fingerprint, b.dropAt, h.ID)
		}))
}

// hostIndex is a host's rows in the tables that are derived from its body.
type hostIndex struct {
	names     map[string]bool
	addresses map[[16]byte]bool
	blocked   map[blockedRow]bool
}

type blockedRow struct {
	fingerprint string
	dropAt      int64
}

// indexOf has no rows for nil.
func indexOf(h *Host) hostIndex {
	x := hostIndex{map[string]bool{}, map[[16]byte]bool{}, map[blockedRow]bool{}}
	for _, c := range cmp.Or(h, new(Host)).Issued {
		x.names[string(nameKey(c.Name))] = true
		for _, addr := range c.Addrs {
			x.addresses[addr.As16()] = true
		}
		if h.Revoked || c.Blocked || c.Withheld { // hosts take an entry that leaves early for a lost revocation
			x.blocked[blockedRow{c.Fingerprint, c.Lapses().Unix()}] = true
		}
	}
	return x
}

// reindex replaces a host's rows in one of those tables, unless they are the same, as after a renewal.
func reindex[T comparable](tx *Tx, table, host string, was, is map[T]bool, insert func(T) error) (err error) {
	if maps.Equal(was, is) {
		return nil
	}
	if len(was) > 0 {
		err = tx.exec(`DELETE FROM `+table+` WHERE host = $1`, host)
	}
	for row := range is {
		err = cmp.Or(err, insert(row))
	}
	return err
}

// withhold marks the certificates that have a group which their host is denied. Hosts never forget an entry of the blocklist,
// so an old database leaves that to EndRound: a command that it has lost may have granted the group.
func (tx *Tx) withhold(h *Host) error {
	if !slices.ContainsFunc(h.Issued, h.awaitsJudgement) {
		return nil
	}
	if wait, err := tx.mayLackGrant(h); err != nil || wait {
		return err
	}
	for i, c := range h.Issued {
		h.Issued[i].Withheld = c.Withheld || h.exceeds(c)
	}
	return nil
}

// JudgeGroups applies withhold to the hosts written after a change. It comes before each policy, and at the end of a round.
func (tx *Tx) JudgeGroups(after int64) error {
	all, err := bodies[Host](tx, `SELECT body FROM hosts WHERE seq > $1`, after)
	for _, h := range all {
		if err == nil && slices.ContainsFunc(h.Issued, h.awaitsJudgement) {
			err = tx.PutHost(h)
		}
	}
	return err
}
