// Package ranking orders a peer's runs of counters for the order guard: a Laneway's epochs, or a Nebula's tunnels.
// Data of a higher rank was sent later. Rank 0 has no place in the order, and is not delivered.
package ranking

import (
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/underlay"
)

// Peer is what outlives any one of a host's tunnels. Its zero value is ready.
type Peer struct {
	order.Sender

	// top is the highest rank. It rises under mu, which guards all but the atomics.
	top atomic.Uint64
	mu  sync.Mutex
	// epoch is the one that top belongs to, or 0 for a Nebula's. The tunnel with this serial took top at raised.
	epoch, serial uint64
	raised        mono.Time

	// The rest orders a Nebula's tunnels. The top one's last data came by via, and arrived at latest.
	via    Way
	latest mono.Instant
	// transit is a copy of the top one's, and atGap says that some of its data waits for an earlier datagram.
	transit atomic.Int64
	atGap   atomic.Bool
	// contested is a copy of unranked.until, for threads that take no lock.
	unranked  unranked
	contested mono.Instant
	// strayed is the stamp of the last order.Stray.
	strayed order.Stamp
}

// Tunnel is the place of one among its peer's.
type Tunnel struct {
	peer   *Peer
	serial uint64
	// rank is 0 until the tunnel has one, and epoch until a Laneway has declared it. They change under the peer's lock.
	rank, epoch atomic.Uint64
	transit     atomic.Int64

	// The rest is for a Nebula's. That was first known to have the tunnel at takenUp, and was first sent a close at closed.
	takenUp, closed mono.Instant
	proof           returnProof
	// returned has the counter at which it last went back to this tunnel, and the rank of the data below that.
	// dataFrom is where its data last came from while this was the top one. The lock of the tunnel's receiver guards both.
	returned order.Stamp
	dataFrom *underlay.Path
}

// Join comes before any other use of t. Serials rise with each tunnel that this host adds.
func (t *Tunnel) Join(p *Peer, serial uint64) { t.peer, t.serial = p, serial }

// Load returns t's rank.
func (t *Tunnel) Load() uint64 { return t.rank.Load() }

// Epoch returns the one that the peer has declared on t, or 0.
func (t *Tunnel) Epoch() uint64 { return t.epoch.Load() }

// Top reports whether no tunnel has a higher rank.
func (t *Tunnel) Top() bool { return t.rank.Load() == t.peer.top.Load() }

// SetTransit takes the longest that a datagram is expected to take on t's path.
func (t *Tunnel) SetTransit(d time.Duration) { t.transit.Store(int64(d)) }

// Transit returns what SetTransit was last given.
func (t *Tunnel) Transit() time.Duration { return time.Duration(t.transit.Load()) }

func (t *Tunnel) raise(epoch uint64, now mono.Time) {
	p := t.peer
	p.epoch, p.serial, p.raised = epoch, t.serial, now
	t.rank.Store(p.top.Add(1))
}

// LearnEpoch ranks a tunnel whose peer has declared its epoch. Only the first
// declaration counts. A tunnel that a later run has overtaken gets no rank.
func (t *Tunnel) LearnEpoch(id uint64, now mono.Time) {
	if t.epoch.Load() != 0 || id == 0 {
		return
	}
	p := t.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	if !t.epoch.CompareAndSwap(0, id) {
		return
	}
	if p.epoch == id {
		t.rank.Store(p.top.Load())
	} else if t.serial > p.serial {
		t.raise(id, now)
	}
}

// Overtaken reports whether t is ranked below another of its peer's runs for good. It is told whether t leads to a Laneway.
func (t *Tunnel) Overtaken(laneway bool) bool {
	t.peer.mu.Lock()
	defer t.peer.mu.Unlock()
	if laneway {
		return t.epoch.Load() != 0 && !t.Top()
	}
	return t.barred()
}

// barred reports whether a Nebula's tunnel was made before the latest epoch's, whose rank could never climb back over it.
func (t *Tunnel) barred() bool { return t.peer.epoch != 0 && t.serial < t.peer.serial }
