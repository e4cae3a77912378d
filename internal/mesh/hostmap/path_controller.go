package hostmap

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// MoveMode says what becomes of the data that is still on a tunnel's old path, if the peer would deliver it out of order.
type MoveMode uint8

const (
	// Immediate takes no care of it. It is for a tunnel that has no data on its path.
	Immediate MoveMode = iota
	// AfterDrain holds new data back until the old has arrived. It is for a move by choice. If the old path is silent, the move is Forced.
	AfterDrain
	// Forced has the peer refuse what comes late on the old path, unless a drain is under way already.
	Forced
)

// PathController keeps a tunnel on paths that work. There is one for each kind of peer, and a tunnel is given its own as it is accepted.
type PathController interface {
	// Start takes a tunnel that has become primary.
	Start(t *Tunnel, now mono.Time)
	// Replaced takes a tunnel that was primary until now. It may have ended, and Stop then follows.
	Replaced(old *Tunnel, now mono.Time)
	// Stop takes a tunnel that has ended, while it is still in the plane.
	Stop(t *Tunnel, now mono.Time)
	// Check tests the path of a primary, which may have no data that would show a dead one.
	Check(t *Tunnel, now mono.Time)
	// Move changes a tunnel's primary path.
	Move(t *Tunnel, to plane.Path, mode MoveMode, now mono.Time)
	// Handle takes an EventActive, an EventReturned or an EventLaneControl.
	Handle(t *Tunnel, e plane.Event, now mono.Time)
	// RTT returns the round trip that the controller's tests have last taken, if it has timed any.
	RTT(t *Tunnel) (rtt time.Duration, known bool)
}

// Unwatched is the PathController that only moves. A tunnel has it until it is accepted, and for good at the simulation's Nebula.
type Unwatched struct{}

func (Unwatched) Start(*Tunnel, mono.Time)                               {}
func (Unwatched) Replaced(*Tunnel, mono.Time)                            {}
func (Unwatched) Stop(*Tunnel, mono.Time)                                {}
func (Unwatched) Check(*Tunnel, mono.Time)                               {}
func (Unwatched) Move(t *Tunnel, to plane.Path, _ MoveMode, _ mono.Time) { t.SetPath(to) }
func (Unwatched) Handle(*Tunnel, plane.Event, mono.Time)                 {}
func (Unwatched) RTT(*Tunnel) (time.Duration, bool)                      { return 0, false }

// Controller returns the tunnel's PathController.
func (t *Tunnel) Controller() PathController { return t.controller }

// Move is the one way in which anything but a PathController changes a tunnel's primary path.
func (t *Tunnel) Move(to plane.Path, mode MoveMode, now mono.Time) {
	t.controller.Move(t, to, mode, now)
}

// RoundTrip returns the latest that was measured, or 0.
func (t *Tunnel) RoundTrip() time.Duration {
	if rtt, known := t.controller.RTT(t); known {
		return rtt
	}
	return t.RTT
}

// SetPath is for PathControllers alone. It hides the plane's, so that no move can leave the table behind.
func (t *Tunnel) SetPath(to plane.Path) {
	t.relist(to)
	t.Tunnel.SetPath(to)
}

// FailOver is for PathControllers alone, and hides the plane's as SetPath does.
func (t *Tunnel) FailOver(to plane.Path, delivers bool, since, now mono.Time) {
	t.relist(to)
	t.Tunnel.FailOver(to, delivers, since, now)
}

// relist must precede a change of path.
func (t *Tunnel) relist(to plane.Path) {
	if t.Primary() && to.Addr != t.Path().Addr {
		t.table.byUnderlay.remove(t.Path().Addr, t)
		t.table.byUnderlay.add(to.Addr, t)
	}
}
