package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Kind is a kind of fault.
type Kind string

// Faults of one path, then faults of one host.
const (
	Blackhole Kind = "blackhole"
	OneWay    Kind = "blackhole forward"
	OtherWay  Kind = "blackhole in reverse"
	Lossy     Kind = "30% loss"
	SmallOnly Kind = "large packets dropped"
	Flap      Kind = "flapping"
	Scramble  Kind = "reordering and duplication"
	Slow      Kind = "40 ms delay"

	Kill      Kind = "kill and restart"
	Pause     Kind = "pause"
	Partition Kind = "partition"
)

var (
	pathKinds = []Kind{Blackhole, OneWay, OtherWay, Lossy, SmallOnly, Flap, Scramble, Slow}
	hostKinds = []Kind{Kill, Pause, Partition}
)

// Fault is one thing that goes wrong for a while.
type Fault struct {
	Kind Kind          `json:"kind"`
	Host string        `json:"host,omitempty"` // empty for a fault of a path
	Path int           `json:"path"`
	At   time.Duration `json:"at_ns"`
	For  time.Duration `json:"for_ns"`
}

func (f Fault) end() time.Duration { return f.At + f.For }

func (f Fault) String() string {
	return fmt.Sprintf("%s: %s for %v", cmp.Or(f.Host, fmt.Sprint("path ", f.Path)), f.Kind, f.For.Round(100*time.Millisecond))
}

// Schedule draws the faults of a run, in order of their start. Faults of paths
// outlast the promised 3 s, so that healing cannot pass for failover, and start
// more than 3 s apart, so that a stall has one cause. Two may overlap, on
// different paths. Every kind is dealt before any is repeated.
func Schedule(seed uint64, duration time.Duration, hosts []Host, paths int) []Fault {
	rng := rand.New(rand.NewPCG(seed, 0))
	between := func(low, high float64) time.Duration {
		return time.Duration((low + rng.Float64()*(high-low)) * float64(time.Second))
	}
	var faults []Fault
	draw, path := deck(rng, pathKinds), 0
	for at := between(1, 2); at < duration-failoverLimit; at += between(4, 5) {
		path = (path + 1 + rng.IntN(paths-1)) % paths
		faults = append(faults, Fault{Kind: draw(), Path: path, At: at, For: min(between(5, 7.5), duration-at)})
	}
	draw = deck(rng, hostKinds)
	for at := between(5, 10); at < duration-5*time.Second; at += between(10, 16) {
		faults = append(faults, Fault{Kind: draw(), Host: hosts[rng.IntN(len(hosts))].Name, At: at, For: between(0.5, 4)})
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

func deck(rng *rand.Rand, kinds []Kind) (draw func() Kind) {
	var left []int
	return func() Kind {
		if len(left) == 0 {
			left = rng.Perm(len(kinds))
		}
		kind := kinds[left[0]]
		left = left[1:]
		return kind
	}
}
