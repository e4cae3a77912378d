package hostmap

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// Env is what the machines of one Mesh share. All of it belongs to that Mesh's goroutine.
type Env struct {
	Self   *Self
	Table  *Table
	Out    *Messenger
	Plane  *plane.Plane
	Timers *timer.Queue
	Rand   *rand.Rand
	// Budget pays for probes, and for copies of handshake messages.
	Budget *path.Budget
}

// OnGrid puts a routine timer off a little, so that many tunnels share one wake-up.
func OnGrid(at mono.Time) mono.Time {
	const grid = mono.Time(500 * time.Millisecond)
	return at - at%grid + grid
}

// FreeIndex draws an index that free accepts.
func FreeIndex(rng *rand.Rand, free func(wire.Index) bool) wire.Index {
	for {
		if index := wire.Index(rng.Uint32()); index != 0 && free(index) {
			return index
		}
	}
}

// SortedAddrs keeps Go's map order out of everything that a Mesh does.
func SortedAddrs[V any](m map[netip.Addr]V) []netip.Addr {
	return slices.SortedFunc(maps.Keys(m), netip.Addr.Compare)
}

// Allow reports whether a limiter has a token, and takes it.
func Allow(limiter *rate.Limiter, now mono.Time) bool { return AllowN(limiter, 1, now) }

// AllowN is Allow for n tokens.
func AllowN(limiter *rate.Limiter, n int, now mono.Time) bool {
	return limiter.AllowN(time.Unix(0, int64(now)), n)
}
