package gate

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
	// shutCheck is how often a shut gate looks whether its State has changed.
	shutCheck = 10 * time.Millisecond
)

// release paces the packets that leave an open gate. It counts in datagrams.
type release struct {
	// step is what each releaseGap adds to credit, or 0 until the release begins.
	step, credit int
	// joined is how many have come since credit was last spent.
	joined int
	topped mono.Time
}

// topUp begins g's release, or adds the credit that time has earned.
func (g *Gate[Q]) topUp(now mono.Time) {
	r := &g.release
	if r.step == 0 {
		backlog := 0
		for _, line := range g.lines {
			for _, p := range line.packets {
				backlog += p.Segments
			}
		}
		*r = release{step: max(releaseStep, backlog/int(releaseTime/releaseGap)), credit: releaseBurst, topped: now}
	} else if gaps := int(min(now.Sub(r.topped)/releaseGap, lateGaps)); gaps > 0 {
		r.credit, r.topped = r.credit+gaps*r.step, now
	}
}

// Expire visits the gates that may be due, and returns when the next is. Each visit must end with the time that Review has returned.
func (s *Set[Q]) Expire(visit func(*Gate[Q]) mono.Time) mono.Time { return s.watched.Expire(visit) }

// Review returns a queue whose packets may leave g now, by Release. Otherwise it returns the zero Q, and when g is next due.
func (s *Set[Q]) Review(g *Gate[Q], state State, now mono.Time) (q Q, due mono.Time) {
	if g.packets > 0 {
		s.ask(g, state, now)
	}
	switch awaitsTunnel := state == NoTunnel && g.asked != 0; {
	case g.packets == 0:
		if !awaitsTunnel { // or it still tells for how long its gateway has been awaited
			s.remove(g)
		}
		g.listed = false
		return q, mono.Never
	case awaitsTunnel: // Opened lists it again
		due = s.rerouteDue(g)
		g.release, g.listed = release{}, due != mono.Never
		return q, due
	case state != Open:
		g.release = release{}
		return q, now.Add(shutCheck)
	}
	g.topUp(now)
	if g.release.credit <= 0 {
		return q, g.release.topped.Add(releaseGap)
	}
	return g.lines[0].queue, now
}

// Release removes as many of q's packets as g has credit for.
func (s *Set[Q]) Release(g *Gate[Q], q Q) []Packet {
	line := g.lineOf(q)
	if line < 0 {
		return nil
	}
	// One thread releases, so the faster the traffic, the sooner the release must end.
	r, packets, n := &g.release, g.lines[line].packets, 0
	r.credit, r.joined = r.credit+r.joined+r.joined/8, 0
	for ; n < len(packets) && r.credit > 0; n++ {
		r.credit -= packets[n].Segments
	}
	s.shorten(g, line, packets[:n], packets[n:])
	return packets[:n]
}
