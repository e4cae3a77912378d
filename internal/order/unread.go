package order

import (
	"time"

	"laneway/internal/mono"
)

const (
	// maxLag bounds what this host's own backlog adds to a wait, so that a worker which hangs does not stop other workers' flows.
	maxLag = 5 * time.Second
	// lookAgain is how often a wait that has run out looks at that backlog.
	lookAgain = time.Millisecond
)

// Unread returns the earliest time at which a datagram may have arrived that this host has yet to
// deliver, hold or drop. It is the present if there is none. A nil Unread is a host that keeps up.
type Unread func(now mono.Time) mono.Time

// Extend returns when to give up a wait that ends at deadline, or to ask again.
// What is waited for may have come in time, and still be in a socket.
func (u Unread) Extend(deadline, now mono.Time) mono.Time {
	if u == nil || now < deadline || now.Sub(deadline) >= maxLag || u(now) >= deadline {
		return deadline
	}
	return now.Add(lookAgain)
}
