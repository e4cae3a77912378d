package store

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
)

// Machine is what the keys of one machine have in common. "nebula-cert sign" makes another key at each renewal.
type Machine struct {
	Name string
	Addr netip.Addr
}

// MachineOf returns the machine that a certificate is for.
func MachineOf(c cert.Certificate) Machine { return Machine{c.Name(), c.Networks()[0].Addr()} }

// Machine returns the one that has the key.
func (h *Host) Machine() Machine { return Machine{h.Current.Name, h.Current.Addrs[0]} }

// HostFor returns the row of a certificate's key. A key that is not on record gets an empty row, with its machine's Grant.
func (tx *Tx) HostFor(c cert.Certificate) (*Host, error) {
	id := HostID(c.PublicKey())
	if h, err := tx.Host(id); h != nil || err != nil {
		return h, err
	}
	told, err := tx.Hearsay()
	if err != nil {
		return nil, err
	}
	machine := MachineOf(c)
	h := &Host{ID: id, Grant: told.grantFor(machine)}
	others, err := tx.HostsAt(machine.Addr)
	for _, other := range others {
		if other.Machine() == machine && !other.Revoked && other.Grant.outranks(h.Grant) {
			h.Grant = other.Grant
		}
	}
	return h, err
}

func (g *Grant) outranks(other *Grant) bool {
	return g != nil && (other == nil || g.Changed.After(other.Changed))
}

// SortByUse orders a machine's keys so that the one in use comes last.
func (tx *Tx) SortByUse(keys []*Host) error {
	if len(keys) < 2 {
		return nil
	}
	reports, err := tx.Reports(time.Now())
	slices.SortFunc(keys, byUse(reports))
	return err
}

// byUse ranks a key that is online highest, then one that has a certificate or can get one, and then the last to get one.
func byUse(reports map[string]*Report) func(a, b *Host) int {
	now := time.Now()
	rank := func(h *Host) int {
		switch r := reports[h.ID]; {
		case r != nil && r.Online:
			return 2
		case h.Membership != nil || now.Before(h.Current.NotAfter):
			return 1
		}
		return 0
	}
	return func(a, b *Host) int {
		return cmp.Or(rank(a)-rank(b), a.certified().Compare(b.certified()), a.Current.NotAfter.Compare(b.Current.NotAfter), cmp.Compare(a.ID, b.ID))
	}
}

// certified is when the key got its certificate. Changed does not say so for one that is only on record,
// since any other copy of the row must outrank that.
func (h *Host) certified() time.Time {
	if i := h.entry(h.Current.Fingerprint); h.Source == Recorded && i != nil && i.Signed.After(h.Changed) {
		return i.Signed
	}
	return h.Changed
}

// HostsInUse is Hosts without the keys that are not online and that their machine has replaced.
func (tx *Tx) HostsInUse() ([]*Host, error) {
	all, err := tx.Hosts()
	if err != nil {
		return nil, err
	}
	keys, most := map[Machine]int{}, 0
	for _, h := range all {
		if !h.ShutOut() {
			keys[h.Machine()]++
			most = max(most, keys[h.Machine()])
		}
	}
	if most < 2 { // which spares reading every report
		return all, nil
	}
	reports, err := tx.Reports(time.Now())
	compare, inUse := byUse(reports), map[Machine]*Host{}
	for _, h := range all {
		if other := inUse[h.Machine()]; !h.ShutOut() && (other == nil || compare(h, other) > 0) {
			inUse[h.Machine()] = h
		}
	}
	return slices.DeleteFunc(all, func(h *Host) bool {
		r := reports[h.ID]
		return !h.ShutOut() && inUse[h.Machine()] != h && (r == nil || !r.Online)
	}), err
}
