package bound

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestFullTableIsShownForAMinuteAndLoggedOnceInOne(t *testing.T) {
	var log strings.Builder
	var a, b Counts
	w := NewReporter(slog.New(slog.NewTextHandler(&log, nil)), &a, &b)
	for _, step := range []struct {
		at        time.Duration
		size      int
		overflows uint64
		full      bool
		lines     int
	}{
		{0, 9, 0, false, 0},
		{2 * time.Second, 10, 2, true, 1},
		{30 * time.Second, 10, 4, true, 1},
		{89 * time.Second, 9, 4, true, 1},
		{90 * time.Second, 9, 4, false, 1},
		{92 * time.Second, 10, 6, true, 2},
	} {
		a.Full(Relays, step.size, 10)
		b.Full(Relays, step.size, 10)
		s := w.Check(mono.Start.Add(step.at))[Relays]
		if lines := strings.Count(log.String(), "table=relays"); s.Overflows != step.overflows || s.Full != step.full || lines != step.lines {
			t.Errorf("got %+v and %d log lines, want %+v", s, lines, step)
		}
	}
}
