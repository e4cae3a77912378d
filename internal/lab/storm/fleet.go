package storm

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// node is a daemon, and whether it is Laneway's.
type node struct {
	*lab.Daemon
	ours bool
}

// totals returns a node's counters and tables, which for Nebula are empty.
func (n node) totals(ctx context.Context) (*api.Status, error) {
	return n.query(ctx, api.Query{NoPeers: true})
}

func (n node) query(ctx context.Context, q api.Query) (*api.Status, error) {
	if !n.ours || !n.Running() {
		return &api.Status{}, nil
	}
	client := n.API()
	client.Timeout = patience // on a small machine, a hundred daemons take turns
	status, err := client.Query(ctx, q)
	if err != nil {
		return nil, fmt.Errorf("ask %s: %w", n.Host.Name, err)
	}
	return status, nil
}

type fleet struct {
	Options
	hub, witness node
	lighthouses  []node
	peers        []node
	flood        *flood
	born         births
}

// newFleet starts everything but the peers, which it only prepares.
func newFleet(ctx context.Context, l *lab.Lab, o Options) (*fleet, error) {
	names := []string{"hub", "witness"}
	for i := range lighthouses {
		names = append(names, fmt.Sprint("lighthouse", i))
	}
	for i := range o.Peers {
		names = append(names, fmt.Sprint("peer", i))
	}
	for i, name := range names {
		host := lab.HostOptions{Name: name}
		if i == fixedHosts {
			host.NAT = o.NAT
		} else if i > fixedHosts && o.NAT != lab.NoNAT {
			host.Beside = l.Hosts[fixedHosts]
		}
		if _, err := l.AddHost(host); err != nil || ctx.Err() != nil {
			return nil, firstError(ctx, err)
		}
	}

	settings := lab.Settings{"lanes.count": o.Lanes}
	if o.Always {
		settings["lanes.open"] = "always"
	}
	// The silent hosts are closed ports of a lighthouse.
	known := map[string][]string{}
	for _, h := range l.Hosts[2:fixedHosts] {
		known[h.Overlay.String()] = []string{h.Endpoint().String()}
	}
	for i := range o.Silent {
		known[silentAddr(i).String()] = []string{netip.AddrPortFrom(l.Hosts[2].Underlay(), uint16(1+i)).String()}
	}
	nodes := make([]node, len(names))
	for i, h := range l.Hosts {
		ours, cpus := o.role(i)
		d := lab.DaemonOptions{Binary: o.Nebula, Lighthouses: l.Hosts[2:fixedHosts], Limits: lab.Limits{CPUs: cpus}}
		if ours {
			d.Binary, d.Settings = o.Laneway, settings
		}
		if i >= fixedHosts {
			d.Settings = d.Settings.With(lab.Settings{"static_host_map": known})
		}
		daemon, err := h.Prepare(d)
		if err != nil {
			return nil, err
		}
		nodes[i] = node{daemon, ours}
	}
	f := &fleet{Options: o, hub: nodes[0], witness: nodes[1], lighthouses: nodes[2:fixedHosts], peers: nodes[fixedHosts:], born: births{}}
	for _, group := range [][]node{f.lighthouses, {f.hub, f.witness}} {
		if err := f.restart(ctx, group...); err != nil {
			return nil, err
		}
	}
	var err error
	f.flood, err = newFlood(ctx, l, o)
	return f, err
}

// role returns the software and processors of the host at an index. Nebula peers
// are spread evenly among the others.
func (o Options) role(index int) (ours bool, cpus []int) {
	switch peer := index - fixedHosts; {
	case index == 0:
		return !o.NebulaHub, o.Cores.Hub
	case index == 1:
		return !o.NebulaHub, o.Cores.Witness
	case peer < 0:
		return !o.NebulaHub || o.OwnLighthouses, o.Cores.Lighthouses
	default:
		return int(float64(peer+1)*o.NebulaShare) == int(float64(peer)*o.NebulaShare), o.Cores.ofPeer(peer)
	}
}

func (f *fleet) all() []node { return slices.Concat([]node{f.hub, f.witness}, f.lighthouses, f.peers) }

// lanesBetween is how many lanes two idle hosts ask for.
func (f *fleet) lanesBetween(a, b node) int {
	if f.Always && a.ours && b.ours {
		return f.Lanes
	}
	return 0
}

// restart kills the nodes that run, and then starts them all.
func (f *fleet) restart(ctx context.Context, nodes ...node) error {
	if err := each(ctx, nodes, func(_ int, n node) error { n.Kill(); return nil }); err != nil {
		return err
	}
	for _, n := range nodes {
		f.born[n.Host.Name] = time.Now()
	}
	return each(ctx, nodes, func(_ int, n node) error { return n.Start() })
}

// each calls f for many nodes at a time, and returns the first error.
func each(ctx context.Context, nodes []node, f func(int, node) error) error {
	var group errgroup.Group
	group.SetLimit(128)
	for i, n := range nodes {
		if ctx.Err() == nil {
			group.Go(func() error { return f(i, n) })
		}
	}
	return firstError(ctx, group.Wait())
}

func firstError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}
