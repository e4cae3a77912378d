package crowd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/lab"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

// underlay has the peers' public addresses. A peer has the same number in it as in the overlay.
var underlay = netip.MustParsePrefix("10.128.0.0/16")

const (
	firstNumber, lastNumber = 256, 65000
	metricsAddr             = "127.0.0.1:9100"
)

// run is the state of one Run.
type run struct {
	Options
	lab          *lab.Lab
	hub, witness *lab.Daemon
	target       netip.Addr // the hub's, or the machine's behind it
	random       *rand.Rand

	shards  []*shard
	serving sync.WaitGroup
	peers   []*peer // the oldest first. Two that are next to each other are a pair
	free    []int   // numbers that no peer has, the longest unused first

	result Result // of the event under way
}

func (r *run) build(ctx context.Context) error {
	r.random = rand.New(rand.NewPCG(r.lab.Options.Seed, 0))
	for n := firstNumber; n <= lastNumber; n++ {
		r.free = append(r.free, n)
	}
	stage := r.lab.Hosts[2]
	if err := cmp.Or(stage.AddNetwork(underlay), r.startDaemons(ctx), r.startFileServer(ctx)); err != nil {
		return err
	}
	for number := range min(len(netns.CPUs()), r.Peers) {
		s := newShard(number)
		if err := stage.Do(s.open); err != nil {
			return err
		}
		r.shards = append(r.shards, s)
		r.serving.Go(func() { s.serve(ctx); s.close() })
	}
	return nil
}

func (r *run) startDaemons(ctx context.Context) (err error) {
	host, other := r.lab.Hosts[0], r.lab.Hosts[1]
	o := lab.DaemonOptions{Binary: r.Binary, Peers: []*lab.Host{}, Limits: lab.Limits{CPUs: r.HubCPUs}, Settings: lab.Settings{
		"stats.type": "prometheus", "stats.listen": metricsAddr, "stats.path": "/metrics", "stats.interval": "10s",
		"lighthouse.am_lighthouse": r.Role.findsPairs(), "relay.am_relay": r.Role == Relay, "punchy.punch": true,
	}}
	if r.Role == Gateway {
		o.Cert.UnsafeNetworks, o.Settings["firewall.default_local_cidr_any"] = []netip.Prefix{host.LAN()}, true
	}
	if !r.Laneway {
		o.Settings = o.Settings.With(lab.Tuned(r.HubCPUs)).With(lab.Settings{"logging.level": "warning"})
	}
	o.Settings = o.Settings.With(r.Settings)
	if r.hub, err = host.Start(o); err != nil {
		return err
	}
	if r.witness, err = other.Start(lab.DaemonOptions{Binary: r.Binary, Peers: []*lab.Host{host}}); err != nil {
		return err
	}
	return r.meetWitness(ctx)
}

func (r *run) meetWitness(ctx context.Context) error {
	met, err := traffic.Ping(ctx, r.witness.Host.Tunnelled(), r.hub.Host.Overlay, traffic.PingOptions{Interval: poll, Count: int(hubTimeout / poll), UntilReply: true})
	if err == nil && met.Received == 0 {
		return fmt.Errorf("the witness had no answer from the hub in %v", hubTimeout)
	}
	return err
}

func (r Role) findsPairs() bool { return r == Lighthouse || r == Relay }

func (r *run) startFileServer(ctx context.Context) error {
	host := r.lab.Hosts[0]
	machine := host.Machine
	if r.target = host.Overlay; r.Role == Gateway {
		behind, err := host.AddLANHost()
		if err != nil {
			return err
		}
		machine, r.target = behind.Machine, behind.Addr
	}
	c, err := machine.ListenUDP(filePort)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	r.serving.Go(func() { serveFile(c) })
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, chunkSize) })
	return cmp.Or(controlErr, err)
}

