package logging

import (
	"encoding/json"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode"
	"unicode/utf8"

	"pgregory.net/rapid"

	"laneway/internal/config"
)

func TestReloadReachesDerivedLoggers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		root := New(&out, config.Logging{DisableTimestamp: true})
		log := root.With("peer", "a").WithGroup("lane")
		log.Debug("hidden")
		log.Info("up", "n", 1)
		root.Reload(config.Logging{Level: config.LevelTrace, JSON: true, TimestampFormat: "05.000"})
		log.Log(t.Context(), config.LevelTrace, "probe", "n", 2)
		want := "level=INFO msg=up peer=a lane.n=1\n" + `{"time":"00.000","level":"TRACE","msg":"probe","peer":"a","lane":{"n":2}}` + "\n"
		if out.String() != want {
			t.Errorf("got\n%swant\n%s", &out, want)
		}
	})
}

func TestAFloodIsLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := New(&out, config.Logging{DisableTimestamp: true})
		for i := range burst + 1000 {
			log.With("from", i).Warn("bad handshake")
		}
		log.Info("tunnel up")
		time.Sleep(time.Second)
		log.Warn("bad handshake")
		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		if len(lines) != burst+2 || !strings.Contains(lines[burst], "tunnel up") || !strings.HasSuffix(lines[burst+1], "suppressed=1000") {
			t.Errorf("%d lines, ending %q", len(lines), lines[len(lines)-2:])
		}
	})
}

func TestTheLimiterIsBounded(t *testing.T) {
	var l limiter
	for i := range 3 * maxMessages {
		l.allow(strconv.Itoa(i), time.Unix(0, 0))
	}
	if len(l.buckets) > maxMessages+1 {
		t.Errorf("%d buckets", len(l.buckets))
	}
}

func TestPeersTextStaysText(t *testing.T) {
	hostile := rapid.StringOfN(rapid.OneOf(rapid.Rune(), rapid.RuneFrom([]rune("\n\r\x1b\x7f\u009b\u202e\"\\\U000e0001"))), 0, 100, -1)
	rapid.Check(t, func(t *rapid.T) {
		name, asJSON := hostile.Draw(t, "name"), rapid.Bool().Draw(t, "json")
		var out strings.Builder
		New(&out, config.Logging{JSON: asJSON}).Info("refused", "name", name, "err", errors.New(name), slog.Any("groups", []string{name}))
		line := strings.TrimSuffix(out.String(), "\n")
		if strings.ContainsFunc(line+Escape(name), func(r rune) bool { return !unicode.IsPrint(r) }) {
			t.Fatalf("unprintable text in %q", line)
		}
		var record struct{ Name, Err string }
		if err := json.Unmarshal([]byte(line), &record); asJSON && (err != nil || record.Name != name || record.Err != name) {
			t.Fatalf("%s does not decode to the name: %v", line, err)
		}
	})
}

func TestLongValuesAreCut(t *testing.T) {
	var out strings.Builder
	New(&out, config.Logging{}).Info("refused", "name", strings.Repeat("x", 60_000))
	if out.Len() > maxValue+100 {
		t.Errorf("wrote %d bytes", out.Len())
	}
}

func FuzzEscape(f *testing.F) {
	f.Add("a\x1b[2J\n\u202e\x9b\U000e0001")
	f.Fuzz(func(t *testing.T, text string) {
		if got := Escape(text); !utf8.ValidString(got) || strings.ContainsFunc(got, func(r rune) bool { return !unicode.IsPrint(r) }) {
			t.Errorf("got %q", got)
		}
	})
}
