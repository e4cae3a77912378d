package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"laneway/internal/firewall"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/timer"
)

const (
	sweepInterval = 2 * time.Second
	// maxBacklog stands for the socket and device queues of a paused daemon.
	maxBacklog = 2000
	// maxSpins is how often a daemon may ask to be woken at the present instant.
	maxSpins = 1000
)

// process is one run of a daemon. It does for the plane and the mesh what the
// daemon's goroutines do, one step at a time.
type process struct {
	host  *Host
	world *World
	clock Clock
	ports []uint16

	filter   *firewall.Firewall
	plane    *plane.Plane
	mesh     *mesh.Mesh
	leases   leases
	ingress  *plane.Ingress
	outbound *plane.Outbound
	inbound  *plane.Inbound
	events   []plane.Event
	queues

	tick, expire, sweep *timer.Timer
	tickAt, expireAt    mono.Time
	ticked              mono.Time
	spins               int

	dead, paused bool
	backlog      []func(mono.Time)
}

func startProcess(h *Host) (*process, error) {
	w, id, cfg := h.world, pkitest.Identity(h.Material), *h.Config
	p := &process{host: h, world: w, clock: h.Clock, ports: []uint16{ListenPort}, tickAt: mono.Never, expireAt: mono.Never}
	if h.Nebula {
		cfg.Lanes.Count = 0
	} else {
		for i := range uint16(poolSize) {
			p.ports = append(p.ports, firstPoolPort+i)
		}
	}
	filter, err := firewall.New(cfg.Firewall, id.Initiating().Cert, id.CAs())
	if err != nil {
		return nil, err
	}
	p.tick = w.timers.New(func(mono.Time) {
		p.tickAt = mono.Never
		p.run(p.onTick)
	})
	p.expire = w.timers.New(func(mono.Time) {
		p.expireAt = mono.Never
		p.run(func(now mono.Time) { p.alarm(p.plane.Expire(now)) })
	})
	p.sweep = w.timers.New(func(mono.Time) {
		p.run(func(now mono.Time) {
			p.plane.Sweep(now)
			filter.Sweep(now)
			p.sweep.Set(w.now.Add(sweepInterval))
		})
	})
	p.sweep.Set(w.now.Add(sweepInterval))
	p.initQueues()
	p.plane = plane.New(plane.Config{
		Cipher: cfg.Cipher, Firewall: filter, Routes: route.New(id.Networks(), cfg.Tun, nil), Networks: id.Networks(),
		Receivers: 1, Device: true, Epoch: w.Rand.Uint64(), Alarm: p.alarm, InheritDSCP: cfg.Listen.DSCP.Inherit,
		BBRMinRTT: w.bbrMinRTT, AsNebula: h.Nebula,
		NewIO:  func() plane.IO { return p },
		Notify: func(e plane.Event) bool { p.events = append(p.events, e); return true },
	})
	p.plane.SetUnread(p.unread)
	p.plane.SetCaps(cfg.Listen.RateCaps)
	p.filter = filter
	filter.SetClasses(cfg.Traffic.Classes)
	p.ingress, p.outbound, p.inbound = p.plane.NewIngress(), p.plane.NewOutbound(p), p.plane.NewInbound(p)
	p.mesh, err = mesh.New(mesh.Options{
		Config: &cfg, Identity: id, Plane: p.plane, Ports: p.ports, AsNebula: h.Nebula, RekeyPackets: h.RekeyPackets, NoLaneFrames: h.NoLaneFrames,
		Wall: func() time.Time { return w.Wall().Add(h.Skew) },
		Rand: rand.New(w.entropy()), Entropy: w.entropy(), Log: slog.New(w.Logs).With("host", h.Name),
		Jobs: h.Workers, Shards: 4, Fan: h.Fan,
		Start: func(job mesh.Job) {
			w.After(h.JobTime, func() { p.run(func(now mono.Time) { job()(now) }) })
		},
	}, p.Now())
	p.leases.reload(p, &cfg, id)
	if err == nil && h.closes != nil {
		err = p.mesh.CloseLost(h.closes, p.Now())
	}
	return p, err
}

// run does one step, then whatever the step has left for the control plane.
func (p *process) run(step func(mono.Time)) {
	if p.dead {
		return
	}
	if p.paused {
		p.backlog = append(p.backlog, step)
		return
	}
	now := p.Now()
	step(now)
	for i := 0; i < len(p.events); i++ {
		if !p.leases.handle(p.events[i], now) {
			p.mesh.Handle(p.events[i], now)
		}
	}
	clear(p.events)
	p.events = p.events[:0]
	if at := p.mesh.Deadline(); at != p.tickAt {
		p.tickAt = at
		p.tick.Set(max(p.clock.when(at), p.world.now))
	}
}

func (p *process) onTick(now mono.Time) {
	if p.spins++; now != p.ticked {
		p.ticked, p.spins = now, 0
	}
	if p.spins > maxSpins {
		p.world.fault("%s spins: its deadline stays at or before the present", p.host.Name)
		p.kill()
		return
	}
	p.mesh.Tick(now)
}

func (p *process) alarm(at mono.Time) {
	if at < p.expireAt {
		p.expireAt = at
		p.expire.Set(max(p.clock.when(at), p.world.now+1))
	}
}

func (p *process) kill() {
	p.dead, p.backlog = true, nil
	p.tick.Stop()
	p.expire.Stop()
	p.sweep.Stop()
	p.interrupt.Stop()
}

// pause ends with the timers firing before the socket is read, which is the harder order.
func (p *process) pause(d time.Duration) {
	if p.paused {
		return
	}
	p.paused = true
	p.world.After(d, func() {
		backlog := p.backlog
		p.paused, p.backlog = false, nil
		p.run(p.onTick)
		for _, step := range backlog {
			p.run(step)
		}
	})
}
