package night

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab/night/plan"
)

// profiledHosts is about how many render hosts are profiled. Each runs too little to show much alone.
const profiledHosts = 100

// profile is the event that saves CPU profiles, for as long as the burst's limit.
func (f *farm) profile(ctx context.Context, r *record) error {
	if !f.Profile || r.burst[0] == plan.Start {
		return nil
	}
	limit, _ := f.Farm.Limit(f.jobs(r.burst), r.outage)
	nodes, hosts := []*node{f.first(0, plan.Filer)}, f.here(plan.Render)
	for i := 0; i < len(hosts); i += 1 + 2*(len(hosts)/profiledHosts/2) { // an odd step, as every other host may be a Nebula
		nodes = append(nodes, hosts[i])
	}
	var all errgroup.Group
	for _, n := range nodes {
		all.Go(func() error {
			if !n.hasAPI() {
				return nil
			}
			client := n.daemon.API()
			client.Timeout = f.Patience
			profile, err := client.Profile(ctx, "cpu", limit)
			if err != nil {
				f.Progress(fmt.Sprintf("no profile of %v: %v", n, err)) // it may have been killed
				return nil
			}
			return f.keep(fmt.Sprintf("%s-%v.pprof", r.burst, n), profile)
		})
	}
	return all.Wait()
}

// stalledHosts is how many have their status kept.
const stalledHosts = 10

// keepStatus saves that of each site's first filer as a burst ends, and of the hosts that have stalled longest.
func (f *farm) keepStatus(ctx context.Context, r *record) error {
	if f.Keep == "" {
		return nil
	}
	var nodes []*node
	for site := range f.Farm.Sites {
		nodes = append(nodes, f.first(site, plan.Filer))
	}
	jobs := r.byStall()
	for _, j := range jobs[:min(len(jobs), stalledHosts)] {
		if n := f.nodes[j.Client.Index]; !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return each(nodes, func(n *node) error {
		if !n.hasAPI() {
			return nil
		}
		client := n.daemon.API()
		client.Timeout = time.Minute
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		text, err := json.Marshal(status)
		return errors.Join(err, f.keep(fmt.Sprintf("%s-%v.json", r.burst, n), text))
	})
}

func (f *farm) keepLogs() (err error) {
	for _, n := range f.nodes {
		if f.Keep != "" && n.daemon != nil && n.Rank < 10 {
			err = errors.Join(err, f.keep(n.String()+".log", []byte(n.daemon.Log())))
		}
	}
	return err
}

func (f *farm) keep(name string, content []byte) error {
	return errors.Join(os.MkdirAll(f.Keep, 0o755), os.WriteFile(filepath.Join(f.Keep, name), content, 0o644))
}
