// Package fabric is the lab's multipath network: a router that hashes each
// 5-tuple onto one of several paths, each with its own conditions.
//
// A packet passes up to three stages. An eBPF program picks the path and applies
// blackholes, partitions and policers. A token bucket on the path's own device
// applies the rate. A delay line in this process applies everything else. A path
// gets a stage when it first needs it, and keeps it from then on: otherwise new
// packets would overtake those still inside.
//
// In a plain fabric the delay line also applies the rate and the policer, one
// datagram at a time.
package fabric

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"

	"laneway/internal/lab/netns"
	"laneway/internal/nldump"
)

// Limits on a fabric's size.
const (
	MaxPaths = 256
	MaxPorts = 4096 // hosts
	MaxLinks = 4    // of a host
)

// The router's ICMP comes from these addresses, or from a line's hopAddress.
var (
	routerAddr4 = netip.MustParseAddr("198.18.255.1")
	routerAddr6 = netip.MustParseAddr("fd18::1")
)

// Options is what cannot change during a run.
type Options struct {
	Paths   int
	Seed    uint64
	MTU     int
	FlowCap Rate // shapes each 5-tuple; 0 is no cap
	Split   bool // super-packets reach hosts as segments, for GRO to rejoin
	Plain   bool // Split, and rates apply to each segment
	// Leaves, if set, has each host's leaf, and makes each path of a plain fabric a spine.
	Leaves []int
	// Sites, if set, gives each pair of sites a trunk of Paths of its own.
	Sites Sites
	// Apart, if set, are processors for the delay lines alone.
	Apart  []int
	Inline bool // as in netns.Wire
}

// slots returns how many directions all the trunks' paths have.
func (o Options) slots() int { return 2 * o.Paths * o.Sites.trunks() }

// Fabric is a running router. It is safe for concurrent use.
type Fabric struct {
	options      Options
	router       *netns.NS
	tables       tables
	stamp, steer *ebpf.Program

	routes atomic.Uint32 // how often they have changed
	// rehashing is apart from mu, whose holder may wait seconds for the kernel's lock on all devices.
	rehashing sync.Mutex

	mu      sync.Mutex
	lines   delayLines
	slots   []slot
	closers []io.Closer
}

type slot struct {
	path    Path
	shaper  *shaper
	delayed bool // it has a line
}

// New starts a fabric of perfect paths.
func New(o Options) (*Fabric, error) {
	o.Sites = cmp.Or(o.Sites, Sites{Count: 1, Hosts: MaxPorts})
	paths := o.slots() / 2
	if paths < 1 || paths > MaxPaths {
		return nil, fmt.Errorf("a fabric has 1 to %d paths, not %d", MaxPaths, paths)
	}
	if o.Leaves != nil && !o.Plain {
		return nil, errors.New("only a plain fabric can have leaves")
	}
	router, err := netns.New()
	if err != nil {
		return nil, err
	}
	f := &Fabric{options: o, router: router, slots: make([]slot, 2*paths), closers: []io.Closer{router}}
	err = cmp.Or(
		router.Forward(), router.Sysctl("net.ipv4.icmp_errors_use_inbound_ifaddr=1"),
		netns.Device{NS: router, Name: "lo"}.AddAddrs(routerAddr4, routerAddr6),
	)
	if err = cmp.Or(err, f.load()); err == nil {
		f.lines, err = f.startLines()
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	f.closers = append(f.closers, f.lines)
	return f, nil
}

func (f *Fabric) startLines() (delayLines, error) {
	if len(f.options.Apart) > 0 {
		return startLineProcess(f.options, f.newLineTAP)
	}
	return newLineThreads(f.options, max(2, runtime.NumCPU()/2), f.newLineTAP), nil
}

func (f *Fabric) load() (err error) {
	slots := uint32(len(f.slots))
	for m, spec := range map[**ebpf.Map]ebpf.MapSpec{
		&f.tables.rules:     {Type: ebpf.Array, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(rule{})), MaxEntries: slots},
		&f.tables.counters:  {Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(Counters{})), MaxEntries: slots},
		&f.tables.pathDue:   {Type: ebpf.Array, KeySize: 4, ValueSize: 64, MaxEntries: slots}, // a cache line each
		&f.tables.cuts:      {Type: ebpf.Array, KeySize: 4, ValueSize: MaxPorts, MaxEntries: MaxPorts},
		&f.tables.deadPorts: {Type: ebpf.Array, KeySize: 4, ValueSize: 1, MaxEntries: MaxPorts * MaxLinks},
		&f.tables.routes:    {Type: ebpf.Array, KeySize: 4, ValueSize: 4, MaxEntries: 1},
		&f.tables.fragments: {Type: ebpf.LRUHash, KeySize: keySize, ValueSize: 4, MaxEntries: 1 << 14},
	} {
		if *m, err = ebpf.NewMap(&spec); err != nil {
			return fmt.Errorf("make an eBPF map (the lab needs CAP_BPF): %w", err)
		}
		f.closers = append(f.closers, *m)
	}
	if f.stamp, err = loadProgram("stamp", stampProgram(f.options.Seed, f.tables.fragments)); err != nil {
		return err
	}
	f.closers = append(f.closers, f.stamp)
	if f.steer, err = loadProgram("steer", steerProgram(&f.tables, f.options.Paths, f.options.Sites)); err != nil {
		return err
	}
	f.closers = append(f.closers, f.steer)
	return nil
}

// Paths returns how many there are, in all trunks.
func (f *Fabric) Paths() int { return len(f.slots) / 2 }

// PathOf returns the path of its trunk that a 5-tuple takes. The way back is hashed separately.
func (f *Fabric) PathOf(protocol uint8, src, dst netip.AddrPort) int {
	return int(reroute(flowHash(f.options.Seed, protocol, src, dst), f.routes.Load()) % uint32(f.options.Paths))
}

