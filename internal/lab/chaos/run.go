package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/stock"
	"laneway/internal/lab/traffic"
)

const (
	paths = 8
	// MinDuration leaves room for a fault of a path and the time to judge it.
	MinDuration = 6 * time.Second
)

// Options describes a run.
type Options struct {
	Binary   string // the daemon under test
	Hosts    int    // every second one runs a stock release
	Seed     uint64
	Duration time.Duration
	PathRate lab.Rate // also scales the load
	Clients  []Client // real programs to run beside the built-in traffic
	// Progress is told of each stage and fault, one call at a time.
	Progress func(at time.Duration, what string)
}

func (o Options) validate() error {
	switch {
	case o.Hosts < 3 || o.Hosts > 32:
		return fmt.Errorf("a run needs 3 to 32 hosts, not %d", o.Hosts)
	case o.Duration < MinDuration:
		return fmt.Errorf("a run needs at least %v, not %v", MinDuration, o.Duration)
	case o.PathRate < 10*lab.Mbit:
		return fmt.Errorf("paths need at least 10 Mbit/s, not %v", o.PathRate)
	}
	return nil
}

// run is a fleet and the record being made of it.
type run struct {
	Options
	*Diary  // from when the fleet has started
	lab     *lab.Lab
	daemons []*lab.Daemon
	record  Record // written under Locked
}

