package tcp

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

// A pipe keeps up to maxKept bytes, which is some Mbit/s for as long as a stall takes to find.
// A message of over maxKeptMessage is bulk, whose streams repair it.
const maxKept, maxKeptMessage = 512 << 10, 64 << 10

// unconfirmed has the first runs that a connection's peer is not known to have read. They go again on the next connection,
// so that the TCP inside need not wait for its timer. The tunnel drops any that did arrive.
type unconfirmed struct {
	runs []byte
	// The connection has carried so many bytes of runs in all, and so many before these.
	sent, before uint64
	// One message at a time is timed. It followed so many bytes, and set out at timedAt, which is otherwise 0.
	timed   uint64
	timedAt mono.Time
}

func (u *unconfirmed) add(message []byte, begun mono.Time) {
	if u.timedAt == 0 {
		u.timed, u.timedAt = u.sent, begun
	}
	if len(u.runs) == 0 {
		u.before = u.sent
	}
	if u.before+uint64(len(u.runs)) == u.sent && len(message) <= maxKeptMessage && len(u.runs)+len(message) <= maxKept {
		u.runs = append(u.runs, message...)
	}
	u.sent += uint64(len(message))
}

// confirm takes the peer's count of what it has read, and returns how long the timed message has taken so far.
// A wrong count garbles only what that peer is sent.
func (u *unconfirmed) confirm(read uint64, now mono.Time) (lag time.Duration) {
	if u.timedAt != 0 {
		lag = now.Sub(u.timedAt)
	}
	if read > u.timed {
		u.timedAt = 0
	}
	n := min(read-min(read, u.before), uint64(len(u.runs)))
	u.runs, u.before = slices.Delete(u.runs, 0, int(n)), u.before+n
	if len(u.runs) == 0 && cap(u.runs) > maxKeptMessage*2 {
		u.runs = nil
	}
	return lag
}
