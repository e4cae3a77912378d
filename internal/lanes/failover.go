package lanes

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// failover is a link's search for paths: in place of those in trouble, and for lanes that have none.
type failover struct {
	repair, assign path.Search
	// tried is the paths that those searches have probed.
	tried []*path.Path
	// resume is the routes that the lanes had when they were last closed. Which share a path changes only with routing.
	resume []plane.Path
	// left is the silent paths that lanes have left, until each is known to be dead or only slow.
	left []leftPath
	// suspicions spaces out the tests that lost data calls for.
	suspicions path.Backoff

	// urged is when the peer last said that it hears nothing from us.
	urged mono.Time
	// failed is when a path last failed, which made all validations stale.
	failed mono.Time
	// framesProbed is when a probe last followed relay frames.
	framesProbed mono.Time
	// These are when we last sent a Punch, and acted on one.
	punchSent, punchHeard mono.Time
}

func (f *failover) forget() { f.repair, f.assign, f.tried = path.Search{}, path.Search{}, nil }

// check looks at a lane once a tick. Its own data may be what fills the path, so loss only calls for probes, which tell.
func (k *link) check(l *lane, now mono.Time) {
	p := l.path
	if sent := l.Sent(); sent.Datagrams >= k.host.RekeyPackets || sent.Bytes >= plane.RekeyBytes {
		k.steer(l, p, reasonRekey, l.drain(), now)
		k.host.stats.Rekeys++
	}
	if l.await(now); l.number == 0 {
		k.probeForFrames(now)
	}
	if l.validateECN(now) {
		k.host.Log.Debug("ECN is off on a path", "peer", k.name, "lane", l.number, "path", k.describe(p), "reason", l.ecn.fault)
	}
	k.probes.Carried(l.recentSent, l.recentLost)
	lossier := func(other *lane) bool { return other.recentLost > l.recentLost && other.loss() > l.loss() }
	if f := &k.failover; l.dropped && l.loss() > k.probes.Tolerance() && now >= f.suspicions.At && !slices.ContainsFunc(k.lanes, lossier) {
		f.suspicions.Forgive(slowInterval, now)
		f.suspicions.Fail(k.host.Rand, path.ReportInterval, path.RetestInterval*2/3, now) // before jitter
		p.Suspect(l.loss())
	}
	long := p.LosingLong() || l.dropped && now.Sub(p.Validated) > path.MaxAckDelay && now.Sub(p.LongSent) > path.RetestInterval
	l.dropped = false
	if p.Unsure(now) || !k.tunnel.Primary() || !long && !p.Suspected() {
		return
	}
	k.busy = true
	// A small probe follows each long one, to show whether it was lost for its size. It is awaited as data is.
	if long && k.validate(p, path.Handshake, now) || p.Suspected() && k.host.Budget.Spend(path.Handshake, 1, 0, now) {
		k.probe(p, wire.Probe{}, 0, now)
		p.Sent(now)
	}
}

// validate sends a full-size probe, unless one is on its way, and reports whether it did.
func (k *link) validate(p *path.Path, why path.Priority, now mono.Time) bool {
	return k.validateAfter(false, p, why, now)
}

// validateAfter is validate. With run, the path passes only if it also answers a run of small probes.
func (k *link) validateAfter(run bool, p *path.Path, why path.Priority, now mono.Time) bool {
	small := 0
	if run {
		small = path.LossFreeRun
	}
	if p.Validating(now) || !k.host.Budget.Spend(why, 1, k.mtu.size(), now) || !k.host.Budget.Spend(why, small, 0, now) {
		return false
	}
	for range small {
		k.probe(p, wire.Probe{}, 0, now)
	}
	k.probe(p, wire.Probe{}, k.mtu.size(), now)
	return true
}

