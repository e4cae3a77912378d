package night

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// record is all that was measured in one burst. Its durations count from began.
type record struct {
	burst         Burst
	outage        plan.Outage
	began         time.Time
	workers       []*worker
	samples       []sample // every traffic.Tick, from began until after the last worker is done
	before, after []usage  // of every daemon
	copies        []Copy
}

// worker is what counts as one machine among those that finish: a render host with all its jobs, or a filer with one.
type worker struct {
	node  *node
	jobs  []*job
	done  time.Duration
	usage usage // of its daemon, until done
}

// job is a plan.Job that is being run.
type job struct {
	plan.Job
	connections []*connection
}

// connection is written by its own goroutine alone.
type connection struct {
	session *traffic.Session
	done    time.Duration
	stall   time.Duration // the longest wait for a byte
	longest time.Duration // that one file took
	sending traffic.Sending
	err     error
}

// event is something that begins with a burst. The burst waits for its end.
type event func(context.Context, *record) error

// burst runs some phases at once.
func (f *farm) burst(ctx context.Context, b Burst, outage plan.Outage, events ...event) (*record, error) {
	f.Progress(b.String())
	r := &record{burst: b, outage: outage}
	defer r.closeSessions()
	if err := f.assign(r); err != nil {
		return nil, err
	}
	r.before = f.usages()
	ctx, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	r.began = time.Now()
	finished := make(chan struct{})
	var others errgroup.Group
	others.Go(func() error { return f.watchTrunks(r, finished) })
	for _, e := range slices.Concat(events, []event{f.profile}) {
		others.Go(func() error { return e(ctx, r) })
	}
	var timed, all sync.WaitGroup
	for _, w := range r.workers {
		timed.Go(func() { f.work(ctx, r, w, &all) })
	}
	timed.Wait()
	close(finished)
	r.after = f.usages()
	all.Wait()
	return r, others.Wait()
}

// assign gives the burst's jobs to workers, and makes their sockets.
func (f *farm) assign(r *record) error {
	ofHost := map[plan.Host]*worker{}
	for _, planned := range f.jobs(r.burst) {
		w := ofHost[planned.Client]
		if w == nil || planned.Client.Role == plan.Filer {
			w = &worker{node: f.nodes[planned.Client.Index]}
			ofHost[planned.Client], r.workers = w, append(r.workers, w)
		}
		sessions, err := w.node.end().Sessions(f.connections(planned), f.lab.Options.Congestion)
		if err != nil {
			return err
		}
		j := &job{Job: planned}
		for _, s := range sessions {
			j.connections = append(j.connections, &connection{session: s})
		}
		w.jobs = append(w.jobs, j)
	}
	return nil
}

// work returns when a worker's last byte has arrived. Its connections then read their counters, under all.
func (f *farm) work(ctx context.Context, r *record, w *worker, all *sync.WaitGroup) {
	var moving sync.WaitGroup
	for _, j := range w.jobs {
		files := make(chan int, len(j.Files))
		for i := range j.Files {
			files <- i
		}
		close(files)
		for _, c := range j.connections {
			moving.Add(1)
			all.Go(func() {
				c.err = f.move(ctx, j, c, files)
				c.done = time.Since(r.began)
				moving.Done()
				if c.err == nil {
					c.err = c.count(j.Put)
				}
			})
		}
	}
	moving.Wait()
	w.done = time.Since(r.began)
	w.usage = w.node.usage().since(r.before[w.node.Index])
}

// move takes a job's files, one after another, until none is left.
func (f *farm) move(ctx context.Context, j *job, c *connection, files <-chan int) error {
	if err := c.session.Connect(ctx, f.nodes[j.Filer.Index].files()); err != nil {
		return err
	}
	transfer := c.session.Get
	if j.Put {
		transfer = c.session.Put
	}
	for i := range files {
		began := time.Now()
		stall, err := transfer(f.Farm.Seed+uint64(j.Client.Index*101+j.Filer.Index+i), j.Files[i])
		c.stall, c.longest = max(c.stall, stall), max(c.longest, time.Since(began))
		if err != nil {
			return err
		}
	}
	return nil
}

// count reads the counters of the end that sent the files.
func (c *connection) count(put bool) (err error) {
	if put {
		c.sending, err = c.session.Sent()
	} else {
		c.sending, err = c.session.Served()
	}
	return err
}

func (r *record) jobs() (jobs []*job) {
	for _, w := range r.workers {
		jobs = append(jobs, w.jobs...)
	}
	return jobs
}

func (r *record) closeSessions() {
	for _, j := range r.jobs() {
		for _, c := range j.connections {
			c.session.Close()
		}
	}
}

// failures lists the transfers that did not finish byte-exact.
func (r *record) failures() (found []string) {
	for _, j := range r.jobs() {
		for _, c := range j.connections {
			if c.err != nil {
				found = append(found, fmt.Sprintf("%s: %v with %v: %v", r.burst, j.Client, j.Filer, c.err))
			}
		}
	}
	for _, c := range r.copies {
		if c.Error != "" {
			found = append(found, fmt.Sprintf("%s: %s on %s: %s", r.burst, c.Client, c.Host, c.Error))
		}
	}
	return found
}

func (j *job) done() (last time.Duration) {
	for _, c := range j.connections {
		last = max(last, c.done)
	}
	return last
}

func (j *job) stall() (longest time.Duration) {
	for _, c := range j.connections {
		longest = max(longest, c.stall)
	}
	return longest
}
