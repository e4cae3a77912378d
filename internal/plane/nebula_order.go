package plane

import (
	"laneway/internal/mono"
	"laneway/internal/ranking"
	"laneway/internal/wire"
)

// A Nebula's data that could change the ranking of its tunnels is set aside (astray.go) until all that arrived before it has been read.

// isNebulaData leaves out relay frames, which stay on a replaced tunnel until their entry has moved.
func (d *datagram) isNebulaData() bool { return d.Type == wire.TypeData && d.relay == nil }

func wayOf(path *Path) ranking.Way {
	if path.Relay == nil {
		return ranking.Way{Path: *path}
	}
	return ranking.Way{Path: *path, Hop: &relayOf(path).hop.rank}
}

// asArrival is for a Nebula's data, whose receiver the caller has locked.
func (d *datagram) asArrival() ranking.Arrival {
	t := d.rx.lane.tunnel
	a := ranking.Arrival{From: wayOf(&d.from), Counter: d.Counter, Stamp: d.stamp, Newest: d.rx.aside.newest, Sorted: t.plane.cfg.Receivers > 1 && d.from.Relay == nil}
	if primary := t.peer.primary.Load(); primary != nil {
		a.PrimaryHeard = primary.last.dataHeard.Get()
	}
	return a
}

// mayWaitForOthers reports whether a batch that begins with d has to ask turnAmongTunnels.
func (d *datagram) mayWaitForOthers() bool {
	t := d.rx.lane.tunnel
	return !t.Laneway() && t.rank.MayWait(d.stamp)
}

// turnAmongTunnels is ranking.Tunnel.Turn.
func (d *datagram) turnAmongTunnels(now mono.Time) mono.Time {
	a := d.asArrival()
	return d.rx.lane.tunnel.rank.Turn(&a, now)
}

// nebulaRank returns the rank of data arriving on a Nebula peer's tunnel, or 0 if it has no place in the order.
func (d *datagram) nebulaRank(now mono.Time) uint64 {
	t := d.rx.lane.tunnel
	if rank := t.rank.Settled(d.Counter); rank != 0 {
		return rank
	}
	a := d.asArrival()
	v := t.rank.Rank(&a, now)
	if v.Releases {
		t.plane.cfg.Alarm(now)
	}
	if v.NeedsProof {
		t.plane.notify(Event{Kind: EventReturned, Tunnel: t})
	}
	return v.Rank
}

// ProveReturn takes the counter of the reply to a test that has followed an EventReturned.
func (t Nebula) ProveReturn(counter uint64) { t.rank.Prove(counter) }

// JustTakenUp reports whether a Nebula peer may be changing to t, or did so lately that its data on an earlier tunnel could be taken for stragglers.
func (t Nebula) JustTakenUp(now mono.Time) bool {
	t.nebula.rx.mu.Lock()
	defer t.nebula.rx.mu.Unlock()
	return len(t.nebula.rx.aside.byClass[changeClass]) > 0 || t.rank.JustRaised(now)
}

// Closed says that the peer has been sent a close for t, and so will not go back to it.
func (t Nebula) Closed(now mono.Time) { t.rank.Closed(now) }
