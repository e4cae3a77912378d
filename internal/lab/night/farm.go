package night

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

const (
	filePort = 2049
	// A path's rate counts Ethernet's header in the lab, and not in the plan.
	framing = 1514.0 / 1500
	// downtime is how long a killed daemon stays away.
	downtime = time.Second
)

// software is what a host runs.
type software int

const (
	noTunnel software = iota
	laneway
	nebula
)

// node is a host of the plan, in the lab.
type node struct {
	plan.Host
	software software
	local    bool // it is on this machine
	machine  *lab.Host
	daemon   *lab.Daemon // nil unless it is local and has a tunnel
}

// end returns the node as an end of the night's traffic.
func (n *node) end() traffic.Endpoint {
	if n.software == noTunnel {
		return n.machine.Bare()
	}
	return n.machine.Tunnelled()
}

// hasAPI reports whether this process can ask the node's daemon.
func (n *node) hasAPI() bool { return n.local && n.software == laneway }

func (n *node) files() netip.AddrPort { return netip.AddrPortFrom(n.end().Addr, filePort) }

// farm is a night that is being run.
type farm struct {
	Options
	cores   cores
	crew    *crew
	lab     *lab.Lab
	uplinks []*os.File
	nodes   []*node // by plan.Host.Index
	servers []*traffic.Server
	plain   []*traffic.Session // the transfers outside the tunnel
	real    []realClient
	alone   visit
}

func (o Options) jobs(b Burst) (jobs []plan.Job) {
	for _, phase := range b {
		jobs = append(jobs, o.Farm.Jobs(phase)...)
	}
	return jobs
}

func (o Options) connections(j plan.Job) int { return min(o.Farm.Connections, len(j.Files)) }

// here returns this machine's nodes of some roles.
func (f *farm) here(roles ...plan.Role) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return !n.local || !slices.Contains(roles, n.Role) })
}

func (f *farm) trunksHere() []plan.Trunk {
	return slices.DeleteFunc(f.Farm.Trunks(), func(t plan.Trunk) bool { return f.layout().ofTrunk(t) != f.Span.Index })
}

func (f *farm) first(site int, role plan.Role) *node {
	return f.nodes[f.Farm.Host(site, role, 0).Index]
}

