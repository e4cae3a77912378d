package night

import (
	"fmt"
	"maps"
	"time"

	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// record is what one machine measured in one burst, until merge adds the others'. Its durations count from began.
// The exported fields, here and in its parts, are those that travel.
type record struct {
	burst  Burst
	outage plan.Outage
	began  time.Time

	Workers []*worker
	Samples []samples                   // by machine
	Ran     map[plan.Host]time.Duration // by each daemon
	Calls   []call
	Copies  []Copy
	Guests  *Guests
}

// worker is what counts as one machine among those that finish: a render host with all its jobs, or a filer with one.
type worker struct {
	Host  plan.Host
	Cores int // that its daemon can use at once
	Jobs  []*job
	Done  time.Duration
	Usage usage // of its daemon, until Done
}

// job is a plan.Job that is being run.
type job struct {
	plan.Job
	Connections []*connection
}

// connection is written by its own goroutine alone.
type connection struct {
	session *traffic.Session
	Done    time.Duration
	Stall   traffic.Wait  // its Began counts from the burst's
	Longest time.Duration // that one file took
	Sending traffic.Sending
	Error   string
}

// merge replaces r's measurements with those of all the machines, in their order.
func (r *record) merge(machines []*record) {
	all := record{burst: r.burst, outage: r.outage, Guests: r.Guests, Ran: map[plan.Host]time.Duration{}}
	for _, m := range machines {
		all.Workers, all.Samples = append(all.Workers, m.Workers...), append(all.Samples, m.Samples...)
		all.Calls, all.Copies = append(all.Calls, m.Calls...), append(all.Copies, m.Copies...)
		maps.Copy(all.Ran, m.Ran)
	}
	*r = all
}

func (r *record) jobs() (jobs []*job) {
	for _, w := range r.Workers {
		jobs = append(jobs, w.Jobs...)
	}
	return jobs
}

func (r *record) closeSessions() {
	for _, j := range r.jobs() {
		for _, c := range j.Connections {
			c.session.Close()
		}
	}
}

// failures lists the transfers that did not finish byte-exact.
func (r *record) failures() (found []string) {
	for _, j := range r.jobs() {
		for _, c := range j.Connections {
			if c.Error != "" {
				found = append(found, fmt.Sprintf("%s: %v with %v: %v", r.burst, j.Client, j.Filer, c.Error))
			}
		}
	}
	for _, c := range r.Copies {
		if c.Error != "" {
			found = append(found, fmt.Sprintf("%s: %s on %s: %s", r.burst, c.Client, c.Host, c.Error))
		}
	}
	return found
}

func (j *job) done() (last time.Duration) {
	for _, c := range j.Connections {
		last = max(last, c.Done)
	}
	return last
}

func (j *job) stall() (longest time.Duration) {
	for _, c := range j.Connections {
		longest = max(longest, c.Stall.Length)
	}
	return longest
}
