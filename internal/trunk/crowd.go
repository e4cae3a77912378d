package trunk

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

const (
	// So many equal peers begin a crowd, which lasts while crowdUntil remain. Fewer do better with a window for each leg.
	crowdFrom, crowdUntil = 16, 12
	// censusGap is how often the peers' rates are taken, and censusMemory their time constant.
	censusGap, censusMemory = 50 * time.Millisecond, 200 * time.Millisecond
	// countGap is how often those with a backlog are counted.
	countGap = 10 * time.Millisecond
	// A peer stays a member for so long after its last bytes.
	linger = time.Second
	// priorRate is added to each peer's, so that those whose transfers have only begun count as equals.
	priorRate = 50e3
)

// crowd is the peers that have transfers in one direction of a trunk.
type crowd struct {
	// ends is until when they are a crowd, unless another census says otherwise. next is when that is due.
	ends, next mono.Instant
	// arrived is the bytes that have come through since then, and is added to without the lock.
	arrived atomic.Int64
	members []*member
	load    load
	// classed says that a member has had another class than normal.
	classed bool
	// The last census was taken at taken, and load at counted.
	taken, counted mono.Time
}

// load is what asks for a budget.
type load struct {
	// hosts counts the members, busy those of them that have a backlog, and connections the transfers that this is of.
	hosts, busy, connections int
	// rate is what has lately come through, with or without a budget.
	rate float64
}

// member is a peer's part in a crowd.
type member struct {
	// listed says that it is among the members. offered is the bytes of its transfers since the last census.
	listed  atomic.Bool
	offered atomic.Int64
	rate    float64
	active  mono.Time
	// waiting counts the legs to it that wait for a turn, or have one. A sender is taken to have a backlog until busyUntil.
	waiting     int
	busyUntil   mono.Time
	connections int
	standing
}

func (c *crowd) gathered(now mono.Time) bool { return now < c.ends.Get() }

// offer counts some bytes without the lock, and reports whether admit must follow.
func (c *crowd) offer(m *member, bytes int, now mono.Time) bool {
	m.offered.Add(int64(bytes))
	return !m.listed.Load() || now >= c.next.Get()
}

func (c *crowd) admit(m *member, now mono.Time) {
	c.keepCensus(now)
	if m.listed.Swap(true) {
		return
	}
	m.rate, m.active, c.members = 0, now, append(c.members, m)
	if n := len(c.members); n&(n-1) == 0 { // a crowd that begins at once cannot wait for the census
		c.judge(now)
	}
}

func (c *crowd) remove(m *member) {
	if m.listed.Swap(false) {
		c.members = slices.DeleteFunc(c.members, func(other *member) bool { return other == m })
	}
}

// keepCensus renews the members' rates if that is due, and drops those that are idle.
func (c *crowd) keepCensus(now mono.Time) {
	if now < c.next.Get() {
		return
	}
	span := now.Sub(c.taken)
	gain := 1 - math.Exp(-span.Seconds()/censusMemory.Seconds())
	c.members = slices.DeleteFunc(c.members, func(m *member) bool {
		bytes := m.offered.Swap(0)
		m.rate += gain * (float64(bytes)/span.Seconds() - m.rate)
		if m.waiting > 0 || bytes > 0 && span < linger {
			m.active = now
		}
		idle := now.Sub(m.active) >= linger
		m.listed.Store(!idle)
		return idle
	})
	c.load.rate += gain * (float64(c.arrived.Swap(0))/span.Seconds() - c.load.rate)
	c.taken = now
	c.next.Set(now.Add(censusGap))
	c.judge(now)
}

// judge finds how many peers of one rate would make up the load. One fast pair among many slow ones is no crowd.
func (c *crowd) judge(now mono.Time) {
	var sum, squares float64
	for _, m := range c.members {
		rate := m.evenRate() + priorRate
		sum, squares = sum+rate, squares+rate*rate
	}
	if equals := math.Round(sum * sum / max(squares, 1)); equals >= crowdFrom || equals >= crowdUntil && c.gathered(now) {
		c.ends.Set(now.Add(linger))
	} else {
		c.ends.Set(0)
	}
}

// count returns the load, with no count below 1.
func (c *crowd) count(now mono.Time) load {
	if now.Sub(c.counted) >= countGap {
		c.load, c.counted = load{rate: c.load.rate}, now
		for _, m := range c.members {
			if m.isBusy(now) {
				c.load.busy++
				c.load.connections += m.connections
			}
		}
		c.weigh(now)
	}
	return load{max(1, len(c.members)), max(1, c.load.busy), max(1, c.load.connections), c.load.rate}
}
