// Package hostload measures whether this host is what limits its tunnels: the daemon's wait for a CPU,
// and how full each network interface is.
package hostload

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/api"
)

const (
	period = time.Second
	// idleCPU is the CPU time in a period below which the daemon carries too little to be worth measuring.
	idleCPU = 5 * time.Millisecond
	// On a thrashing machine a reading takes milliseconds. The next then waits until the daemon has used readingRatio times as much, or for maxPeriod.
	readingRatio = 25
	maxPeriod    = 5 * time.Second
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
}

// SetLinks names the interfaces to measure, by index. It may be called from any goroutine, and must be before Run.
func (g *Gauge) SetLinks(indexes []int) { g.links.Store(&indexes) }

// Load may be called from any goroutine.
func (g *Gauge) Load() api.Load {
	if l := g.latest.Load(); l != nil {
		return *l
	}
	return api.Load{}
}

// Run measures until ctx ends. socketDrops counts what the daemon has not read in time, and supers is as in api.SuperPackets.
func (g *Gauge) Run(ctx context.Context, socketDrops func() uint64, supers func() (count, bytes uint64)) {
	var before *reading
	used := cpuTime()
	for tick := time.Tick(period); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		previous := used
		if used = cpuTime(); used-previous < idleCPU {
			before = nil
			g.latest.Store(nil)
			continue
		}
		if before != nil && g.latest.Load() != nil && used-before.used < readingRatio*before.cost && time.Since(before.at) < maxPeriod {
			continue
		}
		now := &reading{at: time.Now(), used: used, waited: waitTime(), socketDrops: socketDrops(), links: readLinks(*g.links.Load()), cores: readCores()}
		now.supers, now.superBytes = supers()
		if before != nil {
			g.latest.Store(now.since(before))
		}
		before, used = now, cpuTime() // measuring must not count as being busy
		before.cost = used - before.used
	}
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

// waitTime is how long the threads have been ready to run without running. That covers too few cores,
// busy neighbours and a cgroup's quota alike.
func waitTime() (sum time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		s, _ := thread.Schedstat()
		sum += time.Duration(s.WaitingNanoseconds)
	}
	return sum
}

// tcpLimit returns a sysctl's last value, or 0 if it cannot be read.
func tcpLimit(name string) int {
	fs, _ := procfs.NewDefaultFS()
	if values, _ := fs.SysctlInts(name); len(values) > 0 {
		return values[len(values)-1]
	}
	return 0
}
