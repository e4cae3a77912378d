package firewall

import (
	"slices"
	"sort"

	"laneway/internal/config"
)

// fragmentPort stands for a later fragment, which has no port.
const fragmentPort = 1 << 16

// services is a set of protocols and ports, as ranges that are sorted and do not overlap.
type services []serviceRange

type serviceRange struct{ first, last uint32 }

func service(proto config.Proto, port uint32) uint32 { return uint32(proto)<<17 | port }

func (s *services) add(r *config.Rule) {
	first, last := uint32(r.Ports.First), uint32(r.Ports.Last)
	switch {
	case r.Fragment:
		first, last = fragmentPort, fragmentPort
	case first == 0: // any
		last = fragmentPort
	}
	added := serviceRange{service(r.Proto, first), service(r.Proto, last)}
	from := s.search(added.first)
	to := from
	for ; to < len(*s) && (*s)[to].first <= added.last; to++ {
		added = serviceRange{min(added.first, (*s)[to].first), max(added.last, (*s)[to].last)}
	}
	*s = slices.Replace(*s, from, to, added)
}

// search returns the index of the first range that does not end below n.
func (s *services) search(n uint32) int {
	return sort.Search(len(*s), func(i int) bool { return (*s)[i].last >= n })
}

func (s *services) has(n uint32) bool {
	i := s.search(n)
	return i < len(*s) && (*s)[i].first <= n
}

func (s *services) match(q query) bool {
	return s.has(service(q.proto, q.port)) || s.has(service(config.ProtoAny, q.port))
}
