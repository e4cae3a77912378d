// Package daemon wires the parts of a host together, and owns their goroutines.
// It holds no protocol logic.
package daemon

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/dns"
	"laneway/internal/firewall"
	"laneway/internal/hostload"
	"laneway/internal/logging"
	"laneway/internal/mesh"
	"laneway/internal/metrics"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/pump"
	"laneway/internal/route"
)

// sweepPeriod is how often idle flows and buffers are given back.
const sweepPeriod = 2 * time.Second

// gcPercent trades collections for memory, which costs little: moving packets makes no garbage.
const gcPercent = 50

// ErrDataPath marks a failure of a daemon that had started.
var ErrDataPath = errors.New("the data path failed")

// Options says what to run.
type Options struct {
	ConfigPath string
	Version    string
	Log        io.Writer
}

// parts are the pieces of a running host. The fields are fixed once assembled.
type parts struct {
	log      *logging.Logger
	edge     *edge
	firewall *firewall.Firewall
	plane    *plane.Plane
	control  *control
	mesh     *mesh.Mesh // for the control goroutine only
	dns      *dns.Server
	gauge    hostload.Gauge
	tables   *bound.Watch
}

// Run runs a host until ctx ends, or SIGTERM or SIGINT arrives. SIGHUP reloads it.
func Run(ctx context.Context, opts Options) error {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	debug.SetGCPercent(gcPercent)

	first, err := load(opts.ConfigPath)
	if err != nil {
		return err
	}
	cfg, id := first.file.Config, first.id
	log := logging.New(opts.Log, cfg.Logging)
	first.logWarnings(log.Logger)

	// The socket comes first, so that whoever sees the device can ask for the status.
	socket, err := listenControl(cfg.Control, id)
	if err != nil {
		return first.file.Locate(fmt.Errorf("control.socket: %w", err))
	}
	defer socket.Close()
	edge, err := openEdge(ctx, cfg, id, log.Logger)
	if err != nil {
		return first.file.Locate(err)
	}
	defer edge.Close()
	p, err := assemble(cfg, id, edge, log)
	if err != nil {
		return err
	}
	defer p.dns.Close()

	settings := newSettings(opts.ConfigPath, p, cfg, id)
	backend := &backend{parts: p, settings: settings, version: opts.Version, started: mono.Now()}
	settings.exporter = metrics.NewExporter(backend.snapshot, log.Logger)
	defer settings.exporter.Close()

	// The data path outlives the control goroutine, whose last act is to send the closes.
	group, running := errgroup.WithContext(context.WithoutCancel(ctx))
	running, finish := context.WithCancel(running)
	defer finish()
	defer context.AfterFunc(running, stop)()
	group.Go(func() error { defer finish(); p.control.run(ctx, p.mesh); return nil })
	p.start(running, group, cfg.Routines)
	group.Go(func() error { return serve(running, socket, backend) })
	group.Go(func() error { return settings.follow(running, hangups) })

	log.Info("Laneway is running", "version", opts.Version, "name", id.Name(), "networks", id.Networks(),
		"device", edge.deviceName(), "listen", edge.listen, "socket", socket.Addr().String())
	notify(log, systemd.SdNotifyReady)
	<-ctx.Done()
	notify(log, systemd.SdNotifyStopping)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrDataPath, err)
	}
	log.Info("Laneway has stopped")
	return nil
}

// assemble builds the parts on an open edge. It starts no goroutine.
func assemble(cfg *config.Config, id *pki.Identity, edge *edge, log *logging.Logger) (*parts, error) {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	random := rand.New(rand.NewChaCha8(seed))

	p := &parts{log: log, edge: edge, control: newControl(edge.controlAlarm), dns: dns.NewServer(log.Logger)}
	var err error
	if p.firewall, err = firewall.New(cfg.Firewall, id.Newest()); err != nil {
		return nil, err
	}
	p.firewall.OnRefusal(logRefusals(log.Logger))
	p.plane = plane.New(plane.Config{
		Cipher:    cfg.Cipher,
		Firewall:  p.firewall,
		Routes:    route.New(id.Networks(), cfg.Tun, nil),
		Networks:  id.Networks(),
		Receivers: edge.receivers,
		Device:    edge.device != nil,
		USO:       edge.device != nil && edge.device.Features().USO,
		Epoch:     random.Uint64(),
		NewIO:     pump.NewIO(edge.device, edge.ports, log.Logger),
		Notify:    p.control.inbox.post,
		Alarm:     edge.planeAlarm.ringBy,
	})
	p.tables = bound.NewWatch(log.Logger, &p.plane.Overflows, &p.control.inbox.overflows, p.firewall.Overflows(), p.dns.Overflows())
	p.mesh, err = mesh.New(mesh.Options{
		Config:   cfg,
		Identity: id,
		Plane:    p.plane,
		Ports:    edge.ports.Numbers(),
		Wall:     time.Now,
		Rand:     random,
		Entropy:  crand.Reader,
		Log:      log.Logger,
		Start:    func(job mesh.Job) { p.control.jobs <- job },
		Jobs:     cap(p.control.jobs),
		PeerChanged: func(peer *pki.Peer, up bool) {
			if up {
				p.dns.PeerUp(peer)
			} else {
				p.dns.PeerDown(peer)
			}
		},
	}, mono.Now())
	return p, err
}

// start runs the data path, the timers and the workers until ctx ends.
func (p *parts) start(ctx context.Context, group *errgroup.Group, routines int) {
	group.Go(func() error { return pump.Run(ctx, p.plane, p.edge.device, p.edge.ports, routines) })
	group.Go(func() error { return p.edge.controlAlarm.run(ctx, p.control.ring) })
	group.Go(func() error {
		return p.edge.planeAlarm.run(ctx, func() { p.edge.planeAlarm.ringBy(p.plane.Expire(mono.Now())) })
	})
	group.Go(func() error { p.gauge.Run(ctx, p.edge.deviceName(), p.edge.socketDrops); return nil })
	for range p.control.workers {
		group.Go(func() error { p.control.work(ctx); return nil })
	}
	group.Go(func() error {
		for tick := time.Tick(sweepPeriod); ; {
			select {
			case <-tick:
				p.plane.Sweep(mono.Now())
				p.firewall.Sweep(mono.Now())
				p.dns.Sweep(mono.Now())
				p.tables.Check(mono.Now())
				p.edge.ports.DiscardPunches()
			case <-ctx.Done():
				return nil
			}
		}
	})
}

func listenControl(c config.Control, id *pki.Identity) (net.Listener, error) {
	if c.Socket == "" {
		return api.ListenDefault(api.Dirs(), id.Name())
	}
	return api.Listen(c.Socket)
}

// serve answers the local API until ctx ends, then waits for requests that still use the parts.
func serve(ctx context.Context, socket net.Listener, backend api.Backend) error {
	server := &http.Server{
		Handler:           api.Handler(backend),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: api.DefaultTimeout,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(socket) }()
	select {
	case err := <-failed:
		return fmt.Errorf("control.socket: %w", err)
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.Shutdown(grace) // a client that will not read its answer cannot hold up the exit
	return server.Close()
}

func notify(log *logging.Logger, state string) {
	if _, err := systemd.SdNotify(false, state); err != nil {
		log.Warn("Cannot notify systemd", "error", err)
	}
}
