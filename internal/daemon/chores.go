package daemon

import (
	"context"
	"runtime/debug"
	"time"

	"laneway/internal/chore"
	"laneway/internal/mono"
)

// sweepPeriod is how often idle flows and buffers are given back.
const sweepPeriod = 2 * time.Second

// runChores makes the periodic checks until ctx ends.
func (p *parts) runChores(ctx context.Context) error {
	alarm := p.edge.choreAlarm
	alarm.ringBy(mono.Now().Add(chore.Beat))
	return alarm.run(ctx, func() { alarm.ringBy(p.chores.Run(mono.Now())) })
}

// sweep runs until ctx ends.
func (p *parts) sweep(ctx context.Context) {
	var trim trimmer
	p.chores.Await(ctx, sweepPeriod, func() bool {
		p.plane.Sweep(mono.Now())
		p.firewall.Sweep(mono.Now())
		p.classes.expire(p.firewall)
		p.earlyAck.sweep(mono.Now())
		p.dns.Sweep(mono.Now())
		p.tables.Check(mono.Now())
		p.edge.ports.DiscardPunches()
		p.fitMemory()
		live := readRuntime("/gc/heap/live:bytes")
		fitCollector(live)
		if trim.due(readRuntime("/gc/heap/allocs:bytes"), live) {
			if trim.burst {
				p.plane.ReleaseKeys()
			}
			go debug.FreeOSMemory() // which an upgrade must not wait for
		}
		return false
	})
}
