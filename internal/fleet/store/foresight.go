package store

import (
	"database/sql"
	"encoding/hex"
	"net/netip"
	"strings"
)

// A transaction that serves a crowd asks for all of it at once what each host would ask alone, at a round trip each.
// The statements use subqueries, since PostgreSQL keeps the plan that it made for a join while the table was empty.

// ExpectHosts reads the hosts with some IDs, so that Host needs no statement for them.
func (tx *Tx) ExpectHosts(ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	return tx.each(func(rows *sql.Rows) error {
		var id string
		var r storedRow
		if err := rows.Scan(&id, &r.seq, &r.body); err != nil {
			return err
		}
		tx.rows[rowKey{hosts, id}] = r
		return nil
	}, `SELECT value, coalesce((SELECT seq FROM hosts WHERE hosts.id = value), 0), coalesce((SELECT body FROM hosts WHERE hosts.id = value), '') FROM `+tx.textList, listOf(ids))
}

// ExpectNames finds those of some names whose first label no host has, so that HostsNamed and HostsNamedFrom need no statement for them.
func (tx *Tx) ExpectNames(names []string) error {
	if len(names) == 0 {
		return nil
	}
	var labels []string
	for _, name := range names {
		labels = append(labels, labelKey(name))
	}
	unused, err := column[string](tx, `SELECT value FROM `+tx.textList+` WHERE (SELECT 1 FROM names WHERE name >= `+tx.fromHex(`value`)+
		` AND name < `+tx.fromHex(`value || '2f'`)+` LIMIT 1) IS NULL`, listOf(labels)) // the byte after "."
	for _, label := range unused {
		tx.unusedLabels[label] = true
	}
	return err
}

func labelKey(name string) string {
	label, _, _ := strings.Cut(string(nameKey(name)), ".")
	return hex.EncodeToString([]byte(label))
}

// addressSurvey has every address from top down to bottom that a host has, and any that one has lost since it was made.
type addressSurvey struct {
	top, bottom netip.Addr // zero until it is made
	taken       map[[16]byte]bool
}

func (s *addressSurvey) covers(addr netip.Addr) bool {
	return s.top.IsValid() && !s.top.Less(addr) && !addr.Less(s.bottom)
}

// FreeAddress returns the highest address from top down to bottom that no host has, or the zero Addr.
func (tx *Tx) FreeAddress(top, bottom netip.Addr) (netip.Addr, error) {
	for ; !top.Less(bottom); top = top.Prev() {
		if !tx.addresses.covers(top) {
			if err := tx.surveyAddresses(top, bottom); err != nil {
				return netip.Addr{}, err
			}
		}
		if !tx.addresses.taken[top.As16()] {
			return top, nil
		}
	}
	return netip.Addr{}, nil
}

func (tx *Tx) surveyAddresses(top, bottom netip.Addr) error {
	const page = 64
	taken, err := column[[]byte](tx, `SELECT DISTINCT address FROM addresses WHERE address <= $1 AND address >= $2 ORDER BY address DESC LIMIT $3`,
		addressKey(top), addressKey(bottom), page)
	if err != nil {
		return err
	}
	if len(taken) == page {
		bottom = netip.AddrFrom16([16]byte(taken[page-1])).Unmap()
	}
	tx.addresses.top, tx.addresses.bottom = top, bottom
	for _, key := range taken {
		tx.addresses.taken[[16]byte(key)] = true
	}
	return nil
}
