package mesh

import (
	"encoding/binary"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// knockFrom asks whether other local ports reach the peer. A real test request would
// move the peer there even if nothing could come back, so a knock bears an index
// that the peer does not know, and its answer is a recv_error.
func (p *pilot) knockFrom(t *tunnel, now mono.Time, slots ...int) {
	c := &t.course
	delete(p.knocks, c.knockIndex)
	c.knockIndex = p.freeIndex(func(i wire.Index) bool { return p.knocks[i] == nil })
	p.knocks[c.knockIndex] = t
	datagram := wire.Header{Type: wire.TypeTest, Index: c.knockIndex, Counter: wire.FirstCounter}.Append(nil)
	for range wire.TagLen / 8 {
		datagram = binary.BigEndian.AppendUint64(datagram, p.rand.Uint64())
	}
	for _, slot := range slots {
		p.plane.SendRaw(plane.Path{Port: slot, Addr: t.Path().Addr}, datagram, now)
	}
}

// knockHome asks whether the listen port works again.
func (p *pilot) knockHome(t *tunnel, now mono.Time) {
	_, searching := t.course.watch.Searching()
	shunned := now < t.course.shunHome && flowing(t.Activity(), shunIdle, now)
	if !searching && !shunned && t.Path().Port != 0 {
		if p.cfg.Listen.AcceptRecvError.Allow(t.Path().Addr.Addr()) {
			p.knockFrom(t, now, 0)
		} else {
			t.course.homecomings++
			p.tryHome(t, now)
		}
	}
	p.arm(t, now)
}

// tryHome sends a sealed test from the listen port. Only its reply moves the tunnel.
func (p *pilot) tryHome(t *tunnel, now mono.Time) {
	t.course.trying = now.Add(flowTime)
	t.ExpectRoam(t.drain(), now.Add(2*t.drain()))
	p.testOn(t, plane.Path{Addr: t.Path().Addr}, now)
}

// knocked takes a recv_error, and reports whether it was the answer to a knock.
func (p *pilot) knocked(index wire.Index, from plane.Path, now mono.Time) bool {
	t := p.knocks[index]
	if t == nil {
		return false
	}
	old := t.Path()
	if from.Addr != old.Addr {
		return true
	}
	delete(p.knocks, index)
	switch _, searching := t.course.watch.Searching(); {
	case searching:
		if plan, changed := t.course.watch.Knocked(now, from.Port, p.view(t, now)); changed {
			p.follow(t, plan, now)
		}
	case from.Port == 0 && old.Port != 0:
		p.tryHome(t, now)
	}
	return true
}
