// Package summary is what a host tells its fleet's authority of its traffic, for "laneway fleet report". A summary is
// bounded, and nothing depends on its arrival. docs/protocol.md specifies it.
package summary

import (
	"net/netip"
	"time"
)

const (
	// MaxSize bounds an encoded summary, and MaxAge the time from its start until it is sent.
	MaxSize = 2 << 10
	MaxAge  = 6 * time.Hour
	// Heartbeat is the longest that an idle host goes without sending one.
	Heartbeat = 30 * time.Minute

	maxRows     = 64
	maxPathText = 100
)

// Summary covers some time of one host. That is from the start of its first transfer to the end of its last, if it had any.
type Summary struct {
	Span time.Duration
	// Busy is how long it had a transfer, and ShortOfCPU for how much of that its daemon waited for a core.
	Busy, ShortOfCPU time.Duration
	// Lag is how late the daemon ran meanwhile, on average.
	Lag time.Duration
	// Ongoing says that it still had one as it sent this. Another summary then follows as soon as may be.
	Ongoing bool
	Rows    []Row
}

// Row is one direction of the traffic with peers that have the same groups, in one part of the underlay.
type Row struct {
	// Peer is the overlay address of the busiest of them. It is zero in a row for those that had no room.
	Peer     netip.Addr
	Outbound bool

	Bytes, Packets, Lost uint64
	// Limits has the time that each held a transfer back, summed over the peers.
	Limits [NumLimits]time.Duration
	// Queue is the mean while there was a transfer, or 0 if it was not measured.
	Queue time.Duration
	Paths Paths
}

// Paths counts faulty ones, each with an example in the form of "laneway status PEER".
type Paths struct {
	// Dead counts the moves off a path that had died.
	Dead     uint64
	DeadPath string
	// Timed, Slow and Recovered are as in dispersion.Tally. The rates are in bytes a second, and are 0 unless some are Slow.
	Timed, Slow, Recovered uint64
	SlowRate, UsualRate    uint64
	SlowPath               string
}

func (r *Row) add(more *Row) {
	r.Bytes, r.Packets, r.Lost = r.Bytes+more.Bytes, r.Packets+more.Packets, r.Lost+more.Lost
	for limit, held := range more.Limits {
		r.Limits[limit] += held
	}
	r.Paths.add(more.Paths)
}

func (p *Paths) add(more Paths) {
	p.Dead, p.Timed, p.Slow, p.Recovered = p.Dead+more.Dead, p.Timed+more.Timed, p.Slow+more.Slow, p.Recovered+more.Recovered
	if more.Dead > 0 {
		p.DeadPath = more.DeadPath
	}
	if more.Slow > 0 {
		p.SlowRate, p.UsualRate, p.SlowPath = more.SlowRate, more.UsualRate, more.SlowPath
	}
}

// Held returns the sum of Limits.
func (r *Row) Held() (sum time.Duration) {
	for _, held := range r.Limits {
		sum += held
	}
	return sum
}
