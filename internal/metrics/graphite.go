package metrics

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
)

func feedGraphite(ctx context.Context, c config.Stats, source Source, l *ledger, log *slog.Logger) {
	tick := time.NewTicker(c.Interval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if err := push(ctx, c, source, l); err != nil && ctx.Err() == nil {
			log.Warn("Cannot send Graphite metrics", "error", err)
		}
	}
}

func push(ctx context.Context, c config.Stats, source Source, l *ledger) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var lines []string
	err := l.read(ctx, source, func(status *api.Status) { lines = graphiteLines(status, c, l) })
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, c.Protocol, c.Host)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	// A write for each line keeps lines whole when the protocol is UDP.
	for _, line := range lines {
		if _, err := io.WriteString(conn, line); err != nil {
			return err
		}
	}
	return nil
}

// graphiteLines appends label values to the path. Nebula's unlabelled series
// end in .count or .value, as they do there.
func graphiteLines(status *api.Status, c config.Stats, l *ledger) []string {
	var lines []string
	add := func(path string, s sample) {
		for _, l := range s.labels {
			path += "." + notInName.ReplaceAllString(l.value, "_")
		}
		value := strconv.FormatFloat(s.value, 'f', -1, 64)
		lines = append(lines, fmt.Sprintf("%s %s %d\n", strings.TrimPrefix(c.Prefix+"."+path, "."), value, status.Host.Time.Unix()))
	}
	for _, s := range append(own(status), l.samples(status, c.Peers)...) {
		add("laneway."+s.name, s)
	}
	for _, s := range nebula(status, c) {
		switch {
		case len(s.labels) > 0:
			add(s.name, s)
		case s.counter:
			add(s.name+".count", s)
		default:
			add(s.name+".value", s)
		}
	}
	return lines
}
