package mesh

import (
	"encoding/binary"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// knock asks whether the listen port works again. A real test request would move
// the peer there even if nothing could come back, so this one bears an index
// that the peer does not know, and its answer is a recv_error.
func (p *pilot) knock(t *tunnel, now mono.Time) {
	c := &t.course
	delete(p.knocks, c.knockIndex)
	if t.Path().Port == 0 {
		return
	}
	c.knockIndex = p.freeIndex(func(i wire.Index) bool { return p.knocks[i] == nil })
	p.knocks[c.knockIndex] = t
	datagram := wire.Header{Type: wire.TypeTest, Index: c.knockIndex, Counter: wire.FirstCounter}.Append(nil)
	for range wire.TagLen / 8 {
		datagram = binary.BigEndian.AppendUint64(datagram, p.rand.Uint64())
	}
	p.plane.SendRaw(plane.Path{Addr: t.Path().Addr}, datagram, now)
	p.arm(t, now)
}

// knocked takes a recv_error, and reports whether it was the answer to a knock.
func (p *pilot) knocked(index wire.Index, from plane.Path, now mono.Time) bool {
	t := p.knocks[index]
	if t == nil {
		return false
	}
	delete(p.knocks, index)
	old := t.Path()
	if _, searching := t.course.watch.Searching(); !searching && old.Port != 0 && from == (plane.Path{Addr: old.Addr}) {
		t.course.homecomings++
		p.count.PortMoves++
		p.move(t, old, from, "the listen port works again", now)
		p.testOn(t, from, now)
	}
	return true
}

func (p *pilot) couldBeBetter(t *tunnel) bool {
	return t.relayed() || len(p.cfg.PreferredRanges) > 0 && !p.cfg.Lighthouse.AmLighthouse &&
		!p.discovery.Preferred(t.Path().Addr.Addr())
}

// scout tests the better addresses of a tunnel that is new or in use. A reply
// from one of them is a roam like any other.
func (p *pilot) scout(t *tunnel, now mono.Time) {
	c := &t.course
	if !p.couldBeBetter(t) {
		return
	}
	if c.scoutGap < lastScout || flowing(t.Activity(), lastScout, now) {
		for _, remote := range p.discovery.Candidates(t.peer.addr) {
			if t.relayed() || p.discovery.Preferred(remote.Addr()) {
				p.testOn(t, plane.Path{Addr: remote}, now)
			}
		}
		if now.Sub(c.queried) >= p.cfg.Timers.RequeryWait {
			c.queried = now
			p.query(t.peer.addr, now)
		}
	}
	c.scoutGap = min(2*c.scoutGap, lastScout)
	p.arm(t, now)
}
