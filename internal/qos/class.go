// Package qos names the classes of traffic, and says what share each gets. It holds no packet: the schedulers in trunk,
// train, repair and shape ask it for weights. journal/classes.md has the reasons.
package qos

// Class is a flow's. The values are sent in Acks.
type Class uint8

// The classes, from the lowest. Unmatched is that of a flow which no rule covers, and is served as Normal is.
const (
	Unmatched Class = iota
	Bulk
	Normal
	Urgent
	Interactive
	// Count is one more than the highest.
	Count
)

const (
	// step is the ratio of the weights of neighbouring classes.
	step = 16
	// InteractiveShare is how much of a full trunk goes first.
	InteractiveShare = 0.2
)

// Named returns the classes that a rule may give.
func Named() []Class { return []Class{Interactive, Urgent, Normal, Bulk} }

func (c Class) String() string {
	return [...]string{"normal", "bulk", "normal", "urgent", "interactive"}[c]
}

// Served returns the named class that c is served as.
func (c Class) Served() Class {
	if c == Unmatched {
		return Normal
	}
	return c
}

// Weight is 1 for Normal. Interactive has as much beyond its share: see Mix.Weight.
func (c Class) Weight() float64 { return [...]float64{1, 1.0 / step, 1, step, 1}[c] }

// Agree returns the class of a flow whose two ends have each judged it. Either may lower what the other says.
func Agree(a, b Class) Class {
	if a == Unmatched || b == Unmatched {
		return max(a, b)
	}
	return min(a, b)
}

// Mix counts those who wait for one thing, by class. Its zero value has none.
type Mix struct{ counts [Count]int32 }

// Add counts n more of a class, or fewer if n is negative.
func (m *Mix) Add(c Class, n int) { m.counts[c.Served()] += int32(n) }

// Of returns how many have a class.
func (m *Mix) Of(c Class) int { return int(m.counts[c.Served()]) }

// Top returns the highest class that any has, or Unmatched.
func (m *Mix) Top() Class {
	c := Interactive
	for c > Unmatched && m.counts[c] == 0 {
		c--
	}
	return c
}

// Weight returns that of one of a class. The Interactive together weigh at least their share of the whole.
func (m *Mix) Weight(c Class) float64 {
	if c != Interactive {
		return c.Weight()
	}
	return max(c.Weight(), m.others()*InteractiveShare/(1-InteractiveShare)/float64(max(1, m.counts[c])))
}

func (m *Mix) others() (sum float64) {
	for c := Bulk; c < Interactive; c++ {
		sum += float64(m.counts[c]) * c.Weight()
	}
	return sum
}

// Parts returns how many times its own share the whole is, for one of a class. If m has none of that class, it is taken to have one.
func (m Mix) Parts(c Class) float64 {
	if m.Of(c) == 0 {
		m.Add(c, 1)
	}
	return (m.others() + float64(m.counts[Interactive])*m.Weight(Interactive)) / m.Weight(c)
}
