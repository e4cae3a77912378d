// Package hostload measures whether this host is what limits its tunnels: the daemon's wait for a CPU,
// and how full each network interface is.
package hostload

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/chore"
)

const (
	period = time.Second
	// idleCPU is the CPU time in a period below which the daemon carries too little to be worth measuring.
	idleCPU = 5 * time.Millisecond
	// lateTick is the delay of its own timer from which it may only be kept from using more.
	lateTick = 50 * time.Millisecond
	// A reading takes a millisecond or more. Unless somebody asks, the next waits until the daemon has used readingRatio times as much, or for maxPeriod.
	readingRatio = 100
	maxPeriod    = 10 * time.Second
	// The daemon is short of CPU when its threads together wait this many seconds a second for one,
	// and at least starvedShare of the time that they run. Waking an idle core counts as
	// waiting too, so its cores must also be idle for under spareShare of the time, or its quota spent.
	starvedWait  = 0.3
	starvedShare = 0.5
	spareShare   = 0.2
)

// Gauge holds the latest measurement. Its zero value is an idle host.
type Gauge struct {
	latest atomic.Pointer[api.Load]
	links  atomic.Pointer[[]int]

	mu sync.Mutex
	// before is the last reading. It is nil unless Run has found the daemon busy.
	before      *reading
	socketDrops func() uint64
	supers      func() (count, bytes uint64)
}

// SetLinks names the interfaces to measure, by index. It may be called from any goroutine, and must be before Run.
func (g *Gauge) SetLinks(indexes []int) { g.links.Store(&indexes) }

// Load returns the last measurement, and makes no system call. It may be called from any goroutine.
func (g *Gauge) Load() api.Load {
	if l := g.latest.Load(); l != nil {
		return *l
	}
	return api.Load{}
}

// Refresh makes any measurement that was put off for its cost.
func (g *Gauge) Refresh() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.before != nil && time.Since(g.before.at) >= period {
		g.measure()
	}
}

// Run measures until ctx ends. socketDrops counts what the daemon has not read in time, and supers is as in api.SuperPackets.
func (g *Gauge) Run(ctx context.Context, chores *chore.List, socketDrops func() uint64, supers func() (count, bytes uint64)) {
	g.mu.Lock()
	g.socketDrops, g.supers, g.before = socketDrops, supers, nil
	g.mu.Unlock()
	defer func() { g.mu.Lock(); g.rest(); g.mu.Unlock() }() // so that Refresh reads no counters that have gone
	var used, late time.Duration
	total := cpuTime()
	due := func() bool {
		before := total
		total = cpuTime()
		used, late = total-before, chores.Late()
		return g.needsStep(used, late)
	}
	for chores.Await(ctx, period, due) {
		g.step(used, late)
		total = cpuTime() // measuring must not count as being busy
	}
}

// needsStep reports false if step would do nothing. Unlike that, it reads no file and waits for no reading.
func (g *Gauge) needsStep(used, late time.Duration) bool {
	if !g.mu.TryLock() {
		return true
	}
	defer g.mu.Unlock()
	if g.before == nil {
		return !seemsIdle(used, late)
	}
	return seemsIdle(used, late) || g.before.due(cpuTime(), time.Now())
}

func seemsIdle(used, late time.Duration) bool { return used < idleCPU && late < lateTick }

// step follows a period in which the daemon has used so much CPU, and which has ended so late.
func (g *Gauge) step(used, late time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch b := g.before; {
	case seemsIdle(used, late) && (b == nil || !b.starvedSince()):
		g.rest()
	case b == nil || b.due(cpuTime(), time.Now()):
		g.measure()
	}
}

func (g *Gauge) rest() {
	g.before = nil
	g.latest.Store(nil)
}

func (g *Gauge) measure() {
	now := &reading{at: time.Now(), used: cpuTime(), waited: waitTime(), socketDrops: g.socketDrops(), links: readLinks(*g.links.Load()), cores: readCores()}
	now.supers, now.superBytes = g.supers()
	if g.before != nil {
		g.latest.Store(now.since(g.before))
	}
	g.before, now.cost = now, cpuTime()-now.used
}

// reading is the running totals at one moment. What the kernel does not tell stays zero.
type reading struct {
	at                 time.Time
	used, waited       time.Duration
	socketDrops        uint64
	supers, superBytes uint64
	links              []link
	cores              cores
	// cost is the CPU time that it took.
	cost time.Duration
}

// starvedSince tells a daemon that gets almost no CPU from one that wants none.
func (r *reading) starvedSince() bool {
	return (waitTime() - r.waited).Seconds() >= starvedWait*max(time.Since(r.at), period).Seconds()
}

// due reports whether the next is, once the daemon has used so much CPU in all.
func (r *reading) due(used time.Duration, now time.Time) bool {
	age := now.Sub(r.at)
	return age >= period/2 && (used-r.used >= readingRatio*r.cost || age >= maxPeriod)
}

func (r *reading) since(before *reading) *api.Load {
	seconds := r.at.Sub(before.at).Seconds()
	l := &api.Load{CPUs: (r.used - before.used).Seconds() / seconds, CPUWait: max(r.waited-before.waited, 0).Seconds() / seconds}
	l.ShortOfCPU = l.CPUWait >= max(starvedWait, starvedShare*l.CPUs) && r.cores.scarceSince(before.cores, seconds)
	l.SocketDrops = r.socketDrops > before.socketDrops
	l.TCPSendBuffer, l.TCPReceiveBuffer = tcpLimit("net.ipv4.tcp_wmem"), tcpLimit("net.ipv4.tcp_rmem")
	if n := r.supers - before.supers; n > 0 {
		l.SuperPackets = api.SuperPackets{Rate: float64(n) / seconds, MeanBytes: int((r.superBytes - before.superBytes) / n), MinSegments: tcpLimit("net.ipv4.tcp_min_tso_segs")}
	}
	l.Links = busyLinks(before.links, r.links, seconds, hardwareSpeed)
	for _, link := range l.Links {
		l.SendLinkFull, l.ReceiveLinkFull = l.SendLinkFull || link.TxFull, l.ReceiveLinkFull || link.RxFull
	}
	return l
}

func cpuTime() time.Duration {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // it fails only for a bad argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// tcpLimit returns a sysctl's last value, or 0 if it cannot be read.
func tcpLimit(name string) int {
	fs, _ := procfs.NewDefaultFS()
	if values, _ := fs.SysctlInts(name); len(values) > 0 {
		return values[len(values)-1]
	}
	return 0
}
