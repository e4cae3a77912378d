package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/farm"
	"laneway/internal/lab/traffic"
)

// trial is one subject's turn at one case with one seed.
type trial struct {
	Case
	options Options
	subject Subject
	seed    uint64

	net      *lab.Lab
	daemons  []*lab.Daemon
	laneways []*lab.Daemon // those with an API

	placer *placer // for the ideal
	cpus   []int   // all that the trial may use
	start  cpuReading

	mu      sync.Mutex // guards what workloads add to as they run
	figures []figure
	failure error           // what the traffic's checks found
	details strings.Builder // for Verbose
}

const goodputFigure = "Gbit/s"

type figure struct {
	name  string
	value float64
}

// A workload runs traffic and records figures. It returns an error only if it
// could not run.
type workload func(context.Context, *trial) error

func (t *trial) String() string {
	return fmt.Sprintf("%s, %s, seed %d", t.Name, t.subject.Name, t.seed)
}

func (t *trial) run(ctx context.Context) (err error) {
	if d := t.options.Duration; d > 0 {
		t.warmUp, t.duration = time.Duration(float64(t.warmUp)*float64(d)/float64(max(t.duration, 1))).Truncate(traffic.Tick), d
	}
	release, err := t.divideCPUs()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release()) }()
	o := t.lab
	o.Seed, o.Hosts = t.seed, cmp.Or(o.Hosts, max(2-len(t.hosts), 0))
	if t.net, err = lab.New(o); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.keepLogs(), t.net.Close()) }()
	for i := range t.net.Options.Paths {
		if err := t.net.SetPath(i, lab.Both, t.conditions(i)); err != nil {
			return err
		}
	}
	for _, h := range t.hosts {
		if _, err := t.net.AddHost(h); err != nil {
			return err
		}
	}
	if t.prepare != nil {
		if err := t.prepare(ctx, t); err != nil {
			return err
		}
	}
	if t.subject.Ideal {
		t.placer = &placer{net: t.net, out: t.newAssignment(), in: t.newAssignment(), taken: sourcePorts{}}
	}
	if err := t.offerSubflows(ctx); err != nil {
		return err
	}
	if err := t.startDaemons(); err != nil {
		return err
	}
	if err := t.meet(ctx); err != nil {
		return err
	}
	if err := t.loadCPUs(); err != nil {
		return err
	}
	t.meterCPU()
	var work errgroup.Group
	t.profile(ctx, &work)
	stopStealing := t.steal(ctx)
	work.Go(func() error { return t.workload(ctx, t) })
	if err := cmp.Or(work.Wait(), stopStealing(), ctx.Err()); err != nil {
		return err
	}
	if overdue := t.net.Overdue(); overdue > 0 || t.lab.Plain {
		t.record("% overdue", 100*overdue)
	}
	return t.describeNetwork(ctx)
}

func (c *Case) conditions(path int) lab.Path {
	if c.path != nil {
		return c.path(path)
	}
	return c.lab.Path
}

func (t *trial) startDaemons() error {
	if t.subject.Binary == "" {
		return nil
	}
	for _, h := range t.net.Hosts {
		if _, err := t.prepareDaemon(h); err != nil {
			return err
		}
	}
	var starts errgroup.Group
	starts.SetLimit(128)
	for _, d := range t.daemons {
		starts.Go(d.Start)
	}
	return starts.Wait()
}

func (t *trial) prepareDaemon(h *lab.Host) (*lab.Daemon, error) {
	subject := t.subject
	if t.runsNebula(h.Index) {
		binary, err := t.nebula()
		if err != nil {
			return nil, err
		}
		subject = Subject{Binary: binary}
	}
	o := lab.DaemonOptions{Binary: subject.Binary, Cert: lab.CertOptions{IPv6: t.lab.IPv6}}
	share := t.share(h.Index, len(t.net.Hosts))
	if t.cores > 0 {
		o.Limits.CPUs = share
	}
	if !subject.Laneway && !t.untuned {
		o.Settings = lab.Tuned(share)
	} else if subject.Laneway && t.lanes > 0 {
		o.Settings = lab.Settings{"lanes.count": t.lanes}
	}
	o.Settings = o.Settings.With(t.settings).With(subject.Settings)
	if t.role != nil {
		t.role(t.net.Hosts[t.roleHost], h, &o)
	}
	d, err := h.Prepare(o)
	if err != nil {
		return nil, err
	}
	if t.daemons = append(t.daemons, d); subject.Laneway {
		t.laneways = append(t.laneways, d)
	}
	return d, nil
}

