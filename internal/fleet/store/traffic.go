package store

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
)

const boostsID = "boosts"

// Boost is the last word on whether a host's traffic is urgent.
type Boost struct {
	Until   time.Time `json:"until"`
	Changed time.Time `json:"changed"`
}

// Boosts has them by the host's name. One that has ended stays for MaxBoost after its change, to outrank an older one in another copy of the database.
type Boosts map[string]Boost

// MaxBoost is the longest that one may last.
const MaxBoost = 7 * 24 * time.Hour

// Boosts is never nil.
func (tx *Tx) Boosts() (Boosts, error) {
	all, err := settingOrZero[Boosts](tx, boostsID)
	if all == nil {
		all = Boosts{}
	}
	return all, err
}

// MergeBoosts keeps the later of two for one host.
func (tx *Tx) MergeBoosts(more Boosts, now time.Time) error {
	all, err := tx.Boosts()
	if err != nil {
		return err
	}
	for name, b := range more {
		if b.Changed.After(all[name].Changed) {
			all[name] = b
		}
	}
	maps.DeleteFunc(all, func(_ string, b Boost) bool { return now.Sub(b.Changed) > MaxBoost })
	return putSetting(tx, boostsID, all)
}

// InForce returns those that have not ended, by name.
func (all Boosts) InForce(now time.Time) (boosts []config.Boost) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if until := all[name].Until; until.After(now) {
			boosts = append(boosts, config.Boost{Host: name, Until: until})
		}
	}
	return boosts
}

// Dealers returns the lighthouses whose last report has said that they deal caps, whether or not they are up.
func (tx *Tx) Dealers() (dealers []netip.Addr, err error) {
	lighthouses, err := tx.Lighthouses()
	if err != nil {
		return nil, err
	}
	for _, l := range lighthouses {
		reports, err := tx.reports(time.Now(), `SELECT body FROM reports WHERE host = $1`, l.ID)
		if err != nil {
			return nil, err
		}
		if r := reports[l.ID]; r != nil && slices.Contains(r.Sections, policy.SectionTrunks) {
			dealers = append(dealers, l.Current.Addrs[0])
		}
	}
	return dealers, nil
}

// CountByGroup counts the machines that have joined and are not revoked, in each group and in all.
func (tx *Tx) CountByGroup() (counts map[string]int, all int, err error) {
	hosts, err := tx.HostsInUse()
	counts = map[string]int{}
	for _, h := range hosts {
		if h.Membership != nil && !h.ShutOut() {
			for _, group := range h.Current.Groups {
				counts[group]++
			}
		}
	}
	return counts, len(hosts), err
}
