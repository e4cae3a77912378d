package daemon

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/api"
	"laneway/internal/lease"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

// maxLeaseMessages bounds those that wait to be sent. A lighthouse may have one for each host of a large site.
const maxLeaseMessages = 4096

// leases runs a lease.Node apart from the control goroutine, so that a lease ends on time however busy that is.
// A message is taken by the thread that has read it, as to wake another would cost more than all the rest.
type leases struct {
	// wanted is the configuration to follow, and reloaded says that it has changed.
	wanted            atomic.Pointer[inForce]
	reloaded, hurried chan struct{}

	mu sync.Mutex
	// node is nil until there is a cap. Its timer is set for due.
	node  *lease.Node
	timer *time.Timer
	due   mono.Time
}

func newLeases() *leases {
	return &leases{reloaded: make(chan struct{}, 1), hurried: make(chan struct{}, 1)}
}

func (l *leases) follow(c *inForce) {
	l.wanted.Store(c)
	offer(l.reloaded, struct{}{})
}

// act calls the node, if there is one, and then its Tick.
func (l *leases) act(call func(now mono.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.node == nil {
		return
	}
	now := mono.Now()
	call(now)
	if due := l.node.Tick(now); due < l.due {
		l.due = due
		l.timer.Reset(due.Sub(now))
	}
}

func (l *leases) hear(m plane.ServiceMessage) {
	l.act(func(now mono.Time) { l.node.Handle(m.Peer, m.Groups, m.Body, now) })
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
	outbox := make(chan plane.ServiceMessage, maxLeaseMessages)
	go p.sendLeases(ctx, outbox)
	l.mu.Lock()
	l.timer, l.due = time.NewTimer(time.Hour), mono.Never
	l.node = lease.New(lease.Options{
		Send: func(to netip.Addr, body []byte) {
			offer(outbox, plane.ServiceMessage{Peer: to, Service: wire.ServiceLease, Body: body})
		},
		Limits: func(sites []shape.Site) []lease.Limit {
			return p.plane.SetSiteCaps(sites, func() { offer(l.hurried, struct{}{}) })
		},
		Wall: time.Now, Run: rand.Uint32() | 1,
	}, started)
	l.mu.Unlock()
	for offer(l.reloaded, struct{}{}); ; {
		select {
		case <-l.reloaded:
			c := l.wanted.Load()
			l.act(func(now mono.Time) { l.node.Reload(c.cfg.SiteCaps, c.id.Addrs(), c.id.Newest().Groups(), now) })
		case <-l.hurried:
			l.act(l.node.Hurry)
		case <-l.timer.C:
			l.act(func(mono.Time) { l.due = mono.Never })
		case <-ctx.Done():
			return
		}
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
	var status []lease.Status
	l.act(func(now mono.Time) { status = l.node.Status(now) })
	for _, s := range status {
		caps = append(caps, api.SiteCap{
			From: s.From, To: s.To, Rate: s.Rate, Hosts: s.Hosts, Allowed: s.Allowed, Used: s.Used, Full: s.Full, Lighthouses: s.Dealers, Silent: s.Silent,
		})
	}
	return caps
}
