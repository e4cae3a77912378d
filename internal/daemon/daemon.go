// Package daemon wires the parts of a host together, and owns their goroutines.
// It holds no protocol logic.
package daemon

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/bound"
	"laneway/internal/chore"
	"laneway/internal/config"
	"laneway/internal/dns"
	"laneway/internal/firewall"
	"laneway/internal/fleet/agent"
	"laneway/internal/logging"
	"laneway/internal/mesh"
	"laneway/internal/metrics"
	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/observe"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/pump"
	"laneway/internal/route"
	"laneway/internal/wire"
)

// maxWantedNames bounds the names that wait to be looked up early. Any more wait for static_map.cadence.
const maxWantedNames = 256

// parts are the pieces of a running host. The fields are fixed once assembled.
type parts struct {
	log         *logging.Logger
	edge        *edge
	firewall    *firewall.Firewall
	plane       *plane.Plane
	device      pump.Device
	carrier     pump.Carrier
	supers      offload.Supers
	earlyAck    earlyAck
	farPeers    *farPeers
	control     *control
	mesh        *mesh.Mesh      // for the control goroutine only
	heir        *mesh.Successor // nil unless the mesh has inherited tunnels that it is yet to resume
	dns         *dns.Server
	leases      *leases
	chores      chore.List
	classes     classRules
	hostNames   hostNames
	gateways    gateways
	lateSenders lateSenders
	tableBytes  int         // see fitMemory
	names       chan string // to look up again
	tables      *bound.Reporter
	exporter    *metrics.Exporter                // nil until the parts run
	agent       atomic.Pointer[agent.Agent]      // nil unless one runs
	observer    atomic.Pointer[observe.Observer] // nil unless a fleet wants summaries
}

// assemble builds the parts on an open edge. It starts no goroutine, and makes no netlink dump, as traffic may be waiting.
func assemble(cfg *config.Config, id *pki.Identity, edge *edge, version string, log *logging.Logger) (*parts, error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	random := rand.New(rand.NewChaCha8(seed))

	p := &parts{log: log, farPeers: newFarPeers(), edge: edge, dns: dns.NewServer(log.Logger), names: make(chan string, maxWantedNames)}
	p.hostNames.queries = make(chan plane.ServiceMessage, maxNameQueries)
	p.gateways.notices = make(chan plane.ServiceMessage, maxLANNotices)
	p.dns.SetHost(cfg, id)
	var err error
	if p.firewall, err = firewall.New(cfg.Firewall, id.Newest(), id.CAs()); err != nil {
		return nil, err
	}
	p.firewall.OnRefusal(logRefusals(log.Logger))
	var queueOf func(*packet.Flow) int
	sockets := new(nic.Sockets)
	p.device, p.carrier = pump.NoDevice{}, edge.carrier
	if edge.device != nil {
		p.device = pump.TUN(edge.device, log.Logger, func() { p.plane.CountRefusedWrite() })
		queueOf = edge.device.QueueOf
		sockets.Link = edge.device.Index()
		p.device = p.earlyAck.attach(p, id, sockets)
		p.firewall.UseSockets(sockets.Accepted, &edge.history.Served)
	}
	if edge.stack != nil {
		p.device, queueOf = edge.stack, edge.stack.QueueOf
	}
	output := pump.NewOutput(p.device, p.carrier)
	p.control = newControl(edge.controlAlarm, output.NewIO)
	p.control.inbox.links.Store(edge.links)
	p.plane = plane.New(plane.Config{
		Cipher:    cfg.Cipher,
		Firewall:  p.firewall,
		Routes:    route.New(id.Networks(), cfg.Tun, edge.systemRoutes),
		Networks:  id.Networks(),
		Receivers: edge.ports.Receivers(),
		Device:    p.device != pump.NoDevice{},
		QueueOf:   queueOf,
		BBRMinRTT: sockets.BBRMinRTT,
		Promises:  p.earlyAck.table,
		USO:       edge.device != nil && edge.device.Features().USO,
		Epoch:     random.Uint64(),
		NewIO:     output.NewIO,
		OwnIO:     p.control.outbox,
		Notify:    p.notify,
		Alarm:     edge.planeAlarm.ringBy,
		OwnAlarm:  func(at mono.Time) { edge.planeAlarm.ringBy(p.control.shared(at)) },

		NoECN:       !cfg.Listen.ECN,
		DSCP:        cfg.Listen.DSCP.Fixed,
		InheritDSCP: cfg.Listen.DSCP.Inherit,
	})
	p.plane.SetCaps(cfg.Listen.RateCaps)
	p.leases = newLeases()
	p.followTraffic(&inForce{cfg: cfg, id: id})
	p.fitMemory()
	p.tables = bound.NewReporter(log.Logger, &p.plane.Overflows, &p.earlyAck.overflows, &p.control.inbox.overflows, p.firewall.Overflows(), p.dns.Overflows())
	p.mesh, err = mesh.New(mesh.Options{
		Config:      cfg,
		Identity:    id,
		Plane:       p.plane,
		Ports:       edge.ports.Numbers(),
		Wall:        time.Now,
		Rand:        random,
		Entropy:     crand.Reader,
		Log:         log.Logger,
		Start:       func(job mesh.Job) { p.control.jobs <- job },
		Jobs:        cap(p.control.jobs),
		Shards:      p.control.crew.shards(),
		Fan:         p.control.crew.fan,
		Version:     version,
		Condition:   func() uint32 { return p.load().Pack() },
		TunnelEnded: p.tunnelEnded,
		Resolve:     p.resolve,
		Directions:  p.directions,
		PeerChanged: func(peer *pki.Peer, up bool) {
			p.farPeers.review(peer.Addrs[0])
			if up {
				p.dns.PeerUp(peer)
				p.dns.WeighNamesakes(peer, func(peer *pki.Peer) (bool, error) { return p.mesh.IsSilent(peer.Addrs[0]), nil })
				p.met(peer)
			} else {
				p.dns.PeerDown(peer)
			}
		},
	}, mono.Now())
	if err == nil {
		p.mesh.SetLinks(edge.links, mono.Now())
	}
	return p, err
}

