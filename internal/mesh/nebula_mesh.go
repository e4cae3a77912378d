package mesh

import (
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// nebulaMesh is what this package needs of the other machines.
type nebulaMesh interface {
	// Pairs lists the pairs of addresses that may reach a tunnel's peer, with or without those that cost more than its path.
	Pairs(t *tunnel, costly bool) []plane.Path
	// Leaving precedes a monitor's move to another of the peer's addresses.
	Leaving(t *tunnel, now mono.Time)
	// Moved is told of each of a monitor's moves that the peer has followed.
	Moved(t *tunnel, from plane.Path, why string, now mono.Time)
	// Verify tests a primary, and replaces it if there is no answer.
	Verify(t *tunnel, why symptom, now mono.Time)
	Health(t *tunnel) Health
	// HasEntries reports whether a tunnel carries relay frames.
	HasEntries(t *tunnel) bool
}
