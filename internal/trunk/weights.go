package trunk

import (
	"math"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

// A budget's share is that of the mean busy host. Each gets that times a factor, by the highest class that it has waiting.
// A host's paths, or its programs, may take far less than its class is due. So what a host is offered is bounded by what it
// uses, and it counts for only that use. Otherwise it would flood its paths, while the others idled. See journal/classes.md.

const (
	// classMemory is for how long a sender keeps a class, while only chunks of lower ones come.
	classMemory = 500 * time.Millisecond
	// A host is offered classHeadroom times what it uses, or firstPart of the trunk if that is more. Its legs' weights take the
	// excess off again, which keeps their paths' queues above the mean, so that other lanes leave.
	classHeadroom, firstPart = 3.0, 1.0 / 16
	// leastFirst is the least that firstPart comes to, in shares.
	leastFirst = 2
	// One that is offered pressingFrom times its use is pressing.
	pressingFrom = 1.5
	// What some hosts leave is dealt to the others, fillings times over.
	fillings = 3
)

// standing is a member's class, and what that earns it. Its zero value has the mean share.
type standing struct {
	// class is qos.Unmatched until one is known.
	class qos.Class
	// mix counts the legs to it that wait for a turn, or have one. A sender last showed its class at confirmed.
	mix       qos.Mix
	confirmed mono.Time
	// pressing says that it is offered much more than it uses. What its trains meet is then its own doing, and no news of the trunk.
	pressing bool
	// factorBits is read without the lock.
	factorBits atomic.Uint64
}

func (s *standing) factor() float64 {
	if bits := s.factorBits.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return 1
}

// wait counts n more of the legs to m as waiting, or fewer. One that has none keeps its last class.
func (c *crowd) wait(m *member, class qos.Class, n int) {
	m.waiting += n
	if m.mix.Add(class, n); m.waiting > 0 {
		c.setClass(m, m.mix.Top())
	}
}

// hear notes the class of chunks that have come from m, if that is known.
func (c *crowd) hear(m *member, class qos.Class, now mono.Time) {
	if class != qos.Unmatched && (class >= m.class || now.Sub(m.confirmed) > classMemory) {
		c.setClass(m, class)
		m.confirmed = now
	}
}

func (c *crowd) setClass(m *member, class qos.Class) {
	m.class, c.classed = class, c.classed || class != qos.Normal
}

func (m *member) isBusy(now mono.Time) bool { return m.waiting > 0 || now < m.busyUntil }

// weigh renews the members' factors.
func (c *crowd) weigh(now mono.Time) {
	if !c.classed {
		return
	}
	var mix qos.Mix
	var busy, carried float64
	for _, m := range c.members {
		if m.competes(now) {
			mix.Add(m.class, 1)
			busy, carried = busy+1, carried+m.rate+priorRate
		}
	}
	if busy == 0 {
		return
	}
	// These are in shares of the mean host, so all of them come to busy.
	first := max(leastFirst, firstPart*busy)
	used := func(m *member) float64 { return m.rate * busy / carried }
	level := 0.0 // for each unit of weight
	for range fillings {
		left, weight := busy, 0.0
		for _, m := range c.members {
			switch most := max(first, used(m)); {
			case !m.competes(now):
			case level*mix.Weight(m.class) > most:
				left -= most
			default:
				weight += mix.Weight(m.class)
			}
		}
		if weight > 0 {
			level = max(level, left/weight)
		}
	}
	for _, m := range c.members {
		if m.class != qos.Unmatched {
			offered := min(level*mix.Weight(m.class), max(first, classHeadroom*used(m)))
			m.pressing = used(m) > leastFirst && offered > pressingFrom*used(m)
			m.factorBits.Store(math.Float64bits(offered))
		}
	}
}

func (m *member) competes(now mono.Time) bool { return m.isBusy(now) && m.class != qos.Unmatched }

// evenRate returns m's rate, less what it owes to its class. A crowd is none the smaller for having an urgent host.
func (m *member) evenRate() float64 { return m.rate / max(1, m.factor()) }

// news returns what the budget is to hear of m's bytes.
func (m *member) news(all tally) tally {
	if m.pressing {
		return tally{acked: all.acked}
	}
	return all
}
