package relay

import (
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A handshake goes by all of a peer's relays, and its tunnel takes the first to answer. A nearer one may have been away then.
// So while data flows to a Laneway, tests race through its relays now and then. All replies take the peer's own path,
// so each host compares, and moves, only what it sends. A Nebula's replay window allows no such race.

const (
	// raceGap is the time between races. One that another relay wins is repeated at once, until that has won so many in a row.
	raceGap    = 30 * time.Second
	winsToMove = 3
	// The repeats have trainLength tests by each relay. One that loses 2% on each hop passes both once in 200 times.
	trainLength = 64
	// raceTime is how long replies are waited for.
	raceTime = time.Second
	// A relay wins by leastLead, and by one part in leadShare of the round trip.
	leastLead = 5 * time.Millisecond
	leadShare = 8
	// maxRunners is how many tests their labels can tell apart.
	maxRunners = int(hostmap.SpareLabel - hostmap.FirstRaceLabel)
)

// choice is the comparison of one relayed primary's relays.
type choice struct {
	timer *timer.Timer
	// runners begins with the entry in use, and is empty between races.
	runners []runner
	began   mono.Time
	winner  *Entry
	wins    int
}

type runner struct {
	entry   *Entry
	took    time.Duration // raceTime until it is answered
	replies int
}

func choiceOf(t *hostmap.Tunnel) *choice { return hostmap.StateOf[choice](t) }

// Compare begins the races of a primary, if it is relayed.
func (r *Manager) Compare(t *hostmap.Tunnel, now mono.Time) {
	if !t.Relayed() || t.Quirks().DeliversOutOfOrder {
		return
	}
	c := choiceOf(t)
	c.timer.Stop()
	*c = choice{timer: r.Timers.New(func(now mono.Time) {
		switch {
		case !t.Primary() || !t.Relayed():
		case len(c.runners) > 0:
			c.timer.Set(r.judgeRace(t, now))
		default:
			c.timer.Set(r.startRace(t, now))
		}
	})}
	c.timer.Set(hostmap.OnGrid(now.Add(raceGap)))
}

// startRace asks for the entries that are missing, or else sends the tests. It returns when it is next due.
func (r *Manager) startRace(t *hostmap.Tunnel, now mono.Time) mono.Time {
	c, current, later := choiceOf(t), r.EntryOf(t.Path()), hostmap.OnGrid(now.Add(raceGap))
	if current == nil || !t.Flowing(idleTime, now) || !r.Self.Config.Relay.UseRelays {
		return later
	}
	runners, asked := []runner{{entry: current, took: raceTime}}, false
	for _, relayTunnel := range r.otherRelays(t, current) {
		// No gain in delay makes up for the loss of all paths but one.
		if current.tunnel.LaneFrames() && !relayTunnel.LaneFrames() {
			continue
		}
		if e := entriesOf(relayTunnel).byTarget[current.target]; e != nil && e.usable() && e.role == Endpoint {
			runners = append(runners, runner{entry: e, took: raceTime})
		} else if now.Sub(c.began) >= raceGap {
			r.requestOn(relayTunnel, current.target, now)
			asked = true
		}
	}
	switch c.began = now; {
	case asked:
	case len(runners) == 1:
		return later
	default:
		c.runners = runners[:min(len(runners), maxRunners)]
	}
	tests := 1
	if c.winner != nil {
		tests = trainLength
	}
	for range tests {
		for i, each := range c.runners {
			r.Out.Count.Tx.TestRequest++
			t.SendOn(each.entry.relay.Path(), wire.TypeTest, wire.SubtypeTestRequest, (hostmap.FirstRaceLabel + wire.Label(i)).Body(), now)
		}
	}
	return now.Add(raceTime)
}

// raceReplied takes a test reply.
func raceReplied(t *hostmap.Tunnel, label wire.Label, now mono.Time) {
	if i := int(label) - int(hostmap.FirstRaceLabel); t.Relayed() && i >= 0 && i < len(choiceOf(t).runners) {
		c := choiceOf(t)
		c.runners[i].took = min(c.runners[i].took, now.Sub(c.began))
		c.runners[i].replies++
	}
}

// beats reports whether a runner is worth a move from another. It must lose no more, and either it is much quicker, or it alone can carry lanes and is not much slower.
func (a runner) beats(b runner) bool {
	lead := max(leastLead, b.took/leadShare)
	if a.entry.tunnel.LaneFrames() && !b.entry.tunnel.LaneFrames() {
		lead = -lead
	}
	return a.took < min(b.took-lead, raceTime) && a.replies >= b.replies
}

// judgeRace moves the tunnel if one relay has won often enough, and returns when the next race is due.
func (r *Manager) judgeRace(t *hostmap.Tunnel, now mono.Time) mono.Time {
	c := choiceOf(t)
	current, others := c.runners[0], slices.DeleteFunc(c.runners[1:], func(each runner) bool { return !r.exists(each.entry) || !each.entry.tunnel.Primary() })
	c.runners = nil
	best := current
	for _, each := range others {
		if each.beats(best) {
			best = each
		} else if e := each.entry; each.took == raceTime && !e.tunnel.Quirks().RelayPausesOnRequest { // its other half may have ended
			r.requestOn(e.tunnel, e.target, now)
		}
	}
	if best.entry != c.winner {
		c.winner, c.wins = best.entry, 0
	}
	if c.wins++; best != current && c.wins < winsToMove {
		return now
	}
	if c.winner = nil; best != current && r.EntryOf(t.Path()) == current.entry {
		r.Out.Log.Info("Tunnel moved to a better relay", "peer", t.Cert.Name, "addr", t.Peer.Addr, "relay", best.entry.tunnel.Peer.Addr)
		r.moveTunnel(t, best.entry, hostmap.AfterDrain, now)
	}
	return hostmap.OnGrid(now.Add(raceGap))
}

// HasSpare reports whether a tunnel is relayed, and its peer has another relay.
func (r *Manager) HasSpare(t *hostmap.Tunnel) bool {
	return t.Relayed() && len(r.mesh.RelaysOf(t.Peer.Addr)) > 1
}
