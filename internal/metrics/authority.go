package metrics

import (
	"context"
	"log/slog"
	"net"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"laneway/internal/api"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// censusAge is how long one reading of the database serves scrapes, as that reads every host.
const censusAge = 10 * time.Second

// Authority is the metrics of a "fleet serve".
type Authority struct {
	status    func(context.Context) (*admin.Status, error)
	summaries func() archive.Stats
	requests  *prometheus.CounterVec
}

// NewAuthority returns one that reads its sources only when it is scraped.
func NewAuthority(status func(context.Context) (*admin.Status, error), summaries func() archive.Stats) *Authority {
	return &Authority{status: status, summaries: summaries, requests: prometheus.NewCounterVec(
		prometheus.CounterOpts{Name: "laneway_fleet_requests_total", Help: "Hosts' requests that this authority has answered."}, []string{"request", "code"})}
}

// Answered counts a request to one of the authority's own paths.
func (a *Authority) Answered(to string, status int) {
	a.requests.WithLabelValues(path.Base(to), strconv.Itoa(status)).Inc()
}

// Serve answers scrapes until ctx ends.
func (a *Authority) Serve(ctx context.Context, listener net.Listener, log *slog.Logger) {
	log.Info("Serving Prometheus metrics", "listen", listener.Addr())
	fetching := func(keeps time.Duration, samples func() []sample) *collector {
		return &collector{keeps: keeps, fetch: func() (all []prometheus.Metric, _ error) {
			for _, s := range samples() {
				s.name = "laneway_fleet_" + s.name
				all = append(all, metric(s))
			}
			return all, nil
		}}
	}
	serveScrapes(ctx, listener, handlerAt("/metrics", a.requests, fetching(0, a.archive), fetching(censusAge, func() []sample { return a.census(ctx) })), log)
}

func (a *Authority) archive() []sample {
	s := a.summaries()
	summaries := func(outcome string, n uint64) sample {
		return sample{name: "summaries_total", help: "Hosts' summaries of their traffic.", labels: []label{{"outcome", outcome}}, counter: true, value: float64(n)}
	}
	return []sample{
		summaries("kept", s.Kept), summaries("early", s.Early), summaries("dropped", s.Dropped),
		{name: "summaries_bytes", help: "The size of the summaries on disk.", value: float64(s.Bytes)},
		{name: "summaries_hosts", help: "Hosts that have sent this authority a summary in the last hour.", value: float64(s.Hosts)},
	}
}

// census still answers if the database does not, since that is when the metrics matter.
func (a *Authority) census(ctx context.Context) []sample {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout/2)
	defer cancel()
	up := sample{name: "database_up", help: "1 if the database answers."}
	s, err := a.status(ctx)
	if err != nil {
		return []sample{up}
	}
	up.value = 1
	states := map[string]int{"online": 0, "offline": 0, "not_joined": 0, "revoked": 0, "ended": 0}
	troubled, behind := map[string]int{string(api.Warning): 0, string(api.Failure): 0}, 0
	for _, h := range s.Hosts {
		states[h.State()]++
		if h.Online && h.Serial < s.Serial {
			behind++
		}
		for severity := range troubled {
			if slices.ContainsFunc(h.Problems, func(p protocol.Problem) bool { return p.Severity == severity }) {
				troubled[severity]++
			}
		}
	}
	phases, problems := map[string]int{string(store.CatchingUp): 0, string(store.Signing): 0}, map[string]int{}
	for _, authority := range s.Authorities {
		phases[string(authority.Phase)]++
	}
	for _, p := range s.Problems {
		problems[p.Check] = 1
	}
	return slices.Concat(
		[]sample{
			up,
			{name: "policy_serial", help: "The number of the newest policy.", value: float64(s.Serial)},
			{name: "hosts_behind", help: "Online hosts that lack the newest policy.", value: float64(behind)},
			{name: "ca_expiry_timestamp_seconds", help: "When the CA expires.", value: float64(s.CAExpires.Unix())},
		},
		countedBy("state", states, sample{name: "hosts", help: "Hosts on record."}),
		countedBy("severity", troubled, sample{name: "hosts_with_problems", help: "Hosts that have a problem."}),
		countedBy("phase", phases, sample{name: "authorities", help: "The fleet's authorities."}),
		countedBy("check", problems, sample{name: "problem", help: "1 for each problem of the fleet as a whole."}),
	)
}

func countedBy(name string, counts map[string]int, like sample) (all []sample) {
	for value, n := range counts {
		like.labels, like.value = []label{{name, value}}, float64(n)
		all = append(all, like)
	}
	return all
}
