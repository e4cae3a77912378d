package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laneway/internal/sim"
)

const (
	ms     = time.Millisecond
	second = time.Second
	mbit   = 1e6

	// coalesce is a network card's usual wait before it interrupts.
	coalesce = 50 * time.Microsecond
	// controlTime is what a real daemon takes to send a probe.
	controlTime = 20 * time.Microsecond
	// maxDrift is a cheap crystal's error.
	maxDrift   = 50e-6
	streamSize = 1200
	callGap    = 2 * ms
	// Files have a Pareto distribution of this shape, between these sizes.
	fileShape, minFile, maxFile = 1.1, 64 << 10, 32 << 20
)

// trial is one subject's run of a scenario.
type trial struct {
	*Scenario
	*sim.World
	subject Subject
	seed    uint64
	// near is the senders' site, and far the receivers'.
	near, far          *sim.Site
	senders, receivers []*sim.Host
	out, back          *planner
	began              time.Duration

	transfers, pulls []*sim.Transfer
	streams          []*sim.Flow
	calls            []*sim.Calls
	work             farmWork
}

// Run runs the scenario. If timeline is not nil, it is given the state of every
// flow and path four times a second, and the daemons' logs.
func (s *Scenario) Run(subject Subject, seed uint64, timeline io.Writer) *Outcome {
	if s.OneLink && subject == Ideal {
		s = s.onOneLink()
	}
	if s.CleanIdeal && subject == Ideal {
		s = s.withoutLoss()
	}
	t := &trial{Scenario: s, World: sim.New(seed, len(s.Paths)), subject: subject, seed: seed, near: &sim.Site{}, far: &sim.Site{}}
	if timeline != nil {
		t.LogTo(timeline, func() time.Duration { return t.Elapsed() - t.began })
	}
	t.build()
	t.prepare()
	t.began = t.Elapsed()
	t.disturb()
	t.load()
	return t.measure(timeline)
}

// random returns a stream of choices that is the same for every subject.
func (t *trial) random(purpose, n int) *rand.Rand {
	return rand.New(rand.NewPCG(t.seed, uint64(purpose)<<32|uint64(n)))
}

// The purposes of random streams.
const (
	forClocks = iota + 2 // after farm.Stream, which scenarios are drawn from
	forNeighbours
	forStarts
	forPulls
	forRates
)

func (t *trial) build() {
	t.Net.Framing = sim.UDPFraming
	for i, p := range t.Paths {
		t.Net.Links[i] = p.Link
	}
	clocks := t.random(forClocks, 0)
	if t.Farm != nil {
		t.buildFarm(clocks)
		return
	}
	add := func(name string, n int, site *sim.Site) (hosts []*sim.Host) {
		for i := range max(n, 1) {
			hosts = append(hosts, t.addHost(fmt.Sprint(name, i), site, clocks))
		}
		return hosts
	}
	t.senders, t.receivers = add("a", t.Senders, t.near), add("b", t.Receivers, t.far)
	t.eachPair(func(a, b *sim.Host) {
		b.Nebula = t.Nebula
		a.Knows(b)
		b.Knows(a)
	})
}

func (t *trial) addHost(name string, site *sim.Site, clocks *rand.Rand) *sim.Host {
	h := t.AddHost(name)
	h.Site, h.Coalesce, h.ControlTime, h.Config.Tun.MTU = site, coalesce, controlTime, tunnelMTU
	h.Config.Lanes.Windows = !t.NoWindows
	h.Config.Lanes.Stripe = t.Stripe
	h.Clock = sim.Clock{Ahead: time.Duration(clocks.Int64N(int64(time.Hour))), Drift: maxDrift * (2*clocks.Float64() - 1)}
	return h
}

// eachPair visits the pairs that may have traffic.
func (t *trial) eachPair(do func(a, b *sim.Host)) {
	if t.Farm != nil {
		for _, pair := range t.Farm.Pairs() {
			do(t.work.hosts[pair.Server], t.work.hosts[pair.Client])
		}
		return
	}
	for _, a := range t.senders {
		for _, b := range t.receivers {
			do(a, b)
		}
	}
}

func (t *trial) daemons() []*sim.Host {
	if t.subject != Laneway {
		return nil
	}
	return slices.Concat(t.senders, t.receivers, t.work.hosts)
}

func (t *trial) pair(flow int) (a, b *sim.Host) {
	return t.senders[flow%len(t.senders)], t.receivers[flow%len(t.receivers)]
}

