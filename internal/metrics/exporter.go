package metrics

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"sync"

	"laneway/internal/api"
	"laneway/internal/config"
)

// Source returns a daemon's whole status.
type Source func(context.Context) (*api.Status, error)

// Exporter runs whichever exporter the stats section asks for. One goroutine at a time may use it.
type Exporter struct {
	source Source
	log    *slog.Logger

	ledger  ledger // outlasts a reload, or its counters would fall
	running config.Stats
	stop    func()
}

// NewExporter returns an Exporter that does nothing until Reload.
func NewExporter(source Source, log *slog.Logger) *Exporter {
	return &Exporter{source: source, log: log, stop: func() {}}
}

// Reload starts, moves or stops the exporter to match c. If it cannot listen,
// nothing is exported until a later Reload succeeds.
func (e *Exporter) Reload(c config.Stats) error {
	if reflect.DeepEqual(c, e.running) {
		return nil
	}
	e.Close()
	var run func(context.Context)
	switch c.Type {
	case config.StatsPrometheus:
		l, err := net.Listen("tcp", c.Listen)
		if err != nil {
			return fmt.Errorf("stats.listen: %w", err)
		}
		e.log.Info("Serving Prometheus metrics", "listen", l.Addr(), "path", c.Path)
		run = func(ctx context.Context) { servePrometheus(ctx, l, c, e.source, &e.ledger, e.log) }
	case config.StatsGraphite:
		e.log.Info("Sending Graphite metrics", "host", c.Host, "interval", c.Interval)
		run = func(ctx context.Context) { feedGraphite(ctx, c, e.source, &e.ledger, e.log) }
	case config.StatsNone:
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() { run(ctx) })
	e.running, e.stop = c, func() { cancel(); done.Wait() }
	return nil
}

// TunnelEnded counts what p's tunnel carried since the last reading. It must be told of every tunnel, and any goroutine may call it.
func (e *Exporter) TunnelEnded(p api.Peer) { e.ledger.end(p) }

// Close stops the exporter and waits for it.
func (e *Exporter) Close() {
	e.stop()
	e.running = config.Stats{}
}
