// Package logging sets up the daemon's log: structured, reloadable, and limited in rate.
//
// The limit is per message, so the message must be a constant. Anything that varies, above all
// text from a peer, goes in an attribute, where both formats escape it.
package logging

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"laneway/internal/config"
)

// Logger is a slog.Logger whose level and format can change while it, and those derived from it, are in use.
type Logger struct {
	*slog.Logger
	sink *sink
}

// sink is what all the loggers derived from one New share.
type sink struct {
	level slog.LevelVar
	out   atomic.Pointer[slog.Handler]
	given atomic.Pointer[config.Logging]

	mu      sync.Mutex // also orders writes from the handlers before and after a reload
	w       io.Writer
	limiter limiter
	lost    int // lines that w has refused since the last that it took
}

// New returns a logger that writes to w.
func New(w io.Writer, c config.Logging) *Logger {
	s := &sink{w: escapingWriter{w}}
	l := &Logger{Logger: slog.New(&handler{sink: s}), sink: s}
	l.Reload(c)
	return l
}

// Reload applies a new level and format.
func (l *Logger) Reload(c config.Logging) {
	options := &slog.HandlerOptions{ReplaceAttr: func(groups []string, a slog.Attr) slog.Attr { return replace(c, groups, a) }}
	var out slog.Handler = slog.NewTextHandler(l.sink.w, options)
	if c.JSON {
		out = slog.NewJSONHandler(l.sink.w, options)
	}
	l.sink.level.Set(c.Level)
	l.sink.out.Store(&out)
	l.sink.given.Store(&c)
}

// Settings returns what was last applied.
func (l *Logger) Settings() config.Logging { return *l.sink.given.Load() }

// maxValue bounds an attribute, since a peer's certificate can carry kilobytes of name.
const maxValue = 2048

func replace(c config.Logging, groups []string, a slog.Attr) slog.Attr {
	switch v := a.Value.Any().(type) {
	case slog.Level:
		if v <= config.LevelTrace {
			return slog.String(a.Key, "TRACE")
		}
	case error:
		return slog.String(a.Key, shorten(v.Error()))
	case string:
		return slog.String(a.Key, shorten(v))
	}
	if len(groups) == 0 && a.Key == slog.TimeKey && a.Value.Kind() == slog.KindTime {
		if c.DisableTimestamp {
			return slog.Attr{}
		}
		if c.TimestampFormat != "" {
			return slog.String(a.Key, a.Value.Time().Format(c.TimestampFormat))
		}
	}
	return a
}

func shorten(s string) string {
	if len(s) <= maxValue {
		return s
	}
	return strings.ToValidUTF8(s[:maxValue], "") + "..."
}

// handler remembers its With calls and replays them for each record, because the handler below it may be swapped.
type handler struct {
	sink   *sink
	parent *handler
	derive func(slog.Handler) slog.Handler
}

func (h *handler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= h.sink.level.Level()
}

func (h *handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &handler{h.sink, h, func(out slog.Handler) slog.Handler { return out.WithAttrs(attrs) }}
}

func (h *handler) WithGroup(name string) slog.Handler {
	return &handler{h.sink, h, func(out slog.Handler) slog.Handler { return out.WithGroup(name) }}
}

func (h *handler) current() slog.Handler {
	if h.parent == nil {
		return *h.sink.out.Load()
	}
	return h.derive(h.parent.current())
}

func (h *handler) Handle(ctx context.Context, r slog.Record) error {
	h.sink.mu.Lock()
	defer h.sink.mu.Unlock()
	ok, suppressed := h.sink.limiter.allow(r.Message, r.Time)
	if !ok {
		return nil
	}
	if suppressed > 0 {
		r = r.Clone()
		r.AddAttrs(slog.Int("suppressed", suppressed))
	}
	if h.sink.lost > 0 {
		r = r.Clone()
		r.AddAttrs(slog.Int("lines_lost", h.sink.lost))
	}
	if err := h.current().Handle(ctx, r); err != nil {
		h.sink.lost++
		return err
	}
	h.sink.lost = 0
	return nil
}
