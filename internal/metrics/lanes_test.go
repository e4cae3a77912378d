package metrics

import (
	"fmt"
	"strings"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/config"
)

func TestNamedPeersLanesHaveSeriesUpToABound(t *testing.T) {
	s := apitest.Healthy(100)
	for i := range s.Peers {
		s.Peers[i].Base.WindowBytes, s.Peers[i].Base.TxRepaired = 0, 0
		s.Peers[i].Lanes = []api.Lane{{Number: 1, WindowBytes: 9000, WindowRate: 8000, TxRepaired: 7}, {Number: 2}, {Number: 3, TxRepaired: 1}, {Number: 4, WindowBytes: 1}}
	}
	scrape := func(wantLanes int, peers ...string) string {
		t.Helper()
		text := scrapeOf(t, config.Stats{Peers: peers}, s)
		if got := strings.Count(text, "\nlaneway_lane_window_bytes{"); got != wantLanes {
			t.Errorf("stats.peers of %q gives series for %d lanes, want %d", peers, got, wantLanes)
		}
		return text
	}
	scrape(0)
	by := fmt.Sprintf(`{addr="10.42.0.2",lane="1",peer=%q}`, "render-2")
	wantLines(t, scrape(3, "10.42.0.2"), "laneway_lanes_left_out 0",
		"laneway_lane_window_bytes"+by+" 9000", "laneway_lane_acked_bytes_per_second"+by+" 1000", "laneway_lane_repaired_datagrams_total"+by+" 7")
	wantLines(t, scrape(maxLanes, "*"), fmt.Sprint("laneway_lanes_left_out ", 300-maxLanes))
}
