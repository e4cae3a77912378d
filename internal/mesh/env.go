package mesh

import (
	"math/rand/v2"

	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
)

// Env is what the machines of one Mesh share. All of it belongs to that Mesh's goroutine.
type Env struct {
	Self   *self
	Table  *table
	Out    *messenger
	Plane  *plane.Plane
	Timers *timer.Queue
	Rand   *rand.Rand
	// Budget pays for probes, and for copies of handshake messages.
	Budget *path.Budget
}
