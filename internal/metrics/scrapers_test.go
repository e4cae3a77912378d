package metrics

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"laneway/internal/config"
)

func TestIdleScrapersKeepNobodyWaiting(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go servePrometheus(t.Context(), l, config.Stats{Path: "/metrics"}, fixed(1), new(ledger), slog.New(slog.DiscardHandler))
	for i := range maxScrapers + 1 {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(exchangeTimeout * 3 / 4))
		_, _ = io.WriteString(conn, "HEAD /metrics HTTP/1.1\r\nHost: a\r\n\r\n")
		if line, err := bufio.NewReader(conn).ReadString('\n'); line != "HTTP/1.1 200 OK\r\n" {
			t.Fatalf("scraper %d got %q, %v", i, line, err)
		}
	}
}

func TestAPathThatEndsInASlashCoversMore(t *testing.T) {
	handler := scrapeHandler(t.Context(), config.Stats{Path: "/metrics/"}, fixed(1), new(ledger))
	for path, want := range map[string]int{"/metrics": 200, "/metrics/": 200, "/metrics/a": 200, "/metricsa": 404, "/": 404} {
		w := httptest.NewRecorder()
		if handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil)); w.Code != want {
			t.Errorf("%s: got %d, want %d", path, w.Code, want)
		}
	}
}
