package metrics

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"laneway/internal/api"
	"laneway/internal/config"
)

const (
	// maxStaleness is how long one status serves scrapes. Anyone who can reach
	// the port can scrape, and each new status takes a turn on the control goroutine.
	maxStaleness = time.Second
	// exchangeTimeout bounds one scrape or one Graphite push.
	exchangeTimeout = 10 * time.Second
	maxScrapers     = 32
)

var notInName = regexp.MustCompile(`[^a-zA-Z0-9_:]`)

func servePrometheus(ctx context.Context, listener net.Listener, c config.Stats, source Source, l *ledger, log *slog.Logger) {
	serveScrapes(ctx, listener, scrapeHandler(ctx, c, source, l), log)
}

func serveScrapes(ctx context.Context, listener net.Listener, handler http.Handler, log *slog.Logger) {
	errorLog := slog.NewLogLogger(log.Handler(), slog.LevelDebug)
	server := &http.Server{
		Handler: handler, ErrorLog: errorLog,
		ReadTimeout: exchangeTimeout, WriteTimeout: exchangeTimeout,
	}
	server.SetKeepAlivesEnabled(false) // or idle scrapers would hold all of maxScrapers
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxScrapers)); !errors.Is(err, http.ErrServerClosed) {
		log.Error("Stopped serving Prometheus metrics", "error", err)
	}
}

func scrapeHandler(ctx context.Context, c config.Stats, source Source, l *ledger) http.Handler {
	return handlerAt(c.Path, &collector{keeps: min(c.Interval, maxStaleness), fetch: func() (all []prometheus.Metric, err error) {
		err = l.read(ctx, source, func(status *api.Status) { all = convert(status, c, l) })
		return all, err
	}})
}

func handlerAt(path string, own ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(append(own, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))...)
	scrape := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	// Not a ServeMux, which panics on a path that is not one of its patterns.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !servesPath(path, r.URL.Path) {
			http.NotFound(w, r)
			return
		}
		scrape.ServeHTTP(w, r)
	})
}

// servesPath matches as Nebula does: a path that ends in a slash covers all below it, and itself without the slash.
func servesPath(configured, asked string) bool {
	return asked == configured || strings.HasSuffix(configured, "/") && strings.HasPrefix(asked+"/", configured)
}

// collector reads the status when it is scraped, so an unwatched daemon does no work for it.
type collector struct {
	keeps time.Duration // what it has fetched
	fetch func() ([]prometheus.Metric, error)

	mu      sync.Mutex
	cached  []prometheus.Metric
	expires time.Time
}

// Describe sends nothing, which is how a collector says that its series vary.
func (c *collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(out chan<- prometheus.Metric) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !time.Now().Before(c.expires) {
		all, err := c.fetch()
		if err != nil {
			out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
			return
		}
		c.cached, c.expires = all, time.Now().Add(c.keeps)
	}
	for _, m := range c.cached {
		out <- m
	}
}

func convert(status *api.Status, c config.Stats, l *ledger) []prometheus.Metric {
	var all []prometheus.Metric
	taken := map[string]bool{}
	for _, s := range append(own(status), l.samples(status, c.Peers)...) {
		s.name = "laneway_" + s.name
		taken[s.name] = true
		all = append(all, metric(s))
	}
	info := sample{name: "info", help: "The daemon's version.", value: 1, labels: []label{
		{"version", status.Host.Version}, {"goversion", runtime.Version()},
	}}
	for _, s := range append(nebula(status, c), info) {
		s.name = notInName.ReplaceAllString(prometheus.BuildFQName(c.Namespace, c.Subsystem, s.name), "_")
		s.counter = false   // Nebula exposes its counters as gauges
		if !taken[s.name] { // stats.namespace may be laneway
			all = append(all, metric(s))
		}
	}
	return all
}

func metric(s sample) prometheus.Metric {
	labels := prometheus.Labels{}
	for _, l := range s.labels {
		labels[l.name] = l.value
	}
	kind := prometheus.GaugeValue
	if s.counter {
		kind = prometheus.CounterValue
	}
	desc := prometheus.NewDesc(s.name, s.help, nil, labels)
	m, err := prometheus.NewConstMetric(desc, kind, s.value)
	if err != nil {
		return prometheus.NewInvalidMetric(desc, err)
	}
	return m
}
