package night

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab/night/plan"
)

// event is something that begins with a burst. The burst waits for its end.
type event func(context.Context, *record) error

// burst runs some phases at once.
func (f *farm) burst(ctx context.Context, b Burst, outage plan.Outage, events ...event) (*record, error) {
	f.Progress(b.String())
	r := &record{burst: b, outage: outage, Ran: map[plan.Host]time.Duration{}}
	defer r.closeSessions()
	if err := f.assign(r); err != nil {
		return nil, err
	}
	before := f.usages()
	if err := f.crew.meet(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	r.began = time.Now()
	finished := make(chan struct{})
	var others errgroup.Group
	others.Go(func() error { return f.watch(r, finished) })
	others.Go(func() error { return f.followFilers(ctx, r, finished) })
	for _, e := range slices.Concat(events, []event{f.profile, f.hostGuests}) {
		others.Go(func() error { return e(ctx, r) })
	}
	var timed, all sync.WaitGroup
	for _, w := range r.Workers {
		timed.Go(func() {
			f.work(ctx, r, w, &all)
			w.Usage = f.nodes[w.Host.Index].usage().since(before[w.Host])
		})
	}
	timed.Wait()
	err := f.crew.meet()
	close(finished)
	for h, after := range f.usages() {
		r.Ran[h] = after.since(before[h]).Ran
	}
	all.Wait()
	return r, cmp.Or(err, others.Wait())
}

// assign gives this machine's jobs to workers, and makes their sockets.
func (f *farm) assign(r *record) error {
	ofHost := map[plan.Host]*worker{}
	for _, planned := range f.jobs(r.burst) {
		client := f.nodes[planned.Client.Index]
		if !client.local {
			continue
		}
		w := ofHost[client.Host]
		if w == nil || client.Role == plan.Filer {
			w = &worker{Host: client.Host, Cores: 1}
			ofHost[client.Host], r.Workers = w, append(r.Workers, w)
		}
		if client.Role == plan.Filer {
			w.Cores = len(f.cores.of(client.Host))
		}
		sessions, err := client.end().Sessions(f.connections(planned), f.lab.Options.Congestion)
		if err != nil {
			return err
		}
		j := &job{Job: planned}
		for _, s := range sessions {
			j.Connections = append(j.Connections, &connection{session: s})
		}
		w.Jobs = append(w.Jobs, j)
	}
	return nil
}

// work returns when a worker's last byte has arrived. Its connections then read their counters, under all.
func (f *farm) work(ctx context.Context, r *record, w *worker, all *sync.WaitGroup) {
	var moving sync.WaitGroup
	for _, j := range w.Jobs {
		files := make(chan int, len(j.Files))
		for i := range j.Files {
			files <- i
		}
		close(files)
		for _, c := range j.Connections {
			moving.Add(1)
			all.Go(func() {
				err := f.move(ctx, r, j, c, files)
				c.Done = time.Since(r.began)
				moving.Done()
				if err == nil {
					err = c.count(j.Put)
				}
				if err != nil {
					c.Error = err.Error()
				}
			})
		}
	}
	moving.Wait()
	w.Done = time.Since(r.began)
}

// move takes a job's files, one after another, until none is left.
func (f *farm) move(ctx context.Context, r *record, j *job, c *connection, files <-chan int) error {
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
		stall.Began += began.Sub(r.began)
		c.Stall, c.Longest = c.Stall.Longer(stall), max(c.Longest, time.Since(began))
		if err != nil {
			return err
		}
	}
	return nil
}

// count reads the counters of the end that sent the files.
func (c *connection) count(put bool) (err error) {
	if put {
		c.Sending, err = c.session.Sent()
	} else {
		c.Sending, err = c.session.Served()
	}
	return err
}
