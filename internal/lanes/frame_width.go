package lanes

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// The first baseRounds of a frameWidth's check probe the base's path alone. They are a timeout apart until promptRounds, and then back off.
const (
	baseRounds   = 2
	promptRounds = 4
	// Rounds after urgentRounds have only what the budget can spare, as every path may be too narrow.
	urgentRounds = 9
)

// frameWidth keeps the base on a path that carries the tunnel's relay frames, where those are longer than its own
// datagrams. Frames cannot be sliced, so a path that has been fitted may still drop them.
type frameWidth struct {
	// base is the path under test, which has passed none of so many rounds.
	base   *path.Path
	rounds int
	retry  path.Backoff
	// The last round left at sent, with probes of size. wider is another path that has passed it.
	sent  mono.Time
	size  int
	wider *path.Path
	tried []*path.Path
}

func (w *frameWidth) answered(probe *path.Probe) {
	switch {
	case w.base == nil || probe.Size != w.size:
	case probe.Path.Route == w.base.Route:
		w.base.Validate(probe.Sent)
		*w = frameWidth{}
	case w.wider == nil:
		w.wider = probe.Path
	}
}

// carriesLongFrames reports whether the base's path must be wider than the tunnel's own probes show.
func (k *driver) carriesLongFrames(now mono.Time) bool {
	return k.tunnel.LongestFrame() > k.mtu.size() && now.Sub(k.tunnel.Framed()) < giveUp
}

// checkFrameWidth tests the base's path at the length of its frames. While that goes unanswered, it does so at the tunnel's own.
func (k *driver) checkFrameWidth(now mono.Time) {
	if w := &k.frameWidth; k.carriesLongFrames(now) && w.base != k.base() {
		*w = frameWidth{base: k.base()}
	} else {
		k.validate(k.base(), path.Handshake, now)
	}
}

// widenForFrames runs that test, moves the base if only another path passes it, and returns when it is next due.
func (k *driver) widenForFrames(now mono.Time) mono.Time {
	w, base := &k.frameWidth, k.lanes[0]
	if w.base != base.path || k.tunnel.LongestFrame() <= k.mtu.size() {
		*w = frameWidth{}
	}
	if w.base == nil || !base.working(now) || !k.carriesLongFrames(now) {
		return mono.Never
	}
	if w.wider != nil {
		if due := w.sent.Add(k.timeout()); now < due {
			return due
		}
		p := k.paths.get(w.wider.Route, &w.wider.RTT)
		// The answer to a small probe shows that the base lost the others for their length.
		if w.wider = nil; w.base.Answered >= w.sent && !p.InUse && p.State(now) == path.Active && k.Allows(0, p, now) {
			k.migrate(base, p, string(path.Narrow), base.drain(), now)
			k.host.stats.Searches++
			return now
		}
	}
	if now >= w.retry.At {
		k.probeFrameWidth(now)
	}
	return w.retry.At
}

// probeFrameWidth sends a round.
func (k *driver) probeFrameWidth(now mono.Time) {
	w, ps := &k.frameWidth, &k.paths
	if w.rounds < promptRounds {
		w.retry.Tries = 0
	}
	w.retry.Fail(nil, k.timeout(), raiseInterval, now)
	w.sent, w.size = now, k.tunnel.LongestFrame()
	send := func(why path.Priority, paths ...*path.Path) bool {
		if !k.host.Budget.Spend(why, len(paths), w.size+path.ProbeOverhead, now) {
			return false
		}
		for _, p := range paths {
			// On p's own record, a probe that is lost for its length would count toward the peer's usual loss.
			k.probe(&path.Path{Route: p.Route, RTT: p.RTT.Guess()}, wire.Probe{}, w.size, now)
			if w.rounds >= baseRounds {
				k.probe(p, wire.Probe{}, 0, now)
			}
		}
		return true
	}
	if !send(path.Handshake, slices.Repeat([]*path.Path{w.base}, min(w.rounds+1, path.OwnProbes))...) {
		return
	}
	if w.rounds++; w.rounds <= baseRounds {
		return
	}
	why := path.Handshake
	if w.rounds > urgentRounds {
		why, w.tried = path.Optimise, nil
	}
	k.askToOpen(w.tried, min(batchLanes, ps.lacking(2*batchLanes)/2), now) // it opens two for each
	others := ps.draw(k.openPairs(now), batchLanes, k.sessions(), &w.base.RTT, w.tried, func(p *path.Path) bool { return p.State(now) != path.Failed })
	if primary := ps.get(ps.primary, &w.base.RTT); !primary.InUse && k.affordable(primary, now) {
		others = append(others, primary)
	}
	if send(why, others...) {
		w.tried = append(w.tried, others...)
	}
}