// Rehash gives every 5-tuple a fresh draw of the paths.
func (f *Fabric) Rehash() error {
	f.rehashing.Lock()
	defer f.rehashing.Unlock()
	if err := f.tables.routes.Put(uint32(0), f.routes.Add(1)); err != nil {
		return fmt.Errorf("change the routes: %w", err)
	}
	return nil
}

// Change edits the conditions on a path. Packets already on it carry on.
func (f *Fabric) Change(path int, d Direction, edit func(*Path)) error {
	if path < 0 || path >= f.Paths() {
		return fmt.Errorf("no path %d in a fabric of %d", path, f.Paths())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, i := range slotsOf(path, d) {
		p := f.slots[i].path
		edit(&p)
		if err := f.apply(i, p); err != nil {
			return fmt.Errorf("set path %d: %w", path, err)
		}
	}
	return nil
}

func (f *Fabric) apply(i int, p Path) (err error) {
	if err := p.validate(f.options.Plain); err != nil {
		return err
	}
	s, r := &f.slots[i], rule{}
	if p.Blackhole {
		r.Blackhole = 1
	}
	queued := p.Rate
	if f.options.Plain {
		queued = 0
	} else if p.Policer && p.Rate > 0 {
		r.police(p.Rate)
		queued = 0
	}
	if s.shaper == nil && queued > 0 {
		if s.shaper, err = newShaper(f.router, i, f.options.MTU); err != nil {
			return err
		}
	}
	if s.shaper != nil {
		if err := s.shaper.set(queued, p.Queue); err != nil {
			return err
		}
		r.Shaper = s.shaper.index
	}
	s.delayed = s.delayed || p.needsLine() || f.options.Plain
	if s.delayed {
		if err := f.lines.set(i, p); err != nil {
			return err
		}
		r.Line = uint32(lineBase + i)
	}
	s.path = p
	return f.tables.rules.Put(uint32(i), r)
}

// Counters returns a path's totals in the given directions.
func (f *Fabric) Counters(path int, d Direction) (Counters, error) {
	var sum Counters
	for _, i := range slotsOf(path, d) {
		var perCPU []Counters
		if err := f.tables.counters.Lookup(uint32(i), &perCPU); err != nil {
			return sum, fmt.Errorf("read the counters of path %d: %w", path, err)
		}
		for _, c := range perCPU {
			sum = Counters{sum.Packets + c.Packets, sum.Bytes + c.Bytes, sum.Delivered + c.Delivered, sum.Control + c.Control}
		}
	}
	return sum, nil
}

// QueueDrops returns how many packets each path's full queue has dropped, in each direction.
func (f *Fabric) QueueDrops() (forward, reverse []uint32, err error) {
	var qdiscs []netlink.Qdisc
	if err := f.router.Do(func() (err error) {
		qdiscs, err = nldump.Qdiscs()
		return err
	}); err != nil {
		return nil, nil, fmt.Errorf("read the paths' queues: %w", err)
	}
	byLink := map[uint32]uint32{}
	for _, q := range qdiscs {
		if a := q.Attrs(); a.Parent == netlink.HANDLE_ROOT && a.Statistics != nil && a.Statistics.Queue != nil {
			byLink[uint32(a.LinkIndex)] = a.Statistics.Queue.Drops
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	handled, err := f.lines.handled()
	if err != nil {
		return nil, nil, err
	}
	drops := [2][]uint32{make([]uint32, f.Paths()), make([]uint32, f.Paths())}
	for i, s := range f.slots {
		if s.shaper != nil {
			drops[i%2][i/2] = byLink[s.shaper.index]
		} else {
			drops[i%2][i/2] = uint32(handled[i].Dropped)
		}
	}
	return drops[0], drops[1], nil
}

// Handled returns the totals of each path's delay line, by direction.
func (f *Fabric) Handled() (map[Direction][]Handled, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slots, err := f.lines.handled()
	all := map[Direction][]Handled{}
	for i, h := range slots {
		all[Forward<<(i%2)] = append(all[Forward<<(i%2)], h)
	}
	return all, err
}

// Overdue returns the share of frames that were overdue, on all paths.
func (f *Fabric) Overdue() float64 {
	all, _ := f.Handled() // lines that have died release nothing
	var overdue, released uint64
	for _, h := range slices.Concat(all[Forward], all[Reverse]) {
		overdue, released = overdue+h.Overdue, released+h.Released
	}
	return float64(overdue) / float64(max(released, 1))
}

// SetCut drops, or passes again, all that the hosts in from send to those in to.
func (f *Fabric) SetCut(from, to []int, cut bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, src := range from {
		var row [MaxPorts]bool
		if err := f.tables.cuts.Lookup(uint32(src), &row); err != nil {
			return fmt.Errorf("read the cuts of port %d: %w", src, err)
		}
		for _, dst := range to {
			row[dst] = cut
		}
		if err := f.tables.cuts.Put(uint32(src), &row); err != nil {
			return fmt.Errorf("write the cuts of port %d: %w", src, err)
		}
	}
	return nil
}

// Close stops the delay lines and lets the router go.
func (f *Fabric) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	errs := make([]error, len(f.closers))
	var wg sync.WaitGroup // closing a TAP device waits on the kernel
	for i, c := range f.closers {
		wg.Go(func() { errs[i] = c.Close() })
	}
	wg.Wait()
	f.closers = nil
	return errors.Join(errs...)
}

func slotsOf(path int, d Direction) []int {
	var slots []int
	if d&Forward != 0 {
		slots = append(slots, 2*path)
	}
	if d&Reverse != 0 {
		slots = append(slots, 2*path+1)
	}
	return slots
}
