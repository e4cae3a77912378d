// Package night runs a render farm's night, as package plan draws it, in the simulation. Hosts have all the CPU
// that they want, so it shows what a design does to the trunks, and nothing of its cost but counts of datagrams.
package night

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lab/night/plan"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
	"laneway/internal/wire"
)

const (
	// coalesce is a network card's usual wait before it interrupts.
	coalesce = 50 * time.Microsecond
	// maxDrift is a cheap crystal's error.
	maxDrift  = 50e-6
	tunnelMTU = 1500 - wire.Overhead - sim.UDPFraming + sim.EthernetLen
)

// Night is a farm, and what happens to it.
type Night struct {
	plan.Farm
	Phases []plan.Phase
	// Only, if not 0, leaves out every job but those between that site's hosts and the filers of site 0.
	Only int

	// Bare runs with no tunnel.
	Bare bool
	// Stripe and NoWindows are lanes.stripe, and lanes.windows turned off, on every host.
	Stripe, NoWindows bool
	// Nebulas makes every other render host play Nebula.
	Nebulas bool
	// Relayed puts every host behind a NAT that leaves it only the lighthouse of site 0 as its relay.
	Relayed bool
	// Rivals are endless transfers with no tunnel on each phase's busiest trunk. They begin a second before it,
	// or RivalsFrom into it, and end RivalsUntil into it if that is set.
	Rivals                  int
	RivalsFrom, RivalsUntil time.Duration
	// RivalsUse is their congestion control, or else CUBIC.
	RivalsUse tcp.Algorithm
	// Outage befalls the first phase.
	Outage plan.Outage
	// Freeze, if set, is how long each host stops at a time, for a sixth of the time in all.
	Freeze time.Duration
	// Wait, if set, is how long a render host's daemon waits for a core at a time, which it then has for a tenth as long.
	Wait time.Duration
	// Stagger is how much further apart jobs begin, as on real hosts that wait for cores.
	Stagger time.Duration
	// Skew is how much longer a trunk's last path is than its first, each way.
	Skew time.Duration
	// Slow is how many of each trunk's last paths have plan.SlowShare of their rate. The limit does not allow for them.
	Slow int

	Guests Guests
	// SiteCap, if set, is the share of each trunk that its sending site may use. The limit does not allow for it.
	SiteCap float64

	// Timeline, if set, is given the busiest trunk's state ten times a second.
	Timeline io.Writer
}

// farm is one run of a Night.
type farm struct {
	*Night
	*sim.World
	random *rand.Rand
	sites  []*sim.Site
	trunks map[plan.Trunk]*trunk
	hosts  map[plan.Host]*sim.Host
	// filers lists those among the hosts.
	filers []*sim.Host
	guests guests
	// calls has the time beyond the round trip of each call that has ended in this phase.
	calls []time.Duration
}

type trunk struct {
	*sim.Trunk
	links []sim.Link
}

// Run returns an outcome for each phase. The error is a broken promise, or a night that cannot be drawn.
func (n *Night) Run() ([]Outcome, error) {
	if err := n.Validate(); err != nil {
		return nil, err
	}
	if n.Only < 0 || n.Only >= n.Sites || n.Outage.Paths < 0 || n.Outage.Paths >= n.Paths {
		return nil, fmt.Errorf("the only site must be below %d, and the dead paths fewer than %d", n.Sites, n.Paths)
	}
	f := &farm{
		Night: n, World: sim.New(n.Seed, n.Paths), random: rand.New(rand.NewPCG(n.Seed, 1)),
		trunks: map[plan.Trunk]*trunk{}, hosts: map[plan.Host]*sim.Host{},
	}
	f.buildNetwork()
	f.startHosts()
	for _, j := range f.chosen(n.Calls()) {
		f.call(j)
	}
	var outcomes []Outcome
	for i, phase := range n.Phases {
		outcomes = append(outcomes, f.runPhase(phase, i == 0))
	}
	return outcomes, f.Faults()
}

