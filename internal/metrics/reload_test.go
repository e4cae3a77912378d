package metrics

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/config"
)

func TestCountersOutlastAReload(t *testing.T) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	free.Close()
	var tunnel atomic.Uint32
	e := NewExporter(func(context.Context) (*api.Status, error) {
		s := apitest.Healthy(1)
		s.Peers[0].LocalIndex, s.Peers[0].TxBytes, s.Peers[0].Certificate.Groups = tunnel.Add(1), 100, []string{"render"}
		return s, nil
	}, slog.New(slog.DiscardHandler))
	defer e.Close()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	reloadAndScrape := func(peers ...string) string {
		t.Helper()
		if err := e.Reload(config.Stats{Type: config.StatsPrometheus, Listen: free.Addr().String(), Path: "/", Peers: peers}); err != nil {
			t.Fatal(err)
		}
		resp, err := client.Get("http://" + free.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	reloadAndScrape("render-1")
	wantLines(t, reloadAndScrape("render-*"),
		`laneway_group_bytes_total{direction="tx",group="render"} 200`, `laneway_peer_bytes_total{addr="10.42.0.1",direction="tx",peer="render-1"} 200`)
	if text := reloadAndScrape(); strings.Contains(text, "laneway_peer_bytes_total") {
		t.Error("a peer that stats.peers does not name still has series")
	}
}
