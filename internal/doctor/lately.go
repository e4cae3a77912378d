package doctor

import (
	"slices"
	"time"

	"laneway/internal/api"
	"laneway/internal/lanes"
	"laneway/internal/units"
)

const latelySpan = 5 * time.Minute

// Lately tells of faults in the network that this host has got round. They are no problem of its own, but show across a fleet where the network needs repair.
func Lately(s *api.Status) []api.Finding {
	hit := slices.DeleteFunc(slices.Clone(s.Peers), func(p api.Peer) bool {
		return !slices.ContainsFunc(p.Moves, func(m api.Move) bool { return m.Reason == lanes.ReasonDead && s.Host.Time.Sub(m.Time) < latelySpan })
	})
	if len(hit) == 0 {
		return nil
	}
	return []api.Finding{check("path_failed").is(api.Warning, "see which paths there, with: laneway status "+hit[0].Addrs[0].String(),
		"In the last %s, traffic to %s has left a path that died.", units.Span(latelySpan), some(hit, func(p api.Peer) string { return p.Name }))}
}
