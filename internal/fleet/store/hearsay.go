package store

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
)

// Hearsay is what hosts' policies have said of machines whose rows the database has lost. Later policies go on saying it.
type Hearsay struct {
	Expelled   map[string]policy.Expulsion `json:"expelled"` // by key
	Successors []string                    `json:"successors"`
	Grants     policy.Grants               `json:"grants"`
	// These two only wait for a ledger to bring the rows, and no policy repeats them.
	EphemeralGrants map[string]policy.Grant `json:"ephemeral_grants,omitempty"` // the latest maxGrants
	Revoked         []string                `json:"revoked,omitempty"`          // sorted, as keyPrefix gives them, in hex
}

// Hearsay returns it.
func (tx *Tx) Hearsay() (*Hearsay, error) {
	told, err := get[Hearsay](tx, settings, hearsayID)
	return cmp.Or(told, &Hearsay{Expelled: map[string]policy.Expulsion{}, Grants: policy.Grants{}}), err
}

func (told *Hearsay) isEmpty() bool {
	return len(told.Expelled)+len(told.Successors)+len(told.Grants)+len(told.EphemeralGrants)+len(told.Revoked) == 0
}

// Spares reports whether a key is known to be sound, though it has a revoked host's name or address.
func (told *Hearsay) Spares(c cert.Certificate) bool {
	_, expelled := told.Expelled[HostID(c.PublicKey())]
	return !expelled && slices.Contains(told.Successors, HostID(c.PublicKey()))
}

// Expels is for a certificate that it does not spare.
func (told *Hearsay) Expels(c cert.Certificate) bool {
	for key, e := range told.Expelled {
		if key == HostID(c.PublicKey()) || e.Covers(c) {
			return true
		}
	}
	return false
}

// grantFor returns nil if there is none. It is dated just before the one that it tells of, which may be narrower.
func (told *Hearsay) grantFor(m Machine) *Grant {
	if g := told.Grants.Find(m.Addr, m.Name); g != nil {
		return &Grant{g.Groups, g.Time().Add(-time.Nanosecond)}
	}
	return nil
}

func hearsayOf(p *policy.Policy) *Hearsay {
	told := &Hearsay{Expelled: map[string]policy.Expulsion{}, Successors: p.Successors, Grants: p.Grants, EphemeralGrants: p.EphemeralGrants}
	for prefix := range p.RevokedKeys() {
		told.Revoked = append(told.Revoked, hex.EncodeToString(prefix))
	}
	for _, e := range p.Expelled {
		told.Expelled[e.Key] = e
	}
	return told
}

// mergeHearsay writes into the hosts' rows what concerns them, and keeps the rest.
func (tx *Tx) mergeHearsay(more *Hearsay) error {
	told, err := tx.Hearsay()
	if err != nil {
		return err
	}
	wasEmpty := told.isEmpty()
	maps.Copy(told.Expelled, more.Expelled)
	told.Successors = slices.Compact(slices.Sorted(slices.Values(append(told.Successors, more.Successors...))))
	told.Grants.Merge(more.Grants)
	told.Revoked = slices.Compact(slices.Sorted(slices.Values(append(told.Revoked, more.Revoked...))))
	told.mergeEphemeralGrants(more.EphemeralGrants)
	for _, settle := range []func(*Hearsay) error{tx.settleExpulsions, tx.settleRevoked, tx.settleSuccessors, tx.settleGrants, tx.settleEphemeralGrants} {
		if err := settle(told); err != nil {
			return err
		}
	}
	if wasEmpty && told.isEmpty() {
		return nil
	}
	return putSetting(tx, hearsayID, told)
}

func (tx *Tx) settleExpulsions(told *Hearsay) error {
	for key, e := range told.Expelled {
		h, err := tx.Host(key)
		if h != nil {
			delete(told.Expelled, key)
			h.Expel(time.Unix(e.At, 0))
			err = tx.PutHost(h)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (tx *Tx) settleRevoked(told *Hearsay) error {
	if len(told.Revoked) == 0 {
		return nil
	}
	all, err := tx.Hosts()
	for _, h := range all {
		if i, found := slices.BinarySearch(told.Revoked, hex.EncodeToString(keyPrefix(h.ID))); found && err == nil {
			h.Revoked, told.Revoked = true, slices.Delete(told.Revoked, i, i+1)
			err = tx.PutHost(h)
		}
	}
	return err
}

func (tx *Tx) settleSuccessors(told *Hearsay) error {
	var unknown []string
	for _, key := range told.Successors {
		if h, err := tx.Host(key); err != nil {
			return err
		} else if h == nil {
			unknown = append(unknown, key)
		}
	}
	told.Successors = unknown
	return nil
}

// settleGrants keeps those of which Grants would find no row.
func (tx *Tx) settleGrants(told *Hearsay) error {
	for addr, left := range told.Grants {
		keys, err := tx.HostsAt(addr)
		if err != nil {
			return err
		}
		for _, h := range keys {
			if g := told.grantFor(h.Machine()); g.outranks(h.Grant) && !h.Revoked {
				if m := h.Membership; m != nil && !m.Adopted && m.Since.After(g.Changed) { // its token is the later word
					g = &Grant{h.Current.Groups, m.Since}
				}
				h.Grant = g
				if err := tx.PutHost(h); err != nil {
					return err
				}
			}
			left = slices.DeleteFunc(slices.Clone(left), func(g policy.Grant) bool { return h.Machine() == Machine{g.Name, addr} && !h.ShutOut() })
		}
		if told.Grants[addr] = left; len(left) == 0 {
			delete(told.Grants, addr)
		}
	}
	return nil
}

func (told *Hearsay) mergeEphemeralGrants(more map[string]policy.Grant) {
	all := map[string]policy.Grant{}
	maps.Copy(all, told.EphemeralGrants)
	for key, g := range more {
		if g.Time().After(all[key].Time()) {
			all[key] = g
		}
	}
	latestFirst := func(a, b string) int { return cmp.Or(all[b].Time().Compare(all[a].Time()), cmp.Compare(a, b)) }
	for _, key := range slices.SortedFunc(maps.Keys(all), latestFirst)[min(len(all), maxGrants):] {
		delete(all, key)
	}
	told.EphemeralGrants = all
}

func (tx *Tx) settleEphemeralGrants(told *Hearsay) error {
	for key, heard := range told.EphemeralGrants {
		h, err := tx.Host(key)
		if h != nil {
			delete(told.EphemeralGrants, key)
			if g := (&Grant{heard.Groups, heard.Time()}); g.outranks(h.Grant) && !h.Revoked {
				h.Grant = g
				err = tx.PutHost(h)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
