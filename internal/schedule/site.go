package schedule

import (
	"math/bits"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// Sites is what a host's tunnels have learnt for each other. Peers at about the same distance are taken to be behind
// the same paths. Its zero value knows nothing.
type Sites [6]site

type site struct {
	// capacity is the goodput of the lanes that do best, in bit/s. One last came near it at confirmed.
	capacity  float64
	confirmed mono.Time
	// Looks for a faster path have cost so many probes since capacity last rose, and vain counts those beyond the free ones. The next may be at look.
	probes, vain int
	look         mono.Time
	// vacant is when a lane was last held back beside an empty path that would carry more.
	vacant mono.Time
}

// at returns the site at a round trip. Each is 4 times as far as the last.
func (s *Sites) at(rtt time.Duration, now mono.Time) *site {
	found := &s[min(bits.Len64(uint64(rtt/path.Granularity))/2, len(s)-1)]
	if found.capacity > 0 && now.Sub(found.confirmed) > capacityMemory {
		*found = site{}
	}
	return found
}

// Hopeful reports whether a lane of some goodput could gain by a path that any of the host's tunnels has just found empty.
func (s *Scheduler) Hopeful(goodput float64, now mono.Time) bool {
	site := s.sites.at(s.rtt, now)
	return price*goodput < site.capacity && now.Sub(site.vacant) < vacancyMemory
}

// carried takes a lane's goodput.
func (s *site) carried(goodput float64, now mono.Time) {
	switch {
	case goodput > price*s.capacity:
		*s = site{capacity: goodput, confirmed: now}
	case price*goodput > s.capacity:
		s.capacity += path.Gain(now.Sub(s.confirmed), siteMemory) * (goodput - s.capacity)
		s.confirmed = now
	}
}
