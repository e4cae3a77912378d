package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Kind is a kind of fault.
type Kind string

// The kinds, by Group.
const (
	Blackhole Kind = "blackhole"
	OneWay    Kind = "blackhole forward"
	OtherWay  Kind = "blackhole in reverse"
	Lossy     Kind = "30% loss"
	SmallOnly Kind = "large packets dropped"
	Flap      Kind = "flapping"
	Flutter   Kind = "quick flapping"
	Scramble  Kind = "reordering and duplication"
	Slow      Kind = "40 ms delay"
	Reroute   Kind = "routes change"

	Kill      Kind = "kill and restart"
	Pause     Kind = "pause"
	Partition Kind = "partition"

	SilentLink Kind = "silent link"
	NoCarrier  Kind = "lost carrier"
	NoAddress  Kind = "removed address"

	Upgrade Kind = "upgrade"

	Wave Kind = "blackhole in a wave"
)

// Group is the kinds of fault that a run has or lacks together.
type Group string

// The groups. Hosts holds the outages, which leave a host with no way to talk, so that waits
// count from their end. Links and Upgrades befall only Laneway hosts, and excuse nothing.
const (
	Paths    Group = "paths"
	Hosts    Group = "hosts"
	Links    Group = "links"
	Upgrades Group = "upgrades"
	Waves    Group = "waves"
)

// AllGroups returns every Group but Waves, which a run has in place of Paths.
func AllGroups() []Group { return []Group{Paths, Hosts, Links, Upgrades} }

var kindsOf = map[Group][]Kind{
	Paths:    {Blackhole, OneWay, OtherWay, Lossy, SmallOnly, Flap, Flutter, Scramble, Slow, Reroute},
	Hosts:    {Kill, Pause, Partition},
	Links:    {SilentLink, NoCarrier, NoAddress},
	Upgrades: {Upgrade},
	Waves:    {Wave},
}

func (k Kind) in(g Group) bool { return slices.Contains(kindsOf[g], k) }

// Fault is one thing that goes wrong for a while.
type Fault struct {
	Kind Kind          `json:"kind"`
	Host string        `json:"host,omitempty"` // empty for a fault of a path
	Path int           `json:"path"`
	Link int           `json:"link,omitempty"`
	At   time.Duration `json:"at_ns"`
	For  time.Duration `json:"for_ns"`
}

func (f Fault) end() time.Duration { return f.At + f.For }

// Parts reports whether f is an outage of either host of a pair.
func (f Fault) Parts(p Pair) bool { return f.Kind.in(Hosts) && (f.Host == p.From || f.Host == p.To) }

// reorders reports whether f had the network itself reorder packets in the tick that starts at a time.
func (f Fault) reorders(at time.Duration) bool {
	until, ok := map[Kind]time.Duration{Scramble: f.end(), Reroute: f.At + slack}[f.Kind]
	return ok && at+traffic.Tick > f.At && at < until+traffic.Tick
}

func byStart(a, b Fault) int { return cmp.Compare(a.At, b.At) }

func (f Fault) String() string {
	where := cmp.Or(f.Host, fmt.Sprint("path ", f.Path))
	switch {
	case f.Kind == Reroute:
		return string(f.Kind)
	case f.Kind == Upgrade:
		return f.Host + ": upgrade"
	case f.Kind.in(Links):
		where += fmt.Sprint(" link ", f.Link)
	}
	return fmt.Sprintf("%s: %s for %v", where, f.Kind, f.For.Round(100*time.Millisecond))
}

// Schedule draws the faults of a run, in order of their start. Faults of paths and links
// outlast the promised 3 s, so that healing cannot pass for failover. Those of paths start
// more than 3 s apart, so that a stall has one cause, and two may overlap, on different paths.
// Waves are as far apart, and add up until half the paths are dead. Those then return together, and others soon die.
// The other faults come one at a time. Every kind is dealt before any is repeated.
// The first host has no outage, as that of a lighthouse and relay would excuse the waits of other pairs.
func Schedule(seed uint64, groups []Group, duration time.Duration, hosts, paths int) []Fault {
	rng := rand.New(rand.NewPCG(seed, 0))
	between := func(low, high float64) time.Duration {
		return time.Duration((low + rng.Float64()*(high-low)) * float64(time.Second))
	}
	var faults []Fault
	draw, path := deck(rng, kindsOf[Paths]), 0
	for at := between(1, 2); slices.Contains(groups, Paths) && at < duration-failoverLimit; at += between(4, 5) {
		path = (path + 1 + rng.IntN(paths-1)) % paths
		faults = append(faults, Fault{Kind: draw(), Path: path, At: at, For: min(between(5, 7.5), duration-at)})
	}
	if slices.Contains(groups, Waves) { // a draw for a run without them would change what its seed means
		for at := between(2, 3); at < duration-failoverLimit; at += between(1, 2) {
			first := len(faults)
			for left := rng.Perm(paths)[:paths/2]; len(left) > 0 && at < duration-failoverLimit; at += between(4, 5) {
				n := 1 + rng.IntN(len(left))
				for _, path := range left[:n] {
					faults = append(faults, Fault{Kind: Wave, Path: path, At: at})
				}
				left = left[n:]
			}
			for i := first; i < len(faults); i++ {
				faults[i].For = min(at, duration) - faults[i].At
			}
		}
	}
	var kinds []Kind
	for _, g := range []Group{Hosts, Links, Upgrades} {
		if slices.Contains(groups, g) {
			kinds = append(kinds, kindsOf[g]...)
		}
	}
	draw = deck(rng, kinds)
	for at := between(3, 5); len(kinds) > 0 && at < duration-5*time.Second; {
		host := rng.IntN(hosts) &^ 1
		f, rest := Fault{Kind: draw(), Host: hostName(host), At: at}, between(2, 4)
		switch {
		case f.Kind.in(Hosts):
			f.Host, f.For, rest = hostName(1+rng.IntN(hosts-1)), between(0.5, 4), between(6, 12)
		case f.Kind.in(Links):
			for natOf(host, hosts) != lab.NoNAT { // which has one link
				host = rng.IntN(hosts) &^ 1
			}
			f.Host, f.Link, f.For = hostName(host), rng.IntN(linksEach), min(between(5, 7.5), duration-at)
		}
		faults, at = append(faults, f), f.end()+rest
	}
	slices.SortStableFunc(faults, byStart)
	return faults
}

func deck[T any](rng *rand.Rand, kinds []T) (draw func() T) {
	var left []int
	return func() T {
		if len(left) == 0 {
			left = rng.Perm(len(kinds))
		}
		kind := kinds[left[0]]
		left = left[1:]
		return kind
	}
}
