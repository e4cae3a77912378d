// Package night runs a render farm's night on real daemons, and measures where the time goes. Package plan draws it.
package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// Subject is the software that the hosts run.
type Subject struct {
	Name     string
	Binary   string // none means no tunnel
	Laneway  bool   // it runs untuned, and has a local API. Anything else is tuned
	Settings lab.Settings
}

// Burst is phases that begin at the same instant.
type Burst []plan.Phase

// ParseBurst reads phases that are joined by "+".
func ParseBurst(text string) (b Burst, err error) {
	for name := range strings.SplitSeq(text, "+") {
		phase := plan.Phase(strings.TrimSpace(name))
		if !slices.Contains(plan.Bursts(), phase) {
			return nil, fmt.Errorf("a phase is scenes, frames or caches, not %q", phase)
		}
		b = append(b, phase)
	}
	return b, nil
}

func (b Burst) String() string {
	names := make([]string, len(b))
	for i, phase := range b {
		names[i] = string(phase)
	}
	return strings.Join(names, "+")
}

// Options describes one night.
type Options struct {
	Farm    plan.Farm
	Subject Subject
	Bursts  []Burst // they follow plan.Start, one after another
	// Settle is the quiet time after the start.
	Settle time.Duration
	// Patience is how long a burst may take before its transfers count as failed.
	Patience time.Duration

	// NebulaShare of the render hosts run an untuned Nebula, from the path Nebula, if the subject has a tunnel.
	NebulaShare float64
	Nebula      string
	// DeadPaths of every trunk between sites die for good, at the peak: a quarter of Farm.Length into the first burst.
	DeadPaths int
	// Killed are the roles whose first host in the first site has its daemon killed at the peak, and started again.
	Killed []plan.Role
	// Plain is the number of endless transfers, outside the tunnel, from the first site to each other.
	Plain int
	// Rendering is the number of busy loops on each of the render hosts' cores.
	Rendering int
	// RealClients has a few render hosts also copy a file with rsync, rclone and smbclient, in the first burst.
	RealClients bool

	// Keep, if set, is a directory for some daemons' logs, and the first filer's status after each burst.
	Keep string
	// Profile also saves CPU profiles there, of the first filer and of many render hosts in each burst.
	Profile  bool
	Progress func(what string)
}

// Validate returns an error that names an option that cannot be.
func (o Options) Validate() error {
	if err := o.Farm.Validate(); err != nil {
		return err
	}
	switch {
	case len(o.Bursts) == 0:
		return errors.New("a night needs at least one phase")
	case o.DeadPaths < 0 || o.DeadPaths >= o.Farm.Paths:
		return fmt.Errorf("from 0 to %d of a trunk's %d paths can be dead, not %d", o.Farm.Paths-1, o.Farm.Paths, o.DeadPaths)
	case !(o.NebulaShare >= 0 && o.NebulaShare <= 1):
		return fmt.Errorf("the share of Nebulas is from 0 to 1, not %v", o.NebulaShare)
	case o.Plain < 0 || o.Rendering < 0 || o.Settle < 0 || o.Patience <= 0:
		return errors.New("counts and times cannot be negative, and the patience must be above 0")
	case o.Profile && o.Keep == "":
		return errors.New("profiles need a directory to be kept in")
	}
	return o.checkSize()
}

// peak returns how far into the first burst the faults come.
func (o Options) peak() time.Duration { return o.Farm.Length / 4 }

// Run builds a lab, and runs the night in it. Meanwhile the whole process keeps to the render hosts' cores.
// What the night did to the traffic is in the report, and is no error.
func Run(ctx context.Context, o Options) (report *Report, err error) {
	if err := o.Validate(); err != nil {
		return nil, err
	}
	cpus := netns.CPUs()
	f := &farm{Options: o, cores: divide(cpus, o.Subject.Binary != "")}
	if err := netns.Confine(f.cores.render); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.close(), netns.Confine(cpus)) }()
	o.Progress(fmt.Sprintf("building %d hosts", o.Farm.Hosts))
	if err := f.build(ctx); err != nil {
		return nil, err
	}
	report = &Report{Subject: o.Subject.Name, Farm: o.Farm, Cores: len(cpus)}
	if err := f.run(ctx, report); err != nil {
		return nil, err
	}
	return report, ctx.Err()
}

func (f *farm) run(ctx context.Context, report *Report) error {
	start, err := f.burst(ctx, Burst{plan.Start}, plan.Outage{}, f.launchRenderHosts)
	if err != nil {
		return err
	}
	side, err := f.startSideTraffic(ctx)
	if err != nil {
		return err
	}
	defer side.stop()
	traffic.Sleep(ctx, f.Settle)

	records := []*record{start}
	outage, events := plan.Outage{Paths: f.DeadPaths, After: f.peak()}, []event{f.strike, f.runRealClients}
	for _, b := range f.Bursts {
		r, err := f.burst(ctx, b, outage, events...)
		if err != nil || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if err := f.keepStatus(ctx, b); err != nil {
			return err
		}
		records, outage.After, events = append(records, r), 0, nil
	}
	side.stop()
	for _, r := range records {
		report.add(f.summarise(r, side))
		report.Failures = append(report.Failures, r.failures()...)
	}
	f.Progress("checking the promises")
	report.Failures = slices.Concat(report.Failures, side.failures, f.brokenPromises(ctx))
	return f.keepLogs()
}
