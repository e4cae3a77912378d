package lanes

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// The first baseRounds of a widthCheck probe the base's path alone. They are a timeout apart until promptRounds, and then back off.
const (
	baseRounds   = 2
	promptRounds = 4
	// Rounds after urgentRounds try leastOthers other paths, unless the budget can spare more, as every path may be too narrow.
	urgentRounds = 9
	leastOthers  = 2
)

// frameWidth keeps the base on a path that carries the tunnel's relay frames, where those are longer than its own
// datagrams. Frames cannot be sliced, so a path that has been fitted may still drop them.
type frameWidth struct {
	// longest is for the longest frame. While that fits no path, two more are for those of other pairs:
	// shorter at the most that a path has passed, and usual at our own MTU, which they most likely have.
	longest, shorter, usual widthCheck
	// The checks last began at a time, on a path.
	checked mono.Time
	on      *path.Path
	// tries spaces out the probes of tryWidth.
	tries path.Backoff
}

// widthCheck tests the base's path at one length, and then looks for another that passes it.
type widthCheck struct {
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

func (f *frameWidth) answered(probe *path.Probe) {
	f.longest.answered(probe)
	f.shorter.answered(probe)
	f.usual.answered(probe)
}

func (w *widthCheck) answered(probe *path.Probe) {
	switch {
	case w.base == nil || probe.Size != w.size:
	case probe.Path.Route == w.base.Route:
		w.base.Validate(probe.Sent)
		*w = widthCheck{}
	case w.wider == nil:
		w.wider = probe.Path
	}
}

// begin reports false if there is nothing to check, or the last check of that path has yet to pass.
func (w *widthCheck) begin(base *path.Path, size int) bool {
	if size == 0 || w.base == base {
		return false
	}
	*w = widthCheck{base: base, size: size}
	return true
}

// carries reports whether frames of a size are known to pass whole.
func (k *driver) carries(size int) bool {
	return k.mtu.Unfit <= k.mtu.size() && size <= max(k.mtu.size(), k.mtu.Widest)
}

// tryWidth probes, ever more rarely, at a size that has never passed, once frames come that have been sliced to fit.
func (k *driver) tryWidth(size int, now mono.Time) {
	tries := &k.frameWidth.tries
	if size <= max(k.mtu.size(), k.mtu.Widest) || k.tunnel.LongestFrame() < k.mtu.size() {
		return
	}
	if now < tries.At || !k.host.Budget.Spend(path.Handshake, 1, size, now) {
		return
	}
	tries.Fail(nil, k.timeout(), raiseInterval, now)
	k.probeWidth(k.base(), size, now)
	k.wake(min(k.due, now.Add(path.MaxQueue)))
}

// frameSizes returns the lengths of the checks. Each is 0 if the tunnel's own probes, or another check, will do.
func (k *driver) frameSizes() (longest, shorter, usual int) {
	if longest = max(k.tunnel.LongestFrame(), k.mtu.Unfit); longest <= k.mtu.size() {
		return 0, 0, 0
	}
	if usual = k.mtu.full + wire.Overhead; k.mtu.Unfit == 0 || usual >= longest {
		return longest, 0, 0
	}
	if usual < k.mtu.Widest && k.mtu.Widest < longest {
		shorter = k.mtu.Widest
	}
	return longest, shorter, usual
}

// carriesLongFrames reports whether the base's path must be wider than the tunnel's own probes show.
func (k *driver) carriesLongFrames(now mono.Time) bool {
	longest, _, _ := k.frameSizes()
	return longest != 0 && now.Sub(k.tunnel.Framed()) < giveUp
}

// widthChecked returns when the base's path was last tested for its frames. The tunnel's own data says nothing of longer ones.
func (k *driver) widthChecked(now mono.Time) mono.Time {
	switch p := k.base(); {
	case !k.carriesLongFrames(now):
		return max(p.Validated, p.LongSent)
	case k.frameWidth.on == p:
		return k.frameWidth.checked
	}
	return 0
}

// checkFrameWidth tests the base's path at the lengths of its frames. While those go unanswered, it does so at the tunnel's own.
func (k *driver) checkFrameWidth(now mono.Time) {
	f, p := &k.frameWidth, k.base()
	f.checked, f.on = now, p
	longest, shorter, usual := k.frameSizes()
	if !f.longest.begin(p, longest) && !f.shorter.begin(p, shorter) && !f.usual.begin(p, usual) {
		k.validate(p, path.Handshake, now)
	}
	k.seekMended(now)
}

// seekMended tries one other path for a check that has backed off, at a length that once passed. Any other may be passing in
// fragments. It goes with each test of the base, whose answer pays for one lost probe, and so takes nothing from failovers.
func (k *driver) seekMended(now mono.Time) {
	f := &k.frameWidth
	checks := []*widthCheck{&f.usual, &f.shorter, &f.longest}
	i := slices.IndexFunc(checks, func(w *widthCheck) bool { return w.rounds > promptRounds && w.size <= k.mtu.Widest })
	if i < 0 || !k.host.Budget.Spend(path.Handshake, 1, checks[i].size+path.ProbeOverhead, now) {
		return
	}
	for _, p := range k.otherPaths(1, nil, now) {
		k.probe(p, wire.Probe{}, 0, now)
		k.probeWidth(p, checks[i].size, now)
	}
}

// otherPaths draws n that are not held down. Those that have been tried come last.
func (k *driver) otherPaths(n int, tried []*path.Path, now mono.Time) []*path.Path {
	return k.paths.Draw(k.openPairs(now), n, k.sessions(), &k.base().RTT, tried, func(p *path.Path) bool { return p.State(now) != path.Failed })
}

// widenForFrames runs those tests, and returns when it is next due.
func (k *driver) widenForFrames(now mono.Time) mono.Time {
	f := &k.frameWidth
	longest, shorter, usual := k.frameSizes()
	before := f.longest.rounds
	next := min(k.runCheck(&f.longest, longest, now), k.runCheck(&f.shorter, shorter, now), k.runCheck(&f.usual, usual, now))
	switch rounds := f.longest.rounds; {
	case rounds > promptRounds:
		k.mtu.Unfit = longest
	case rounds > max(before, baseRounds): // these find what the path does carry
		low := max(k.mtu.Widest, k.mtu.size())
		for step := wire.Overhead / 4; low+step < longest && k.host.Budget.Spend(path.Handshake, 1, low+step, now); step *= 2 {
			k.probeWidth(k.base(), low+step, now)
		}
	}
	return next
}

// probeWidth keeps its probe off p's record, where one that is lost for its length would count toward the peer's usual loss.
func (k *driver) probeWidth(p *path.Path, size int, now mono.Time) {
	k.probe(&path.Path{Route: p.Route, RTT: p.RTT.Guess()}, wire.Probe{}, size, now)
}

// runCheck moves the base if only another path passes a size, and returns when it is next due.
func (k *driver) runCheck(w *widthCheck, size int, now mono.Time) mono.Time {
	base := k.lanes[0]
	if w.base != base.path || size == 0 {
		*w = widthCheck{}
	}
	if w.base == nil || !base.working(now) || !k.carriesLongFrames(now) {
		return mono.Never
	}
	if w.wider != nil {
		if due := w.sent.Add(k.timeout()); now < due {
			return due
		}
		p := k.paths.Get(w.wider.Route, &w.wider.RTT)
		// The answer to a small probe shows that the base lost the others for their length.
		if w.wider = nil; w.base.Answered >= w.sent && !p.InUse && p.State(now) == path.Active && k.Allows(0, p, now) {
			k.migrate(base, p, string(path.Narrow), base.drain(), now)
			k.host.stats.Searches++
			return now
		}
	}
	if now >= w.retry.At {
		k.probeFrameWidth(w, size, now)
	}
	return w.retry.At
}

// probeFrameWidth sends a round.
func (k *driver) probeFrameWidth(w *widthCheck, size int, now mono.Time) {
	ps := k.paths
	if w.rounds < promptRounds {
		w.retry.Tries = 0
	}
	w.retry.Fail(nil, k.timeout(), raiseInterval, now)
	w.sent, w.size = now, size
	send := func(why path.Priority, paths ...*path.Path) bool {
		if !k.host.Budget.Spend(why, len(paths), w.size+path.ProbeOverhead, now) {
			return false
		}
		for _, p := range paths {
			k.probeWidth(p, w.size, now)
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
	k.askToOpen(w.tried, min(batchLanes, ps.Lacking(2*batchLanes)/2), now) // it opens two for each
	others := k.otherPaths(batchLanes, w.tried, now)
	if primary := ps.Get(ps.Primary, &w.base.RTT); !primary.InUse && k.affordable(primary, now) {
		others = append(others, primary)
	}
	if send(why, others...) {
		w.tried = append(w.tried, others...)
	} else if why == path.Optimise {
		send(path.Handshake, others[:min(len(others), leastOthers)]...)
	}
}
