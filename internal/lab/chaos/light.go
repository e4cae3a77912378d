package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const (
	// natTimeout is how long a NAT keeps an idle session under a light load. Punches and reports to the lighthouse come every 5 and 10 s.
	natTimeout = 15 * time.Second
	// spell is how long a pair that is otherwise idle talks for.
	spell = 2 * failoverLimit
)

// startLightLoad gives each pair too little UDP to open lanes: a stream one way, a stream each way, or spells of one.
func (r *run) startLightLoad(ctx context.Context, group *errgroup.Group) {
	rng := rand.New(rand.NewPCG(r.record.Seed, 1))
	start := func(send func(context.Context, *lab.Host, *lab.Host, traffic.UDPOptions) error, from, to *lab.Host) {
		o := traffic.UDPOptions{Rate: []float64{4, 20}[rng.IntN(2)], Sizes: sizeMixes[rng.IntN(2)], Seed: rng.Uint64()}
		group.Go(func() error { return send(ctx, from, to, o) })
	}
	draw := deck(rng, []func(a, b *lab.Host){
		func(a, b *lab.Host) { start(r.steadyUDP, a, b) },
		func(a, b *lab.Host) { start(r.steadyUDP, b, a) },
		func(a, b *lab.Host) { start(r.steadyUDP, a, b); start(r.steadyUDP, b, a) },
		func(a, b *lab.Host) { start(r.spells, a, b) },
		func(a, b *lab.Host) { start(r.spells, b, a) },
	})
	for i, a := range r.lab.Hosts {
		for _, b := range r.lab.Hosts[i+1:] {
			draw()(a, b)
		}
	}
}

// spells sends now and then, and is idle in between for longer than a NAT remembers.
func (r *run) spells(ctx context.Context, from, to *lab.Host, o traffic.UDPOptions) error {
	o.Duration = spell
	for {
		if err := r.steadyUDP(ctx, from, to, o); err != nil || !traffic.Sleep(ctx, natTimeout+slack) {
			return err
		}
		o.Seed++
	}
}
