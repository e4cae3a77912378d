// Package plan draws a render farm's night from a seed: its hosts, its trunks, the files that each host moves, and
// the least time that the trunks allow. It does no I/O, so the lab and the simulation run the same night.
package plan

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Farm describes a night. Start from Default or Small.
type Farm struct {
	Seed uint64 `json:"seed"`

	Sites int `json:"sites"`
	// Hosts is the number in all. Each site has an equal share: a lighthouse, its filers, and render hosts.
	Hosts  int `json:"hosts"`
	Filers int `json:"filers"` // in each site

	Paths int           `json:"paths"`    // of each trunk
	Rate  float64       `json:"rate"`     // of a trunk's mean path, in bit/s
	Queue time.Duration `json:"queue_ns"` // the longest wait on a path
	Loss  float64       `json:"loss"`     // the share of datagrams that a path loses by chance
	// Unequal is the most by which a trunk's fastest path may exceed its slowest, as a factor. 1 makes them equal.
	Unequal float64 `json:"unequal"`
	// Jitter is the most that a path adds at random to a datagram's delay, each way. It keeps the order.
	Jitter time.Duration `json:"jitter_ns"`
	// RoundTrips are dealt in turn to the pairs of sites: 0 and 1, 0 and 2, 1 and 2, 0 and 3, and so on.
	RoundTrips []time.Duration `json:"round_trips_ns"`

	// LocalRate, if set, makes hosts pull scenes from their own site's filers too, over Paths of this rate with queues of LocalQueue.
	LocalRate  float64       `json:"local_rate"`
	LocalQueue time.Duration `json:"local_queue_ns"`

	// Length sets the sizes: the busiest trunk needs about this long for the scenes, and half of it for each other phase.
	Length      time.Duration `json:"length_ns"`
	Connections int           `json:"connections"` // the most that one job uses at once
}

// SlowShare is the part of its rate that a slow path has.
const SlowShare = 0.1

// Default returns the night at full size.
func Default(seed uint64) Farm {
	return Farm{
		Seed: seed, Sites: 3, Hosts: 900, Filers: 1,
		Paths: 8, Rate: 100e6, Queue: 20 * time.Millisecond, Unequal: 1,
		RoundTrips: []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond},
		LocalQueue: time.Millisecond, Length: 12 * time.Second, Connections: 4,
	}
}

// Small returns a night that fits on four cores.
func Small(seed uint64) Farm {
	f := Default(seed)
	f.Hosts, f.Rate, f.Length = 60, 20e6, 6*time.Second
	return f
}

// Validate returns an error if no night can be drawn. The other methods need a valid Farm.
func (f Farm) Validate() error {
	positive := func(x float64) bool { return x > 0 && !math.IsInf(x, 1) }
	switch {
	case f.Sites < 2:
		return fmt.Errorf("a night needs at least 2 sites, not %d", f.Sites)
	case f.Filers < 1:
		return fmt.Errorf("a site needs at least 1 filer, not %d", f.Filers)
	case f.Hosts%f.Sites != 0:
		return fmt.Errorf("%d hosts cannot be shared equally among %d sites", f.Hosts, f.Sites)
	case f.renderHosts() < 1:
		return fmt.Errorf("%d hosts are too few: each of %d sites needs a lighthouse, its filers and a render host", f.Hosts, f.Sites)
	case f.Paths < 1 || f.Connections < 1:
		return errors.New("a night needs at least 1 path and 1 connection")
	case !positive(f.Rate) || f.LocalRate != 0 && !positive(f.LocalRate):
		return errors.New("a path's rate must be above 0")
	case min(f.Queue, f.LocalQueue, f.Length) <= 0:
		return errors.New("the queues and the night's length must be above 0")
	case !positive(f.Unequal) || f.Unequal < 1:
		return fmt.Errorf("the fastest path is at least 1 times the slowest, not %v", f.Unequal)
	case f.Jitter < 0:
		return fmt.Errorf("jitter cannot be negative, as %v is", f.Jitter)
	case math.IsNaN(f.Loss) || f.Loss < 0 || f.Loss >= 1:
		return fmt.Errorf("loss is a share from 0 to below 1, not %v", f.Loss)
	case len(f.RoundTrips) == 0 || slices.Min(f.RoundTrips) < 0:
		return errors.New("a night needs at least one round trip, and none may be negative")
	}
	return nil
}

