package authority

import (
	"net/http"
	"reflect"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

const (
	// A host counts as online while it has a request open, and for nextPollTime after the reply.
	// If it closes the connection instead, it has reconnectTime.
	nextPollTime  = 5 * time.Second
	reconnectTime = time.Second

	// The syncs of one host in a second. A lighthouse may make one in each pollGap.
	syncRate, syncBurst = 50, 100
)

var never = time.Unix(1<<40, 0)

// presence holds the reports of the hosts that are connected, so that only their changes go to the database.
type presence struct {
	mu    sync.Mutex
	hosts map[string]*visitor
	news  bool // a report has changed since unwritten was last called
}

type visitor struct {
	report    store.Report // but for Seen
	seen      time.Time
	open      int       // requests
	goneAfter time.Time // once none is open
	limit     *rate.Limiter
	// unwritten is the copy of the report that the database has yet to get, or nil.
	unwritten *store.Report
}

func (v *visitor) set(r store.Report) {
	v.report, r.Seen = r, v.seen
	v.unwritten = &r
}

// arrive notes a request and its report, unless the host makes too many. The caller must then call leave.
func (p *presence) arrive(r store.Report) (leave func(grace time.Duration), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hosts == nil {
		p.hosts = map[string]*visitor{}
	}
	v := p.hosts[r.Host]
	if v == nil {
		v = &visitor{limit: rate.NewLimiter(syncRate, syncBurst)}
		p.hosts[r.Host] = v
	}
	if !v.limit.Allow() {
		return nil, protocol.Refuse(http.StatusTooManyRequests, "this host makes more than %d requests a second", syncRate)
	}
	v.open++
	v.seen, r.Online = time.Now(), true
	if !reflect.DeepEqual(v.report, r) {
		v.set(r)
		p.news = true
	}
	return func(grace time.Duration) {
		p.mu.Lock()
		defer p.mu.Unlock()
		v.open--
		v.goneAfter = time.Now().Add(grace)
	}, nil
}

func (p *presence) changed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.news
}

// unwritten returns the reports that the database lacks, among them those of the hosts that have gone by now.
func (p *presence) unwritten(now time.Time) (reports []*store.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.news = false
	for _, v := range p.hosts {
		if v.report.Online && v.open == 0 && now.After(v.goneAfter) {
			v.report.Online = false
			v.set(v.report)
		}
		if v.unwritten != nil {
			reports = append(reports, v.unwritten)
		}
	}
	return reports
}

// written notes that the database has those reports, and forgets the hosts that have gone.
func (p *presence) written(reports []*store.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range reports {
		if v := p.hosts[r.Host]; v.unwritten == r {
			v.unwritten = nil
			if !r.Online {
				delete(p.hosts, r.Host)
			}
		}
	}
}
