package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/logging"
	"laneway/internal/metrics"
	"laneway/internal/mono"
	"laneway/internal/pump"
	"laneway/internal/upgrade"
)

// ErrDataPath marks a failure of a daemon that had started.
var ErrDataPath = errors.New("the data path failed")

// Options says what to run.
type Options struct {
	ConfigPath string
	Version    string
	Log        io.Writer
	// Handover says that a running daemon has started this process to take its place.
	Handover bool
}

// process is what outlasts the parts, which are built again if an upgrade fails after they have stopped.
type process struct {
	Options
	log     *logging.Logger
	socket  *controlSocket // nil if there is no place for one, and then no upgrade can be asked for
	edge    *edge
	started mono.Time
	// hangups holds a SIGHUP until it is served, and stops a SIGTERM or SIGINT for the successor.
	hangups, stops chan os.Signal
	successor      *os.Process // once it has taken over
}

// Run runs a host until ctx ends, SIGTERM or SIGINT arrives, or it has handed over. SIGHUP reloads it.
func Run(ctx context.Context, opts Options) (err error) {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	d := &process{Options: opts, started: mono.Now(), hangups: make(chan os.Signal, 1), stops: make(chan os.Signal, 1)}
	signal.Notify(d.hangups, syscall.SIGHUP)
	signal.Notify(d.stops, syscall.SIGTERM, syscall.SIGINT)
	defer d.passOnSignals()
	signal.Ignore(syscall.SIGPIPE) // or the tunnels would end with the log's reader
	lines := logging.NewQueue(opts.Log)
	defer lines.Flush()
	pump.ReserveThreads()
	defer d.close()

	var (
		old        *upgrade.Predecessor
		before     memory
		handedOver []byte // the history
	)
	if opts.Handover {
		defer func() { old.Refuse(err) }()
		if old, err = upgrade.Join(); err != nil {
			return err
		}
		if before, err = inheritMemory(ctx, &old.Setup); err != nil {
			return err
		}
		handedOver = old.History
	}
	before.history = new(history)
	first, err := loadToStart(ctx, opts, before)
	if err != nil {
		return err
	}
	d.log = logging.New(lines, first.config().Logging)
	first.logWarnings(d.log.Logger)
	if err := d.open(ctx, first, old); err != nil {
		return err
	}
	d.edge.state = first.createState(d.log.Logger)
	d.edge.ledger = d.ledgerPath()
	d.edge.history = before.history
	d.edge.history.recall(handedOver, d.edge.state, d.log.Logger)
	current := &inForce{cfg: first.config(), id: first.id, member: first.member, left: first.left, history: before.history, blocklists: first.file.Blocklists}
	d.edge.storeBlocklists(current.blocklists, d.log.Logger)
	d.edge.links, d.edge.systemRoutes = d.edge.findLinks(current.cfg), d.edge.findSystemRoutes(current.cfg)
	p, err := assemble(current.cfg, current.id, d.edge, d.Version, d.log)
	if err != nil {
		return err
	}
	if err := checkSpareFiles(); err != nil {
		return err
	}
	releaseCollector() // no sooner, as under our percentage a start would collect its first few megabytes four times
	if old == nil {
		p.closeLostTunnels()
		p.dns.Recall(d.edge.state, mono.Now())
	}
	began := func(context.Context) { d.announce(current); d.notify("READY=1") }
	if old != nil {
		if began, err = d.takeOver(old, p, current); err != nil {
			return err
		}
	}
	for {
		next, err := d.run(ctx, p, current, began)
		if next == nil {
			p.device.Drain()
			return err
		}
		current, began = next.current, func(context.Context) {}
		if p, err = d.handOver(p, next); p == nil {
			return err
		}
	}
}

// open opens the control socket and the edge, or takes them from old if that is not nil.
func (d *process) open(ctx context.Context, l *loaded, old *upgrade.Predecessor) (err error) {
	cfg, id := l.config(), l.id
	if old != nil {
		if err := checkSettings(old.Settings, cfg, id); err != nil {
			return err
		}
		if d.socket, err = inheritControlSocket(old.Descriptors.API); err == nil {
			d.edge, err = openEdge(ctx, cfg, id, d.log.Logger, &old.Setup)
		}
		return err
	}
	// The socket comes first, so that whoever sees the device can ask for the status.
	if d.socket, err = openControlSocket(cfg.Control, id); err != nil {
		if cfg.Control.Socket != "" {
			return l.file.Locate(fmt.Errorf("control.socket: %w", err))
		}
		d.log.Warn("Running with no control socket, so commands cannot reach this daemon. Set control.socket", "error", err)
	}
	d.edge, err = openEdge(ctx, cfg, id, d.log.Logger, nil)
	if err != nil && l.member.dropSettings(err) {
		d.log.Warn("Cannot start with the fleet's settings, so trying without", "error", err)
		d.edge, err = openEdge(ctx, l.config(), id, d.log.Logger, nil)
	}
	if err != nil {
		return l.file.Locate(err)
	}
	return nil
}

