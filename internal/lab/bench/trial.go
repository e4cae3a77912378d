package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/stock"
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

	startCPU time.Duration
	figures  []figure
	failure  error           // what the traffic's checks found
	details  strings.Builder // for Verbose
}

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
	t.duration = cmp.Or(t.options.Duration, t.duration)
	o := t.lab
	o.Seed, o.Hosts = t.seed, cmp.Or(o.Hosts, 2)
	if t.net, err = lab.New(o); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.keepLogs(), t.net.Close()) }()
	for i := range t.net.Options.Paths {
		if err := t.net.SetPath(i, lab.Both, t.conditions(i)); err != nil {
			return err
		}
	}
	if err := t.startDaemons(); err != nil {
		return err
	}
	if err := t.meet(ctx); err != nil {
		return err
	}
	t.startCPU = t.cpuTime()
	var work errgroup.Group
	t.profile(ctx, &work)
	work.Go(func() error { return t.workload(ctx, t) })
	if err := cmp.Or(work.Wait(), ctx.Err()); err != nil {
		return err
	}
	return t.describeNetwork(ctx)
}

func (t *trial) conditions(path int) lab.Path {
	if t.path != nil {
		return t.path(path)
	}
	return t.lab.Path
}

func (t *trial) startDaemons() error {
	if t.subject.Binary == "" {
		return nil
	}
	cpus := netns.CPUs()
	for i, h := range t.net.Hosts {
		subject := t.subject
		if t.oldPeer != "" && i > 0 {
			binary, err := stock.Binary(t.oldPeer)
			if err != nil {
				return err
			}
			subject = Subject{Binary: binary}
		}
		o := lab.DaemonOptions{Binary: subject.Binary, Cert: lab.CertOptions{IPv6: t.lab.IPv6}}
		// Each host's share of the CPUs starts at its own place in the list.
		routines := cmp.Or(t.cores, t.lanes, 8)
		share := make([]int, routines)
		for j := range share {
			share[j] = cpus[(i*max(routines, len(cpus)/len(t.net.Hosts))+j)%len(cpus)]
		}
		if t.cores > 0 {
			o.Limits.CPUs = share
		}
		if !subject.Laneway && !t.untuned {
			o.Settings = tuning(routines, share)
		} else if subject.Laneway && t.lanes > 0 {
			o.Settings = lab.Settings{"lanes.count": t.lanes}
		}
		o.Settings = o.Settings.With(t.settings).With(subject.Settings)
		if t.role != nil {
			t.role(t.net.Hosts[0], h, &o)
		}
		d, err := h.Prepare(o)
		if err != nil {
			return err
		}
		if t.daemons = append(t.daemons, d); subject.Laneway {
			t.laneways = append(t.laneways, d)
		}
	}
	var starts errgroup.Group
	for _, d := range t.daemons {
		starts.Go(d.Start)
	}
	return starts.Wait()
}

// end returns a host as the traffic should address it.
func (t *trial) end(host int) traffic.Endpoint {
	h := t.net.Hosts[host]
	switch {
	case t.subject.Binary == "":
		return h.Bare()
	case t.lab.IPv6:
		return h.At(h.Overlay6)
	}
	return h.Tunnelled()
}

// meet leaves the first host with an idle tunnel to every other. A daemon that
// opens its lanes with the tunnel gets time to do so, because flows that start
// before then can stay on its base for good.
func (t *trial) meet(ctx context.Context) error {
	if t.strangers || len(t.daemons) == 0 {
		return nil
	}
	for i := 1; i < len(t.daemons); i++ {
		r, err := traffic.Ping(ctx, t.end(i), t.end(0).Addr, traffic.PingOptions{Count: 1000, UntilReply: true})
		if err != nil {
			return err
		}
		if r.Received == 0 {
			return cmp.Or(ctx.Err(), errors.New("no tunnel formed in 10 s"))
		}
	}
	if !t.subject.Laneway {
		time.Sleep(settleTime)
	}
	return nil
}

const settleTime = 500 * ms

// wireRate is the most that can cross the fabric one way, or 0 if it is unshaped.
func (t *trial) wireRate() (sum lab.Rate) {
	for i := range t.net.Options.Paths {
		sum += cmp.Or(t.conditions(i).Rate, t.lab.FlowCap)
	}
	return sum
}

// capacity is wireRate in Gbit/s, less the headers of full Nebula datagrams.
func (t *trial) capacity() float64 {
	const tcpIP, nebula, udpIP, ethernet, mtu = 52, 32, 28, 14, 1440
	return float64(t.wireRate()/lab.Gbit) * (mtu - tcpIP) / (mtu + nebula + udpIP + ethernet)
}

// cpuTime is what all the daemons have used. One that has died is a failure.
func (t *trial) cpuTime() (sum time.Duration) {
	for _, d := range t.daemons {
		used, err := d.Process().CPUTime()
		if err != nil {
			t.check(fmt.Errorf("the daemon of %s died", d.Host.Name))
		}
		sum += used
	}
	return sum
}

func (t *trial) record(name string, value float64) {
	t.figures = append(t.figures, figure{name, value})
}

func (t *trial) recordTime(name string, d time.Duration) { t.record(name, float64(d)/float64(ms)) }

// recordGoodput takes the rate, the capacity to judge it by, and all the bytes
// that the daemons have carried.
func (t *trial) recordGoodput(gbit, capacity float64, bytes int64) {
	t.record("Gbit/s", gbit)
	if capacity > 0 {
		t.record("% of capacity", 100*gbit/capacity)
	}
	if used := t.cpuTime() - t.startCPU; used > 0 {
		t.record("Gbit/CPU-s", float64(bytes)*8/1e9/used.Seconds())
	}
}

func (t *trial) check(err error) { t.failure = cmp.Or(t.failure, err) }
