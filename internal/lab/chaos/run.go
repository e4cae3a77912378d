package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const (
	paths = 8
	// MinDuration leaves room for a fault of a path and the time to judge it.
	MinDuration = 6 * time.Second
	// respondDelay is the default of punchy.respond_delay.
	respondDelay = 5 * time.Second
)

// Options describes a run.
type Options struct {
	Binary string // the daemon under test
	// Settings overrides the configs of the hosts that run it.
	Settings lab.Settings
	Hosts    int // every second one runs a Nebula release; natOf says which are behind NATs
	// Rented adds three Laneway hosts: one with no UDP, one with no TUN device, and one with neither.
	Rented bool
	// Nebula holds binaries for the Nebula hosts to take in turn. If it is empty, they take the lab's releases.
	Nebula []string
	Faults []Group
	// Light replaces the load with UDP that is light, one-way or mostly idle, and has the NATs soon forget idle sessions.
	Light bool
	// NoControl saves the CPU of a second fleet. A wait after an outage may then last a minute.
	NoControl bool
	// RoundTrip makes the paths plain links of that length, with jitter and other hosts' traffic.
	// If it is 0 they are clean, which takes far less CPU.
	RoundTrip time.Duration
	Logs      string // a directory in which to keep the daemons' logs, if any
	Seed      uint64
	Duration  time.Duration
	PathRate  lab.Rate // also scales the load
	Clients   []Client // real programs to run beside the built-in traffic
	// Progress is told of each stage and fault, one call at a time.
	Progress func(at time.Duration, what string)
}

