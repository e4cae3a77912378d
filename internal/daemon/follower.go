package daemon

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"reflect"
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/doctor"
	"laneway/internal/firewall"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/summary"
	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/statedir"
	"laneway/internal/wire"
)

func (p *parts) met(peer *pki.Peer) {
	if a := p.agent.Load(); a != nil {
		a.Met(peer.Addrs[0])
	}
}

func (p *parts) directions(theirs []byte) []byte {
	if a := p.agent.Load(); a != nil {
		return a.Direct(theirs)
	}
	return nil
}

// follower runs the agent of a host that follows a fleet, and is the agent.Daemon to it.
type follower struct {
	*settings
	version  string
	snapshot func(context.Context) (*api.Status, error)
	observe  func(context.Context, *summary.Sender)
	running  context.Context // the daemon's, as the services that a change restarts outlast the agent
	stop     func()
}

// agentBasis is what an agent reads only as it starts.
type agentBasis struct {
	fleet  policy.Key
	key    string
	mark   uint32
	dir    statedir.Dir
	own    string // which it would otherwise report only after its open request, too late for an export
	barred string // the digest of its own blocklist, for the same reason
}

func basisOf(c *inForce) agentBasis {
	if c.member == nil {
		return agentBasis{}
	}
	return agentBasis{c.member.state.Policy.Key, string(c.id.PublicKey()), c.cfg.Listen.SoMark, c.member.dir, fmt.Sprint(c.member.describeOwn()), config.Digest(c.member.own.PKI.Blocklist...)}
}

func (m *membership) describeOwn() *policy.Own { return m.state.Policy.OwnOf(m.file, m.material.CAs) }

func newFollower(b *backend) *follower {
	b.parts.firewall.Confine(func(peer []netip.Addr) bool {
		m := b.settings.current.Load().member
		return m == nil || m.gate.Carries(peer)
	})
	return &follower{settings: b.settings, version: b.version, snapshot: b.snapshot, observe: b.observe}
}

// start runs an agent, unless one runs or the host follows no fleet.
func (f *follower) start(ctx context.Context) {
	c := f.current.Load()
	if c.member == nil || f.parts.agent.Load() != nil {
		return
	}
	a := agent.New(agent.Options{Daemon: f, Gate: c.member.gate, Dir: c.member.dir, Version: f.version, Log: f.parts.log.Logger})
	f.running = ctx
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	f.parts.agent.Store(a)
	running.Go(func() { a.Run(ctx) })
	running.Go(func() { f.observe(ctx, &a.Summaries) })
	f.stop = func() { cancel(); running.Wait() }
}

// closeUnlessItSuits is called before next is put in force.
func (f *follower) closeUnlessItSuits(next *inForce) {
	if basisOf(next) != basisOf(f.current.Load()) {
		f.close()
	}
}

func (f *follower) close() {
	if f.parts.agent.Swap(nil) != nil {
		f.stop()
	}
}

func (f *follower) InForce() (*agent.State, *config.Config, *pki.Identity) {
	c := f.current.Load()
	return c.member.state, c.cfg, c.id
}

func (f *follower) Own() *policy.Own { return f.current.Load().member.describeOwn() }

func (f *follower) Change(ctx context.Context, change func(enforce func(*agent.State) error)) {
	select {
	case f.changing <- struct{}{}:
		defer f.unlock()
		change(func(state *agent.State) error { return f.enforce(f.running, state) })
	case <-ctx.Done():
	}
}

