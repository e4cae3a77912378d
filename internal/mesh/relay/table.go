package relay

import (
	"container/list"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// Nebula keeps a relay entry for as long as its relay tunnel, and has no message that ends one. So that ours can
// end sooner, an entry that is made again gets the index that it had, and Revive makes one again
// when Nebula uses it without asking. See journal/bounded-tables.md.

const (
	maxEntries          = 1 << 18
	maxEntriesPerTunnel = 4096
	// idleTime is how long an entry counts as busy after its last frame.
	idleTime = 5 * time.Second
	// expiryCheck is how often an entry at either end of a pair is checked for a tunnel that could use it.
	expiryCheck = 15 * time.Second
	// evictionSample is how many entries of a full table are compared, to evict the one idle longest.
	evictionSample = 8
)

// entrySet is the relay entries of one tunnel.
type entrySet struct {
	byTarget map[netip.Addr]*Entry
	order    list.List // of *Entry, next to be considered for eviction first
	// salt is random, and makes the relay tunnel's indexes unpredictable. It is 0 until the first entry.
	salt uint64
	// tests counts the rounds of CheckReplaced, of which the last was at tested, and misses those that only the relay tunnel's successor has answered.
	tested        mono.Time
	tests, misses int
	// answered is when a test reply last came on it.
	answered mono.Time
	// repairing is the entry that repairsCrossing last asked for, or nil. The relay's answer does not name it.
	repairing *Entry
}

// Entry is one relay tunnel's half of a relayed pair.
type Entry struct {
	relay  *plane.Relay
	tunnel *hostmap.Tunnel
	// target is the host beyond the relay. For a forwarder it is the one that the tunnel's peer talks to.
	target        netip.Addr
	local, remote wire.Index
	role          Role
	state         State
	// other is a forwarder's entry on the opposite relay tunnel.
	other *Entry
	// onward is where its frames go, which is an earlier relay tunnel's entry until other is established.
	onward *Entry
	form   wire.AddrForm
	// asked is when it was last requested, and responded when the last response came or left.
	asked, responded mono.Time
	// response is an endpoint's last to a Nebula relay that may have been moving the entry, or nil once that has answered a request of ours.
	response *wire.RelayControl
	// crossed is when the relay's request crossed ours, or that was last repaired. It is 0 once a tunnel has taken the entry.
	crossed mono.Time
	// repeat asks again for an entry that moves to this relay tunnel, and expiry checks one at an end for disuse.
	repeat, expiry *timer.Timer
	// reopen ends the hold of holdUntilOpen.
	reopen           *timer.Timer
	inTunnel, inHost *list.Element
}

// Tunnel returns the relay tunnel that carries the entry's frames.
func (e *Entry) Tunnel() *hostmap.Tunnel { return e.tunnel }

// Target returns the host that the entry leads to.
func (e *Entry) Target() netip.Addr { return e.target }

func entriesOf(t *hostmap.Tunnel) *entrySet { return hostmap.StateOf[entrySet](t) }

// HasEntries reports whether a tunnel is a relay tunnel.
func (r *Manager) HasEntries(t *hostmap.Tunnel) bool { return len(entriesOf(t).byTarget) > 0 }

// Has reports whether some entry has a local index.
func (r *Manager) Has(index wire.Index) bool { return r.byIndex[index] != nil }

// Len counts the entries.
func (r *Manager) Len() int { return len(r.byIndex) }

func (h *entrySet) indexFor(target netip.Addr) wire.Index {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, h.salt), target.AsSlice()...))
	return wire.Index(binary.BigEndian.Uint32(sum[:]))
}

func (e *Entry) lastUsed() mono.Time { return max(e.asked, e.relay.LastUsed()) }

// entry finds or makes a relay tunnel's entry for a target. It returns nil if there is no room, or the entry has the other role.
func (r *Manager) entry(relayTunnel *hostmap.Tunnel, target netip.Addr, role Role, now mono.Time) *Entry {
	h := entriesOf(relayTunnel)
	if e := h.byTarget[target]; e != nil {
		if e.role != role {
			return nil
		}
		e.asked = now
		return e
	}
	if !r.makeRoom(&h.order, maxEntriesPerTunnel, now) || !r.makeRoom(&r.order, maxEntries, now) {
		return nil
	}
	if h.salt == 0 {
		h.salt = r.Rand.Uint64() | 1
	}
	index := h.indexFor(target)
	if !r.Plane.RelayIndexFree(index) {
		index = hostmap.FreeIndex(r.Rand, r.Plane.RelayIndexFree)
	}
	return r.add(relayTunnel, target, role, index, now)
}

