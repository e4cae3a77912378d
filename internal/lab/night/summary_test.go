package night

import (
	"math"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

func oneJob(bytes int64, c connection, u usage) *worker {
	j := &job{Job: plan.Job{Filer: plan.Host{Site: 1}, Files: []int64{bytes}}, Connections: []*connection{&c}}
	return &worker{Host: plan.Host{Role: plan.Render}, Cores: 1, Jobs: []*job{j}, Done: c.Done, Usage: u}
}

func TestTimeIsSharedAsItWasCounted(t *testing.T) {
	const s = time.Second
	// The daemon explains half. Of the connection's 10 s, 2 are idle, 2 are limited, and 6 meet a trunk that is full half of the time.
	w := oneJob(1, connection{Done: 10 * s, Sending: traffic.Sending{Busy: 8 * s, Limited: 2 * s}}, usage{Ran: s, Waited: 4 * s})
	uses := map[plan.Trunk]Series{{From: 1}: {At: []float64{5, 20}, Use: []float64{0.95, 0.5}}}
	got, want := timeSpent([]*worker{w}, uses), Time{Computing: 0.1, Core: 0.4, Trunk: 0.15, Window: 0.25, Peer: 0.1}
	for _, d := range []float64{got.Computing - want.Computing, got.Core - want.Core, got.Trunk - want.Trunk, got.Window - want.Window, got.Peer - want.Peer} {
		if math.Abs(d) > 1e-9 {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func TestEachOfTheLastHasItsReason(t *testing.T) {
	const s = time.Second
	r := record{Workers: []*worker{
		oneJob(9, connection{Done: 10 * s, Stall: traffic.Wait{Length: 4 * s}}, usage{}),
		oneJob(1, connection{Done: 10 * s}, usage{Waited: 4 * s}),
		oneJob(2, connection{Done: 10 * s}, usage{}),
		oneJob(1, connection{Done: 10 * s, Longest: 9 * s}, usage{}),
		oneJob(1, connection{Done: 10 * s}, usage{}),
	}}
	if got := r.whyLast(r.Workers); got != (Tail{1, 1, 1, 1, 1}) {
		t.Errorf("got %+v, want one of each", got)
	}
}

func TestPlantedLeftoversAreFound(t *testing.T) {
	for want, plant := range map[string]func(*api.Status){
		"":               func(*api.Status) {},
		"1 render hosts": func(s *api.Status) { s.Peers[0].Name = "render-1-0" },
		"lanes_up":       func(s *api.Status) { s.Tables["lanes_up"]++ },
		"lane_links":     func(s *api.Status) { delete(s.Tables, "lane_links") },
	} {
		status := &api.Status{
			Peers:  []api.Peer{{Name: "filer-1-0", Tunnels: 1, Lanes: make([]api.Lane, 2)}},
			Tables: map[string]int{"tunnels": 1, "lane_links": 1, "lanes_up": 2},
		}
		plant(status)
		if got := strings.Join(leftovers(status), "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("found %q, want %q", got, want)
		}
	}
}
