package metrics

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/config"
	"laneway/internal/knownbug"
)

func fixed(peers int) Source {
	return func(context.Context) (*api.Status, error) { return apitest.Healthy(peers), nil }
}

func scrape(t *testing.T, c config.Stats, peers int) string {
	t.Helper()
	return scrapeOf(t, c, apitest.Healthy(peers))
}

func scrapeOf(t *testing.T, c config.Stats, s *api.Status) string {
	t.Helper()
	c.Path = "/metrics"
	w := httptest.NewRecorder()
	scrapeHandler(t.Context(), c, func(context.Context) (*api.Status, error) { return s, nil }, new(ledger)).ServeHTTP(w, httptest.NewRequest(http.MethodGet, c.Path, nil))
	if w.Code != http.StatusOK {
		t.Fatalf("status %d: %s", w.Code, w.Body)
	}
	return w.Body.String()
}

func wantLines(t *testing.T, text string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains("\n"+text, "\n"+line+"\n") {
			t.Errorf("no line %q", line)
		}
	}
}

func TestPrometheusHasOurNamesAndNebulas(t *testing.T) {
	wantLines(t, scrape(t, config.Stats{Namespace: "my-net", Subsystem: "nebula"}, 3),
		`laneway_drops_total{reason="in_no_rule"} 40`,
		`laneway_drops_total{reason="late"} 0`,
		`laneway_lanes{state="up"} 6`,
		`laneway_peers{path="direct",software="laneway"} 3`,
		`my_net_nebula_firewall_incoming_dropped_no_rule 40`,
		`my_net_nebula_hostmap_main_hosts 3`,
		`my_net_nebula_certificate_ttl_seconds 7.776e+06`,
		`# TYPE my_net_nebula_handshake_manager_initiated gauge`,
	)
}

func TestNamespaceMayBeOurOwn(t *testing.T) {
	c := config.Stats{Namespace: "laneway", MessageMetrics: true, LighthouseMetrics: true}
	wantLines(t, scrape(t, c, 1), "laneway_certificate_ttl_seconds 7.776e+06", "laneway_lighthouse_rx_HostQuery 0")
}

func TestSeriesDoNotGrowWithPeers(t *testing.T) {
	if few, many := len(convert(apitest.Healthy(1), config.Stats{}, new(ledger))), len(convert(apitest.Healthy(1000), config.Stats{}, new(ledger))); few != many {
		t.Errorf("%d series for one peer, and %d for 1,000", few, many)
	}
}

func TestGraphiteGetsNebulasPaths(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	e := NewExporter(fixed(2), slog.New(slog.DiscardHandler))
	defer e.Close()
	if err := e.Reload(config.Stats{Type: config.StatsGraphite, Protocol: "tcp", Host: l.Addr().String(), Prefix: "nebula", Interval: time.Millisecond}); err != nil {
		t.Fatal(err)
	}
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	text, _ := io.ReadAll(conn)
	wantLines(t, string(text),
		"nebula.handshake_manager.initiated.count 7 1772366400",
		"nebula.hostmap.main.hosts.value 2 1772366400",
		"nebula.laneway.drops_total.replay 3 1772366400",
	)
}

func TestReloadRetriesABusyPortAndFreesIt(t *testing.T) {
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c := config.Stats{Type: config.StatsPrometheus, Listen: squatter.Addr().String(), Path: "/m"}
	e := NewExporter(fixed(1), slog.New(slog.DiscardHandler))
	defer e.Close()
	if err := e.Reload(c); err == nil || !strings.HasPrefix(err.Error(), "stats.listen: ") {
		t.Fatalf("on a busy port: %v", err)
	}
	squatter.Close()
	for _, c.Path = range []string{"/m", "/moved"} {
		if err := e.Reload(c); err != nil {
			t.Fatal(err)
		}
		resp, err := http.Get("http://" + c.Listen + c.Path)
		if err != nil || resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %v, %v", c.Path, resp, err)
		}
		resp.Body.Close()
		http.DefaultClient.CloseIdleConnections()
	}
}

func TestAlertRules(t *testing.T) {
	if out, err := exec.Command("promtool", "test", "rules", "../../packaging/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("promtool, from the package prometheus: %v\n%s", err, out)
	}
}

func TestMissedPushSparesAHostWhoseBlocklistShrankUnseen(t *testing.T) {
	symptom := errors.New("the alert names the host that got the push")
	if out, err := exec.Command("promtool", "test", "rules", "testdata/unseen_push.yml").CombinedOutput(); err != nil {
		t.Logf("promtool: %v\n%s", err, out)
		symptom = nil
	}
	knownbug.Always(t, "missed-push-of-a-shorter-blocklist", symptom)
}
