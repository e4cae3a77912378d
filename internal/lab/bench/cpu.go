package bench

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/lab"
	"laneway/internal/lab/netns"
)

// share returns the CPUs of one of several hosts. Each share starts at its own place in the list.
func (t *trial) share(host, hosts int) []int {
	share := make([]int, cmp.Or(t.cores, t.lanes, 8))
	pool := t.cpus
	if t.server && host > 0 {
		if pool = pool[t.cores:]; t.starved {
			pool = pool[:t.cores]
		}
	}
	for i := range share {
		share[i] = pool[(host*max(len(share), len(pool)/hosts)+i)%len(pool)]
	}
	return share
}

// divideCPUs keeps the router and the applications off the cores of hosts that are apart, until release.
func (t *trial) divideCPUs() (release func() error, err error) {
	t.cpus = netns.CPUs()
	if !t.apart {
		return func() error { return nil }, nil
	}
	taken := t.share(0, 2)
	if !t.server {
		taken = append(taken, t.share(1, 2)...)
	}
	rest := slices.DeleteFunc(slices.Clone(t.cpus), func(cpu int) bool { return slices.Contains(taken, cpu) })
	if len(rest) < 2 {
		return nil, fmt.Errorf("the case needs %d CPUs, and has %d", len(taken)+2, len(t.cpus))
	}
	return func() error { return netns.Confine(t.cpus) }, netns.Confine(rest)
}

// loadCPUs gives each daemon's cores the rest of their work, and the daemon its quota.
func (t *trial) loadCPUs() error {
	for _, d := range t.daemons {
		share := t.share(d.Host.Index, len(t.net.Hosts))
		if t.apart {
			if err := d.Host.Links[0].ReceiveOn(slices.Sorted(slices.Values(share))); err != nil {
				return err
			}
		}
		for _, cpu := range slices.Repeat(share, t.loops) {
			if _, err := d.Host.Spawn(exec.Command("sh", "-c", "while :; do :; done"), lab.Limits{CPUs: []int{cpu}}); err != nil {
				return err
			}
		}
		if t.quota > 0 {
			if _, err := d.Throttle(t.quota); err != nil {
				return err
			}
		}
	}
	return nil
}

// cpuReading is what the daemons have used so far, and for how long the trial's CPUs have been idle.
type cpuReading struct {
	at            time.Time
	daemons, idle time.Duration
}

// readCPU counts a daemon that has died as a failure.
func (t *trial) readCPU() cpuReading {
	r := cpuReading{at: time.Now()}
	for _, d := range t.daemons {
		used, err := d.Process().CPUTime()
		if err != nil {
			t.check(fmt.Errorf("the daemon of %s died", d.Host.Name))
		}
		r.daemons += used
	}
	// The kernel times idleness exactly, but only samples the kinds of work.
	fs, err := procfs.NewDefaultFS()
	var stat procfs.Stat
	if err == nil {
		stat, err = fs.Stat()
	}
	t.check(err)
	for _, cpu := range t.cpus {
		c := stat.CPU[int64(cpu)]
		r.idle += time.Duration((c.Idle + c.Iowait) * float64(time.Second))
	}
	return r
}

func (t *trial) meterCPU() { t.start = t.readCPU() }

// recordCPU takes all the bytes that the daemons have carried since meterCPU.
func (t *trial) recordCPU(bytes int64) {
	end := t.readCPU()
	seconds := end.at.Sub(t.start.at).Seconds()
	if used := (end.daemons - t.start.daemons).Seconds(); used > 0 {
		t.record("Gbit/CPU-s", gbit(bytes, used))
		t.record("daemons' cores", used/seconds)
	}
	t.record("busy cores", float64(len(t.cpus))-(end.idle-t.start.idle).Seconds()/seconds)
}
