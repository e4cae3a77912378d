package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// cleanupLimit is how long a closed tunnel's state may take to go.
const cleanupLimit = 30 * time.Second

// exactEvery keeps records small, since a packet's two ends are in different ones. One TCP connection
// in so many is matched by its whole header, and the others by flags and sequence numbers.
const exactEvery = 32

// outlivesTunnels names the tables that need not empty. The last four serve a
// host's calls to its lighthouses, which it goes on making.
var outlivesTunnels = []string{"conntrack", "address_hints", "pending_handshakes", "lookups", "timers"}

// Part is what one machine needs beside the plan.
type Part struct {
	Addr    netip.Addr // which of the plan's machines this is
	Start   time.Time  // the same on all
	Laneway string
	Nebula  []string // binaries, which the Nebula hosts take in turn
	Logs    string   // a directory in which to keep the daemons' logs, if any
	// Progress is told of each stage and fault, one call at a time.
	Progress func(at time.Duration, what string)
}

type run struct {
	Part
	*chaos.Diary
	plan    *Plan
	gateway *gateway
	hosts   []*host
	record  Record // written under Locked
}

// Run does one machine's part. An error means that the drill itself failed or
// was interrupted, not that a promise broke.
func Run(ctx context.Context, plan *Plan, part Part) (_ *Record, err error) {
	machine := slices.IndexFunc(plan.Machines, func(m Machine) bool { return m.Addr == part.Addr })
	switch {
	case machine < 0:
		return nil, fmt.Errorf("the plan has no machine at %v", part.Addr)
	case plan.NebulaShare > 0 && len(part.Nebula) == 0:
		return nil, errors.New("the plan has Nebula hosts, so it needs a Nebula binary")
	case time.Now().After(part.Start):
		return nil, fmt.Errorf("the start, %v, has passed", part.Start.Format(time.RFC3339))
	}
	r := &run{Part: part, Diary: chaos.NewDiary(part.Start, part.Progress), plan: plan, record: Record{Machine: part.Addr}}
	r.record.Seed, r.record.Start = plan.Seed, part.Start
	if r.gateway, err = newGateway(part.Addr); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.gateway.close()) }()
	for slot := range plan.HostsPerMachine {
		h, err := r.newHost(&plan.Hosts[machine*plan.HostsPerMachine+slot])
		if err != nil {
			return nil, err
		}
		r.hosts = append(r.hosts, h)
	}
	stopWatching, err := r.recordWire()
	if err != nil {
		return nil, err
	}
	defer stopWatching()
	var machines []lab.Machine
	for _, h := range r.hosts {
		machines = append(machines, h.machine)
	}
	recorder, err := chaos.StartRecorder(part.Start, machines, exactEvery)
	if err != nil {
		return nil, err
	}
	defer recorder.Stop()
	if err := r.eachHost(func(h *host) error { return h.start(ctx) }); err != nil {
		return nil, err
	}
	if late := r.Now(); late > 0 {
		return nil, fmt.Errorf("the daemons were ready %v after the start: choose a later one", late.Round(time.Millisecond))
	}
	r.Say(fmt.Sprintf("%d hosts are ready", len(r.hosts)))
	if err := r.loadAndBreak(ctx); err != nil {
		return nil, err
	}
	stopWatching()
	recorder.EndDeliveries()
	r.Say("closing every tunnel")
	err = r.eachHost(func(h *host) error { r.tearDown(ctx, h); return ctx.Err() })
	r.record.Ledger = recorder.Stop()
	return &r.record, err
}

// until waits for a time of the drill, and reports whether ctx lasted.
func (r *run) until(ctx context.Context, at time.Duration) bool {
	return traffic.Sleep(ctx, at-r.Now())
}

func (r *run) eachHost(f func(*host) error) error {
	var group errgroup.Group
	for _, h := range r.hosts {
		group.Go(func() error { return f(h) })
	}
	return group.Wait()
}

// loadAndBreak returns at the end of Settle.
func (r *run) loadAndBreak(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, f := range r.plan.Faults {
		group.Go(func() error { return r.inflict(ctx, f) })
	}
	for _, h := range r.hosts {
		group.Go(func() error { return r.work(ctx, h) })
	}
	group.Go(func() error {
		r.until(ctx, r.plan.WarmUp+r.plan.Load+r.plan.Settle)
		return ctx.Err()
	})
	return group.Wait()
}

// tearDown records what a host costs, ends its tunnels, and records what it still holds.
func (r *run) tearDown(ctx context.Context, h *host) {
	cost := Cost{Host: h.Name}
	cost.RSS, _ = h.process.RSS() // a daemon that has died shows in the flows
	if h.Laneway {
		if s, err := h.api.Query(ctx, api.Query{NoPeers: true}); err == nil {
			cost.Peers, cost.Lanes, cost.Failovers = s.Tables["peers"], s.Tables["lanes_up"], s.Counters["failovers"]
		}
	}
	r.Locked(func() { r.record.Costs = append(r.record.Costs, cost) })
	traffic.Sleep(ctx, time.Second) // for the other machines to read theirs
	if !h.Laneway || h.Role != Worker {
		h.stop()
		return
	}
	left := h.closeAll(ctx)
	r.Locked(func() { r.record.Remainders = append(r.record.Remainders, left) })
}

// closeAll has file servers wait a moment, so that most tunnels are closed from
// one end and the other has to follow. A close message can be lost, so it then
// closes whatever is still listed.
func (h *host) closeAll(ctx context.Context) (left chaos.Remainder) {
	if h.serves {
		traffic.Sleep(ctx, 3*time.Second)
	}
	for began := time.Now(); ; {
		status, err := h.api.Status(ctx)
		if err != nil {
			return chaos.Remainder{Host: h.Name, Error: err.Error()}
		}
		left = chaos.Remainder{Host: h.Name, Tables: status.Tables}
		maps.DeleteFunc(left.Tables, func(name string, _ int) bool { return slices.Contains(outlivesTunnels, name) })
		if len(left.Violations()) == 0 || time.Since(began) > cleanupLimit {
			return left
		}
		for _, p := range status.Peers {
			_, _ = h.api.ClosePeer(ctx, p.Addrs[0].String()) // a failure leaves the tunnel in the tables
		}
		traffic.Sleep(ctx, time.Second)
	}
}
