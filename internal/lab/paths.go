package lab

import (
	"cmp"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab/fabric"
)

// The fabric's vocabulary.
type (
	Path      = fabric.Path
	Rate      = fabric.Rate
	Direction = fabric.Direction
	Counters  = fabric.Counters
	Sites     = fabric.Sites
	Handled   = fabric.Handled
)

// Forward runs from a host added earlier to one added later. All pairs of hosts
// share the same paths.
const (
	Forward = fabric.Forward
	Reverse = fabric.Reverse
	Both    = fabric.Both

	Mbit = fabric.Mbit
	Gbit = fabric.Gbit
)

// SetPath replaces the conditions on one path.
func (l *Lab) SetPath(path int, d Direction, p Path) error {
	return l.ChangePath(path, d, func(old *Path) { *old = p })
}

// SetPaths replaces the conditions on every path, in both directions.
func (l *Lab) SetPaths(p Path) error {
	for path := range l.fabric.Paths() {
		if err := l.SetPath(path, Both, p); err != nil {
			return err
		}
	}
	return nil
}

// ChangePath edits the conditions on one path.
func (l *Lab) ChangePath(path int, d Direction, edit func(*Path)) error {
	return l.fabric.Change(path, d, edit)
}

// Blackhole kills or revives a path, and leaves its other conditions alone.
func (l *Lab) Blackhole(path int, d Direction, dead bool) error {
	return l.ChangePath(path, d, func(p *Path) { p.Blackhole = dead })
}

// TrunkPath returns the lab's number and direction for a path from one site to another.
// Inside a site it is Forward, which runs from the earlier host to the later.
func (l *Lab) TrunkPath(from, to, path int) (int, Direction) {
	d := Forward
	if from > to {
		d = Reverse
	}
	return fabric.Trunk(from, to)*l.Options.Paths + path, d
}

// Handled returns what each path's delay line has done since the lab began.
func (l *Lab) Handled() (map[Direction][]Handled, error) { return l.fabric.Handled() }

// PathOf returns the path of UDP from src to dst, as the router sees them, after
// any NAT. The way back is hashed separately.
func (l *Lab) PathOf(src, dst netip.AddrPort) int { return l.fabric.PathOf(unix.IPPROTO_UDP, src, dst) }

// PathOfTCP is PathOf for TCP.
func (l *Lab) PathOfTCP(src, dst netip.AddrPort) int {
	return l.fabric.PathOf(unix.IPPROTO_TCP, src, dst)
}

// Rehash changes the routes: every 5-tuple draws its path again. Packets in
// flight stay on the old one, and can be overtaken.
func (l *Lab) Rehash() error { return l.fabric.Rehash() }

// Counters returns each path's totals since the lab began.
func (l *Lab) Counters(d Direction) ([]Counters, error) {
	all := make([]Counters, l.fabric.Paths())
	for path := range all {
		var err error
		if all[path], err = l.fabric.Counters(path, d); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// QueueDrops returns how many packets each path's full queue has dropped, in each direction.
func (l *Lab) QueueDrops() (forward, reverse []uint32, err error) { return l.fabric.QueueDrops() }

// Overdue returns the share of delayed packets that a busy machine made over a millisecond late.
func (l *Lab) Overdue() float64 { return l.fabric.Overdue() }

// BusiestPath watches for a while and returns the path that delivered most.
func (l *Lab) BusiestPath(d Direction, watch time.Duration) (int, error) {
	before, err := l.Counters(d)
	if err != nil {
		return 0, err
	}
	time.Sleep(watch)
	after, err := l.Counters(d)
	if err != nil {
		return 0, err
	}
	busiest := 0
	for path := range after {
		if after[path].Delivered-before[path].Delivered > after[busiest].Delivered-before[busiest].Delivered {
			busiest = path
		}
	}
	return busiest, nil
}

// Cut drops everything that the hosts in from send to those in to, until Heal.
func (l *Lab) Cut(from, to []*Host) error { return l.fabric.SetCut(ports(from), ports(to), true) }

// Partition cuts two groups of hosts off from each other, until Heal.
func (l *Lab) Partition(a, b []*Host) error { return cmp.Or(l.Cut(a, b), l.Cut(b, a)) }

// Heal ends every cut and partition. Paths keep their conditions.
func (l *Lab) Heal() error { return l.fabric.SetCut(ports(l.Hosts), ports(l.Hosts), false) }

func ports(hosts []*Host) []int {
	list := make([]int, len(hosts))
	for i, h := range hosts {
		list[i] = h.Index
	}
	return list
}
