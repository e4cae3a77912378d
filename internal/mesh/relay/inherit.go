package relay

import (
	"fmt"
	"slices"

	"laneway/internal/handover"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// Save notes a tunnel's entries, with the frames that they hold.
func (r *Manager) Save(t *hostmap.Tunnel, saved *handover.Tunnel, now mono.Time) {
	saved.RelaySalt, saved.RelayLapsed = entriesOf(t).salt, slices.Contains(r.lapsed, t)
	for _, target := range hostmap.SortedAddrs(entriesOf(t).byTarget) {
		e := entriesOf(t).byTarget[target]
		s := handover.Relay{
			Far: target, LocalIndex: uint32(e.local), RemoteIndex: uint32(e.remote),
			Middle: e.role == Forwarder, NewForm: e.form == wire.NewForm, Newest: e.relay.Newest(), Inner: e.relay.SaveInner(now),
			Awaited: e.role == Endpoint && e.pausesRelay(),
		}
		s.Held, s.Holding = e.relay.Held(now)
		if e.other != nil {
			s.Other = uint32(e.other.local)
		}
		saved.Relays = append(saved.Relays, s)
	}
}

// Inherit makes the entries that Save has noted.
func (r *Manager) Inherit(t *hostmap.Tunnel, saved *handover.Tunnel, now mono.Time) error {
	entriesOf(t).salt = saved.RelaySalt
	if saved.RelayLapsed {
		r.lapsed = append(r.lapsed, t)
	}
	for _, s := range saved.Relays {
		role := Endpoint
		if s.Middle {
			role = Forwarder
		}
		e := r.add(t, s.Far, role, wire.Index(s.LocalIndex), now)
		if e == nil {
			return fmt.Errorf("relay index %d is in use", s.LocalIndex)
		}
		e.relay.InheritInner(s.Inner, now)
		if e.relay.Inherit(s.Newest); s.RemoteIndex != 0 && !s.Awaited {
			e.establish(opened, t.Created)
		}
		if s.Holding || len(s.Held) > 0 {
			e.relay.InheritHold(s.Held, now)
		}
		if e.setRemote(wire.Index(s.RemoteIndex)); s.NewForm {
			e.form = wire.NewForm
		} else {
			e.form = wire.OldForm
		}
	}
	return nil
}

// InheritPairs joins a forwarder's entries to their other halves, once all tunnels are inherited. ForwardAll must follow.
func (r *Manager) InheritPairs(entries []handover.Relay) {
	for _, saved := range entries {
		e, other := r.byIndex[wire.Index(saved.LocalIndex)], r.byIndex[wire.Index(saved.Other)]
		if e.other = other; other != nil && !other.usable() {
			e.onward = other.predecessor()
		}
	}
}

// Resume goes on with the moves to an inherited primary, and with its holds.
func (r *Manager) Resume(relayTunnel *hostmap.Tunnel, now mono.Time) {
	for _, target := range hostmap.SortedAddrs(entriesOf(relayTunnel).byTarget) {
		if e := entriesOf(relayTunnel).byTarget[target]; !e.usable() {
			r.repeatUntilAnswered(e, now)
		} else if _, holding := e.relay.Held(now); holding {
			r.holdUntilOpen(e, now)
		}
	}
}

// FinishMove takes an inherited tunnel, whose entry's successor may have counted as established only since the upgrade.
func (r *Manager) FinishMove(t *hostmap.Tunnel, now mono.Time) {
	if current := r.EntryOf(t.Path()); current != nil {
		if next := current.successor(); next != nil && next.usable() {
			r.moveTunnelsTo(next, now)
		}
	}
}
