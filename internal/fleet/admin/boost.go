package admin

import (
	"context"
	"fmt"
	"time"

	"laneway/internal/fleet/store"
)

// maxBoosts keeps them a small part of a policy. More hosts than that are a group, and have a rule.
const maxBoosts = 256

// Boost makes a host's traffic urgent for a time from now, in place of any earlier boost. A time of 0 ends that.
func (a Admin) Boost(ctx context.Context, host string, span time.Duration) (h *store.Host, until time.Time, head int64, err error) {
	if span < 0 || span > store.MaxBoost {
		return nil, until, 0, fmt.Errorf("a boost lasts from 0 to %d days: for longer, give the host a rule in traffic.classes", store.MaxBoost/(24*time.Hour))
	}
	head, err = a.update(ctx, func(tx *store.Tx) error {
		if h, err = findLive(tx, host); err != nil {
			return err
		}
		all, err := tx.Boosts()
		if err != nil {
			return err
		}
		now, last := a.Now(), all[h.Current.Name]
		if span > 0 && !last.Until.After(now) && len(all.InForce(now)) >= maxBoosts {
			return fmt.Errorf("%d hosts have a boost already: give their group a rule in traffic.classes", maxBoosts)
		}
		until = now.Add(span).UTC()
		tx.Log(store.Entry{Action: store.ActionBoost, Host: h.Current.Name, Address: h.Current.Addrs[0], Detail: "for " + span.String()})
		return tx.MergeBoosts(store.Boosts{h.Current.Name: {Until: until, Changed: a.later(last.Changed)}}, now)
	})
	return h, until, head, err
}
