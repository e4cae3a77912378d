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
	Ran    time.Duration
	Waited time.Duration // for a core, summed over its threads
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
	return usage{u.pid, u.Ran - before.Ran, max(u.Waited-before.Waited, 0)}
}

// usages reads every daemon's. That takes a while in a large farm.
func (f *farm) usages() map[plan.Host]usage {
	all := map[plan.Host]usage{}
	for _, n := range f.here(plan.Lighthouse, plan.Filer, plan.Render) {
		all[n.Host] = n.usage()
	}
	return all
}

// samples are one machine's, every traffic.Tick from a burst's beginning until its end. There are at least two.
type samples []sample

// sample is what a machine and its trunks have counted so far.
type sample struct {
	At     time.Duration
	Trunks map[plan.Trunk]tally
	Cores  [groups]coreTime
	// BacklogDrops are the packets that a core had no room to queue. They may be those of other programs.
	BacklogDrops uint32
	PlainBytes   int64
}

// tally is the sum over a trunk's paths.
type tally struct {
	Packets, Dropped          uint64
	Delivered                 uint64 // bytes
	Released, Overdue, Behind uint64
}

// coreTime is the sum over a group's cores, in seconds. The kernel times idleness and theft exactly.
type coreTime struct {
	Count        int
	Idle, Stolen float64
}

// watch takes samples until the burst has finished, and one more.
func (f *farm) watch(r *record, finished <-chan struct{}) error {
	tick := time.NewTicker(traffic.Tick)
	defer tick.Stop()
	r.Samples = []samples{nil}
	for last := false; ; {
		s, err := f.sample(r.began)
		r.Samples[0] = append(r.Samples[0], s)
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
	s := sample{At: time.Since(began), Trunks: map[plan.Trunk]tally{}}
	forward, forwardErr := f.lab.Counters(lab.Forward)
	reverse, reverseErr := f.lab.Counters(lab.Reverse)
	handled, err := f.lab.Handled()
	if err := errors.Join(forwardErr, reverseErr, err); err != nil {
		return s, err
	}
	counters := map[lab.Direction][]lab.Counters{lab.Forward: forward, lab.Reverse: reverse}
	for _, t := range f.trunksHere() {
		var sum tally
		for path := range f.Farm.Paths {
			number, d := f.lab.TrunkPath(t.From, t.To, path)
			c, h := counters[d][number], handled[d][number]
			sum = tally{
				sum.Packets + c.Packets, sum.Dropped + h.Dropped, sum.Delivered + c.Delivered,
				sum.Released + h.Released, sum.Overdue + h.Overdue, sum.Behind + h.Behind,
			}
		}
		s.Trunks[t] = sum
	}
	for _, session := range f.plain {
		s.PlainBytes += session.Received.Load()
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return s, err
	}
	stat, statErr := fs.Stat()
	backlogs, err := fs.NetSoftnetStat()
	for _, backlog := range backlogs {
		s.BacklogDrops += backlog.Dropped
	}
	for g, cpus := range f.cores {
		for _, cpu := range cpus {
			sum, c := s.Cores[g], stat.CPU[int64(cpu)]
			s.Cores[g] = coreTime{sum.Count + 1, sum.Idle + c.Idle + c.Iowait, sum.Stolen + c.Steal}
		}
	}
	return s, errors.Join(statErr, err)
}

// until returns the first sample, and the first after it that is not before a moment, or else the last.
func (s samples) until(moment time.Duration) (from, to sample) {
	for _, to = range s[1:] {
		if to.At >= moment {
			break
		}
	}
	return s[0], to
}

func (s samples) whole() (from, to sample) { return s[0], s[len(s)-1] }

// load returns how a group's cores were used between two samples.
func (g group) load(from, to sample) Load {
	a, b := from.Cores[g], to.Cores[g]
	all := (to.At - from.At).Seconds() * float64(a.Count)
	return Load{Cores: a.Count, Busy: max(ratio(all-(b.Idle-a.Idle), all), 0), Stolen: ratio(b.Stolen-a.Stolen, all)}
}
