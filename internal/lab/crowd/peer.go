package crowd

import (
	"cmp"
	crand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/timer"
)

// sweepGap is ten times the daemon's, as a sweep visits every bucket of an almost empty host.
const sweepGap = 20 * time.Second

// peer is a host's real data path and control plane, with a shard in place of a daemon and an application in place of a kernel.
type peer struct {
	shard  *shard
	number int
	public netip.Addr
	walled bool // it cannot send straight to another of the crowd
	app    application

	plane    *plane.Plane
	mesh     *mesh.Mesh
	ingress  *plane.Ingress
	outbound *plane.Outbound
	inbound  *plane.Inbound
	events   []plane.Event

	tick, expire, sweep *timer.Timer
	expireAt            mono.Time
}

// assemble builds the peer's parts. It touches nothing that the shard's goroutine reads.
func (p *peer) assemble(cfg *config.Config, id *pki.Identity, asNebula bool, random *rand.Rand) error {
	filter, err := firewall.New(cfg.Firewall, id.Newest(), id.CAs())
	if err != nil {
		return err
	}
	p.expireAt = mono.Never
	p.tick = p.newTimer(func(now mono.Time) { p.mesh.Tick(now) })
	p.expire = p.newTimer(func(now mono.Time) { p.expireAt = mono.Never; p.alarm(p.plane.Expire(now)) })
	p.sweep = p.newTimer(func(now mono.Time) { p.plane.Sweep(now); filter.Sweep(now); p.sweep.Set(now.Add(sweepGap)) })
	p.app.pinger, p.app.pull.retry = p.newTimer(p.app.ping), p.newTimer(p.app.askAgain)
	p.plane = plane.New(plane.Config{
		Cipher: cfg.Cipher, Firewall: filter, Routes: route.New(id.Networks(), cfg.Tun, nil), Networks: id.Networks(),
		Device: true, Epoch: random.Uint64(), Alarm: p.alarm, NewIO: func() plane.IO { return p },
		Notify: func(e plane.Event) bool { p.events = append(p.events, e); return true },
	})
	p.plane.SetCaps(cfg.Listen.RateCaps)
	p.ingress, p.outbound, p.inbound = p.plane.NewIngress(), p.plane.NewOutbound(p), p.plane.NewInbound(p)
	p.transmit(mono.Now()) // which allocates its buffer now, and not while it is timed
	ports := p.shard.ports
	if asNebula {
		ports = ports[:1]
	}
	p.mesh, err = mesh.New(mesh.Options{
		Config: cfg, Identity: id, Plane: p.plane, Ports: ports, AsNebula: asNebula, Wall: time.Now, Version: "crowd",
		Rand: random, Entropy: crand.Reader, Log: slog.New(slog.DiscardHandler), Start: p.queueJob, Jobs: 16,
	}, mono.Now())
	return err
}

func (p *peer) newTimer(step func(mono.Time)) *timer.Timer {
	return p.shard.timers.New(func(mono.Time) { p.run(step) })
}

func (p *peer) queueJob(job mesh.Job) {
	queued := mono.Now()
	p.shard.jobs = append(p.shard.jobs, func() { p.shard.waitedSince(queued); p.run(job()) })
}

func (p *peer) alarm(at mono.Time) {
	if at < p.expireAt {
		p.expireAt = at
		p.expire.Set(max(at, mono.Now()))
	}
}

func (p *peer) start() {
	p.shard.peers[p.public] = p
	p.run(func(now mono.Time) {
		p.mesh.Observe(lighthouse.Surroundings{Local: []netip.Addr{p.public}}, now)
		p.sweep.Set(now.Add(sweepGap + rand.N(sweepGap)))
		p.app.start(now)
	})
}

// vanish ends the peer without a word.
func (p *peer) vanish() { delete(p.shard.peers, p.public) }

func (p *peer) leave() {
	p.run(p.mesh.Close)
	p.vanish()
}

// run does one step of a running peer, and then all the work that the step has left.
func (p *peer) run(step func(mono.Time)) {
	if p.shard.peers[p.public] != p {
		return
	}
	now := mono.Now()
	for step(now); len(p.app.outbox)+len(p.events) > 0; {
		p.transmit(now)
		events := p.events
		p.events = nil
		for _, e := range events {
			p.mesh.Handle(e, now)
		}
	}
	p.tick.Set(max(p.mesh.Deadline(), now+1))
}

func (p *peer) transmit(now mono.Time) {
	if n, _, _ := p.outbound.Take(p.ingress, p, now); n > 0 { // only Read could fail
		p.outbound.Flush(now)
	}
}

// Read implements plane.Queue.
func (p *peer) Read(buf []byte) (int, error) {
	if len(p.app.outbox) == 0 {
		return 0, nil
	}
	clear(buf[:offload.HeaderLen])
	n := copy(buf[offload.HeaderLen:], p.app.outbox[0])
	p.app.outbox = p.app.outbox[1:]
	return offload.HeaderLen + n, nil
}

// Send implements plane.IO.
func (p *peer) Send(path plane.Path, batches []plane.GSOBatch) (dropped int) {
	if to := path.Addr.Addr(); !to.Is4() || p.walled && underlay.Contains(to) {
		return 0
	}
	for _, batch := range batches {
		for datagram := range slices.Chunk(batch.Data, cmp.Or(batch.Segment, len(batch.Data), 1)) {
			if p.shard.write(p.public, path, batch.TOS, datagram) != nil {
				dropped++
			}
		}
	}
	return dropped
}

// Deliver implements plane.IO.
func (p *peer) Deliver(parts [][]byte) error {
	p.app.receive(slices.Concat(parts...)[offload.HeaderLen:], mono.Now())
	return nil
}

// Now implements plane.IO.
func (p *peer) Now() mono.Time { return mono.Now() }
