package archive

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"laneway/internal/fleet/summary"
)

// Each host has an equal share of the archive, as a rate. What it sends puts it in debt, which time pays off. It must wait
// for a part of that debt, so after a quiet spell its summaries are short, and lengthen until they cost its share.
const (
	// fewestHosts keeps a small fleet's archive small.
	fewestHosts = 500
	// debtParts is also about how many summaries a host sends before they have lengthened.
	debtParts = 8
	leastWait = 2 * time.Second
	// earliness is allowed for the clocks' drift.
	earliness = time.Second
	// entryCost is what the file adds to a summary.
	entryCost = 14
)

// quota is safe for concurrent use.
type quota struct {
	mu       sync.Mutex
	accounts map[netip.Addr]*account
}

type account struct {
	// Its debt is paid at paid, and it may send again at next.
	paid, next time.Time
	// last is the ID of its latest summary.
	last uint64
	// described is the hour whose file has its Host, as it was at underlay.
	described time.Time
	underlay  netip.Addr
}

// charge reports whether a summary may be kept, and how long its host must then wait.
func (q *quota) charge(h *Host, id uint64, size int, now time.Time) (wait time.Duration, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	a := q.accounts[h.Addr]
	if a == nil {
		a = new(account)
		q.accounts[h.Addr] = a
	}
	wait = max(a.next.Sub(now), 0)
	if repeated := id != 0 && id == a.last; repeated || wait > earliness {
		return wait, false
	}
	a.last = id
	if hour := now.Truncate(time.Hour); !hour.Equal(a.described) || h.Underlay != a.underlay {
		a.described, a.underlay, size = hour, h.Underlay, size+len(h.append(nil))
	}
	byteTime := (Retention + 2*time.Hour).Seconds() * float64(max(len(q.accounts), fewestHosts)) / MaxBytes
	if a.paid.Before(now) {
		a.paid = now
	}
	a.paid = a.paid.Add(time.Duration(float64(size+entryCost) * byteTime * float64(time.Second)))
	wait = max(a.paid.Sub(now)/debtParts, leastWait)
	a.next = now.Add(wait)
	return wait, true
}

// forgetGone closes the accounts of hosts that owe nothing and have missed their heartbeats.
func (q *quota) forgetGone(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	maps.DeleteFunc(q.accounts, func(_ netip.Addr, a *account) bool { return now.Sub(a.paid) > 2*summary.Heartbeat })
}

func (q *quota) hosts() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.accounts)
}