// prepare brings the tunnels to the scenario's Start.
func (t *trial) prepare() {
	if t.subject != Laneway {
		return
	}
	for _, h := range t.daemons() {
		h.Start()
	}
	switch t.Start {
	case Idle:
		t.eachPair(func(a, b *sim.Host) { t.AddFlow(a, b, time.Hour, 0) })
	case Warm:
		for i := range t.Transfers {
			a, b := t.pair(i)
			t.After(5*second, t.AddTransfer(a, b, sim.TransferOptions{Algorithm: t.Algorithm}).Sender.Close)
		}
		t.World.Run(10 * time.Minute)
	case Cold:
	}
	t.World.Run(second)
}

// disturb starts what the subject cannot control.
func (t *trial) disturb() {
	r := t.random(forNeighbours, 0)
	from, to := t.AddHost("rival"), t.AddHost("rival's peer")
	from.Site, to.Site, from.Coalesce, to.Coalesce = t.near, t.far, coalesce, coalesce
	for i, p := range t.Paths {
		if p.Bursts > 0 {
			t.AddBursts(r.Uint64(), t.near, i, p.Bursts*p.Rate, p.Spell, p.Spell)
		}
		for range p.Rivals {
			t.AddTransfer(from, to, sim.TransferOptions{Algorithm: t.Algorithm, Route: sim.Route{Direct: true, Pinned: true, Link: i, Back: i}})
		}
	}
	if t.Freeze > 0 {
		for _, h := range slices.Concat(t.senders, t.receivers) {
			t.AddFreezes(r.Uint64(), h, t.Freeze, 5*t.Freeze)
		}
	}
	if t.Vary > 0 {
		t.vary(t.random(forRates, 0))
	}
	if t.Rehash > 0 {
		t.After(t.Rehash, t.Net.Rehash)
	}
	for i := 1; i < len(t.Paths) && t.Outage > 0 && t.subject != Ideal; i++ {
		t.After(faultAt, func() { t.Net.Links[i].Dead = true })
		t.After(faultAt+t.Outage, func() { t.Net.Links[i].Dead = false })
	}
	if t.Quota > 0 {
		t.throttle()
	}
	if t.Fault != nil && t.subject != Ideal {
		t.After(faultAt, func() { t.Fault(t.World, &t.Net.Links[t.streams[0].Link]) })
	}
}

// load starts the traffic. Flows that begin together do so within a millisecond.
func (t *trial) load() {
	if t.Farm != nil {
		t.loadFarm()
		return
	}
	quiet := slices.Clone(t.Paths)
	for i := range quiet {
		quiet[i].Bursts, quiet[i].Rivals = 0, 0
	}
	shift := min(t.Reverse, 1)
	t.out, t.back = newPlanner(t.subject, t.Paths, shift), newPlanner(t.subject, quiet, shift)
	r := t.random(forStarts, 0)
	soon := func(after time.Duration, do func()) { t.After(after+time.Duration(r.Int64N(int64(ms))), do) }
	transfer := func(i int, from, to *sim.Host, route sim.Route) {
		soon(time.Duration(i)*t.Stagger, func() {
			t.transfers = append(t.transfers, t.AddTransfer(from, to, sim.TransferOptions{Algorithm: t.Algorithm, Route: route}))
		})
	}
	for i := range t.Transfers {
		a, b := t.pair(i)
		transfer(i, a, b, t.out.heavy())
	}
	for i := range t.Reverse {
		a, b := t.pair(i)
		transfer(i, b, a, t.back.heavy())
	}
	for i := range t.Streams {
		a, b := t.pair(i)
		route := t.out.heavy()
		soon(0, func() {
			f := t.AddFlow(a, b, time.Duration(float64(second)/t.StreamRate), streamSize)
			f.Route, t.streams = route, append(t.streams, f)
		})
	}
	for i := range t.Calls {
		a, b := t.pair(i)
		soon(0, func() { t.calls = append(t.calls, t.AddCalls(a, b, callGap, t.out.light())) })
	}
	for i := range t.Pulls * len(t.receivers) {
		soon(0, func() { t.pull(t.receivers[i%len(t.receivers)], t.random(forPulls, i)) })
	}
}

// pull fetches one file after another.
func (t *trial) pull(client *sim.Host, r *rand.Rand) {
	server := t.senders[rand.NewZipf(r, 1.1, 1, uint64(len(t.senders)-1)).Uint64()]
	size, route := min(minFile*math.Pow(1-r.Float64(), -1/fileShape), maxFile), t.out.heavy()
	t.pulls = append(t.pulls, t.AddTransfer(server, client, sim.TransferOptions{
		Size: int64(cmp.Or(t.FileSize, size)), Algorithm: t.Algorithm, Route: route,
		Done: func() {
			t.out.release(route)
			t.pull(client, r)
		},
	}))
}