// Run builds a fleet, loads it, breaks it, and returns what was seen. An error
// means that the run itself failed or was interrupted, not that a promise broke.
// If the fleet had started, it comes with the record so far.
func Run(ctx context.Context, o Options) (_ *Record, err error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	l, err := lab.New(lab.Options{Paths: paths, Seed: o.Seed, Path: lab.Path{Rate: o.PathRate}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	r := &run{Options: o, lab: l, record: Record{Seed: l.Options.Seed, Duration: o.Duration}}
	if err := r.startFleet(); err != nil {
		return nil, err
	}
	err = r.observe(ctx)
	var record Record
	r.Locked(func() { record = r.record }) // abandoned transfers may still be adding to it
	return &record, err
}

func (r *run) observe(ctx context.Context) error {
	stopWatching, err := r.watchWire()
	if err != nil {
		return err
	}
	defer stopWatching()
	stopTracing, err := r.traceTCP()
	if err != nil {
		return err
	}
	err = r.loadAndBreak(ctx)
	if stopTracing(); err != nil {
		return err
	}
	r.Say("checking that every pair can talk")
	if r.record.Unreachable, err = r.unreachable(ctx, func(Pair) bool { return true }); err != nil {
		return err
	}
	stopWatching()
	r.Say("closing every tunnel")
	if err := r.silence(ctx); err != nil {
		return err
	}
	r.tearDown(ctx)
	return ctx.Err()
}

func (r *run) startFleet() error {
	versions := stock.Versions()
	var binaries []string
	for i := range r.Hosts {
		host, binary := Host{Name: fmt.Sprint("laneway", i/2), Laneway: true}, r.Binary
		if i%2 == 1 {
			host = Host{Name: fmt.Sprint("stock", i/2), Version: versions[(r.record.Seed+uint64(i/2))%uint64(len(versions))]}
			var err error
			if binary, err = stock.Binary(host.Version); err != nil {
				return err
			}
		}
		if _, err := r.lab.AddHost(lab.HostOptions{Name: host.Name}); err != nil {
			return err
		}
		r.record.Hosts, binaries = append(r.record.Hosts, host), append(binaries, binary)
	}
	for i, h := range r.lab.Hosts {
		d, err := h.Start(lab.DaemonOptions{Binary: binaries[i]})
		if err != nil {
			return err
		}
		r.daemons = append(r.daemons, d)
	}
	r.Diary = NewDiary(time.Now(), r.Progress)
	r.Say(fmt.Sprintf("seed %d: %d hosts on %d paths of %v", r.record.Seed, r.Hosts, paths, r.PathRate))
	return nil
}

// loadAndBreak returns when the faults are over and the traffic has finished.
func (r *run) loadAndBreak(ctx context.Context) error {
	// Stock hosts meet their peers first: a stock host's first handshake has
	// only one path, and no peer can help it. Laneway pairs start cold.
	silent, err := r.unreachable(ctx, func(p Pair) bool { return !r.record.laneway(p.From) || !r.record.laneway(p.To) })
	if err != nil {
		return err
	}
	if len(silent) > 0 {
		return fmt.Errorf("no answer from %v before any fault", silent[0])
	}

	group, ctx := errgroup.WithContext(ctx)
	load, stopLoad := context.WithTimeout(ctx, r.Duration)
	defer stopLoad()
	r.startLoad(load, group)
	group.Go(func() error { return r.watchQueues(load) })
	for _, f := range Schedule(r.record.Seed, r.Duration, r.record.Hosts, paths) {
		group.Go(func() error {
			if !traffic.Sleep(ctx, f.At) {
				return nil
			}
			r.Say(f.String())
			f.At = r.Now()
			err := f.Inflict(ctx, r.lab)
			f.For = r.Now() - f.At
			r.Locked(func() { r.record.Faults = append(r.record.Faults, f) })
			return err
		})
	}
	<-load.Done()
	if ctx.Err() != nil {
		return abort(ctx, group)
	}
	r.Say("waiting for transfers to finish")
	return group.Wait()
}

// abort gives flows time to hand in their records, but does not wait out stalled transfers, which end with the process.
func abort(ctx context.Context, group *errgroup.Group) error {
	done, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	go func() { _ = group.Wait(); cancel() }() // the first error is the context's cause
	<-done.Done()
	return context.Cause(ctx)
}

// unreachable pings the chosen pairs, and returns those that stay silent.
func (r *run) unreachable(ctx context.Context, chosen func(Pair) bool) (silent []Pair, err error) {
	var group errgroup.Group
	for i, a := range r.lab.Hosts {
		for _, b := range r.lab.Hosts[i+1:] {
			if pair := (Pair{a.Name, b.Name}); chosen(pair) {
				group.Go(func() error {
					const interval = 100 * time.Millisecond
					p, err := traffic.Ping(ctx, a.Tunnelled(), b.Overlay, traffic.PingOptions{UntilReply: true, Interval: interval, Count: int(recoveryLimit / interval)})
					if err != nil {
						return fmt.Errorf("%v: %w", pair, err)
					}
					if p.Received == 0 {
						r.Locked(func() { silent = append(silent, pair) })
					}
					return nil
				})
			}
		}
	}
	err = errors.Join(group.Wait(), ctx.Err())
	return silent, err
}

// watchWire records what Laneway hosts send to stock ones, until stop.
func (r *run) watchWire() (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	stop = func() { cancel(); wg.Wait() }
	senders := slices.DeleteFunc(slices.Clone(r.lab.Hosts), func(h *lab.Host) bool { return !r.record.laneway(h.Name) })
	for _, h := range r.lab.Hosts {
		if slices.Contains(senders, h) {
			continue
		}
		c, err := h.Capture()
		if err != nil {
			stop()
			return nil, err
		}
		wg.Go(func() {
			watchers := make([]Watcher, len(senders))
			for more := true; more; {
				more = traffic.Sleep(ctx, 250*time.Millisecond)
				datagrams := c.Take()
				for i, sender := range senders {
					watchers[i].Pair = Pair{sender.Name, h.Name}
					watchers[i].Read(r.start, sender.Underlay(), datagrams)
					watchers[i].ReadPaths(r.start, sender.Underlay(), datagrams, r.lab.PathOf)
				}
			}
			for _, w := range watchers {
				r.Locked(func() { r.record.Wire = append(r.record.Wire, w.Wire) })
			}
		})
	}
	return stop, nil
}

// silence keeps the hosts' kernels from sending on the overlay. A closed TCP
// connection's last retry would otherwise open a new tunnel.
func (r *run) silence(ctx context.Context) error {
	for _, h := range r.lab.Hosts {
		rule := netlink.NewRule()
		rule.Type, rule.Priority = unix.FR_ACT_BLACKHOLE, 1
		rule.Dst = &net.IPNet{IP: lab.OverlayNet.Addr().AsSlice(), Mask: net.CIDRMask(lab.OverlayNet.Bits(), 32)}
		if err := h.Do(func() error { return netlink.RuleAdd(rule) }); err != nil {
			return fmt.Errorf("silence %s: %w", h.Name, err)
		}
	}
	traffic.Sleep(ctx, slack)
	return nil
}

// tearDown ends each tunnel from one end only, so that the other has to follow,
// and records what the Laneway hosts still hold.
func (r *run) tearDown(ctx context.Context) {
	var ours []*lab.Daemon
	for _, d := range r.daemons {
		if r.record.laneway(d.Host.Name) {
			ours = append(ours, d)
		} else {
			_ = d.Stop() // how stock exits is not under test
		}
	}
	for i, d := range ours {
		for _, peer := range ours[i+1:] {
			_, _ = d.API().ClosePeer(ctx, peer.Host.Overlay.String()) // a failure leaves the tunnel in the tables
		}
	}
	for _, d := range ours {
		r.record.Remainders = append(r.record.Remainders, AwaitEmpty(ctx, d))
	}
}