// enforce reads no file, so a revocation neither waits for a broken one nor brings in a half-made change.
func (f *follower) enforce(ctx context.Context, state *agent.State) error {
	old := f.current.Load()
	next, member := *old, *old.member
	member.state, next.member = state, &member
	sameSettings := member.hasSettingsOf(old.member)
	if !sameSettings {
		if err := member.takeSettings(old.id.Networks()); err != nil {
			return err
		}
	}
	own := *member.own
	own.PKI.Blocklist = old.cfg.PKI.Blocklist // to which a refused reload may have added
	material := member.material
	material.Blocklist = nil // which pki.New might refuse, and Blocking cannot
	cfg, material := member.apply(&own, material)
	if state.OnlyRevokesMore(old.member.state) {
		next.id = old.id.WithRevoked(material.Revoked, material.Expelled)
		f.parts.dns.SetHost(next.cfg, next.id)
		if sameSettings {
			return f.putInForce(ctx, &next)
		}
		next.cfg, next.needRestart = config.Reloaded(old.cfg, cfg), config.Diff(old.cfg, cfg).NeedRestart
		if err := f.putInForce(ctx, &next); err != nil {
			return err
		}
		f.reconfigure(ctx)
		return nil
	}
	id, err := pki.New(material, time.Now())
	if err != nil {
		return err
	}
	id = id.Blocking(own.PKI.Blocklist)
	if err := old.id.CheckReload(id); err != nil {
		return err
	}
	if _, err := firewall.New(cfg.Firewall, id.Newest(), id.CAs()); err != nil {
		return err
	}
	next.cfg, next.id, next.needRestart = config.Reloaded(old.cfg, cfg), id, config.Diff(old.cfg, cfg).NeedRestart
	if err := f.putInForce(ctx, &next); err != nil {
		return err
	}
	err = f.parts.firewall.Reload(next.cfg.Firewall, id.Newest(), id.CAs())
	f.parts.dns.SetHost(next.cfg, id)
	if !reflect.DeepEqual(old.cfg.StaticHosts, next.cfg.StaticHosts) { // whose names a watcher resolves
		f.restartServices(ctx) // the listeners are as they were, and so are their errors
	}
	return err
}

func (f *follower) Send(ctx context.Context, messages []gossip.Message) {
	p := f.parts
	_ = p.control.call(ctx, func(now mono.Time) { // it fails only if the agent is being stopped
		for _, m := range messages {
			switch sent := p.plane.SendService(plane.ServiceMessage{Peer: m.Peer, Service: wire.ServiceGossip, Body: m.Body}, now); {
			case !sent && m.Call:
				_ = p.mesh.Connect(m.Peer, now) // the agent asks again
			case sent && m.Ping:
				p.mesh.Ping(m.Peer, now, func(results []lanes.PingResult, _ error) {
					if a := p.agent.Load(); a != nil && len(results) > 0 && !results[0].Lost { // the base, which the gossip takes
						a.Pinged(m.Peer)
					}
				})
			}
		}
	})
}

func (f *follower) Peers() []netip.Addr { return f.parts.plane.LanewayPeers() }

// maxProblemText keeps a report within protocol.MaxRequest, as a refused reload may list 50 mistakes.
const maxProblemText = 400

func shorten(text string) string { return fmt.Sprintf("%.*s", maxProblemText, text) }

func (f *follower) Problems(ctx context.Context) (problems []protocol.Problem) {
	if s, err := f.snapshot(ctx); err == nil {
		s.Host.Fleet.AuthorityError, s.Host.Fleet.ShutOut = "", false // which are past by the time that the authority reads this
		for _, found := range append(doctor.Problems(s), doctor.Lately(s)...) {
			problems = append(problems, protocol.Problem{
				Check: found.Check, Severity: string(found.Severity), Message: shorten(found.Message), Fix: found.Fix,
			})
		}
	}
	return problems
}

// describeFleet returns nil for a host that follows none.
func describeFleet(c *inForce, a *agent.Agent) *api.Fleet {
	m := c.member
	if m == nil {
		return nil
	}
	s := agent.Status{Freshness: m.gate.Freshness(), Holds: m.gate.Freshness() <= gossip.Waiting}
	if a != nil {
		s = a.Status()
	}
	text := func(err error) string {
		if err == nil {
			return ""
		}
		return err.Error()
	}
	return &api.Fleet{
		Serial: m.state.Policy.Serial, Freshness: [...]api.Freshness{gossip.Starting: api.Starting, gossip.Waiting: api.Unconfirmed, gossip.Unconfirmed: api.Unconfirmed, gossip.Confirmed: api.Confirmed}[s.Freshness],
		LighthousesOnly: s.Holds, WaitsFor: s.Awaited, WaitsForAny: s.Lacks,
		AuthorityError: text(s.Authority), ShutOut: protocol.IsForbidden(s.Authority), AuthorityWaits: protocol.HasStatus(s.Authority, http.StatusServiceUnavailable),
		UpdateError: text(s.Refused), StateError: text(s.Unstored), LedgerError: text(s.Ledger), Settings: c.settingsStatus(),
	}
}
