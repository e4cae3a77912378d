package plane

import (
	"time"

	"laneway/internal/mono"
)

const (
	// A gate that opens lets releaseBurst datagrams go at once, and then releaseStep each releaseGap,
	// beside as many as join them. A Nebula's socket may have room for fewer than 100.
	releaseBurst = 32
	releaseStep  = 4
	releaseGap   = time.Millisecond
	// releaseTime is what the longest backlog is spread over.
	releaseTime = 500 * time.Millisecond
	// lateGaps is how many gaps a late alarm makes up for.
	lateGaps = 2
	// gateCheck is how often a shut gate looks whether its tunnel has moved or ended, or a Hold has run out.
	gateCheck = 10 * time.Millisecond
)

// gateRelease paces the packets that leave an open gate. It counts in datagrams.
type gateRelease struct {
	// step is what each releaseGap adds to credit, or 0 until the release begins.
	step, credit int
	// joined is how many have come since credit was last spent.
	joined int
	topped mono.Time
}

// topUp begins g's release, or adds the credit that time has earned.
func (g *gate) topUp(now mono.Time) {
	r := &g.release
	if r.step == 0 {
		backlog := 0
		for _, line := range g.lines {
			for _, b := range line.packets {
				backlog += b.segments
			}
		}
		*r = gateRelease{step: max(releaseStep, backlog/int(releaseTime/releaseGap)), credit: releaseBurst, topped: now}
	} else if gaps := int(min(now.Sub(r.topped)/releaseGap, lateGaps)); gaps > 0 {
		r.credit, r.topped = r.credit+gaps*r.step, now
	}
}

// releaseGates sends what may leave the open gates, and returns when it is next due.
func (o *Outbound) releaseGates(now mono.Time) mono.Time {
	p := o.plane
	return p.peers.watched.Expire(func(g *gate) mono.Time {
		for {
			o.reroute(g, now)
			q, due := p.review(g, now)
			if q == nil {
				return due
			}
			o.releaseLine(g, q, now)
		}
	})
}

// review returns a queue whose packets may leave g now, or else when g is next due.
func (p *Plane) review(g *gate, now mono.Time) (*Ingress, mono.Time) {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	state, unvalidated := d.state(g.addr, now)
	if g.packets == 0 {
		if state != gateNoTunnel || g.asked == 0 { // or it still tells for how long its gateway has been awaited
			d.removeGate(g)
		}
		g.listed = false
		return nil, mono.Never
	}
	p.ask(g, state, unvalidated, now)
	switch {
	case state == gateNoTunnel && g.asked != 0: // SetPrimary lists it again
		due := p.rerouteDue(g)
		g.release, g.listed = gateRelease{}, due != mono.Never
		return nil, due
	case state != gateOpen || d.primaries[g.addr].peer.pacer.Draining(): // a drain would keep them sealed, and lose them if it failed
		g.release = gateRelease{}
		return nil, now.Add(gateCheck)
	}
	g.topUp(now)
	if g.release.credit <= 0 {
		return nil, g.release.topped.Add(releaseGap)
	}
	return g.lines[0].queue, now
}

// releaseLine keeps q locked until all that it has taken is stamped, as q's next packets may find the gate open.
func (o *Outbound) releaseLine(g *gate, q *Ingress, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	o.sendTaken(o.plane.peers.takeDue(g, q), func(b gated) { o.admitGated(q, b, now) }, now)
}

// sendTaken sends, in batches, what admit makes of packets from a gate.
func (o *Outbound) sendTaken(taken []gated, admit func(gated), now mono.Time) {
	for i, b := range taken {
		admit(b)
		o.packets, o.used = o.packets+1, o.used+len(b.raw)
		if o.Full() || i == len(taken)-1 {
			o.Stamp()
			o.send(now)
		}
	}
	clear(taken)
}

// takeDue removes as many of q's packets as g has credit for.
func (d *directory) takeDue(g *gate, q *Ingress) []gated {
	d.mu.Lock()
	defer d.mu.Unlock()
	line := g.lineOf(q)
	if line < 0 {
		return nil
	}
	// One thread releases, so the faster the traffic, the sooner the release must end.
	r, packets, n := &g.release, g.lines[line].packets, 0
	r.credit, r.joined = r.credit+r.joined+r.joined/8, 0
	for ; n < len(packets) && r.credit > 0; n++ {
		r.credit -= packets[n].segments
	}
	d.shorten(g, line, packets[:n], packets[n:])
	return packets[:n]
}

func (o *Outbound) admitGated(q *Ingress, b gated, now mono.Time) {
	o.gated = true
	o.admit(q, b.raw, now)
	o.gated = false
}

// pastGate reports whether the packet in hand has been through its gate. If it waited there again, it would come back behind the rest of its flow.
func (o *Outbound) pastGate() bool { return o.gated || o.releasing != nil }
