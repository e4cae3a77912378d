package uplink

import (
	"net/netip"
	"reflect"
	"sync"
)

const (
	// maxRemembered bounds each table of the kernel's answers.
	maxRemembered = 1 << 15
	// maxChecked bounds the look-ups of one check. That covers 1,000 peers on a host with one link, and any more take turns.
	maxChecked = 1 << 11
	// A Set whose answers have doubled, and grown by manyAnswers, is renewed after renewAfter checks, which sheds those about peers that have gone.
	manyAnswers, renewAfter = 1 << 10, 60
	// A trial counts as trialWeight answers, as each check sends it again.
	trialWeight = 32
)

// answers lists what the kernel has told a Set, for another goroutine to check.
type answers struct {
	mu   sync.Mutex
	list []answer
	// first is the weight of the list at the first of the checks.
	checks, first, weight int
}

type answer struct {
	query Query
	route Route
}

func (s *Set) ask(q Query) Route {
	return remember(s.routes, q, func() Route {
		route := s.router.LookUp(q)
		s.answers.mu.Lock()
		defer s.answers.mu.Unlock()
		if len(s.answers.list) < maxRemembered {
			s.answers.list = append(s.answers.list, answer{q, route})
		}
		if q.Trial {
			s.answers.weight += trialWeight
		} else {
			s.answers.weight++
		}
		return route
	})
}

// Narrow returns the destinations asked about for which the kernel has learnt a path MTU. It may be called from any goroutine.
func (s *Set) Narrow() map[netip.Addr]bool {
	s.answers.mu.Lock()
	defer s.answers.mu.Unlock()
	narrow := map[netip.Addr]bool{}
	for _, a := range s.answers.list {
		if a.route.PathMTU != 0 {
			narrow[a.query.To.Addr()] = true
		}
	}
	return narrow
}

// Stale asks the kernel again what the Set has asked, and reports whether a new Set is needed. The kernel announces
// nothing when a route expires or a router stops answering. It may be called from any goroutine.
func (s *Set) Stale() bool {
	list, turn, bloated := s.answers.next()
	for i := range min(len(list), maxChecked) {
		old := list[(turn*maxChecked+i)%len(list)]
		if route := s.router.LookUp(old.query); !route.Unknown && !reflect.DeepEqual(route, old.route) {
			return true
		}
	}
	return bloated
}

// next begins a check.
func (a *answers) next() (list []answer, turn int, bloated bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.checks++; a.checks == 1 {
		a.first = a.weight
	}
	return a.list, a.checks, a.checks > renewAfter && (a.weight >= 2*a.first+manyAnswers || len(a.list) >= maxRemembered)
}

func remember[V any](known map[Query]V, key Query, ask func() V) V {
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
