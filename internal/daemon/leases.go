package daemon

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"laneway/internal/api"
	"laneway/internal/lease"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

// maxLeaseMessages bounds those that wait, each way. A lighthouse may have one from each host of a large site.
const maxLeaseMessages = 4096

// leases runs a lease.Node on a goroutine of its own, so that a lease ends on time however busy the control goroutine is.
type leases struct {
	// inbox is nil until there is a cap.
	inbox atomic.Pointer[chan plane.ServiceMessage]
	// wanted is the configuration to follow, and reloaded says that it has changed.
	wanted            atomic.Pointer[inForce]
	reloaded, hurried chan struct{}
	status            atomic.Pointer[[]lease.Status]
}

func newLeases() *leases {
	return &leases{reloaded: make(chan struct{}, 1), hurried: make(chan struct{}, 1)}
}

func (l *leases) follow(c *inForce) {
	l.wanted.Store(c)
	offer(l.reloaded, struct{}{})
}

// hear does not block.
func (l *leases) hear(m plane.ServiceMessage) (queued bool) {
	inbox := l.inbox.Load()
	return inbox == nil || offer(*inbox, m)
}

// dealLeases runs until ctx ends.
func (p *parts) dealLeases(ctx context.Context) {
	l, started := p.leases, mono.Now()
	for c := l.wanted.Load(); c == nil || len(c.cfg.SiteCaps.Caps) == 0; c = l.wanted.Load() {
		select {
		case <-l.reloaded:
		case <-ctx.Done():
			return
		}
	}
	inbox, outbox := make(chan plane.ServiceMessage, maxLeaseMessages), make(chan plane.ServiceMessage, maxLeaseMessages)
	l.inbox.Store(&inbox)
	go p.sendLeases(ctx, outbox)
	node := lease.New(lease.Options{
		Send: func(to netip.Addr, body []byte) {
			offer(outbox, plane.ServiceMessage{Peer: to, Service: wire.ServiceLease, Body: body})
		},
		Limits: func(sites []shape.Site) []lease.Limit {
			return p.plane.SetSiteCaps(sites, func() { offer(l.hurried, struct{}{}) })
		},
		Wall: time.Now, Run: rand.Uint32() | 1,
	}, started)
	offer(l.reloaded, struct{}{})
	for timer := time.NewTimer(time.Hour); ; {
		select {
		case <-l.reloaded:
			c := l.wanted.Load()
			node.Reload(c.cfg.SiteCaps, c.id.Addrs(), c.id.Newest().Groups(), mono.Now())
		case m := <-inbox:
			node.Handle(m.Peer, m.Groups, m.Body, mono.Now())
		case <-l.hurried:
			node.Hurry(mono.Now())
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := mono.Now()
		timer.Reset(node.Tick(now).Sub(now))
		l.status.Store(new(node.Status(now)))
	}
}

// sendLeases gives the control goroutine all the messages that have gathered, at each of its turns.
func (p *parts) sendLeases(ctx context.Context, outbox <-chan plane.ServiceMessage) {
	for {
		select {
		case first := <-outbox:
			_ = p.control.call(ctx, func(now mono.Time) { // it fails only as the daemon stops
				p.plane.SendService(first, now)
				for range len(outbox) {
					p.plane.SendService(<-outbox, now)
				}
			})
		case <-ctx.Done():
			return
		}
	}
}

func (l *leases) describe() (caps []api.SiteCap) {
	status := l.status.Load()
	if status == nil {
		return nil
	}
	for _, s := range *status {
		caps = append(caps, api.SiteCap{
			From: s.From, To: s.To, Rate: s.Rate, Hosts: s.Hosts, Allowed: s.Allowed, Used: s.Used, Full: s.Full, Lighthouses: s.Dealers, Silent: s.Silent,
		})
	}
	return caps
}
