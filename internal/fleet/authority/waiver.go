package authority

import (
	"slices"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
)

// rollCall is how long the running hosts take to find an authority whose address they have, and to show it what they know.
const rollCall = 7 * time.Second

// waiver is Options.TrustDatabase, until the first round is over.
type waiver struct {
	began     time.Time // or zero, if there is none
	addresses []config.HostPort
	// known says that the hosts' policy has one of those.
	known atomic.Bool
}

// see takes a policy that was signed before this run. It may be nil.
func (w *waiver) see(p *policy.Signed) {
	if p != nil && slices.ContainsFunc(w.addresses, func(own config.HostPort) bool { return slices.Contains(p.Authorities, own) }) {
		w.known.Store(true)
	}
}

func (w *waiver) end() { w.began = time.Time{} }

func (w *waiver) publishes() bool { return !w.began.IsZero() && time.Since(w.began) >= rollCall }

// grants comes later at a new address, which the hosts must first learn from what is published.
func (w *waiver) grants() bool {
	return w.publishes() && (w.known.Load() || time.Since(w.began) >= rollCall+secondOpinion+rollCall)
}

// absence returns for how long no authority has run on the database, or 0 if none ever has.
func absence(tx *store.Tx) (time.Duration, error) {
	all, err := tx.Authorities()
	if len(all) == 0 {
		return 0, err
	}
	return time.Since(slices.MaxFunc(all, func(a, b *store.Authority) int { return a.Seen.Compare(b.Seen) }).Seen).Abs(), err
}
