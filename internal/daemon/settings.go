package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/lighthouse"
	"laneway/internal/metrics"
	"laneway/internal/mono"
	"laneway/internal/nebulaapi"
	"laneway/internal/pki"
	"laneway/internal/proxy"
	"laneway/internal/route"
	"laneway/internal/tun"
)

// inForce is the configuration that the host runs with. A reload makes a new one.
type inForce struct {
	cfg         *config.Config
	id          *pki.Identity
	blocklists  config.FolderBlocklists
	member      *membership // nil unless the host follows a fleet
	left        *leftFleet  // nil unless it has done so before
	history     *history    // the same for as long as the process runs
	needRestart []string
	turnedDown  []string // what the kernel or a listener would not do
	refusal     string   // why the latest reload failed, if it did
}

// settings keeps the parts in step with the configuration and with the machine's
// addresses and routes. Reloads run one at a time, on the goroutine of follow.
type settings struct {
	path     string
	parts    *parts
	exporter *metrics.Exporter
	sockets  *nebulaapi.Server
	proxy    *proxy.Server // nil unless the host runs in user space
	fleet    *follower
	current  atomic.Pointer[inForce]
	requests chan chan reloaded
	// changing is the lock of whoever replaces current. No file is read or written under it but for an upgrade, as revocations wait for it.
	changing chan struct{}

	stopWatching func()
}

type reloaded struct {
	report *api.Reload
	err    error
}

func newSettings(path string, p *parts, current *inForce) *settings {
	s := &settings{path: path, parts: p, requests: make(chan chan reloaded), changing: make(chan struct{}, 1), stopWatching: func() {}}
	s.current.Store(current)
	return s
}

func (s *settings) lock()   { s.changing <- struct{}{} }
func (s *settings) unlock() { <-s.changing }

// begin starts the watchers and listeners, which close ends.
func (s *settings) begin(ctx context.Context) {
	e, c := s.parts.edge, s.current.Load()
	s.parts.switchEarlyAck(c.cfg)
	e.logFallbacks(s.parts.log.Logger, c.cfg)
	_ = s.parts.control.call(ctx, func(mono.Time) {}) // so that DNS knows any inherited peers before it answers
	refused := e.refused
	if e.stale {
		refused = e.reconfigure(c.cfg, c.id)
	}
	s.noteTurnedDown(slices.Concat(refused, s.restartServices(ctx)))
	s.fleet.start(ctx)
}

func (s *settings) close() {
	if s.proxy != nil {
		s.proxy.Close()
	}
	s.fleet.close()
	s.stopWatching()
	s.exporter.Close()
	s.parts.dns.Close()
	s.sockets.Close()
	s.parts.edge.carrier.StopListening()
}

// follow serves reloads until ctx ends, or returns a request for an upgrade.
func (s *settings) follow(ctx context.Context, hangups <-chan os.Signal, upgrades upgradeRequests) chan<- upgraded {
	for {
		select {
		case <-hangups:
			s.reload(ctx)
		case answer := <-s.requests:
			answer <- s.reload(ctx)
		case <-s.parts.edge.storeAgain:
			s.parts.edge.storeBlocklists(s.current.Load().blocklists, s.parts.log.Logger)
		case answer := <-upgrades:
			return answer
		case <-ctx.Done():
			return nil
		}
	}
}