// chosen returns the jobs that Only leaves.
func (f *farm) chosen(jobs []plan.Job) []plan.Job {
	return slices.DeleteFunc(jobs, func(j plan.Job) bool { return f.Only != 0 && (j.Filer.Site != 0 || j.Client.Site != f.Only) })
}

func (f *farm) buildNetwork() {
	f.Net.Framing = sim.UDPFraming - sim.EthernetLen // as the limit counts
	for range f.Sites {
		f.sites = append(f.sites, &sim.Site{Trunks: map[*sim.Site]*sim.Trunk{}})
	}
	for _, t := range f.Trunks() {
		var links []sim.Link
		for i, rate := range f.Rates(t) {
			delay := f.RoundTrip(t)/2 + f.Skew*time.Duration(i)/time.Duration(max(1, f.Paths-1))
			if i >= f.Paths-f.Slow {
				rate *= plan.SlowShare
			}
			links = append(links, sim.Link{Rate: rate, Delay: delay, Jitter: f.Jitter, Queue: f.QueueOf(t), Loss: f.Loss})
		}
		f.trunks[t] = &trunk{sim.NewTrunk(links), links}
		f.sites[t.From].Trunks[f.sites[t.To]] = f.trunks[t].Trunk
	}
}

// host returns one of the plan's, which is made when it is first needed. Sites have neighbouring prefixes.
func (f *farm) host(p plan.Host) *sim.Host {
	if h := f.hosts[p]; h != nil {
		return h
	}
	h, n := f.AddHost(p.String()), p.Index-f.Host(p.Site, plan.Lighthouse, 0).Index+1
	h.Move(netip.AddrFrom4([4]byte{198, 19, byte(p.Site*16 + n>>8), byte(n)}))
	h.Site, h.Coalesce = f.sites[p.Site], coalesce
	h.Config.Tun.MTU, h.Config.Lanes.Windows, h.Config.Lanes.Stripe = tunnelMTU, !f.NoWindows, f.Stripe
	h.Nebula = f.Nebulas && p.Role == plan.Render && p.Rank%2 == 1
	h.Clock = sim.Clock{Ahead: time.Duration(f.random.Int64N(int64(time.Hour))), Drift: maxDrift * (2*f.random.Float64() - 1)}
	if f.hosts[p] = h; p.Role == plan.Filer {
		f.filers = append(f.filers, h)
	}
	return h
}

// startHosts leaves every pair that will have a job with an idle tunnel.
func (f *farm) startHosts() {
	pairs := f.chosen(slices.Concat(f.Jobs(plan.Start), f.Jobs(plan.Caches)))
	for _, j := range pairs {
		if !f.Relayed {
			f.host(j.Client).Knows(f.host(j.Filer))
		}
	}
	if f.Relayed {
		f.relay(pairs)
	}
	f.addGuests()
	f.capSites()
	for _, h := range f.Hosts() {
		if !f.Bare {
			h.Start()
		}
		if f.Freeze > 0 {
			f.AddFreezes(f.random.Uint64(), h, f.Freeze, 5*f.Freeze)
		}
		if f.Wait > 0 && !slices.Contains(f.filers, h) {
			f.AddPauses(f.random.Uint64(), h, f.Wait, f.Wait/10)
		}
	}
	for _, j := range pairs {
		f.soon(time.Second, func() { f.AddFlow(f.host(j.Client), f.host(j.Filer), time.Hour, 0).Route = f.route() })
	}
	f.World.Run(2 * time.Second)
}

func (f *farm) relay(pairs []plan.Job) {
	hub := f.host(f.Host(0, plan.Lighthouse, 0))
	for _, j := range pairs {
		for _, h := range []*sim.Host{f.host(j.Client), f.host(j.Filer)} {
			if h.Config.Relay.Relays == nil {
				h.UseLighthouse(hub)
				h.UseRelay(hub)
				h.SetNAT(sim.SymmetricNAT)
			}
		}
	}
}

func (f *farm) route() sim.Route { return sim.Route{Direct: f.Bare} }

// soon calls do at a random time within a span.
func (f *farm) soon(span time.Duration, do func()) {
	f.After(time.Duration(f.random.Int64N(int64(span))), do)
}
