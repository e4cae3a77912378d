package shape

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

// Site names a cap that this host shares with the others of one group, on what they send to the hosts of another. Its part of that changes often.
type Site struct{ From, To string }

// leastRate is a Site's until SetRate, in bits a second.
const leastRate = 8e3

// siteLife is the longest that a packet is worth keeping at a Site's cap.
const siteLife = 3 * time.Second

// shortOfRate is a backlog that is no mere burst, and cannot wait for the host's next request.
const shortOfRate = 100 * time.Millisecond

// askTime is about how long a host takes to be given its part. A queue that stands meanwhile is no reason to slow TCP.
const askTime = time.Second

// Usage is what a Queue has been asked to carry.
type Usage struct {
	// Bytes have been charged, and a Backlog of them now waits.
	Bytes, Backlog int
	// Peers is how many would have been sent those Bytes, if each had had as much as the busy ones.
	Peers int
	// Waited says that the rate has held packets up, and Class is the highest of theirs.
	Waited bool
	Class  qos.Class
}

// demand is a Queue's record of its Usage.
type demand struct {
	Usage
	// sent has the Bytes by peer.
	sent map[netip.Addr]int
	// notify is called, under the Queue's lock, for the first packet that must wait long after armed was set. It is nil unless the rate is leased.
	notify func()
	armed  bool
	// calmUntil is when the askTime since then ends.
	calmUntil mono.Time
	// ceiling, unless 0, is the rate of the lowest other cap that its traffic has met.
	ceiling float64
}

// noteWait is told of a packet that has had to wait.
func (d *demand) noteWait(class qos.Class) { d.Waited, d.Class = true, max(d.Class, class.Served()) }

// alert is told of one that is about to, for long.
func (d *demand) alert(class qos.Class, now mono.Time) {
	if d.noteWait(class); d.armed {
		d.armed, d.calmUntil = false, now.Add(askTime)
		d.notify()
	}
}

// ChargeSite is Charge for a Site's cap.
func (q *Queue[B]) ChargeSite(peer netip.Addr, bytes int, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.advance(&q.free, bytes, now)
	q.demand.sent[peer] += bytes
}

// Usage describes the time since the last call. If arm is set, the next packet that must wait long is notified at once.
func (q *Queue[B]) Usage(arm bool) Usage {
	q.mu.Lock()
	defer q.mu.Unlock()
	u := q.demand.Usage
	var squares float64
	for _, bytes := range q.demand.sent {
		u.Bytes, squares = u.Bytes+bytes, squares+float64(bytes)*float64(bytes)
	}
	clear(q.demand.sent)
	u.Backlog, u.Peers = q.held, int(math.Round(float64(u.Bytes)*float64(u.Bytes)/max(squares, 1)))
	if q.held > 0 && q.takes(q.held) > q.target {
		u.Waited, u.Class = true, max(u.Class, q.mix.Top())
		u.Peers = max(u.Peers, int(q.mix.Parts(q.mix.Top()))) // at a low rate, few have had a turn
	}
	q.demand.Usage, q.demand.armed = Usage{}, arm
	return u
}

// SetRate changes the rate, in bits a second. A debt stays as many bytes, and unused time is worth no more than it was.
func (q *Queue[B]) SetRate(bits float64, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if bits = max(bits, 1); q.demand.ceiling > 0 {
		bits = min(bits, q.demand.ceiling)
	}
	for _, clock := range []*mono.Time{&q.free, &q.paced, &q.owed} {
		if debt := max(*clock, q.usableSince(now)).Sub(now); debt > 0 || bits/8 > q.rate {
			*clock = now.Add(time.Duration(min(float64(debt)*q.rate/(bits/8), float64(maxDebt))))
		}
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
		c := &Cap[B]{site: w, Queue: newQueue[B](leastRate, inTrains)}
		c.demand, sites = demand{notify: notify, sent: map[netip.Addr]int{}}, append(sites, c)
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
