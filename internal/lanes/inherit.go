package lanes

import (
	"cmp"
	"errors"

	"laneway/internal/candidates"
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Save adds to a tunnel's saved session what the two hosts have agreed about its lanes.
func (m *Manager) Save(t *plane.Tunnel, s *handover.Session, now mono.Time) {
	k := m.links[t]
	if k == nil {
		return
	}
	g := k.greeting
	// A successor that cannot read streams, frames or a tail cannot see their offers either, so they are withdrawn here. One that can makes them again before it sends a Hello.
	plain := g.own
	plain.Streams, plain.Frames, plain.Reflection, plain.Tail = false, false, wire.Reflection{}, wire.Tail{}
	g.declare(plain)
	s.Agreement = &handover.Agreement{
		Own: g.own.Append(nil), Peer: g.peer.Append(nil), Acked: g.acked, WantedSince: g.wantedSince,
		Attempt: k.opener.attempt, Opened: k.opener.opened, Closed: k.opener.closed, MTU: k.mtu.Limit, ClosedLost: k.summary.closedLost,
		Learnt: k.paths.Save(), PeerLost: k.summary.peer.Lost,
		FrameMTU: k.mtu.Frames,
	}
	k.senderWatch.listener.Save(s.Agreement, t.Activity())
	if k.demand.spread {
		s.Agreement.SpreadRate = k.demand.lightRate
	}
	// An initiator drops its open attempt. A responder must answer a repeat of its last with the same keys.
	if reply := k.opener.sent; reply != nil && !t.Initiator() {
		s.Agreement.Reply = reply.Append(nil)
	}
	for i, l := range k.lanes {
		saved := &s.Lanes[i]
		saved.Lost, saved.Failing = l.lost, l.mayHaveFailed(now)
		if at := k.keepalives.lapses(l); at != mono.Never {
			saved.Unanswered = candidates.TrustedLife - at.Sub(now)
		}
		if saved.Attempt, saved.Reached, saved.Count = l.attempt, l.reached, l.count; l.path != nil {
			saved.RTT, saved.MinRTT = l.path.RTT.Smoothed, l.path.RTT.Min
		}
	}
}

// Inherit is Add for a tunnel that another process saved. It sends nothing before the next Tick or Wake.
func (m *Manager) Inherit(t *plane.Tunnel, s *handover.Session, of Peer, now mono.Time) error {
	a := s.Agreement
	if a == nil {
		return errors.New("its agreement on lanes is missing")
	}
	own, peer := parse[*wire.Hello](a.Own), parse[*wire.Hello](a.Peer)
	if own == nil || peer == nil {
		return errors.New("its agreement on lanes is malformed")
	}
	k := newDriver(&m.host, t, of, now)
	k.greeting = greeting{own: *own, peer: *peer, acked: a.Acked, wantedSince: a.WantedSince}
	k.opener.attempt, k.opener.opened, k.opener.closed, k.opener.sent = a.Attempt, a.Opened, a.Closed, parse[*wire.LaneHandshake](a.Reply)
	k.paths.Primary, k.mtu.Limit, k.mtu.Searched = t.Path(), max(0, a.MTU), now
	k.mtu.Frames = a.FrameMTU
	k.summary.closedLost = a.ClosedLost
	if peer.Frames { // before a thread can send in the other form
		t.Lanes().SetLaneFrames(true)
	}
	if peer.Serial > 0 {
		k.paths.Declare(peer.Port, peer.Addresses)
		k.paths.Reflect(peer.Reflection)
	}
	k.paths.Inherit(a.Learnt, now)
	k.senderWatch.listener.Inherit(a, t.Activity())
	if own.Want > 0 {
		k.demand.lastHeavy, k.demand.extra = now, max(0, int(own.Want)-m.host.Count)
	}
	k.demand.spread, k.demand.lightRate, k.demand.lightAt = a.SpreadRate > 0, a.SpreadRate, now
	k.lanes = nil
	for i, saved := range s.Lanes {
		l := &lane{Lane: t.Lane(i), number: i, attempt: saved.Attempt, reached: saved.Reached, count: saved.Count, sampled: now}
		l.lost = max(saved.Lost, uint64(max(0, int32(l.reached-l.count))))
		if k.lanes = append(k.lanes, l); i == 0 || saved.Steered {
			l.path, l.settled, l.timed = k.paths.Get(l.Path(), &path.RTT{}), saved.Datagrams, now.Add(-saved.Unanswered)
			l.presumed = uint32(l.Sent().Before+saved.Datagrams) - l.reached // until the next report says otherwise
			if l.path.InUse = true; saved.RTT > 0 {
				l.path.RTT.Sample(saved.RTT)
				l.path.RTT.Min = cmp.Or(saved.MinRTT, saved.RTT)
			}
			if saved.Failing {
				l.path.MarkPotentiallyFailed()
			}
			k.record.Arrived(l.path, 0, 0, l.timed)
		}
	}
	k.mtu.link = 0 // that of the primary path, which no lane need be on
	k.fitDevice()
	k.summary.toldLost, k.summary.txBefore = k.summary.lost(), k.summary.lost()
	k.summary.peer.Lost, k.summary.rxBefore = a.PeerLost, a.PeerLost
	k.publish(now)
	k.stir(now)
	m.links[t] = k
	k.wake(now)
	return nil
}

// parse returns nil unless b is a message of the kind M.
func parse[M wire.LaneMessage](b []byte) M {
	msg, _ := wire.ParseLaneMessage(b)
	m, _ := msg.(M)
	return m
}
