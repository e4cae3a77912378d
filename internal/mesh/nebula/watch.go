package nebula

import (
	"net/netip"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/timer"
)

// A Nebula cannot leave a dead path, and if it speaks first there we hear nothing. So the path of an idle tunnel is probed.
// A probe belongs to no tunnel: it keeps none from being dropped as inactive, and its loss ends none.
const (
	// watchGap leaves half of the 3 s for the failover. It grows so that the host sends no more than watchRate a second.
	watchGap  = 1500 * time.Millisecond
	watchRate = 600
	// watchWait is how long an answer may take, beyond the round trip.
	watchWait = 200 * time.Millisecond
	// A peer that answers watchTrials probes, and none from other ports, is behind a NAT. It may be a phone, and is not watched.
	watchTrials = 6
	// A peer that is silent on every path gives no sign of its return. It is sent one probe in outageGap, and after longOutage in longOutageGap.
	outageGap, longOutage, longOutageGap = 2500 * time.Millisecond, 10 * time.Minute, 12 * time.Second
)

// watchRounds has how many probes leave from other ports, beside one on the tunnel's own path, after each round in a row that this has missed.
var watchRounds = []int{0, 1, 3}

// watch is that of one primary.
type watch struct {
	timer *timer.Timer
	// answered is when its own path last did. answers counts those, and missed the rounds since.
	answered        mono.Time
	answers, missed int
}

// openness is what probes from other ports have shown of a peer.
type openness struct {
	// at is the peer's address as of the last answer. trials counts those sent while it was in use.
	at     netip.AddrPort
	trials int
}

func opennessOf(t *hostmap.Tunnel) *openness { return hostmap.PeerStateOf[openness](t.Peer) }

// isOpen reports whether no NAT or firewall keeps our other ports from a tunnel's peer.
func isOpen(t *hostmap.Tunnel) bool { return opennessOf(t).at == t.Path().Addr }

func (p *Prober) startWatch(t *hostmap.Tunnel, now mono.Time) {
	if w := &probingOf(t).watch; t.Quirks().RoamsOnAnyPacket && len(p.Self.Ports) > 1 {
		*w = watch{timer: p.Timers.New(func(now mono.Time) { w.timer.Set(p.watch(t, now)) })}
		w.timer.Set(now.Add(watchGap + min(4*max(t.Retried, t.RTT), 2*path.MaxQueue))) // a peer that kept the handshake waiting is still busy
		p.watched++
	}
}

func (p *Prober) stopWatch(t *hostmap.Tunnel) {
	if w := &probingOf(t).watch; w.timer != nil {
		w.timer.Stop()
		w.timer = nil
		p.watched--
	}
}

// watch sends a round if one is due, and returns when to call it again.
func (p *Prober) watch(t *hostmap.Tunnel, now mono.Time) mono.Time {
	w, gap := &probingOf(t).watch, max(watchGap, time.Duration(p.watched)*time.Second/watchRate)
	monitor, last := pathStateOf(t).monitor, max(w.answered, t.Activity().Heard)
	asking := now.Sub(t.Activity().Spoke) < gap // whoever has spoken sees to the answer
	probed := !t.Fixed() && !monitor.Unproven() && p.Self.Config.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr())
	switch {
	case now.Sub(last) < gap:
		if w.missed = 0; probed && t.Flowing(gap, now) {
			p.tryOpenness(t, now)
		}
		return last.Add(gap)
	case asking || !probed:
		w.missed = 0
		return now.Add(gap / 2)
	case !isOpen(t) && w.answers > watchTrials:
		return mono.Never
	}
	defer p.trim(t, watchTrials)
	if w.missed < len(watchRounds) {
		others := watchRounds[w.missed]
		if !isOpen(t) && w.answers > 0 {
			others = max(others, 1)
		}
		p.watchOwn(t, now)
		for range others {
			p.watchElsewhere(t, path.Handshake, now)
		}
	} else if !p.watchElsewhere(t, path.Optimise, now) || !isOpen(t) && w.missed%4 == 0 { // its own path may have died meanwhile
		p.watchOwn(t, now)
	}
	switch w.missed++; {
	case w.missed < len(watchRounds):
		return now.Add(watchWait + min(t.RoundTrip(), path.MaxPTO))
	case now.Sub(max(last, t.Created)) < longOutage:
		return now.Add(max(gap, outageGap))
	}
	return now.Add(max(gap, longOutageGap))
}

// tryOpenness finds out whether a peer in use would need a lighthouse's help to leave its path.
func (p *Prober) tryOpenness(t *hostmap.Tunnel, now mono.Time) {
	if o := opennessOf(t); !isOpen(t) && o.trials < watchTrials && len(p.Self.Config.Lighthouse.Hosts) > 0 && p.watchElsewhere(t, path.Optimise, now) {
		o.trials++
	}
}

func (p *Prober) watchOwn(t *hostmap.Tunnel, now mono.Time) {
	w := &probingOf(t).watch
	p.ask(t, t.Path(), func(now mono.Time) {
		if w.missed >= len(watchRounds) {
			w.timer.Set(now)
		}
		w.answered, w.missed, w.answers = now, 0, w.answers+1
	}, now)
}

// watchElsewhere sends a probe from another port, and reports whether the budget allowed that.
func (p *Prober) watchElsewhere(t *hostmap.Tunnel, why path.Priority, now mono.Time) bool {
	if !p.Budget.Spend(why, 1, 0, now) {
		return false
	}
	route := p.elsewhere(t)
	p.ask(t, route, func(now mono.Time) { p.answeredElsewhere(t, route.Addr, now) }, now)
	return true
}

// answeredElsewhere has the monitor test the tunnel's own path, if that has missed a round and does not soon answer too.
func (p *Prober) answeredElsewhere(t *hostmap.Tunnel, at netip.AddrPort, now mono.Time) {
	w := &probingOf(t).watch
	p.Budget.Answered(0)
	switch opennessOf(t).at = at; {
	case w.missed > len(watchRounds): // an outage has ended
		w.missed = 1
		w.timer.Set(now)
	case w.missed > 1:
		p.Timers.New(func(now mono.Time) {
			if monitor := pathStateOf(t).monitor; monitor != nil && w.missed > 1 {
				monitor.NotOverloaded(now)
				t.Controller().Check(t, now)
			}
		}).Set(now.Add(watchWait / 3))
	}
}
