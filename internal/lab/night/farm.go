package night

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/fabric"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

const (
	filePort = 2049
	// A path's rate counts Ethernet's header in the lab, and not in the plan.
	framing = 1514.0 / 1500
	// mostBytes bounds a phase on one trunk, and so the number of files that are drawn.
	mostBytes = 1e12
	// downtime is how long a killed daemon stays away.
	downtime = time.Second
)

// node is a host of the plan, in the lab.
type node struct {
	plan.Host
	machine *lab.Host
	daemon  *lab.Daemon // nil with no tunnel
	laneway bool
}

// end returns the node as an end of the night's traffic.
func (n *node) end() traffic.Endpoint {
	if n.daemon == nil {
		return n.machine.Bare()
	}
	return n.machine.Tunnelled()
}

func (n *node) runsNebula() bool { return n.daemon != nil && !n.laneway }

func (n *node) files() netip.AddrPort { return netip.AddrPortFrom(n.end().Addr, filePort) }

// farm is a night that is being run.
type farm struct {
	Options
	cores   cores
	lab     *lab.Lab
	nodes   []*node // by plan.Host.Index
	servers []*traffic.Server
	plain   []*traffic.Session // the transfers outside the tunnel
	real    []realClient
}

// checkSize refuses a night that the lab has no room for, or that needs more descriptors than this process may have.
func (o Options) checkSize() error {
	f := o.Farm
	switch {
	case f.Hosts > fabric.MaxPorts:
		return fmt.Errorf("a lab has at most %d hosts, not %d", fabric.MaxPorts, f.Hosts)
	case f.Paths > fabric.MaxPaths/fabric.Trunk(0, f.Sites):
		return fmt.Errorf("the trunks of %d sites have at most %d paths, not %d", f.Sites, fabric.MaxPaths/fabric.Trunk(0, f.Sites), f.Paths)
	case max(f.Rate, f.LocalRate)*float64(f.Paths)*f.Length.Seconds()/8 > mostBytes:
		return fmt.Errorf("a trunk carries at most %.0f GB in a phase: lower the rate or the length", mostBytes/1e9)
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	for _, b := range append([]Burst{{plan.Start}}, o.Bursts...) {
		need := 2*o.Farm.Hosts + 500 // a namespace and a process for each, and the lab's own
		for _, j := range o.jobs(b) {
			need += 2 * o.connections(j)
		}
		if uint64(need) > limit.Cur {
			return fmt.Errorf("%s needs %d open files, and the limit (ulimit -n) is %d", b, need, limit.Cur)
		}
	}
	return nil
}

func (o Options) jobs(b Burst) (jobs []plan.Job) {
	for _, phase := range b {
		jobs = append(jobs, o.Farm.Jobs(phase)...)
	}
	return jobs
}

func (o Options) connections(j plan.Job) int { return min(o.Farm.Connections, len(j.Files)) }

func (f *farm) withRole(role plan.Role) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.Role != role })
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
	hosts := f.Farm.All()
	f.lab, err = lab.New(lab.Options{
		Hosts: len(hosts), Paths: f.Farm.Paths, Seed: f.Farm.Seed, Plain: true, Apart: f.cores.lab, Inline: true,
		Sites: lab.Sites{Count: f.Farm.Sites, Hosts: len(hosts) / f.Farm.Sites},
		Host: func(i int) lab.HostOptions {
			link := lab.LinkOptions{ReceiveQueues: 2}
			if hosts[i].Role == plan.Filer {
				link.ReceiveQueues = 64
			}
			return lab.HostOptions{Name: hosts[i].String(), Links: []lab.LinkOptions{link}}
		},
	})
	if err != nil {
		return err
	}
	for i, h := range hosts {
		f.nodes = append(f.nodes, &node{Host: h, machine: f.lab.Hosts[i]})
	}
	if err := cmp.Or(f.shapeTrunks(), each(f.nodes, f.prepare)); err != nil {
		return err
	}
	if err := f.startServers(); err != nil {
		return err
	}
	return cmp.Or(f.prepareRealClients(ctx), f.startRendering())
}

func (f *farm) shapeTrunks() error {
	for _, t := range f.Farm.Trunks() {
		for path, rate := range f.Farm.Rates(t) {
			number, d := f.lab.TrunkPath(t.From, t.To, path)
			if t.From == t.To {
				d = lab.Both
			}
			p := lab.Path{Rate: lab.Rate(rate * framing), Queue: f.Farm.QueueOf(t), Delay: f.Farm.RoundTrip(t) / 2, Loss: f.Farm.Loss}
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
	if err := cmp.Or(n.machine.Links[0].ReceiveOn(cpus), n.machine.RefuseOverlay()); err != nil || f.Subject.Binary == "" {
		return err
	}
	o := lab.DaemonOptions{Binary: f.Subject.Binary, Settings: f.Subject.Settings, Limits: lab.Limits{CPUs: cpus}}
	for site := range f.Farm.Sites {
		o.Lighthouses = append(o.Lighthouses, f.first(site, plan.Lighthouse).machine)
	}
	// Nebulas are spread evenly over the ranks.
	isNebula := int(float64(n.Rank+1)*f.NebulaShare) > int(float64(n.Rank)*f.NebulaShare)
	switch {
	case n.Role == plan.Render && isNebula:
		o.Binary, o.Settings = f.Nebula, nil
	case f.Subject.Laneway:
		n.laneway = true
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
	for _, n := range slices.Concat(f.withRole(plan.Lighthouse), f.withRole(plan.Filer)) {
		if n.daemon != nil {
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
	for _, cpu := range slices.Repeat(f.cores.render, f.Rendering) {
		loop := exec.Command("sh", "-c", "while :; do :; done")
		if _, err := f.first(0, plan.Render).machine.Spawn(loop, lab.Limits{CPUs: []int{cpu}}); err != nil {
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
	return each(f.withRole(plan.Render), func(n *node) error { return n.daemon.Launch() })
}

// strike is the event that brings the faults, at the peak.
func (f *farm) strike(ctx context.Context, _ *record) error {
	if f.DeadPaths == 0 && len(f.Killed) == 0 || !traffic.Sleep(ctx, f.peak()) {
		return nil
	}
	for _, t := range f.Farm.Trunks() {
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
	if f.lab == nil {
		return nil
	}
	return f.lab.Close()
}