// add makes an entry with the given local index, or returns nil if that is taken.
func (r *Manager) add(relayTunnel *hostmap.Tunnel, target netip.Addr, role Role, index wire.Index, now mono.Time) *Entry {
	h := entriesOf(relayTunnel)
	if h.byTarget == nil {
		h.byTarget = map[netip.Addr]*Entry{}
		if relayTunnel.Quirks().AcceptsLowCounters {
			relayTunnel.Nebula().LeaveFirstWindow(now)
		}
	}
	relay, err := r.Plane.AddRelay(relayTunnel.Tunnel, target, index)
	if err != nil {
		return nil
	}
	e := &Entry{relay: relay, tunnel: relayTunnel, target: target, local: index, role: role, asked: now}
	h.byTarget[target], r.byIndex[index] = e, e
	e.inTunnel, e.inHost = h.order.PushBack(e), r.order.PushBack(e)
	if role == Forwarder {
		if earlier := e.predecessor(); earlier != nil {
			e.onward = earlier.onward
			relay.SetInner(earlier.relay.Inner())
		}
		r.forward(e)
	} else {
		e.expiry = r.Timers.New(func(now mono.Time) { r.expire(e, now) })
		r.expire(e, now)
	}
	return e
}

// exists reports whether an entry, which may be nil, has not been removed.
func (r *Manager) exists(e *Entry) bool { return e != nil && r.byIndex[e.local] == e }

// EntryOf returns the entry that a path goes through, or nil if the path is direct or its entry has ended.
func (r *Manager) EntryOf(path plane.Path) *Entry {
	if path.Relay != nil {
		if e := r.byIndex[path.Relay.Index]; e != nil && e.relay.Path().Relay == path.Relay {
			return e
		}
	}
	return nil
}

// TunnelOf returns the relay tunnel of a path's entry, or nil if it has none.
func (r *Manager) TunnelOf(path plane.Path) *hostmap.Tunnel {
	if e := r.EntryOf(path); e != nil {
		return e.tunnel
	}
	return nil
}

// expire removes an entry at an end of a pair, once it is idle and its target has no tunnel.
func (r *Manager) expire(e *Entry, now mono.Time) {
	if now.Sub(e.lastUsed()) < idleTime || len(r.Table.TunnelsTo(e.target)) > 0 {
		e.expiry.Set(hostmap.OnGrid(now.Add(expiryCheck)))
	} else {
		r.remove(e, now)
	}
}

// makeRoom reports whether a list of entries can take one more. From a full one it evicts an entry that is not busy.
func (r *Manager) makeRoom(order *list.List, limit int, now mono.Time) bool {
	if !r.Plane.Overflows.Full(bound.Relays, order.Len(), limit) {
		return true
	}
	victim := order.Front().Value.(*Entry)
	for range evictionSample {
		if e := order.Front().Value.(*Entry); e.lastUsed() < victim.lastUsed() {
			victim = e
		}
		order.MoveToBack(order.Front())
	}
	if now.Sub(victim.lastUsed()) < idleTime && (victim.role == Forwarder || len(r.tunnelsVia(victim)) > 0) {
		return false
	}
	for _, t := range r.tunnelsVia(victim) {
		r.mesh.Close(t, "the relay table is full", now)
	}
	r.remove(victim, now)
	return true
}

// remove ends an entry, the other half of its pair, and the tunnels that had no other path.
func (r *Manager) remove(e *Entry, now mono.Time) {
	r.endInner(e, now)
	e.repeat.Stop()
	e.expiry.Stop()
	e.reopen.Stop()
	delete(entriesOf(e.tunnel).byTarget, e.target)
	delete(r.byIndex, e.local)
	entriesOf(e.tunnel).order.Remove(e.inTunnel)
	r.order.Remove(e.inHost)
	r.Plane.RemoveRelay(e.relay)
	if e.role == Endpoint && !slices.Contains(r.lapsed, e.tunnel) {
		r.lapsed = append(r.lapsed, e.tunnel)
	}
	other := e.other
	e.other, e.onward = nil, nil
	switch next := e.successor(); {
	case other == nil || other.other != e:
	case next != nil && next.usable(): // e was asked for on a tunnel that lost a crossing
		if other.other = next; !r.exists(next.other) || next.other.other != next {
			next.other = other
		}
		r.forward(other, next)
	case !other.outlivesOther(e.tunnel):
		r.remove(other, now)
	}
	r.forwardFacing(e)
	for _, t := range r.tunnelsVia(e) {
		if next := e.successor(); next != nil {
			r.moveTunnel(t, next, hostmap.Forced, now)
		} else {
			r.lose(t, now)
		}
	}
}

// Forget removes the entries of a tunnel that has ended, and stops its races.
func (r *Manager) Forget(relayTunnel *hostmap.Tunnel, now mono.Time) {
	choiceOf(relayTunnel).timer.Stop()
	for order := &entriesOf(relayTunnel).order; order.Len() > 0; {
		r.remove(order.Front().Value.(*Entry), now)
	}
	r.lapsed = slices.DeleteFunc(r.lapsed, func(t *hostmap.Tunnel) bool { return t == relayTunnel })
}