// mend keeps every lane on a path that works, and returns when it is next due.
func (k *link) mend(now mono.Time) mono.Time {
	// A replaced tunnel is mended only while the peer is still heard on it. The peer has often restarted, and
	// then no path answers: when a whole site has, searching for one would starve the new tunnels.
	if !k.tunnel.Primary() && now.Sub(k.tunnel.Activity().Heard) > path.MaxPTO {
		for _, l := range k.lanes {
			if l.unsure(now) {
				l.giveUp()
			}
		}
		return mono.Never
	}
	next := min(k.sizeMTU(now), k.repair(now), k.assignPaths(now), k.confirm(now))
	for _, l := range k.lanes {
		if l.path != nil {
			next = min(next, l.path.Deadline())
		}
	}
	if f := &k.failover; f.repair.Rounds+f.assign.Rounds == 0 && f.tried != nil {
		f.tried = nil
		// A hub would otherwise keep all that a search has tried, for every peer. Only hold-downs are worth that.
		if k.scheduler == nil {
			k.paths.forget(func(p *path.Path) bool {
				_, failed := p.Fault()
				return p.Route != k.paths.home && (failed == 0 || p.Answered == 0)
			})
		}
	}
	return next
}

// candidates returns paths to try. Those that are held down come only if there are no others.
func (k *link) candidates(n int, now mono.Time) []*path.Path {
	pairs := k.openPairs(now)
	found := k.paths.next(pairs, n, &k.base().RTT, func(p *path.Path) bool { return p.State(now) != path.Failed })
	if len(found) == 0 {
		found = k.paths.next(pairs, n, &k.base().RTT, func(p *path.Path) bool { p.Reset(); return true })
	}
	return found
}

func (k *link) try(paths []*path.Path, msg wire.Probe, size int, why path.Priority, now mono.Time) {
	f := &k.failover
	for _, p := range paths {
		if !k.host.Budget.Spend(why, 1, size, now) {
			return
		}
		if k.probe(p, msg, size, now); !slices.Contains(f.tried, p) {
			f.tried = append(f.tried[max(0, len(f.tried)-maxKnownPaths+1):], p)
		}
	}
}

// escalate goes with each round after a search's first. It allows for what other ports alone cannot mend: a NAT or firewall, and a narrow network.
func (k *link) escalate(search *path.Search, round path.Round, now mono.Time) {
	answering, narrow := k.probes.Answered >= search.Began, k.mtu.passed < search.Began
	// A lane that works shows whether the peer is answering at all, and at full size.
	if l := k.firstWorking(now); l != nil && narrow {
		k.probe(l.path, wire.Probe{}, 0, now)
		if answering {
			k.validate(l.path, round.Priority, now)
		}
	}
	if answering && narrow && round.Overdue {
		k.searchMTU(k.base(), now)
	}
	if answering && k.paths.filtered() {
		k.punch(now)
	}
}

// available returns the paths that a search has tried, which have answered since a time and which a lane may take. Only the base takes the home.
func (k *link) available(base bool, since, now mono.Time) (found []*path.Path) {
	for _, p := range k.failover.tried {
		if !p.InUse && p.Answered >= since && p.State(now) == path.Active && k.affordable(p, now) && (base || p.Route != k.paths.home) {
			found = append(found, p)
		}
	}
	return found
}

// spares returns the available paths that have been validated since a time.
func (k *link) spares(base bool, since, now mono.Time) []*path.Path {
	return slices.DeleteFunc(k.available(base, since, now), func(p *path.Path) bool { return p.Validated < since })
}

// toValidate picks from paths so that n will have passed since a time, or be on trial in this round. Each round tries one more than the last.
func toValidate(paths []*path.Path, n int, since mono.Time, search *path.Search) (untried []*path.Path) {
	n += search.Rounds - 1
	for _, p := range paths {
		switch {
		case p.Validated >= since || p.LongSent >= max(since, search.Last):
			n--
		case p.LongSent < since:
			untried = append(untried, p)
		}
	}
	return untried[:min(max(n, 0), len(untried))]
}