// Role is what a host does.
type Role int

// The roles, in the order that a site's hosts have them.
const (
	Lighthouse Role = iota
	Filer
	Render
)

// Host is one machine of the farm.
type Host struct {
	Index int // in Farm.All
	Site  int
	Role  Role
	Rank  int // among its site's hosts of that role, from 0
}

func (h Host) String() string {
	return fmt.Sprintf("%s-%d-%d", [...]string{"lighthouse", "filer", "render"}[h.Role], h.Site, h.Rank)
}

func (f Farm) renderHosts() int { return f.Hosts/f.Sites - 1 - f.Filers }

// Host returns a site's host of some role and rank.
func (f Farm) Host(site int, role Role, rank int) Host {
	first := [...]int{Lighthouse: 0, Filer: 1, Render: 1 + f.Filers}[role]
	return Host{Index: site*f.Hosts/f.Sites + first + rank, Site: site, Role: role, Rank: rank}
}

// All returns every host, site by site.
func (f Farm) All() (hosts []Host) {
	for site := range f.Sites {
		for role, count := range [...]int{Lighthouse: 1, Filer: f.Filers, Render: f.renderHosts()} {
			for rank := range count {
				hosts = append(hosts, f.Host(site, Role(role), rank))
			}
		}
	}
	return hosts
}

// Trunk is one direction between two sites. If they are the same, it is that site's own network.
type Trunk struct {
	From int `json:"from"`
	To   int `json:"to"`
}

func (t Trunk) String() string { return fmt.Sprintf("%d→%d", t.From, t.To) }

// Trunks returns those that carry files.
func (f Farm) Trunks() (trunks []Trunk) {
	for from := range f.Sites {
		for to := range f.Sites {
			if from != to || f.LocalRate > 0 {
				trunks = append(trunks, Trunk{from, to})
			}
		}
	}
	return trunks
}

// localRoundTrip is the round trip inside a site.
const localRoundTrip = 200 * time.Microsecond

// RoundTrip returns the time there and back on an empty trunk.
func (f Farm) RoundTrip(t Trunk) time.Duration {
	if t.From == t.To {
		return localRoundTrip
	}
	low, high := min(t.From, t.To), max(t.From, t.To)
	return f.RoundTrips[(high*(high-1)/2+low)%len(f.RoundTrips)]
}

// QueueOf returns the longest wait on each of a trunk's paths.
func (f Farm) QueueOf(t Trunk) time.Duration {
	if t.From == t.To {
		return f.LocalQueue
	}
	return f.Queue
}

// Capacity returns the summed rate of a trunk's paths, in bit/s.
func (f Farm) Capacity(t Trunk) float64 {
	if t.From == t.To {
		return f.LocalRate * float64(f.Paths)
	}
	return f.Rate * float64(f.Paths)
}

// Rates returns the rate of each of a trunk's paths, in bit/s. A path has the same in both directions.
func (f Farm) Rates(t Trunk) []float64 {
	random := rand.New(rand.NewPCG(^f.Seed, uint64(min(t.From, t.To)<<16|max(t.From, t.To))))
	rates, sum := make([]float64, f.Paths), 0.0
	for i := range rates {
		rates[i] = 1
		if t.From != t.To {
			rates[i] = math.Pow(f.Unequal, random.Float64())
		}
		sum += rates[i]
	}
	for i := range rates {
		rates[i] *= f.Capacity(t) / sum
	}
	return rates
}