// peerConfig admits everything, and knows only the hub.
func (r *run) peerConfig() *config.Config {
	cfg, hub, open := config.Default(), r.hub.Host, []config.Rule{{AnyLocal: true}}
	cfg.Firewall.Inbound, cfg.Firewall.Outbound, cfg.Punchy.Punch = open, open, true
	cfg.StaticHosts = []config.StaticHost{{Addr: hub.Overlay, Remotes: []config.HostPort{{Host: hub.Underlay().String(), Port: lab.Port}}}}
	if r.Role.findsPairs() {
		cfg.Lighthouse.Hosts = []netip.Addr{hub.Overlay}
	}
	if r.Role == Relay {
		cfg.Relay.Relays = []netip.Addr{hub.Overlay}
	}
	if r.Role == Gateway {
		cfg.Tun.UnsafeRoutes = []config.UnsafeRoute{{Prefix: hub.LAN(), Via: []config.Gateway{{Addr: hub.Overlay, Weight: 1}}}}
	}
	if r.NebulaPeers {
		cfg.Lanes.Count = 0
	}
	return cfg
}

// recruit makes peers with new keys, and does not start them. It rounds their number up to whole pairs.
func (r *run) recruit(ctx context.Context, count int) ([]*peer, error) {
	peers := make([]*peer, count+count%2)
	if len(peers) > len(r.free) {
		return nil, errors.New("the overlay has no addresses left")
	}
	making, ctx := errgroup.WithContext(ctx)
	making.SetLimit(len(r.shards))
	for i := range peers {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		making.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				peers[i], err = r.newPeer(r.free[i], random)
			}
			return err
		})
	}
	if err := making.Wait(); err != nil {
		return nil, fmt.Errorf("make a peer: %w", err)
	}
	for i, p := range peers {
		if r.Role != Relay {
			p.app.flows = append(p.app.flows, flow{target: r.target})
		}
		if r.Role.findsPairs() && i%2 == 1 {
			p.app.flows = append(p.app.flows, flow{target: peers[i-1].app.addr})
		}
	}
	r.free = r.free[len(peers):]
	return peers, nil
}

func (r *run) newPeer(number int, random *rand.Rand) (*peer, error) {
	in := func(network netip.Prefix) netip.Addr {
		b := network.Addr().As4()
		return netip.AddrFrom4([4]byte{b[0], b[1], byte(number >> 8), byte(number)})
	}
	p := &peer{
		number: number, shard: r.shards[random.IntN(len(r.shards))], public: in(underlay), walled: r.Role == Relay,
		app: application{addr: in(lab.OverlayNet), phase: time.Duration(random.Int64N(int64(pingGap)))},
	}
	issued, err := r.lab.CA.Issue(lab.CertOptions{
		Name: fmt.Sprint("peer", number), Groups: []string{"render"}, Networks: []netip.Prefix{netip.PrefixFrom(p.app.addr, lab.OverlayNet.Bits())},
	})
	if err != nil {
		return nil, err
	}
	id, err := pki.Load(config.PKI{CA: string(r.lab.CA.PEM), Cert: string(issued.CertPEM), Key: string(issued.KeyPEM)}, time.Now())
	if err != nil {
		return nil, err
	}
	return p, p.assemble(r.peerConfig(), id, r.NebulaPeers, random)
}

// each calls f for the peers in turn, with each one's shard held.
func each(peers []*peer, f func(*peer)) {
	byShard := map[*shard][]*peer{}
	for _, p := range peers {
		byShard[p.shard] = append(byShard[p.shard], p)
	}
	for s, own := range byShard {
		s.mu.Lock()
		for _, p := range own {
			f(p)
		}
		s.mu.Unlock()
	}
}

// schedule has each peer's own shard call f for it, at times that are spread over a span.
func schedule(peers []*peer, span time.Duration, f func(*peer)) {
	now := mono.Now()
	each(peers, func(p *peer) {
		// No two are due at the same instant, so that the shard reads its sockets between them.
		at := now.Add(time.Duration(span.Seconds()/pingGap.Seconds()*float64(p.app.phase)) + time.Duration(p.number))
		p.shard.timers.New(func(mono.Time) { f(p) }).Set(at)
	})
}
