package compat

import (
	"laneway/internal/path"
	"laneway/internal/plane"
)

// Spare keeps a replaced tunnel on the primary's port. After crossed handshakes, or if our close was
// lost, Nebula may be sending on it, and it roams each tunnel apart. The zero Spare needs no test.
type Spare struct {
	astray bool
	calls  int
	pool   path.Pool
}

// Moved notes that the peer may know the spare by another port than its present one.
func (s *Spare) Moved() { *s = Spare{astray: true} }

// Settled notes that the peer has answered on the spare's present port, or no longer has the spare.
func (s *Spare) Settled() { s.astray = false }

// Call returns the routes to send a test on, each time that the primary's path has been proved.
func (s *Spare) Call(route plane.Path, ports int) []plane.Path {
	if !s.astray {
		return nil
	}
	// The peer refuses a roam back to its last port, until it has been to another.
	if s.calls++; s.calls > 2 && !route.Fixed() {
		detour := route
		detour.Port = s.pool.NextPooled(ports)
		return []plane.Path{detour, route}
	}
	return []plane.Path{route}
}
