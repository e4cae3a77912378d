package ranking

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/order"
)

// Save fills in p's part of o.
func (p *Peer) Save(o *handover.Order, now mono.Time) {
	o.Rank, o.Epoch, o.Serial, o.Since, o.Floor = p.top.Load(), p.epoch, p.serial, now.Sub(p.raised), p.Floor()
	o.Strayed = handover.Stamp(p.strayed)
}

// Inherit takes what Save has filled in.
func (p *Peer) Inherit(saved *handover.Order, now mono.Time) {
	p.top.Store(saved.Rank)
	p.epoch, p.serial, p.raised, p.strayed = saved.Epoch, saved.Serial, now.Add(-saved.Since), order.Stamp(saved.Strayed)
}

// Save fills in t's part of s.
func (t *Tunnel) Save(s *handover.Session, now mono.Time) {
	s.Serial, s.Rank, s.PeerEpoch, s.Idle.OwnHeard = t.serial, t.rank.Load(), t.epoch.Load(), t.peer.latest.Age(now)
}

// Inherit follows Join, and takes what Save has filled in.
func (t *Tunnel) Inherit(saved *handover.Session, now mono.Time) {
	t.serial = saved.Serial
	t.rank.Store(saved.Rank)
	t.epoch.Store(saved.PeerEpoch)
	if latest := &t.peer.latest; now.Add(-saved.Idle.OwnHeard) > latest.Get() {
		latest.SetAge(saved.Idle.OwnHeard, now)
	}
}
