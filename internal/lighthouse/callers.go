package lighthouse

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// A Nebula with hundreds of callers is as silent as one behind dead paths, and cannot say which it is.
// Its lighthouse sees all their queries, and so tells a Laneway asker whether to retry less, or from more ports.

const (
	// One query is forgotten in each queryLeak.
	queryLeak = 100 * time.Millisecond
	// Up to fewQueries may be one caller's. From manyQueries they are a crowd, and no more than maxQueries are remembered.
	fewQueries, manyQueries, maxQueries = 3, 32, 128
)

// queryBucket is a leaky bucket of the queries for one host, kept as the time at which it will be empty. Races only blur the count.
type queryBucket struct{ empty atomic.Int64 }

// add returns how many it then holds.
func (b *queryBucket) add(now mono.Time) int {
	empty := min(max(mono.Time(b.empty.Load()), now).Add(queryLeak), now.Add(maxQueries*queryLeak))
	b.empty.Store(int64(empty))
	return int(empty.Sub(now) / queryLeak)
}

// countCaller takes a query for t's host, and returns what the reply says of its callers.
func (t *tunnel) countCaller(asker *tunnel, now mono.Time) wire.Callers {
	switch queries := t.queries.add(now); {
	case asker == nil || !asker.laneway:
	case queries <= fewQueries:
		return wire.FewCallers
	case queries >= manyQueries && !t.laneway: // which would say "later" itself
		return wire.ManyCallers
	}
	return wire.UnknownCallers
}

// SetLaneway follows TunnelUp, and says whether the peer runs Laneway.
func (d *Discovery) SetLaneway(peer *pki.Peer, laneway bool) {
	d.served.Lock()
	defer d.served.Unlock()
	d.tunnelOf(peer).laneway = laneway
}
