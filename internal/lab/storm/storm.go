// Package storm has hundreds of real daemons reach one host at the same instant,
// and reports how long they took, what it cost that host, and what a transfer and
// a ping that were already running saw.
//
// A fleet is a hub, two lighthouses, a witness that talks to the hub throughout,
// and the peers. It goes through a list of events, and is checked after each.
package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/fabric"
)

// Event is one thing that happens to a fleet.
type Event string

// Every run begins with Arrive, and may go on to the others in any order.
const (
	Arrive            Event = "arrive"
	PeersRestart      Event = "peers"
	HubRestart        Event = "hub"
	LighthouseRestart Event = "lighthouse"
	HubPause          Event = "pause"
	Pull              Event = "pull"
	Idle              Event = "idle"
)

// Events lists what may follow Arrive.
func Events() []Event {
	return []Event{PeersRestart, HubRestart, LighthouseRestart, HubPause, Pull, Idle}
}

const (
	lighthouses = 2
	// fixedHosts counts the hub, the witness and the lighthouses.
	fixedHosts = 2 + lighthouses
	maxSilent  = 250
	// patience bounds every wait. Nebula takes up to 27 s to give up a tunnel.
	patience = time.Minute
)

// Options describes a run.
type Options struct {
	Laneway, Nebula string // binaries; Nebula is needed only if some host runs it
	Peers           int
	NebulaShare     float64 // of the peers, from 0 to 1
	NebulaHub       bool    // the lighthouses and the witness then run Nebula too
	OwnLighthouses  bool    // the lighthouses run Laneway all the same
	NAT             lab.NAT // one, that all the peers are behind
	Lanes           int     // lanes.count, on every host
	Always          bool    // lanes.open: always, on every host
	Events          []Event
	Cores           Cores
	Seed            uint64

	// HubQuota, if set, is the share of one core that the target has during each storm, which then has no witness.
	HubQuota float64
	// Silent is how many hosts that never answer each peer calls as a storm begins.
	Silent int

	PauseFor     time.Duration // how long HubPause lasts
	PullRate     lab.Rate      // of all the peers together, in Pull; 0 is as fast as it goes
	TransferRate lab.Rate      // of the witness's transfer; 0 is as fast as it goes
	IdleFor      time.Duration // how long Idle watches; 20 s if 0
	// FloodSources hosts send FloodRate junk handshakes a second between them, during every storm.
	FloodSources int
	FloodRate    int

	// Profile, if set, is given a CPU profile of each storm's target, and then one of its heap.
	Profile func(e Event, kind string, profile []byte) error
	// Progress is told of each stage.
	Progress func(what string)
}

func (o Options) validate() error {
	most := fabric.MaxPorts - fixedHosts
	switch {
	case o.Peers < 1 || o.FloodSources < 0 || o.Peers+o.FloodSources > most:
		return fmt.Errorf("a storm needs at least 1 peer, and at most %d peers and flood sources, not %d and %d", most, o.Peers, o.FloodSources)
	case !(o.NebulaShare >= 0 && o.NebulaShare <= 1):
		return fmt.Errorf("the Nebula share must be from 0 to 1, not %v", o.NebulaShare)
	case o.FloodSources > 0 && o.FloodRate < 1:
		return fmt.Errorf("a flood needs a rate above 0, not %d", o.FloodRate)
	case o.TransferRate < 0 || o.PullRate < 0 || o.IdleFor < 0 || o.PauseFor < 0:
		return errors.New("rates and times must not be negative")
	case o.HubQuota != 0 && !(o.HubQuota >= 0.01):
		return fmt.Errorf("the hub's quota must be at least 0.01 of a core, not %v", o.HubQuota)
	case o.Silent < 0 || o.Silent > maxSilent:
		return fmt.Errorf("there can be 0 to %d silent hosts, not %d", maxSilent, o.Silent)
	}
	for _, e := range o.Events {
		if !slices.Contains(Events(), e) {
			return fmt.Errorf("there is no event named %q: choose from %v", e, Events())
		}
	}
	return nil
}

// Run builds a fleet and takes it through its events. An error means that the
// run itself failed. What the daemons got wrong is in the report.
func Run(ctx context.Context, o Options) (_ *Report, err error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	if o.Progress == nil {
		o.Progress = func(string) {}
	}
	l, err := lab.New(lab.Options{Seed: o.Seed})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	o.Progress(fmt.Sprintf("seed %d: building a fleet with %d peers", l.Options.Seed, o.Peers))
	f, err := newFleet(ctx, l, o)
	if err != nil {
		return nil, err
	}
	defer f.flood.close()
	report := &Report{Seed: l.Options.Seed, Peers: o.Peers}
	if report.EmptyHubRSS, err = f.hub.Process().RSS(); err != nil {
		return nil, err
	}
	for _, e := range append([]Event{Arrive}, o.Events...) {
		var s Storm
		switch e {
		case Idle:
			o.Progress("watching the idle hub")
			watch := cmp.Or(o.IdleFor, 20*time.Second)
			if report.Idle, err = watchIdle(ctx, f.hub, watch); err == nil {
				err = f.profile(ctx, e, f.hub, "cpu", watch) // afterwards, since profiling has its own cost
			}
		case HubPause, Pull:
			s, err = f.strain(ctx, e)
			report.Storms = append(report.Storms, s)
		default:
			s, err = f.storm(ctx, e)
			report.Storms = append(report.Storms, s)
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return nil, fmt.Errorf("%s: %w", e, err)
		}
	}
	o.Progress("stopping the peers")
	report.Orphans = f.dismiss(ctx)
	return report, ctx.Err()
}
