package fleetsim

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// restartGap is the unit's, for a daemon that cannot start.
const restartGap = 2 * time.Second

// host is a machine that has joined and can run a daemon.
type host struct {
	*world
	name     string
	machine  *machine
	dir      string
	own      *config.Config
	material pki.Material

	// The world's lock guards these.
	daemon *daemon // nil while it is off
	// forgetful says that its disk has gone back, in a way that the fleet does not promise to see through.
	forgetful bool
	revoked   bool // or a command has tried to
}

func (h *host) addr() netip.Addr { return h.material.Certs[0].Networks()[0].Addr() }

// daemon is one run of a host, with the real agent and gate. It is the agent's Daemon.
type daemon struct {
	*host
	process  *process
	started  time.Time
	gate     *agent.Gate
	agent    atomic.Pointer[agent.Agent] // nil until it has a valid certificate
	current  atomic.Pointer[inForce]
	changing chan struct{}

	// The world's lock guards these.
	tunnels map[netip.Addr]*tunnel
	// excused has the bans that it may lack, as it took the word of one that ran on without them. knows has those that it has had.
	excused, knows map[*ban]bool
	misledBy       map[*ban][]*daemon // the hosts that have told a lighthouse that they are confirmed, and lack a ban
}

type inForce struct {
	state    *agent.State
	cfg      *config.Config
	id       *pki.Identity
	verdicts sync.Map // by certificate, which spares checking its signature at each tick
}

func (h *host) start() {
	if h.daemon != nil {
		return
	}
	h.note("%s starts", h.name)
	d := &daemon{
		host: h, process: h.machine.newProcess(h.t.Context()), started: time.Now(), gate: new(agent.Gate), changing: make(chan struct{}, 1),
		tunnels: map[netip.Addr]*tunnel{}, excused: map[*ban]bool{}, knows: map[*ban]bool{}, misledBy: map[*ban][]*daemon{},
	}
	h.mu.Lock()
	h.daemon = d
	h.mu.Unlock()
	d.process.running.Go(d.run)
}

func (d *daemon) run() {
	o := agent.Options{Daemon: d, Gate: d.gate, Dir: statedir.Dir(d.dir), Version: "sim", Log: d.logger(d.name), Network: d.dial}
	for d.load(o) != nil {
		if !d.process.sleep(restartGap) {
			return
		}
	}
	d.agent.Store(agent.New(o))
	d.agent.Load().Run(d.process.ctx)
}

func (d *daemon) load(o agent.Options) error {
	state := must(must(agent.NewState(d.own.Fleet, d.material.Certs)).Recall(o.Dir))
	state, err := state.RenewExpired(d.process.ctx, d.own, d.material, o)
	if err != nil {
		return err
	}
	return d.enforce(state)
}

func (h *host) stop(powerCut bool) {
	synctest.Wait()
	h.mu.Lock()
	d := h.daemon
	if h.daemon = nil; d != nil {
		for _, t := range d.tunnels {
			t.close()
		}
	}
	h.mu.Unlock()
	if d != nil {
		h.note("%s is killed", h.name)
		d.process.kill(powerCut)
	}
}

// stall keeps the daemon from taking or storing anything for a while, though it stays connected.
func (h *host) stall(lasting time.Duration) {
	if d := h.daemon; d != nil {
		h.note("%s stalls for %v", h.name, lasting)
		d.process.running.Go(func() { d.Change(d.process.ctx, func(func(*agent.State) error) { d.process.sleep(lasting) }) })
	}
}

func (d *daemon) enforce(state *agent.State) error {
	cfg, material := state.Apply(d.own, d.material)
	id, err := pki.New(material, time.Now())
	if old := d.current.Load(); old != nil && state.OnlyRevokesMore(old.state) {
		id, err = old.id.WithRevoked(material.Revoked, material.Expelled), nil
	}
	if err == nil {
		d.current.Store(&inForce{state: state, cfg: cfg, id: id})
		d.history.given(id.Newest())
	}
	return err
}

func (d *daemon) cert() cert.Certificate { return d.current.Load().id.Newest() }

// refuses reports whether the policy in force does, whatever the gate says.
func (d *daemon) refuses(c cert.Certificate) bool {
	now := d.current.Load()
	refused, known := now.verdicts.Load(c)
	if !known {
		_, err := now.id.VerifyCert(c, epoch.Add(max(0, c.NotBefore().Sub(epoch))))
		refused = err != nil
		now.verdicts.Store(c, refused)
	}
	return refused == true || time.Now().After(c.NotAfter())
}

// open reports whether it would carry a new peer's packets.
func (d *daemon) open() bool {
	return d != nil && d.agent.Load() != nil && d.gate.Freshness() > gossip.Waiting
}

func (d *daemon) InForce() (*agent.State, *config.Config, *pki.Identity) {
	c := d.current.Load()
	return c.state, c.cfg, c.id
}

func (d *daemon) Change(ctx context.Context, f func(func(*agent.State) error)) {
	select {
	case d.changing <- struct{}{}:
		defer func() { <-d.changing }()
		if ctx.Err() == nil {
			f(d.enforce)
		}
	case <-ctx.Done():
	}
}

func (*daemon) Own() *policy.Own                            { return new(policy.Own) }
func (*daemon) Problems(context.Context) []protocol.Problem { return nil }
