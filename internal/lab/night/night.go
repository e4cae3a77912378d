// Package night runs a render farm's night on real daemons, and measures where the time goes. Package plan draws it.
package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"laneway/internal/lab/netns"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// trafficPriority is by how many nice levels this process goes before the daemons. Its few threads stand for hundreds
// of hosts' applications, which would each have had a turn on the cores. Without it they wait for seconds (journal/night.md).
const trafficPriority = 19

// Run builds a lab, and runs the night in it. Meanwhile the whole process keeps to the render hosts' cores.
// What the night did to the traffic is in the report, and is no error. Of several machines, each gets the whole report.
func Run(ctx context.Context, o Options) (report *Report, err error) {
	if err := o.Validate(); err != nil {
		return nil, err
	}
	cpus, nice := netns.CPUs(), netns.Nice()
	f := &farm{Options: o, cores: o.divide(cpus)}
	defer func() { err = errors.Join(err, f.close(), netns.Confine(cpus), netns.SetNice(nice)) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := netns.SetNice(-trafficPriority); err != nil {
		return nil, err
	}
	if len(f.cores[renderHosts]) > 0 {
		if err := netns.Confine(f.cores[renderHosts]); err != nil {
			return nil, err
		}
	}
	if f.crew, err = assemble(ctx, o.Span, o.layout(), o.Patience); err != nil {
		return nil, err
	}
	o.Progress(fmt.Sprintf("building %d hosts", o.Farm.Hosts))
	if err := f.build(ctx); err != nil {
		return nil, err
	}
	records, failures, err := f.run(ctx)
	if err != nil {
		return nil, err
	}
	if err := f.saveFleetReport(ctx); err != nil {
		return nil, err
	}
	f.Progress("checking the promises")
	broken, err := f.brokenPromises(ctx)
	if err != nil {
		return nil, err
	}
	report, err = f.gather(records, append(failures, broken...), len(cpus))
	return report, cmp.Or(ctx.Err(), err, f.keepLogs())
}

// run returns this machine's record of each burst, and what went wrong with its side traffic.
func (f *farm) run(ctx context.Context) (records []*record, failures []string, err error) {
	start, err := f.burst(ctx, Burst{plan.Start}, plan.Outage{}, f.launchRenderHosts)
	if err != nil {
		return nil, nil, err
	}
	side, err := f.startSideTraffic(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer side.stop()
	if err := f.setSiteCaps(ctx); err != nil {
		return nil, nil, err
	}
	traffic.Sleep(ctx, f.Settle)
	if err := f.visitAlone(ctx); err != nil {
		return nil, nil, err
	}
	lift, err := f.overload()
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, lift()) }()

	outage, events := plan.Outage{Paths: f.DeadPaths, After: f.peak()}, []event{f.strike, f.runRealClients}
	for _, b := range f.Bursts {
		r, err := f.burst(ctx, b, outage, events...)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return nil, nil, err
		}
		if err := f.keepStatus(ctx, r); err != nil {
			return nil, nil, err
		}
		records, outage.After, events = append(records, r), 0, nil
	}
	side.stop()
	for _, r := range records {
		r.Calls = side.callsSince(r.began)
		if err := f.keepTrace(r); err != nil {
			return nil, nil, err
		}
	}
	return slices.Insert(records, 0, start), side.failures, nil
}

// gather makes the report from what all the machines have found.
func (f *farm) gather(records []*record, failures []string, cores int) (*Report, error) {
	report := &Report{Subject: f.Subject.Name, Farm: f.Farm, Machines: f.layout().machines}
	for _, r := range records {
		all, err := share(f.crew, r)
		if err != nil {
			return nil, err
		}
		r.merge(all)
		report.add(f.summarise(r))
		report.Failures = append(report.Failures, r.failures()...)
	}
	type ending struct {
		Cores    int
		Failures []string
	}
	endings, err := share(f.crew, ending{cores, failures})
	for _, e := range endings {
		report.Cores, report.Failures = report.Cores+e.Cores, append(report.Failures, e.Failures...)
	}
	return report, err
}
