package crowd

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab/traffic"
	"laneway/internal/mono"
)

const (
	// failoverLimit is the promise. Replies come a whole number of ping gaps apart, so a silence must pass it by more than their jitter.
	failoverLimit = 3 * time.Second
	replyJitter   = 100 * time.Millisecond
	hubTimeout    = time.Minute // for any one request
	poll          = 50 * time.Millisecond
	witnessRate   = 20e6 // bits a second
)

func (r *run) api() *api.Client {
	client := r.hub.API()
	client.Timeout = hubTimeout
	return client
}

func (r *run) hubMegabytes() (float64, error) {
	bytes, err := r.hub.Process().RSS()
	return float64(bytes) / 1e6, err
}

func watch(peers []*peer) {
	now := mono.Now()
	each(peers, func(p *peer) { p.app.watch(now) })
}

// takeLoad returns the worst of the shards' loads since it was last called.
func (r *run) takeLoad() (worst load) {
	for _, s := range r.shards {
		s.mu.Lock()
		worst, s.load = load{max(worst.busy, s.load.busy), max(worst.lag, s.load.lag)}, load{}
		s.mu.Unlock()
	}
	return worst
}

// measure runs an event, and records what it cost the hub and the crowd.
func (r *run) measure(ctx context.Context, event func() error) error {
	var profiling errgroup.Group
	profiling.Go(func() error { return r.profile(ctx, "cpu") })
	watch(r.peers)
	r.takeLoad()
	start, process := time.Now(), r.hub.Process()
	before, err := process.CPUTime()
	if err := cmp.Or(err, event()); err != nil {
		return err
	}
	span, load := time.Since(start), r.takeLoad()
	if !r.hub.Running() {
		return errors.New("the hub has died:\n" + r.hub.Log())
	}
	if process != r.hub.Process() { // after an upgrade, only the new one counts
		before = 0
	}
	after, cpuErr := r.hub.Process().CPUTime()
	memory, err := r.hubMegabytes()
	r.result.add("% of a core", 100*float64(after-before)/float64(span))
	r.result.add("MB", memory)
	r.result.add("% crowd busy", 100*float64(load.busy)/float64(span))
	r.result.add("s crowd lag", load.lag.Seconds())
	r.result.Late = load.lag > pingGap/2
	r.judgeDeliveries(r.peers)
	return cmp.Or(cpuErr, err, profiling.Wait(), r.profile(ctx, "heap"), r.countTunnels(ctx))
}

// profile saves one of a kind that the API knows. A CPU profile begins with the event, and a heap profile follows it.
func (r *run) profile(ctx context.Context, kind string) error {
	if r.Profiles == "" || !r.Laneway || r.result.Event == Upgrade {
		return nil
	}
	data, err := r.api().Profile(ctx, kind, r.Watch/2)
	if err != nil {
		return err
	}
	return cmp.Or(os.MkdirAll(r.Profiles, 0o755), os.WriteFile(filepath.Join(r.Profiles, string(r.result.Event)+"."+kind+".pprof"), data, 0o644))
}

func (r *run) countTunnels(ctx context.Context) error {
	if !r.Laneway {
		return nil
	}
	status, err := r.api().Query(ctx, api.Query{NoPeers: true})
	if err == nil {
		r.result.add("tunnels", float64(status.Tables["tunnels"]))
	}
	return err
}

// judgeDeliveries holds only a Laneway hub to order, since Nebula does not promise it.
func (r *run) judgeDeliveries(peers []*peer) {
	var sum wrong
	each(peers, func(p *peer) {
		sum, p.app.wrong = wrong{sum.damaged + p.app.wrong.damaged, sum.late + p.app.wrong.late}, wrong{}
	})
	if sum.damaged > 0 {
		r.result.violate("%d packets were damaged, or reached the wrong peer", sum.damaged)
	}
	if sum.late > 0 && r.Laneway {
		r.result.violate("%d packets came twice or out of order", sum.late)
	}
}

// unbroken holds an event to the failover promise, for the peers that run from its start to its end.
func (r *run) unbroken(event func() error) func() error {
	return func() error {
		start := mono.Now()
		err := event()
		var longest time.Duration
		over := 0
		each(r.peers, func(p *peer) {
			for _, f := range p.app.flows {
				if f.since > start {
					continue
				}
				silence := max(f.silence, mono.Now().Sub(f.heard))
				if longest = max(longest, silence); silence > failoverLimit+replyJitter {
					over++
				}
			}
		})
		r.result.add("s longest silence", longest.Seconds())
		if r.result.add("silent over 3 s", float64(over)); over > 0 {
			r.result.violate("%d flows had no answer for over %v", over, failoverLimit)
		}
		return err
	}
}

