package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// With listen.dscp: inherit, each DSCP on a lane has its own sequence, and a report gives their sum. A class that the path
// drops altogether leaves no gap in that, and a path's probes take another class. So each class that is in use has probes of
// its own. Their loss counts against nothing else, as the whole network may refuse the class.

const (
	// Rounds are classProbeGap apart, or retestGap just after a move for a class, as the new path may drop it too.
	classProbeGap, retestGap = 200 * time.Millisecond, 50 * time.Millisecond
	// A class is probed for classMemory after its last datagram.
	classMemory = 5 * time.Second
	// It is taken to be dropped once others have been answered in classMisses rounds since it last was.
	classMisses = 5
)

// classCheck is those probes, on one lane.
type classCheck struct {
	// probed is when the last round left, and judged when the last that has had an answer did.
	probed, judged mono.Time
	classes        []*classState
	// moves spaces out those that a dropped class calls for.
	moves path.Backoff
}

type classState struct {
	plane.Class
	// rose is when Sent last did, or 0.
	rose mono.Time
	// awaited has its latest unanswered probes.
	awaited []classProbe
	misses  int
}

type classProbe struct {
	nonce uint32
	sent  mono.Time
}

// checkClasses sends a round on a lane that carries several classes.
func (f *failover) checkClasses(l *lane, now mono.Time) {
	check, gap := &l.classes, classProbeGap
	if check.moves.Tries > 0 && now.Sub(check.moves.At) < slowInterval {
		gap = retestGap
	}
	if now.Sub(check.probed) < gap || now < check.moves.At || !l.working(now) {
		return
	}
	if l.movedAt >= check.probed {
		for _, c := range check.classes {
			c.Sent, c.awaited, c.misses = 0, nil, 0
		}
	}
	check.probed = now
	active := check.active(l.Classes(), now)
	if len(active) < 2 || !f.paths.Permitted(l.path.Route) || !f.host.Budget.Spend(path.Handshake, len(active), 0, now) {
		return
	}
	for _, c := range active {
		probe := wire.Probe{ID: f.manager.NewNonce(f.host.nonces), Cost: f.paths.OwnCost(l.path.Route)}
		f.tunnel.SendControlAs(c.TOS, l.path.Route, probe.Append(f.host.buf[:0]), now)
		f.host.stats.ProbeBytes += path.ProbeOverhead
		c.awaited = append(c.awaited[max(0, len(c.awaited)-classMisses):], classProbe{probe.ID, now})
	}
}

// active takes what the lane's present leg has carried, and returns the classes that are in use. Some may be known only from the last leg.
func (check *classCheck) active(carried []plane.Class, now mono.Time) []*classState {
	for _, class := range carried {
		i := slices.IndexFunc(check.classes, func(c *classState) bool { return c.TOS == class.TOS })
		if i < 0 {
			i, check.classes = len(check.classes), append(check.classes, &classState{Class: plane.Class{TOS: class.TOS}})
		}
		if c := check.classes[i]; class.Sent > c.Sent {
			c.Sent, c.rose = class.Sent, now
		}
	}
	return slices.DeleteFunc(slices.Clone(check.classes), func(c *classState) bool { return c.rose == 0 || now.Sub(c.rose) >= classMemory })
}

// judgeClasses reports whether an echo is of one of the lane's class probes. The path that a lane leaves for a dropped class is
// not compared with the next, so the lane takes any that works, and does so ever more rarely.
func (l *lane) judgeClasses(nonce uint32, now mono.Time) bool {
	check := &l.classes
	sent := check.answer(nonce)
	if sent <= check.judged {
		return sent != 0
	}
	check.judged = sent
	for _, c := range check.classes {
		if !slices.ContainsFunc(c.awaited, func(p classProbe) bool { return p.sent == sent }) {
			continue
		}
		if c.misses++; c.misses == classMisses {
			c.misses = 0
			check.moves.Forgive(raiseInterval, now)
			check.moves.Fail(nil, path.ReportInterval, raiseInterval, now)
			l.path.Fail(path.Lossy, now)
			break
		}
	}
	return true
}

// answer takes an echo, and returns when its probe left, or 0 if that is not awaited.
func (check *classCheck) answer(nonce uint32) mono.Time {
	for _, c := range check.classes {
		if i := slices.IndexFunc(c.awaited, func(p classProbe) bool { return p.nonce == nonce }); i >= 0 {
			sent := c.awaited[i].sent
			c.awaited, c.misses = c.awaited[i+1:], 0
			return sent
		}
	}
	return 0
}