// notify takes the plane's events, on its threads. The mesh is spared those that are for a service.
func (p *parts) notify(e plane.Event) (queued bool) {
	m, forService := e.ServiceMessage()
	if !forService {
		return p.control.inbox.post(e)
	}
	switch m.Service {
	case wire.ServiceGossip:
		a := p.agent.Load()
		return a == nil || a.Hear(m.Peer, m.Body)
	case wire.ServiceLease:
		p.leases.hear(m)
	case wire.ServiceNameQuery:
		return offer(p.hostNames.queries, m)
	case wire.ServiceNameReply:
		p.hostNames.deliver(m)
	case wire.ServiceLostLANs:
		return !slices.ContainsFunc(m.Addrs, p.plane.SharesRoute) || offer(p.gateways.notices, m)
	}
	return true
}

// start runs the data path, the timers and the workers until ctx ends.
func (p *parts) start(ctx context.Context, group *errgroup.Group) {
	group.Go(func() error { return pump.Run(ctx, p.plane, p.device, p.carrier, p.control, &p.supers) })
	group.Go(func() error { return p.edge.controlAlarm.run(ctx, p.control.ring) })
	group.Go(func() error {
		return p.edge.planeAlarm.run(ctx, func() { p.edge.planeAlarm.ringBy(p.plane.Expire(mono.Now())) })
	})
	group.Go(func() error { return p.keepPromises(ctx) })
	go p.saveCloses(ctx)
	go p.saveHistory(ctx)
	go p.storeNames(ctx)
	go p.weighNames(ctx)
	group.Go(func() error { p.dealLeases(ctx); return nil })
	group.Go(func() error { p.answerNames(ctx); return nil })
	group.Go(func() error { p.control.outbox.Run(ctx); return nil })
	for range min(p.control.helpers, nic.ParallelLookUps-1) {
		group.Go(func() error { p.control.inbox.route(ctx); return nil })
	}
	group.Go(func() error { p.control.crew.run(ctx); return nil })
	for range p.control.workers {
		group.Go(func() error { p.control.work(ctx); return nil })
	}
	group.Go(func() error { return p.runChores(ctx) })
	group.Go(func() error { p.sweep(ctx); return nil })
}

func (p *parts) resolve(name string) {
	select {
	case p.names <- name:
	default:
	}
}

func (p *parts) tunnelEnded(last mesh.PeerStatus, now mono.Time) {
	p.lateSenders.add(last, now)
	p.farPeers.review(last.Peer.Addrs[0])
	if o := p.observer.Load(); o != nil && hasCarriedData(last) {
		o.End(observedPeer(last, now), time.Now())
	}
	if p.exporter != nil {
		p.exporter.TunnelEnded(describePeer(last, now, time.Now()))
	}
}
