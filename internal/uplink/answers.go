package uplink

import (
	"net/netip"
	"reflect"
	"slices"
	"sync"
)

const (
	// maxRemembered bounds each table of the kernel's answers.
	maxRemembered = 1 << 15
	// A Set with more than manyAnswers is renewed after renewAfter checks, which sheds those about peers that have gone.
	manyAnswers, renewAfter = 1 << 10, 60
)

// answers lists what the kernel has told a Set, for another goroutine to check.
type answers struct {
	mu     sync.Mutex
	list   []answer
	checks int
}

type answer struct {
	query Query
	route Route
}

func (s *Set) lookUp(q Query) Route {
	return remember(s.routes, q, func() Route {
		route := s.router.LookUp(q)
		s.answers.mu.Lock()
		defer s.answers.mu.Unlock()
		if len(s.answers.list) < maxRemembered {
			s.answers.list = append(s.answers.list, answer{q, route})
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

// Stale asks the kernel again all that the Set has asked, and reports whether a new Set is needed. The kernel announces
// nothing when a route expires or a router stops answering. It may be called from any goroutine.
func (s *Set) Stale() bool {
	s.answers.mu.Lock()
	s.answers.checks++
	list, checks := s.answers.list, s.answers.checks
	s.answers.mu.Unlock()
	return len(list) == maxRemembered || len(list) > manyAnswers && checks > renewAfter || slices.ContainsFunc(list, func(old answer) bool {
		route := s.router.LookUp(old.query)
		return !route.Unknown && !reflect.DeepEqual(route, old.route)
	})
}

func remember[V Route | egress](known map[Query]V, key Query, ask func() V) V {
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
