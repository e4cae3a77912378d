// Package crowd plays thousands of peers against one real daemon, the hub, and reports what each event cost.
//
// Each peer has its own key, certificate and addresses, and this source tree's plane and mesh, on real sockets and
// the real clock. All run in this process, which is what lets them outnumber a storm's daemons. They ping once a second, and
// check all that comes back. A second daemon, the witness, has a TCP transfer and a steady UDP flow from the hub.
//
// Start at events.go for what is measured, and at peer.go for how a peer is played.
package crowd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"laneway/internal/lab"
)

// Role is what the hub is to the crowd.
type Role string

// The roles.
const (
	Server     Role = "server"     // every peer pings it
	Lighthouse Role = "lighthouse" // the same, and every second peer pings another that it finds there
	Relay      Role = "relay"      // every second peer pings another, which it can reach only by the hub
	Gateway    Role = "gateway"    // every peer pings a machine behind it
)

// Roles lists every role.
func Roles() []Role { return []Role{Server, Lighthouse, Relay, Gateway} }

// MaxPeers leaves room in the overlay for those who join.
const MaxPeers = 50_000

// Options describes a run.
type Options struct {
	Binary   string       // of the hub and the witness
	Laneway  bool         // otherwise it is tuned, and not asked for what only Laneway has
	Settings lab.Settings // for the hub
	HubCPUs  []int

	Peers       int
	NebulaPeers bool // they keep to Nebula's protocol, and to one port
	Role        Role
	Events      []Event // after Arrive
	Seed        uint64

	Watch    time.Duration // how long a steady state or a fault is watched
	ChurnFor time.Duration
	Patience time.Duration // bounds each wait for the whole crowd

	// Profiles, if set, is a directory for the hub's CPU and heap profiles of each event.
	Profiles string
	// Progress is given each event's result.
	Progress func(Result)
}

func (o Options) validate() error {
	switch {
	case o.Peers < 2 || o.Peers > MaxPeers:
		return fmt.Errorf("a crowd has 2 to %d peers, not %d", MaxPeers, o.Peers)
	case !slices.Contains(Roles(), o.Role):
		return fmt.Errorf("there is no role named %q: choose from %v", o.Role, Roles())
	case min(o.Watch, o.ChurnFor, o.Patience) <= 0:
		return errors.New("the times to watch, churn and wait must be above 0")
	}
	for i, e := range o.Events {
		switch {
		case !slices.Contains(Events(), e):
			return fmt.Errorf("there is no event named %q: choose from %v", e, Events())
		case e.NeedsLaneway() && !o.Laneway:
			return fmt.Errorf("the event %s needs a Laneway hub", e)
		case e == Leave && i < len(o.Events)-1:
			return fmt.Errorf("the event %s must be the last", e)
		}
	}
	return nil
}

// Run takes a crowd through its events. An error means that the run itself failed. What the hub got wrong is in the report.
func Run(ctx context.Context, o Options) (_ *Report, err error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	l, err := lab.New(lab.Options{Hosts: 3, Seed: o.Seed})
	if err != nil {
		return nil, err
	}
	r := &run{Options: o, lab: l}
	ctx, stop := context.WithCancel(ctx)
	defer func() {
		stop()
		r.serving.Wait()
		err = errors.Join(err, l.Close())
	}()
	if err := r.build(ctx); err != nil {
		return nil, err
	}
	report := &Report{Seed: l.Options.Seed, Peers: o.Peers, Role: o.Role}
	for _, e := range append([]Event{Arrive}, o.Events...) {
		r.result = Result{Event: e}
		if err := r.happen(ctx, e); cmp.Or(ctx.Err(), err) != nil {
			return nil, fmt.Errorf("%s: %w", e, cmp.Or(ctx.Err(), err))
		}
		o.Progress(r.result)
		report.Results = append(report.Results, r.result)
	}
	return report, nil
}
