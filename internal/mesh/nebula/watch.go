package nebula

import (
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
	// The gap to a peer that is silent on every path doubles so many times, or more if it may send no recv_errors.
	watchBackoffs, muteBackoffs = 3, 8
)

// watchRounds has the probes on the tunnel's own path and on others, after each round in a row that its own has missed.
var watchRounds = []struct{ own, others int }{{1, 0}, {1, 1}, {1, 2}, {1, 1}}

// watch is that of one primary.
type watch struct {
	timer *timer.Timer
	// answered is when its own path last did. answers counts those, and missed the rounds since.
	answered        mono.Time
	answers, missed int
	// open says that a probe from another port has been answered.
	open bool
}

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
	switch {
	case now.Sub(last) < gap:
		w.missed = 0
		return last.Add(gap)
	case t.Relayed() || asking || monitor.Unproven() || !p.Self.Config.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr()):
		w.missed = 0
		return now.Add(gap / 2)
	case !w.open && w.answers > watchTrials:
		return mono.Never
	}
	round := watchRounds[min(w.missed, len(watchRounds)-1)]
	if !w.open && w.answers > 0 && w.missed == 0 {
		round.others = 1
	}
	for range round.own {
		p.ask(t, t.Path(), func(now mono.Time) { w.answered, w.missed, w.answers = now, 0, w.answers+1 }, now)
	}
	for i := 0; i < round.others && p.Budget.Spend(path.Handshake, 1, 0, now); i++ {
		p.ask(t, p.elsewhere(t), func(now mono.Time) { p.answeredElsewhere(t, now) }, now)
	}
	p.trim(t, watchTrials)
	if w.missed++; w.missed < len(watchRounds)-1 {
		return now.Add(watchWait + min(t.RoundTrip(), path.MaxPTO))
	}
	doublings := min(w.missed-len(watchRounds)+1, muteBackoffs)
	if w.open {
		doublings = min(doublings, watchBackoffs)
	}
	return now.Add(gap << doublings)
}

// answeredElsewhere has the monitor test the tunnel's own path, if that has missed a round and does not soon answer too.
func (p *Prober) answeredElsewhere(t *hostmap.Tunnel, now mono.Time) {
	w := &probingOf(t).watch
	if p.Budget.Answered(0); w.missed > 1 {
		p.Timers.New(func(now mono.Time) {
			if monitor := pathStateOf(t).monitor; monitor != nil && w.missed > 1 {
				monitor.NotOverloaded(now)
				t.Controller().Check(t, now)
			}
		}).Set(now.Add(watchWait / 3))
	}
	w.open = true
}