func (t *trial) runsNebula(host int) bool {
	if t.farm != nil {
		return t.farm.Hosts[host].Nebula
	}
	return t.oldPeer != "" && host > 0
}

// pairs returns the hosts that exchange traffic.
func (t *trial) pairs() (pairs []farm.Pair) {
	if t.farm != nil {
		return t.farm.Pairs()
	}
	for i := 1; i < cmp.Or(t.roleHost, len(t.net.Hosts)); i++ {
		pairs = append(pairs, farm.Pair{Client: i})
	}
	return pairs
}

func (t *trial) nebula() (string, error) {
	if t.options.Nebula != "" {
		return t.options.Nebula, nil
	}
	return binaries.Binary(t.oldPeer)
}

// end returns a host as the traffic should address it.
func (t *trial) end(host int) traffic.Endpoint { return t.endFor(host, false) }

// endFor is end, for flows that may be too light to take room on a path.
func (t *trial) endFor(host int, light bool) traffic.Endpoint {
	h := t.net.Hosts[host]
	switch {
	case t.subject.Ideal && t.farm == nil:
		e := h.Bare()
		e.SourcePort = t.placer.sourcePorts(h, light)
		return e
	case t.subject.Binary == "":
		e := h.Bare()
		e.Multipath = t.subject.MPTCP
		return e
	case t.lab.IPv6:
		return h.At(h.Overlay6)
	}
	return h.Tunnelled()
}

// meet leaves each pair with an idle tunnel. A daemon that
// opens its lanes with the tunnel gets time to do so, because flows that start
// before then can stay on its base for good.
func (t *trial) meet(ctx context.Context) error {
	if t.strangers || len(t.daemons) == 0 {
		return nil
	}
	for _, pair := range t.pairs() {
		if err := reach(ctx, t.end(pair.Client), t.end(pair.Server)); err != nil {
			return err
		}
	}
	if !t.subject.Laneway {
		time.Sleep(settleTime)
	}
	return nil
}

const settleTime = 500 * ms

var errNoTunnel = errors.New("no tunnel formed in 10 s")

// reach pings until the first reply.
func reach(ctx context.Context, from, to traffic.Endpoint) error {
	r, err := traffic.Ping(ctx, from, to.Addr, traffic.PingOptions{Count: 1000, UntilReply: true})
	if err == nil && r.Received == 0 {
		return cmp.Or(ctx.Err(), errNoTunnel)
	}
	return err
}

// wireRate is the most that can cross from host to host one way, or 0 if nothing limits it.
func (t *trial) wireRate() lab.Rate {
	var paths lab.Rate
	for i := range t.net.Options.Paths {
		p := t.conditions(i)
		paths += cmp.Or(p.Rate-p.Cross, t.lab.FlowCap)
	}
	limits := []lab.Rate{paths, t.limit}
	for _, h := range t.hosts {
		var links lab.Rate
		for _, k := range h.Links {
			links += k.Rate
		}
		limits = append(limits, links)
	}
	slices.Sort(limits)
	return cmp.Or(limits...)
}

// capacity is wireRate in Gbit/s, less the headers of full Nebula datagrams.
func (t *trial) capacity() float64 {
	payload := float64(framedPayload)
	if t.lab.IPv6 {
		payload -= 2 * 20 // inside and outside
	}
	return float64(t.wireRate()/lab.Gbit) * payload / fullFrame
}

func (t *trial) record(name string, value float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.figures = append(t.figures, figure{name, value})
}

func (t *trial) recordTime(name string, d time.Duration) { t.record(name, float64(d)/float64(ms)) }

// recordGoodput takes the rate, the capacity to judge it by, and all the bytes
// that the daemons have carried. The ideal pays for the framing that it lacks.
func (t *trial) recordGoodput(gbit, capacity float64, bytes int64) {
	if t.subject.Ideal {
		gbit *= float64(framedPayload) / barePayload
	}
	t.record(goodputFigure, gbit)
	if capacity > 0 {
		t.record("% of capacity", 100*gbit/capacity)
	}
	t.recordCPU(bytes)
}

func (t *trial) check(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failure = cmp.Or(t.failure, err)
}
