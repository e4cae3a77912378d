package sim

import (
	"net/netip"
	"time"

	"laneway/internal/config"
	"laneway/internal/lease"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/shape"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// leases drives a process's lease.Node. That is made with its first cap.
type leases struct {
	process *process
	node    *lease.Node
	timer   *timer.Timer
}

func (l *leases) reload(p *process, cfg *config.Config, id *pki.Identity) {
	if l.node == nil && len(cfg.SiteCaps.Caps) == 0 {
		return
	}
	w := p.world
	if l.node == nil {
		hurry := func() { w.After(0, func() { p.run(func(now mono.Time) { l.node.Hurry(now); l.tick(now) }) }) }
		l.process, l.timer = p, w.timers.New(func(mono.Time) { p.run(l.tick) })
		l.node = lease.New(lease.Options{
			Send:   l.send,
			Limits: func(sites []shape.Site) []lease.Limit { return p.plane.SetSiteCaps(sites, hurry) },
			Wall:   func() time.Time { return w.Wall().Add(p.host.Skew) },
			Run:    w.Rand.Uint32(),
		}, p.Now())
	}
	l.node.Reload(cfg.SiteCaps, id.Addrs(), id.Newest().Groups(), p.Now())
	l.timer.Set(w.now)
}

func (l *leases) send(to netip.Addr, body []byte) {
	l.process.plane.SendService(plane.ServiceMessage{Peer: to, Service: wire.ServiceLease, Body: body}, l.process.Now())
}

func (l *leases) tick(now mono.Time) {
	l.timer.Set(max(l.process.clock.when(l.node.Tick(now)), l.process.world.now+1))
}

// handle reports whether an event was for the node.
func (l *leases) handle(e plane.Event, now mono.Time) bool {
	m, ok := e.ServiceMessage()
	if !ok || m.Service != wire.ServiceLease || l.node == nil {
		return false
	}
	l.node.Handle(m.Peer, m.Groups, m.Body, now)
	l.tick(now)
	return true
}
