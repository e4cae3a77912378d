package uplink

import (
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"sync"

	"laneway/internal/underlay"
)

const (
	// maxRemembered bounds each table of the kernel's answers. A peer takes one, or two under rules for sources. Under rules for ports, so does each that it sends from.
	maxRemembered = 1 << 18
	// A check repeats one look-up of each group, and then maxChecked that take turns. So does each group beyond maxGroups.
	maxGroups, maxChecked = 1 << 11, 1 << 7
	// A Set whose answers have doubled, and grown by manyAnswers, is renewed after renewAfter checks, which sheds those about peers that have gone.
	manyAnswers, renewAfter = 1 << 10, 60
	// A trial counts as trialWeight answers, as each check sends it again.
	trialWeight = 32
)

// answers lists what the kernel has told a Set, for another goroutine to check.
type answers struct {
	mu      sync.Mutex
	byQuery map[Query]*group
	// These only grow, so a copy of one can be read with no lock.
	list   []answer
	groups []*group
	// narrow has the path MTUs among them.
	narrow map[netip.Addr]int
	// latest has the group that an answer is most likely to belong in.
	latest map[groupKey]*group
	// first is the weight of the list at the first of the checks.
	checks, first, weight int
}

// group is the look-ups that differ only in their destination, and matched the same entry with the same result. An expiry or a dead router
// changes them all, so the first stands for the rest. Only a path MTU is learnt for a single destination.
type group struct {
	first Query
	route Route
}

type groupKey struct {
	Query   // with no destination
	prefix  netip.Prefix
	source  netip.Addr
	pathMTU uint32
}

type answer struct {
	to netip.AddrPort
	*group
}

// Foresee asks the kernel what an answer to a datagram will need to know, to spare the Set's own goroutine that. It may be called from any.
func (s *Set) Foresee(from underlay.Path) {
	if s.judges(from) {
		s.egress(from.Local, from.Addr)
	}
}

// ask spares the kernel what the rules show that it would answer alike.
func (s *Set) ask(q Query) Route {
	if s.rules.AnySource && q.Source.Is4() && q == (Query{To: q.To, Source: q.Source}) {
		if chosen := s.ask(Query{To: q.To}); chosen.Source == q.Source && len(chosen.Links) == 1 && !chosen.Local {
			return chosen
		}
	}
	key := q
	if s.rules.AnyPort && !q.Trial {
		key.To = anyPort(q.To)
	}
	s.answers.mu.Lock()
	g := s.answers.byQuery[key]
	s.answers.mu.Unlock()
	if g == nil {
		g = s.answers.add(key, q, s.router.LookUp(q))
	}
	return g.route
}

func anyPort(to netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(to.Addr(), 0) }

// add returns the first answer to q, if another goroutine has just brought one.
func (a *answers) add(key, q Query, route Route) *group {
	a.mu.Lock()
	defer a.mu.Unlock()
	return remember(a.byQuery, key, func() *group { return a.record(q, route) })
}

func (a *answers) record(q Query, route Route) *group {
	if a.weight++; q.Trial {
		a.weight += trialWeight - 1
	}
	if len(a.list) == maxRemembered {
		return &group{q, route}
	}
	g := a.groupOf(q, route)
	a.list = append(a.list, answer{q.To, g})
	if route.PathMTU != 0 {
		if a.narrow == nil {
			a.narrow = map[netip.Addr]int{}
		}
		a.narrow[q.To.Addr()] = int(route.PathMTU)
	}
	return g
}

func (a *answers) groupOf(q Query, route Route) *group {
	key := groupKey{Query: q, source: route.Source, pathMTU: route.PathMTU}
	key.prefix, _ = q.To.Addr().Prefix(route.Bits) // a length that does not suit the address gives the zero Prefix
	key.To = netip.AddrPort{}
	g := a.latest[key]
	if g == nil || !reflect.DeepEqual(g.route, route) {
		g = &group{q, route}
		a.latest[key], a.groups = g, append(a.groups, g)
	}
	return g
}

// Narrow returns the path MTUs that the kernel has learnt, of the destinations asked about. It may be called from any goroutine.
func (s *Set) Narrow() map[netip.Addr]int {
	s.answers.mu.Lock()
	defer s.answers.mu.Unlock()
	return maps.Clone(s.answers.narrow)
}

// Stale asks the kernel again what the Set has asked, and reports whether a new Set is needed. The kernel announces
// nothing when a route expires or a router stops answering. It may be called from any goroutine.
func (s *Set) Stale() bool {
	due, bloated := s.answers.next()
	return bloated || slices.ContainsFunc(due, s.changed)
}

// Holds reports whether a Set made now would answer as s does, after a change that the kernel has announced.
// It asks for all of s's answers again, and may be called from any goroutine.
func (s *Set) Holds(interfaces []Interface, rules Rules) bool {
	if !reflect.DeepEqual(interfaces, s.interfaces) || !reflect.DeepEqual(rules, s.rules) || s.Stale() {
		return false
	}
	s.answers.mu.Lock()
	all := s.answers.list
	s.answers.mu.Unlock()
	return len(all) <= maxChecked || len(all) < maxRemembered && !slices.ContainsFunc(all, s.changed)
}

func (s *Set) changed(old answer) bool {
	q := old.first
	q.To = old.to
	route := s.router.LookUp(q)
	return !route.Unknown && !reflect.DeepEqual(route, old.route)
}

// next begins a check, and returns the answers whose turn it is.
func (a *answers) next() (due []answer, bloated bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.checks++; a.checks == 1 {
		a.first = a.weight
	}
	if due = inTurn(a.list, maxChecked, a.checks); len(due) < len(a.list) {
		for _, g := range inTurn(a.groups, maxGroups, a.checks) {
			due = append(due, answer{g.first.To, g})
		}
	}
	return due, a.checks > renewAfter && (a.weight >= 2*a.first+manyAnswers || len(a.list) >= maxRemembered)
}

// inTurn returns up to limit of a list, and the next ones at the next turn.
func inTurn[T any](list []T, limit, turn int) []T {
	some := make([]T, min(len(list), limit))
	for i := range some {
		some[i] = list[(turn*limit+i)%len(list)]
	}
	return some
}

func remember[K comparable, V any](known map[K]V, key K, ask func() V) V {
	value, ok := known[key]
	if !ok {
		if len(known) >= maxRemembered {
			clear(known)
		}
		value = ask()
		known[key] = value
	}
	return value
}
