package doctor

import (
	"slices"
	"time"

	"laneway/internal/api"
	"laneway/internal/lanes"
	"laneway/internal/path"
	"laneway/internal/units"
)

const latelySpan = 5 * time.Minute

// faults words each reason for a move that shows a fault in the network. A mere silence may have been a queue.
var faults = map[string]string{lanes.ReasonDead: "died", string(path.Narrow): "dropped long packets"}

// leftLately returns a peer's recent moves off faulty paths, oldest first.
func leftLately(p api.Peer, now time.Time) []api.Move {
	return slices.DeleteFunc(slices.Clone(p.Moves), func(m api.Move) bool { return faults[m.Reason] == "" || now.Sub(m.Time) >= latelySpan })
}

// faultyPaths is part of a verdict: the paths that are left may carry less than all did.
func faultyPaths(p api.Peer, now time.Time) []api.Finding {
	left := leftLately(p, now)
	if len(left) == 0 {
		return nil
	}
	last := left[len(left)-1]
	return []api.Finding{check("path_failed").is(api.Warning, "if it has not come back, find the link that carries those ports, as with a UDP traceroute from and to them",
		"The path %s %s %s ago, and its traffic now shares the others.", last.From, faults[last.Reason], units.Span(now.Sub(last.Time)))}
}

// Lately tells of faults in the network that this host has got round. They are no problem of its own, but show across a fleet where the network needs repair.
func Lately(s *api.Status) []api.Finding {
	hit := slices.DeleteFunc(slices.Clone(s.Peers), func(p api.Peer) bool {
		return !slices.ContainsFunc(leftLately(p, s.Host.Time), func(m api.Move) bool { return m.Reason == lanes.ReasonDead })
	})
	if len(hit) == 0 {
		return nil
	}
	return []api.Finding{check("path_failed").is(api.Warning, "see which paths there, with: laneway status "+hit[0].Addrs[0].String(),
		"In the last %s, traffic to %s has left a path that died.", units.Span(latelySpan), some(hit, func(p api.Peer) string { return p.Name }))}
}
