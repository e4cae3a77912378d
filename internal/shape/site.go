package shape

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

// Site names a cap that this host shares with the others of one group, on what they send to the hosts of another. Its part of that changes often.
type Site struct{ From, To string }

// leastRate is a Site's until SetRate, in bits a second.
const leastRate = 8e3

// siteTarget is the wait that a Site's flows may keep. One connection often has a whole long trunk's cap, and with less its cuts would leave that unused.
const siteTarget = 25 * time.Millisecond

// siteLife is the longest that a packet is worth keeping at a Site's cap. A host's part may fall to a hundredth, with its queue full.
const siteLife = 2 * time.Second

// askTime is about how long a host takes to be given its part. A queue that stands meanwhile is no reason to slow TCP.
const askTime = time.Second

// Usage is what a Queue has been asked to carry.
type Usage struct {
	// Bytes have been charged, and a Backlog of them now waits.
	Bytes, Backlog int
	// Waited says that the rate has held packets up, and Class is the highest of theirs.
	Waited bool
	Class  qos.Class
}

// demand is a Queue's record of its Usage.
type demand struct {
	Usage
	// notify is called, under the Queue's lock, for the first packet that must wait after armed was set. It is nil unless the rate is leased.
	notify func()
	armed  bool
	// calmUntil is when the askTime since then ends.
	calmUntil mono.Time
	// ceiling, unless 0, is the rate of the lowest other cap that its traffic has met.
	ceiling float64
}

// signals reports whether a packet has waited long enough to count against its flow.
func (d *demand) signals(waited time.Duration, now mono.Time) bool {
	return d.notify == nil || waited > siteTarget && now >= d.calmUntil
}

// noteWait is told of a packet that has had to wait, or is about to.
func (d *demand) noteWait(class qos.Class, now mono.Time) {
	d.Waited, d.Class = true, max(d.Class, class.Served())
	if d.armed {
		d.armed, d.calmUntil = false, now.Add(askTime)
		d.notify()
	}
}

// Usage describes the time since the last call. If arm is set, the next packet that must wait is notified at once.
func (q *Queue[B]) Usage(arm bool) Usage {
	q.mu.Lock()
	defer q.mu.Unlock()
	u := q.demand.Usage
	u.Backlog = q.held
	if q.held > 0 && q.due() > q.latest {
		u.Waited, u.Class = true, max(u.Class, q.mix.Top())
	}
	q.demand.Usage, q.demand.armed = Usage{}, arm && !u.Waited
	return u
}

// SetRate changes the rate, in bits a second. A debt stays as many bytes.
func (q *Queue[B]) SetRate(bits float64, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if bits = max(bits, 1); q.demand.ceiling > 0 {
		bits = min(bits, q.demand.ceiling)
	}
	for _, clock := range []*mono.Time{&q.free, &q.paced, &q.owed} {
		if debt := clock.Sub(now); debt > 0 {
			*clock = now.Add(time.Duration(min(float64(debt)*q.rate/(bits/8), float64(maxDebt))))
		}
	}
	if q.held > 0 { // what it waited for at a lower rate was not the host's lateness
		q.busy = max(q.busy, now.Add(-slack))
	}
	q.setRate(bits)
}

// Under says that some of the Queue's traffic is under another cap too, at which it cannot also wait. So the rate is held to that one's.
func (q *Queue[B]) Under(bits float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if d := &q.demand; d.ceiling == 0 || bits < d.ceiling {
		d.ceiling = bits
	}
}

func (q *Queue[B]) forgetCeiling() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.demand.ceiling = 0
}

// UpdateSites returns the caps with other Sites, and the cap of each. One that stays keeps its queue. notify is as for Usage.
func (all Caps[B]) UpdateSites(wanted []Site, notify func()) (next, sites Caps[B]) {
	for _, w := range wanted {
		if i := slices.IndexFunc(all, func(c *Cap[B]) bool { return c.site == w }); i >= 0 {
			sites = append(sites, all[i])
			continue
		}
		c := &Cap[B]{site: w, Queue: New[B](leastRate)}
		c.demand.notify, sites = notify, append(sites, c)
	}
	return append(slices.DeleteFunc(slices.Clone(all), (*Cap[B]).isSite), sites...), sites
}

func (c *Cap[B]) isSite() bool { return c.site != Site{} }

// Stale returns when a packet that joins c now is to be dropped.
func (c *Cap[B]) Stale(now mono.Time) mono.Time {
	if c.isSite() {
		return now.Add(siteLife)
	}
	return mono.Never
}

// SiteFor returns the first Site's cap that leads to one of a peer's groups, or nil.
func (all Caps[B]) SiteFor(groups []string) *Cap[B] {
	for _, c := range all {
		if c.isSite() && slices.Contains(groups, c.site.To) {
			return c
		}
	}
	return nil
}
