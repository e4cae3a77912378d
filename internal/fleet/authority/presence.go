package authority

import (
	"context"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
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

	// maxWritten bounds the reports of one transaction, which keeps all other writers waiting.
	maxWritten = 1000
)

var never = time.Unix(1<<40, 0)

// presence holds the reports of the hosts that are connected, so that only their changes go to the database.
type presence struct {
	mu    sync.Mutex
	hosts map[string]*visitor
	news  bool // there are reports that unwritten has not returned
}

type visitor struct {
	report    store.Report // but for Seen
	seen      time.Time
	clock     hostClock
	open      int       // requests
	goneAfter time.Time // once none is open
	limit     *rate.Limiter
	// newRow tells the host's open request, or else its next, that its row has changed.
	newRow  chan struct{}
	renewal atomic.Pointer[grant] // its latest, which a later request may take over
	// unwritten is the copy of the report that the database has yet to get, or nil.
	unwritten *store.Report
}

func (v *visitor) set(r store.Report) {
	v.report, r.Seen = r, v.seen
	v.unwritten = &r
}

// visit is one request.
type visit struct {
	*presence
	visitor *visitor // nil until a host that was not connected has been recognised
}

// arrive notes a request before it waits for the database, unless the host makes too many. The caller must then call leave.
func (p *presence) arrive(host string) (*visit, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.hosts[host]
	if v != nil {
		if !v.limit.Allow() {
			return nil, protocol.Refuse(http.StatusTooManyRequests, "this host makes more than %d requests a second", syncRate)
		}
		v.open++
	}
	return &visit{p, v}, nil
}

// report is for a host of the fleet.
func (v *visit) report(r store.Report) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.visitor == nil {
		if v.hosts[r.Host] == nil {
			v.hosts[r.Host] = &visitor{limit: rate.NewLimiter(syncRate, syncBurst), newRow: make(chan struct{}, 1)}
		}
		v.visitor = v.hosts[r.Host]
		v.visitor.open++
	}
	v.visitor.seen, r.Online = time.Now(), true
	if !reflect.DeepEqual(v.visitor.report, r) {
		v.visitor.set(r)
		v.news = true
	}
}

// wake tells the requests of some hosts that their rows have changed.
func (p *presence) wake(hosts []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, host := range hosts {
		if v := p.hosts[host]; v != nil && len(v.newRow) == 0 {
			v.newRow <- struct{}{}
		}
	}
}

// leave takes the request's context, which has ended if the host has closed the connection.
func (v *visit) leave(ctx context.Context) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.visitor == nil {
		return
	}
	v.visitor.open--
	if v.visitor.goneAfter = time.Now().Add(nextPollTime); ctx.Err() != nil {
		v.visitor.goneAfter = time.Now().Add(reconnectTime)
	}
}

func (p *presence) changed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.news
}

// unwritten returns some of the reports that the database lacks, among them those of the hosts that have gone by now.
func (p *presence) unwritten(now time.Time) (reports []*store.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for host, v := range p.hosts {
		if v.report.Online && v.open == 0 && now.After(v.goneAfter) {
			v.report.Online = false
			v.set(v.report)
		}
		if v.unwritten != nil {
			reports = append(reports, v.unwritten)
		} else if !v.report.Online && v.open == 0 {
			delete(p.hosts, host)
		}
	}
	p.news = len(reports) > maxWritten
	return reports[:min(len(reports), maxWritten)]
}

// written notes that the database has those reports.
func (p *presence) written(reports []*store.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range reports {
		if v := p.hosts[r.Host]; v.unwritten == r {
			v.unwritten = nil
		}
	}
}