// request asks for a reload and waits for its outcome.
func (s *settings) request(ctx context.Context) (*api.Reload, error) {
	answer := make(chan reloaded, 1)
	select {
	case s.requests <- answer:
		r := <-answer
		return r.report, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *settings) reload(ctx context.Context) reloaded {
	report, err := s.loadAndApply(ctx)
	if err != nil {
		if added := s.refuse(ctx, err); added > 0 {
			s.parts.log.Error("Reload refused, but its new blocklist entries are in force", "entries", added, "error", err)
			return reloaded{err: fmt.Errorf("reload refused, and only the blocklist has grown, by %d: %w", added, err)}
		}
		s.parts.log.Error("Reload refused, and nothing has changed", "error", err)
		return reloaded{err: fmt.Errorf("reload refused, and nothing has changed: %w", err)}
	}
	s.parts.edge.storeBlocklists(s.current.Load().blocklists, s.parts.log.Logger)
	s.parts.log.Info("Reloaded", "applied", report.Applied, "need_restart", report.NeedRestart)
	return reloaded{report: report}
}

func (s *settings) loadAndApply(ctx context.Context) (*api.Reload, error) {
	for {
		old := s.current.Load()
		l, err := load(s.path, old.memory())
		if err != nil {
			return nil, err
		}
		if s.lock(); s.current.Load() == old {
			defer s.unlock()
			return s.apply(ctx, l)
		}
		s.unlock() // the fleet has sent something meanwhile
	}
}

// apply makes every check before any change. What the kernel or a listener
// refuses after that is a warning, and the next reload tries it again.
func (s *settings) apply(ctx context.Context, l *loaded) (*api.Reload, error) {
	p, old := s.parts, s.current.Load()
	if err := old.id.CheckReload(l.id); err != nil {
		return nil, l.file.Locate(err)
	}
	cfg := l.config()
	changes := config.Diff(old.cfg, cfg)
	next := &inForce{cfg: config.Reloaded(old.cfg, cfg), id: l.id, member: l.member, left: l.left, history: old.history, blocklists: l.file.Blocklists, needRestart: changes.NeedRestart}

	s.fleet.closeUnlessItSuits(next)
	defer s.fleet.start(ctx)
	if err := s.putInForce(ctx, next); err != nil {
		return nil, l.file.Locate(err)
	}
	trouble := s.reconfigure(ctx)
	l.warnOfUnblocked(old.cfg.PKI.Blocklist)
	l.logWarnings(p.log.Logger)

	applied := append(changedFiles(old.id, next.id), changes.Applied...)
	slices.Sort(applied)
	return &api.Reload{
		Applied:     slices.Compact(applied),
		NeedRestart: append([]string{}, changes.NeedRestart...),
		Warnings:    append(l.warnings, trouble...),
	}, nil
}

// putInForce gives the mesh and the data path a new configuration, unless the mesh refuses it.
func (s *settings) putInForce(ctx context.Context, next *inForce) error {
	p := s.parts
	var refusal error
	if err := p.control.call(ctx, func(now mono.Time) {
		if refusal = p.mesh.Reload(next.cfg, next.id, now); refusal == nil {
			s.current.Store(next)
			s.publishRoutes()
			p.edge.carrier.SetRemotes(next.cfg)
			p.plane.SetCaps(next.cfg.Listen.RateCaps)
			p.followTraffic(next)
		}
	}); err != nil {
		return err
	}
	p.switchEarlyAck(s.current.Load().cfg)
	// A fleet's policy restarts no services, and may name this host's port.
	if err := p.edge.carrier.Listen(s.current.Load().cfg.Relay.TCPListen); err != nil {
		p.log.Warn("Cannot take the connections of hosts with no UDP", "error", err)
	}
	return refusal
}

// reconfigure follows putInForce, for the log, the firewall, the kernel and the services. It returns what they turn down.
func (s *settings) reconfigure(ctx context.Context) (warnings []string) {
	p, c := s.parts, s.current.Load()
	p.log.Reload(c.cfg.Logging)
	return s.noteTurnedDown(slices.Concat(
		[]error{p.firewall.Reload(c.cfg.Firewall, c.id.Newest(), c.id.CAs())},
		p.edge.reconfigure(c.cfg, c.id),
		s.restartServices(ctx),
	))
}

// changedFiles names the credentials whose contents changed, which the configuration alone does not show.
func changedFiles(old, next *pki.Identity) []string {
	keys := []string{}
	if !slices.EqualFunc(old.CAs(), next.CAs(), func(a, b cert.Certificate) bool { return slices.Equal(a.Signature(), b.Signature()) }) {
		keys = append(keys, "pki.ca")
	}
	if !slices.EqualFunc(old.Credentials(), next.Credentials(), func(a, b *pki.Credential) bool { return a.Fingerprint == b.Fingerprint }) {
		keys = append(keys, "pki.cert")
	}
	if !slices.Equal(old.PublicKey(), next.PublicKey()) {
		keys = append(keys, "pki.key")
	}
	return keys
}

// noteTurnedDown logs the errors, and keeps them for the status until the next reload.
func (s *settings) noteTurnedDown(errs []error) (warnings []string) {
	for _, err := range errs {
		if err != nil {
			s.parts.log.Warn("Part of the configuration is not in force", "error", err)
			warnings = append(warnings, err.Error())
		}
	}
	noted := *s.current.Load()
	noted.turnedDown = lasting(errs)
	s.current.Store(&noted)
	return warnings
}

// lasting leaves out the routes, of which keepDevice tells the status until they are back.
func lasting(errs []error) (texts []string) {
	for _, err := range errs {
		_, hasRoute := errors.AsType[tun.RouteError](err)
		if joined, ok := err.(interface{ Unwrap() []error }); ok && hasRoute {
			texts = append(texts, lasting(joined.Unwrap())...)
		} else if err != nil && !hasRoute {
			texts = append(texts, err.Error())
		}
	}
	return texts
}

// restartServices brings the watchers and listeners into line with the current configuration.
// Whatever may wait for the kernel's rtnl lock must be a watcher, since an upgrade ends those before it stops the traffic.
func (s *settings) restartServices(ctx context.Context) []error {
	p, c := s.parts, s.current.Load()
	s.stopWatching()
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	s.stopWatching = func() { cancel(); watchers.Wait() }

	// A call fails only when its watcher is being stopped.
	readdressed := make(chan struct{}, 1)
	watchers.Go(func() {
		lighthouse.Watch(ctx, c.cfg, net.DefaultResolver, p.names, readdressed, p.log.Logger, func(seen lighthouse.Surroundings) {
			_ = p.control.call(ctx, func(now mono.Time) { p.mesh.Observe(seen, now) })
		})
	})
	watchers.Go(func() { p.edge.gauge.Run(ctx, &p.chores, p.edge.socketDrops, p.supers.Totals) })
	watchers.Go(func() { p.followLinks(ctx, c.cfg, readdressed) })
	if p.edge.device != nil {
		watchers.Go(func() { p.keepDevice(ctx) })
		watchers.Go(func() { p.routeFarPeers(ctx) })
	}
	watchers.Go(func() { s.followGateways(ctx) })
	if served := c.id.Newest().UnsafeNetworks(); len(served) > 0 && p.edge.device != nil {
		watchers.Go(func() { p.announceLANs(ctx, served) })
	}
	if c.cfg.Tun.UseSystemRouteTable && p.edge.device != nil {
		watchers.Go(func() {
			p.followSystemRoutes(ctx, c.cfg, func(routes []config.UnsafeRoute) {
				_ = p.control.call(ctx, func(mono.Time) { p.edge.systemRoutes = routes; s.publishRoutes() })
			})
		})
	}
	errs := []error{s.sockets.Reload(c.cfg.LocalAPI), p.dns.Reload(c.cfg, c.id), s.exporter.Reload(c.cfg.Stats), p.edge.carrier.Listen(c.cfg.Relay.TCPListen)}
	if s.proxy != nil {
		errs = append(errs, s.proxy.Reload(c.cfg.Userspace))
	}
	return errs
}

// publishRoutes runs on the control goroutine.
func (s *settings) publishRoutes() {
	c := s.current.Load()
	table := route.New(c.id.Networks(), c.cfg.Tun, s.parts.edge.systemRoutes)
	table.Avoid(&s.parts.gateways.losses)
	s.parts.plane.SetRoutes(table)
}
