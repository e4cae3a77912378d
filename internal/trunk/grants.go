package trunk

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/wire"
)

// A host that receives from a crowd sees what no sender can: how many they are, and how full the trunk is. So it keeps their
// budget, and each of its acknowledgements tells one host's share. A grant is a rate, so one that is lost costs nothing.
// Each train says when it would arrive by an empty path, on the receiver's clock, so the receiver keeps no delays.

// grantLife is how long a grant holds if no acknowledgement follows it.
const grantLife = 2 * time.Second

// Arrival is some chunks that have come from a peer.
type Arrival struct {
	// Bytes have come. Before them some were Lost, of which some were Truncated, as in Feedback.
	Bytes, Lost, Truncated int
	// Timed says that the peer has said when they should come, and Late is how much later they did.
	Timed bool
	Late  time.Duration
	// Waiting counts the peer's connections, or is 0 if these chunks have not had to wait.
	Waiting int
	// Class is their stream's, by this host's rules, or qos.Unmatched if it has none or has yet to apply them.
	Class qos.Class
}

// Arrived takes what has come from a peer, and returns what that may send. The zero Grant sets no limit. It needs no lock.
func (t *Table[T]) Arrived(p *Peer[T], a Arrival, now mono.Time) wire.Grant {
	tr := p.trunk.Load()
	if tr == nil || !tr.large.Load() {
		return wire.Grant{}
	}
	in := &tr.in
	in.arrived.Add(int64(a.Bytes))
	if due := in.offer(&p.in, a.Bytes, now); !due && !in.gathered(now) {
		return wire.Grant{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.trunk.Load() != tr {
		return wire.Grant{}
	}
	if in.admit(&p.in, now); !in.gathered(now) {
		return wire.Grant{}
	}
	b := &in.budget
	in.hear(&p.in, a.Class, now)
	if a.Waiting > 0 {
		p.in.busyUntil, p.in.connections, b.limited = now.Add(min(seconds(3*b.trainGap())+2*countGap, linger)), a.Waiting, now
	}
	if b.tally.add(p.in.news(tally{a.Bytes, a.Lost, a.Truncated})); a.Timed && !p.in.pressing {
		queue := max(0, a.Late)
		b.sample(queue, tr.roundTrip+queue, 0)
	}
	b.soften(tr.interactive.lately(now), now)
	b.step(in.count(now), tr.roundTrip, sendersPace, now)
	grant := b.grant()
	grant.Rate *= p.in.factor()
	return grant
}

func (p *Peer[T]) takeGrant(g wire.Grant, now mono.Time) {
	if g.Rate == 0 {
		if p.grant.Rate > 0 {
			p.grant = g
			p.grantEnds.Set(0)
		}
		return
	}
	g.Train = min(max(g.Train, shortestTrain), longestTrain)
	p.grant = g
	p.grantEnds.Set(now.Add(grantLife))
}

// Expects returns when a datagram that leaves now, behind so many bytes, would reach the peer by an empty path, on the peer's clock.
// It is 0 unless the peer has given a grant, and so wants to be told.
func (c *Claim[T]) Expects(behind int, now mono.Time) mono.Time {
	if now >= c.Peer.grantEnds.Get() || !c.floor.Known() {
		return 0
	}
	return now.Add(c.empty(behind) - c.Peer.delays.hidden())
}