func (d *process) close() {
	if d.socket != nil {
		d.socket.close()
	}
	if d.edge != nil {
		_ = d.edge.Close() // the process is about to end
	}
}

// run drives the parts until the daemon stops, or until a successor is ready for their
// state. Either way all their goroutines have ended. It calls began once they have started.
func (d *process) run(ctx context.Context, p *parts, current *inForce, began func(context.Context)) (*succession, error) {
	ctx, halt := context.WithCancelCause(ctx)
	defer halt(nil)
	settings := newSettings(d.ConfigPath, p, current)
	backend := &backend{parts: p, settings: settings, version: d.Version, started: d.started}
	p.exporter = metrics.NewExporter(backend.snapshot, d.log.Logger)
	settings.exporter = p.exporter
	settings.sockets = d.newNebulaAPI(backend)
	settings.proxy = backend.newProxy()
	settings.fleet = newFollower(backend)

	// The data path outlives the control goroutine, whose last act is to send the closes.
	group, running := errgroup.WithContext(context.WithoutCancel(ctx))
	running, finish := context.WithCancel(running)
	defer finish()
	defer context.AfterFunc(running, func() { halt(nil) })()
	if p.heir != nil && p.heir.HoldsUntrusted() {
		p.resume()
	}
	group.Go(func() error {
		defer finish()
		p.resume()
		p.control.run(p.untilDrained(ctx, running), p.mesh)
		return nil
	})
	p.start(running, group)

	upgrades := make(upgradeRequests)
	handler := api.Resuming(api.WithUpgrade(api.WithConnect(api.Handler(backend), backend.connect), upgrades.request), func(err error) bool {
		return handingOver(ctx) && (errors.Is(err, errStopping) || errors.Is(err, context.Canceled))
	})
	if d.socket != nil {
		group.Go(func() error { return d.socket.serve(running, handler) })
	}
	var next *succession
	settled := make(chan struct{})
	group.Go(func() error {
		settings.begin(ctx)
		<-settled // until then a predecessor would take this process's exit for a failure, and carry on beside its successor
		for next == nil && ctx.Err() == nil {
			if answer := settings.follow(ctx, d.hangups, upgrades); answer != nil {
				next = d.drainAndPrepare(ctx, settings, answer)
			}
		}
		// A successor must find the ports of these listeners free.
		settings.close()
		halt(errHandingOver)
		return nil
	})

	began(ctx)
	close(settled)
	<-ctx.Done()
	if handingOver(ctx) {
		if err := group.Wait(); err != nil {
			next.abort(err)
			return nil, fmt.Errorf("%w: %w", ErrDataPath, err)
		}
		return next, nil
	}
	if running.Err() == nil || errors.Is(context.Cause(running), context.Canceled) {
		d.notify(upgrade.DropQueue) // after a failure the device stays, as after a crash
	}
	d.notify("STOPPING=1")
	err := group.Wait()
	if next != nil {
		next.abort(errStopping)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDataPath, err)
	}
	if d.edge.device != nil && !d.edge.shared {
		_ = d.edge.device.Remove() // otherwise it goes with its last queue
	}
	d.edge.history.save(d.edge.state, d.log.Logger)
	p.dns.Store(d.edge.state)
	d.log.Info("Laneway has stopped")
	return nil, nil
}

func (p *parts) resume() {
	if p.heir != nil {
		p.heir.Resume(mono.Now())
		p.heir = nil
	}
}

func (d *process) announce(c *inForce) {
	socket := "none"
	if d.socket != nil {
		socket = d.socket.path
	}
	d.log.Info("Laneway is running", "version", d.Version, "name", c.id.Name(), "networks", c.id.Networks(),
		"device", d.edge.deviceName(), "listen", d.edge.listen, "socket", socket, "state", cmp.Or(string(d.edge.state), "none"))
}

func (d *process) notify(state string) {
	if err := upgrade.Notify(state); err != nil {
		d.log.Warn("Cannot notify systemd", "error", err)
	}
}