// each runs do on several nodes at once, since most of its time is waiting for the kernel.
func each(nodes []*node, do func(*node) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, n := range nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

// build makes the lab, and starts all but the render hosts' daemons.
func (f *farm) build(ctx context.Context) (err error) {
	for _, h := range f.Farm.All() {
		f.nodes = append(f.nodes, &node{Host: h, software: f.softwareOf(h), local: f.layout().ofHost(h) == f.Span.Index})
	}
	if f.lab, err = lab.New(f.labOptions()); err != nil {
		return err
	}
	for _, n := range f.nodes {
		n.machine = f.lab.Hosts[n.Index]
	}
	if err := f.agree(); err != nil {
		return err
	}
	if err := cmp.Or(f.shapeTrunks(), f.plugWires(), each(f.here(plan.Lighthouse, plan.Filer, plan.Render), f.prepare)); err != nil {
		return err
	}
	if err := f.adopt(ctx); err != nil {
		return err
	}
	if err := f.startServers(); err != nil {
		return err
	}
	return cmp.Or(f.prepareRealClients(ctx), f.startRendering())
}

func (f *farm) labOptions() lab.Options {
	o := lab.Options{Hosts: len(f.nodes), Paths: f.Farm.Paths, Seed: f.Farm.Seed, Split: true, Inline: true}
	if len(f.trunksHere()) > 0 {
		o.Plain, o.Apart, o.Sites = true, f.cores[labFabric], lab.Sites{Count: f.Farm.Sites, Hosts: len(f.nodes) / f.Farm.Sites}
	}
	o.Host = func(i int) lab.HostOptions {
		n, link := f.nodes[i], lab.LinkOptions{ReceiveQueues: 2}
		if n.Role == plan.Filer {
			link.ReceiveQueues = 64
		}
		return lab.HostOptions{Name: n.String(), Absent: !n.local, Links: []lab.LinkOptions{link}}
	}
	return o
}

// agree checks that all the machines run one night, and gives them the first one's authority.
func (f *farm) agree() error {
	type terms struct {
		Night string
		CA    *lab.CA
	}
	all, err := share(f.crew, terms{f.shared(), f.lab.CA})
	if err != nil {
		return err
	}
	for i, theirs := range all {
		if theirs.Night != all[0].Night {
			return fmt.Errorf("machine 0 runs %q, and machine %d runs %q", all[0].Night, i, theirs.Night)
		}
	}
	f.lab.CA = all[0].CA
	return nil
}

func (f *farm) shapeTrunks() error {
	for _, t := range f.trunksHere() {
		for path, rate := range f.Farm.Rates(t) {
			number, d := f.lab.TrunkPath(t.From, t.To, path)
			if t.From == t.To {
				d = lab.Both
			}
			p := lab.Path{Rate: lab.Rate(f.slowed(t, path, rate) * framing), Queue: f.Farm.QueueOf(t), Delay: f.Farm.RoundTrip(t) / 2, Jitter: f.Farm.Jitter, Loss: f.Farm.Loss}
			if err := f.lab.SetPath(number, d, p); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepare writes a node's config, and has its own cores take its packets.
func (f *farm) prepare(n *node) (err error) {
	cpus := f.cores.of(n.Host)
	if f.isGuest(n) {
		cpus = f.cores[otherServers]
	}
	// A render host calls before its daemon is up, and a server's may be killed.
	whileDown := n.machine.KeepOverlay
	if n.Role == plan.Render {
		whileDown = n.machine.RefuseOverlay
	}
	if err := cmp.Or(n.machine.Links[0].ReceiveOn(cpus), whileDown()); err != nil || n.software == noTunnel {
		return err
	}
	o := lab.DaemonOptions{Binary: f.Subject.Binary, Settings: f.Subject.Settings, Limits: lab.Limits{CPUs: cpus, Nicer: trafficPriority}}
	o.Cert.Groups = f.groups(n)
	for site := range f.Farm.Sites {
		o.Lighthouses = append(o.Lighthouses, f.first(site, plan.Lighthouse).machine)
	}
	switch {
	case f.staysOnNebula(n.Host):
		o.Binary, o.Settings = f.Nebula, nil
	case n.software == laneway: // which runs untuned
		o.Settings = f.classRules().With(o.Settings)
	case n.Role == plan.Render:
		o.Settings = lab.Tuned(cpus).With(lab.Small()).With(lab.Settings{"tun.cpu_affinity": nil}).With(o.Settings)
	default:
		o.Settings = lab.Tuned(cpus).With(o.Settings)
	}
	if n.Role == plan.Render {
		o.Env = []string{"GOMAXPROCS=2"} // hundreds that each saw all their shared cores would not fit on the machine
	}
	n.daemon, err = n.machine.Prepare(o)
	return err
}

func (f *farm) startServers() error {
	for _, n := range slices.Concat(f.here(plan.Lighthouse), f.here(plan.Filer), f.loopbackHosts()) {
		if n.daemon != nil && n.Role != plan.Render {
			if err := n.daemon.Start(); err != nil {
				return err
			}
		}
		server, err := traffic.Serve(n.machine.At(netip.IPv4Unspecified()), filePort, f.lab.Options.Congestion)
		if err != nil {
			return err
		}
		f.servers = append(f.servers, server)
	}
	return nil
}

func (f *farm) startRendering() error {
	for _, cpu := range slices.Repeat(f.cores[renderHosts], f.Rendering) {
		loop := exec.Command("sh", "-c", "while :; do :; done")
		if _, err := f.here(plan.Render)[0].machine.Spawn(loop, lab.Limits{CPUs: []int{cpu}, Nicer: trafficPriority}); err != nil {
			return err
		}
	}
	return nil
}

// launchRenderHosts is the event of plan.Start.
func (f *farm) launchRenderHosts(context.Context, *record) error {
	if f.Subject.Binary == "" {
		return nil
	}
	return each(f.here(plan.Render), func(n *node) error { return n.daemon.Launch() })
}

// strike is the event that brings the faults, at the peak.
func (f *farm) strike(ctx context.Context, _ *record) error {
	if f.DeadPaths == 0 && len(f.Killed) == 0 || !traffic.Sleep(ctx, f.peak()) {
		return nil
	}
	for _, t := range f.trunksHere() {
		for path := 0; path < f.DeadPaths && t.From != t.To; path++ {
			number, d := f.lab.TrunkPath(t.From, t.To, path)
			if err := f.lab.Blackhole(number, d, true); err != nil {
				return err
			}
		}
	}
	var killed []*node
	for _, role := range slices.Compact(slices.Sorted(slices.Values(f.Killed))) {
		if n := f.first(0, role); n.daemon != nil {
			killed = append(killed, n)
		}
	}
	return each(killed, func(n *node) error {
		n.daemon.Kill()
		traffic.Sleep(ctx, downtime)
		return n.daemon.Start()
	})
}

func (f *farm) close() error {
	for _, server := range f.servers {
		server.Close()
	}
	for _, uplink := range f.uplinks {
		_ = uplink.Close() // which ends its goroutines
	}
	if f.lab == nil {
		return nil
	}
	return f.lab.Close()
}
