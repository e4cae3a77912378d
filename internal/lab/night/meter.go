package night

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/lab"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// usage is what one process has had of the processors.
type usage struct {
	pid    int
	ran    time.Duration
	waited time.Duration // for a core, summed over its threads
}

// usage is zero if no daemon runs.
func (n *node) usage() usage {
	if n.daemon == nil || !n.daemon.Running() {
		return usage{}
	}
	// These fail only if the daemon has just died, which is reported at the night's end.
	p := n.daemon.Process()
	ran, _ := p.CPUTime()
	waited, _ := p.CoreWait()
	return usage{p.Pid(), ran, waited}
}

// since leaves out a process that has been killed meanwhile.
func (u usage) since(before usage) usage {
	if u.pid != before.pid {
		return u
	}
	return usage{u.pid, u.ran - before.ran, max(u.waited-before.waited, 0)}
}

// usages reads every daemon's, by plan.Host.Index. That takes a while in a large farm.
func (f *farm) usages() []usage {
	all := make([]usage, len(f.nodes))
	for i, n := range f.nodes {
		all[i] = n.usage()
	}
	return all
}

// sample is what the trunks and the machine have counted so far.
type sample struct {
	at     time.Duration
	trunks map[plan.Trunk]tally
	cpus   map[int64]procfs.CPUStat
	// backlogDrops are the packets that a core had no room to queue. They may be those of other programs.
	backlogDrops uint32
	plainBytes   int64
}

// tally is the sum over a trunk's paths.
type tally struct {
	packets, dropped          uint64
	delivered                 uint64 // bytes
	released, overdue, behind uint64
}

// watchTrunks takes samples until the burst has finished, and one more.
func (f *farm) watchTrunks(r *record, finished <-chan struct{}) error {
	tick := time.NewTicker(traffic.Tick)
	defer tick.Stop()
	for last := false; ; {
		s, err := f.sample(r.began)
		r.samples = append(r.samples, s)
		if err != nil || last {
			return err
		}
		select {
		case <-tick.C:
		case <-finished:
			last = true
		}
	}
}

func (f *farm) sample(began time.Time) (sample, error) {
	s := sample{at: time.Since(began), trunks: map[plan.Trunk]tally{}}
	forward, forwardErr := f.lab.Counters(lab.Forward)
	reverse, reverseErr := f.lab.Counters(lab.Reverse)
	handled, err := f.lab.Handled()
	if err := errors.Join(forwardErr, reverseErr, err); err != nil {
		return s, err
	}
	counters := map[lab.Direction][]lab.Counters{lab.Forward: forward, lab.Reverse: reverse}
	for _, t := range f.Farm.Trunks() {
		var sum tally
		for path := range f.Farm.Paths {
			number, d := f.lab.TrunkPath(t.From, t.To, path)
			c, h := counters[d][number], handled[d][number]
			sum = tally{
				sum.packets + c.Packets, sum.dropped + h.Dropped, sum.delivered + c.Delivered,
				sum.released + h.Released, sum.overdue + h.Overdue, sum.behind + h.Behind,
			}
		}
		s.trunks[t] = sum
	}
	for _, session := range f.plain {
		s.plainBytes += session.Received.Load()
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return s, err
	}
	stat, statErr := fs.Stat()
	backlogs, err := fs.NetSoftnetStat()
	for _, backlog := range backlogs {
		s.backlogDrops += backlog.Dropped
	}
	s.cpus = stat.CPU
	return s, errors.Join(statErr, err)
}

// load returns how some cores were used between two samples. The kernel times idleness and theft exactly.
func load(cpus []int, from, to sample) Load {
	var idle, stolen float64
	for _, cpu := range cpus {
		a, b := from.cpus[int64(cpu)], to.cpus[int64(cpu)]
		idle, stolen = idle+b.Idle+b.Iowait-a.Idle-a.Iowait, stolen+b.Steal-a.Steal
	}
	all := (to.at - from.at).Seconds() * float64(len(cpus))
	return Load{Cores: len(cpus), Busy: max(1-idle/all, 0), Stolen: stolen / all}
}