// measureWitnessed is measure beside the witness's traffic. It also times the hub's control plane.
func (r *run) measureWitnessed(ctx context.Context, event func() error) error {
	during, stop := context.WithCancel(ctx)
	hub, witness, seed := r.hub.Host.Tunnelled(), r.witness.Host.Tunnelled(), r.lab.Options.Seed
	var g errgroup.Group
	var tcp *traffic.BulkResult
	var udp *traffic.UDPResult
	var delay time.Duration
	g.Go(func() (err error) {
		tcp, err = traffic.Bulk(during, witness, hub, traffic.BulkOptions{Reverse: true, Congestion: "cubic", Rate: witnessRate, Seed: seed, Grace: hubTimeout})
		return err
	})
	g.Go(func() (err error) {
		udp, err = traffic.UDP(during, hub, witness, traffic.UDPOptions{Rate: 100, Seed: seed})
		return err
	})
	g.Go(func() error { delay = r.worstControlDelay(during); return nil })
	traffic.Sleep(ctx, 5*poll) // for the transfer to be under way
	err := r.measure(ctx, event)
	stop()
	if err := cmp.Or(err, g.Wait()); err != nil {
		return err
	}
	r.result.add("s TCP stall", tcp.LongestStall.Seconds())
	r.result.add("s UDP gap", udp.LongestGap.Seconds())
	if r.Laneway {
		r.result.add("s control delay", delay.Seconds())
	} else {
		udp.Reordered = 0
	}
	if err := cmp.Or(tcp.Err(), udp.Err()); err != nil {
		r.result.violate("the witness: %v", err)
	}
	if stall := max(tcp.LongestStall, udp.LongestGap); stall > failoverLimit {
		r.result.violate("the witness stalled for %v", stall.Round(time.Millisecond))
	}
	return nil
}

// worstControlDelay asks the hub to ping its own address until ctx ends. The control plane
// refuses that, and sends nothing, so the time is that of waiting for it.
func (r *run) worstControlDelay(ctx context.Context) (worst time.Duration) {
	for client := r.api(); r.Laneway && traffic.Sleep(ctx, poll); {
		start := time.Now()
		_, _ = client.Ping(ctx, r.hub.Host.Overlay.String())
		worst = max(worst, time.Since(start))
	}
	return worst
}

// await waits until no peer is waiting, or Patience is over, and returns how many still are.
func (r *run) await(ctx context.Context, peers []*peer, waiting func(*peer) bool) int {
	for start := time.Now(); len(peers) > 0 && time.Since(start) < r.Patience && traffic.Sleep(ctx, 2*poll); {
		var left []*peer
		each(peers, func(p *peer) {
			if waiting(p) {
				left = append(left, p)
			}
		})
		peers = left
	}
	return len(peers)
}

func (r *run) awaitAnswers(ctx context.Context, peers []*peer) []time.Duration {
	if left := r.await(ctx, peers, func(p *peer) bool {
		return slices.ContainsFunc(p.app.flows, func(f flow) bool { return f.first == 0 })
	}); left > 0 {
		r.result.violate("%d peers had no answer in %v", left, r.Patience)
	}
	return firstAnswers(peers)
}

// firstAnswers returns how long each flow waited for its first answer, or has waited so far.
func firstAnswers(peers []*peer) (waits []time.Duration) {
	each(peers, func(p *peer) {
		for _, f := range p.app.flows {
			waits = append(waits, cmp.Or(f.first, mono.Now().Sub(f.since)))
		}
	})
	return waits
}

func (r *run) recordAnswers(waits []time.Duration) {
	all := traffic.Summarise(waits)
	r.result.add("s until half up", all.P50.Seconds())
	r.result.add("s until all up", all.Max.Seconds())
}

// awaitCrowd records how long the whole crowd takes to be answered, and to settle.
func (r *run) awaitCrowd(ctx context.Context) {
	start := time.Now()
	r.recordAnswers(r.awaitAnswers(ctx, r.peers))
	r.settle(ctx)
	r.result.add("s until settled", time.Since(start).Seconds())
}

// settle waits for a moment at which every flow's latest ping has been answered, unless it has only just left.
func (r *run) settle(ctx context.Context) {
	for start := time.Now(); time.Since(start) < r.Patience; {
		behind, due := false, mono.Now().Add(-pingGap*3/2)
		each(r.peers, func(p *peer) {
			behind = behind || slices.ContainsFunc(p.app.flows, func(f flow) bool { return f.newest < due })
		})
		if !behind || !traffic.Sleep(ctx, 5*poll) {
			return
		}
	}
	r.result.violate("pings were still lost or late after %v", r.Patience)
}