func (o Options) validate() error {
	switch {
	case o.Hosts < 3 || o.Hosts > 32:
		return fmt.Errorf("a run needs 3 to 32 hosts, not %d", o.Hosts)
	case len(o.Faults) == 0 || slices.ContainsFunc(o.Faults, func(g Group) bool { return kindsOf[g] == nil }):
		return fmt.Errorf("the faults must be some of %s, %s, %s, %s and %s, not %q", Paths, Waves, Hosts, Links, Upgrades, o.Faults)
	case slices.Contains(o.Faults, Paths) && slices.Contains(o.Faults, Waves):
		return fmt.Errorf("a run has %s or %s, not both", Paths, Waves)
	case o.Light && (len(o.Clients) > 0 || o.Rented):
		return errors.New("a light load has no real clients and no rented hosts")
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
	controls := []bool{false, true}
	if o.NoControl || !slices.Contains(o.Faults, Hosts) {
		controls = controls[:1]
	}
	var runs []*run
	for _, control := range controls {
		l, labErr := lab.New(o.network())
		if labErr != nil {
			return nil, labErr
		}
		defer func() { err = errors.Join(err, l.Close()) }()
		o.Seed = l.Options.Seed
		r := &run{Options: o, lab: l, record: Record{Seed: o.Seed, Duration: o.Duration, OrderedNetwork: true, IsControl: control}}
		if err := r.startFleet(); err != nil {
			return nil, err
		}
		runs, o.Progress = append(runs, r), nil
	}
	group, ctx := errgroup.WithContext(ctx)
	records := make([]Record, len(runs))
	for i, r := range runs {
		group.Go(func() error {
			defer r.Locked(func() { records[i] = r.record }) // abandoned transfers may still be adding to it
			return r.observe(ctx)
		})
	}
	err = errors.Join(group.Wait(), runs[0].keepLogs())
	if len(records) > 1 {
		records[0].Control = &records[1]
	}
	return &records[0], err
}

func (r *run) observe(ctx context.Context) error {
	stopRecording, err := r.recordWire()
	if err != nil {
		return err
	}
	defer stopRecording()
	var machines []lab.Machine
	for _, h := range r.lab.Hosts {
		machines = append(machines, h.Machine)
	}
	recorder, err := StartRecorder(r.start, machines, 1)
	if err != nil {
		return err
	}
	err = r.loadAndBreak(ctx)
	if r.readRecorder(recorder); err != nil || r.record.IsControl {
		return err
	}
	r.Say("checking that every pair can talk")
	if r.record.Unreachable, err = r.unreachable(ctx, func(Pair) bool { return true }); err != nil {
		return err
	}
	stopRecording()
	if err := r.countRoutes(ctx); err != nil {
		return err
	}
	r.Say("closing every tunnel")
	if err := r.silence(ctx); err != nil {
		return err
	}
	r.tearDown(ctx)
	return ctx.Err()
}

// readRecorder stops the recorder, and takes from it the ledger, the real clients' gaps, and the losses that explain a stall.
func (r *run) readRecorder(recorder *Recorder) {
	ledger, overlay, names := recorder.Stop(), map[string]netip.Addr{}, map[netip.Addr]string{}
	for _, h := range r.lab.Hosts {
		overlay[h.Name], names[h.Overlay] = h.Overlay, h.Name
	}
	lost := map[netip.AddrPort][]time.Duration{}
	for _, e := range ledger.Entries {
		if e.Balance > 0 && e.Proto == unix.IPPROTO_TCP {
			lost[e.Src], lost[e.Dst] = append(lost[e.Src], e.At), append(lost[e.Dst], e.At)
		}
	}
	ledger.forgetLosses()
	r.Locked(func() {
		r.record.Ledger, r.record.Segments, r.record.Overdue = ledger, recorder.orders.result(names), r.lab.Overdue()
		r.record.forgetUntapped(names)
		if r.record.EarlyAck = r.Settings["lanes.early_ack"] == true; r.record.EarlyAck {
			r.record.forgetAnswered(names)
		}
		for i := range r.record.Transfers {
			t := &r.record.Transfers[i]
			end := netip.AddrPortFrom(overlay[t.To], t.Port)
			if _, isReal := clientPorts[Client(t.Client)]; isReal {
				end = netip.AddrPortFrom(overlay[t.From], t.Port)
				ran := recorder.untilReset(end, Span{t.At, t.At + t.Elapsed})
				t.Gaps, t.Elapsed = recorder.gaps(end, ran), ran.Last-ran.First // or a kill after the reset would excuse it
			}
			if t.Longest.Length > failoverLimit/2 {
				t.LostAt = slices.DeleteFunc(slices.Sorted(slices.Values(lost[end])), func(at time.Duration) bool {
					return !slices.ContainsFunc(t.Long, func(g traffic.Gap) bool {
						return g.Length > failoverLimit/2 && at > t.At+g.At-slack && at < t.At+g.At+g.Length
					})
				})
			}
		}
	})
}

// loadAndBreak returns when the faults are over and the traffic has finished.
func (r *run) loadAndBreak(ctx context.Context) error {
	// Nebula hosts meet their peers first: a Nebula host's first handshake has
	// only one path, and no peer can help it. Laneway pairs start cold.
	silent, err := r.unreachable(ctx, func(p Pair) bool { return r.record.lanewayEnds(p) < 2 })
	if err != nil {
		return err
	}
	if len(silent) > 0 {
		return fmt.Errorf("no answer from %v before any fault", silent[0])
	}
	hops, err := newHopRecorder(r.start, r.lab)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	load, stopLoad := context.WithTimeout(ctx, r.Duration)
	defer stopLoad()
	if r.Light {
		r.startLightLoad(load, group)
	} else {
		r.startLoad(load, group)
	}
	group.Go(func() error { return r.recordQueues(load) })
	group.Go(func() error {
		all := hops.record(load)
		r.Locked(func() { r.record.Hops = all })
		return nil
	})
	var oneHost sync.Mutex // a fault that overruns holds up the next
	faults := Schedule(r.record.Seed, r.Faults, r.Duration, r.Hosts, paths)
	if r.Rented {
		dealToRented(r.record.Seed, faults)
	}
	for _, f := range faults {
		group.Go(func() error {
			if r.record.IsControl && (f.Kind.in(Links) || f.Kind.in(Upgrades)) || !traffic.Sleep(ctx, f.At) {
				return nil
			}
			if f.Host != "" {
				oneHost.Lock()
				defer oneHost.Unlock()
			}
			r.Say(f.String())
			f.At = r.Now()
			hops.catchUp()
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
					answered, err := r.ping(ctx, a, b)
					if err != nil {
						return fmt.Errorf("%v: %w", pair, err)
					}
					if !answered {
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

// ping reports whether to answers within recoveryLimit. A host in user space has only its daemon's ping.
func (r *run) ping(ctx context.Context, from, to *lab.Host) (answered bool, err error) {
	const interval = 100 * time.Millisecond
	if r.record.userspace(from.Name) {
		for start := time.Now(); !answered && time.Since(start) < recoveryLimit && traffic.Sleep(ctx, interval); {
			p, err := r.daemons[from.Index].API().Ping(ctx, to.Overlay.String())
			answered = err == nil && !p.Lanes[0].Lost
		}
		return answered, nil
	}
	p, err := traffic.Ping(ctx, from.Tunnelled(), to.Overlay, traffic.PingOptions{UntilReply: true, Interval: interval, Count: int(recoveryLimit / interval)})
	return err == nil && p.Received > 0, err
}

// recordWire records what Laneway hosts send to Nebula hosts, until stop.
func (r *run) recordWire() (stop func(), err error) {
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
			recorders := make([]WireRecorder, len(senders))
			for more := true; more; {
				more = traffic.Sleep(ctx, 250*time.Millisecond)
				datagrams := c.Take()
				for i, sender := range senders {
					recorders[i].Pair, recorders[i].opensFrames = Pair{sender.Name, h.Name}, r.Rented
					recorders[i].readHost(r.start, sender, datagrams, r.lab.PathOf)
				}
			}
			for i, w := range recorders {
				if r.isRented(senders[i]) { // which may never go direct, so any reply may have been its own
					w.RelayedReplies = slices.Sorted(maps.Values(w.relayed))
				}
				r.Locked(func() { r.record.Wire = append(r.record.Wire, w.Wire) })
			}
		})
	}
	return stop, nil
}

// silence keeps the hosts' kernels from sending on the overlay, and their daemons from calling the
// lighthouse. Either would open a new tunnel, the first with a closed TCP connection's last retry.
// It then waits out the call-backs that the lighthouse has already asked for, which no reload cancels.
func (r *run) silence(ctx context.Context) error {
	if r.Rented { // no rule silences a stack in user space, which reports the datagrams that it could not put together
		traffic.Sleep(ctx, reassemblyTime)
	}
	for _, h := range r.lab.Hosts {
		rule := netlink.NewRule()
		rule.Type, rule.Priority = unix.FR_ACT_BLACKHOLE, 1
		rule.Dst = &net.IPNet{IP: lab.OverlayNet.Addr().AsSlice(), Mask: net.CIDRMask(lab.OverlayNet.Bits(), 32)}
		if err := h.Do(func() error { return netlink.RuleAdd(rule) }); err != nil {
			return fmt.Errorf("silence %s: %w", h.Name, err)
		}
	}
	for _, d := range r.lanewayDaemons() {
		if err := cmp.Or(d.Configure(lab.Settings{"lighthouse.hosts": nil, "relay.relays": nil}), d.Reload()); err != nil {
			return fmt.Errorf("silence %s: %w", d.Host.Name, err)
		}
	}
	traffic.Sleep(ctx, respondDelay+slack)
	return nil
}

// tearDown ends each tunnel from one end only, so that the other has to follow,
// and records what the Laneway hosts still hold.
func (r *run) tearDown(ctx context.Context) {
	ours := r.lanewayDaemons()
	for _, d := range r.daemons {
		if !slices.Contains(ours, d) {
			_ = d.Stop() // how Nebula exits is not under test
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
