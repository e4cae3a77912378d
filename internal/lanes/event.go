package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// EventKind says what an Event asks for.
type EventKind uint8

const (
	// EventSuspect is raised, again and again, while no path of Tunnel answers.
	EventSuspect EventKind = iota
	// EventReached says that its base has a path that works again.
	EventReached
	// EventRelaySilent is raised for each round of probes that follows one with no answer, if it is relayed.
	EventRelaySilent
	// EventQuery asks the lighthouses where its peer is.
	EventQuery
	// EventAnnounce shows them our address, without a word to any peer.
	EventAnnounce
	// EventPathFailed says that one of its paths has proved dead.
	EventPathFailed
	// EventMigrate makes Path, which works, its primary path.
	EventMigrate
	// EventSignal is a Signal for package rendezvous, which came by Path.
	EventSignal
	// EventScanNear has that package open our NAT to the ports around Path's.
	EventScanNear
)

// Event is something for the rest of the control plane. A driver never calls that,
// so nothing changes under it during a step. Its Tunnel may since have been removed.
type Event struct {
	Kind   EventKind
	Tunnel *plane.Tunnel
	Path   plane.Path
	Signal *wire.Rendezvous
}

// events is those that wait, oldest first. A call raises a few for each tunnel that it steps, and the next turn takes them.
type events struct {
	waiting []Event
	// since is when the first was raised.
	since mono.Time
}

func (en *env) raise(e Event, now mono.Time) {
	all := &en.host.events
	if len(all.waiting) == 0 {
		all.since = now
	}
	e.Tunnel = en.tunnel.Tunnel
	all.waiting = append(all.waiting, e)
}

// EventsDue returns since when an Event has waited, or mono.Never. Any other call may raise one.
func (m *Manager) EventsDue() mono.Time {
	due := mono.Never
	for _, s := range m.host.shards {
		if len(s.events.waiting) > 0 {
			due = min(due, s.events.since)
		}
	}
	return due
}

// TakeEvents returns those that wait, and forgets them.
func (m *Manager) TakeEvents() (taken []Event) {
	for _, s := range m.host.shards {
		taken, s.events.waiting = append(taken, s.events.waiting...), nil
	}
	return taken
}
