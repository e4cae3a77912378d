// Package lease holds all the hosts of a group to one rate together, with no leader and nothing on disk.
//
// Each host owns an equal share of the cap, which it may use with no answer from anybody. It lends that share to the dealers,
// who are the lighthouses, for about a second at a time. A dealer leases out only what it has been lent, and for less time.
// So the sum holds whatever is lost, late, killed or cut off. When a dealer falls silent, the loans to it end and go to the others.
//
// A host that is switched off lends nothing. So each dealer stands for an equal slice of every share, and takes most of its
// slice back from a host that it has not heard for a long time. That host has by then given the slice up.
//
// It has no clock, socket or goroutine. Rates are in bits a second. journal/site-caps.md has the designs that lost.
package lease

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/shape"
)

const (
	// A host renews its loans every idlePeriod, and every busyPeriod while it has much to send.
	idlePeriod, busyPeriod = 400 * time.Millisecond, 200 * time.Millisecond
	// A lease runs from when it was asked for. A loan outlasts the next idle request by more than that, and ends just before the third.
	leaseTerm, loanTerm = 3 * busyPeriod, 3*idlePeriod - 20*time.Millisecond
	// A loan is longer by twice the time beyond usualTrip that renewals have lately taken, up to longestLoan. That memory fades by lagFade with each.
	usualTrip, longestLoan, lagFade = 60 * time.Millisecond, loanTerm + 3*idlePeriod, 0.95
	// margin covers the drift between two hosts' clocks over a term, and absenceMargin over an absence.
	margin, absenceMargin = 5 * time.Millisecond, 5 * time.Second
	// After an Absence between a host and a dealer, the host has only the lasting part of that dealer's slice.
	Absence = 10 * time.Minute
	lasting = 1.0 / 8
	// A host never lends the kept part of its share, so that it never stops.
	kept      = 1.0 / 64
	unlimited = 1e12
)

// Limit is what holds a host to its part of one cap.
type Limit interface {
	SetRate(bits float64, now mono.Time)
	// Usage describes the time since the last call. If arm is set, the next packet that has to wait asks for a call of Node.Hurry.
	Usage(arm bool) shape.Usage
}

// Options is what a Node is built from.
type Options struct {
	// Send may lose the message, and must not block. It is never given this host's own address.
	Send func(to netip.Addr, body []byte)
	// Limits puts some caps in force in place of all earlier ones, and returns a Limit for each. One that stays keeps its Limit.
	Limits func([]shape.Site) []Limit
	Wall   func() time.Time
	// Run is random, and tells this run of the daemon from the last.
	Run uint32
}

// Node is one host's part: as a holder of shares, as a dealer, or both.
type Node struct {
	Options
	started mono.Time

	rules  config.SiteCaps
	own    []netip.Addr
	groups []string
	// reviewed is when the schedules were last read.
	reviewed mono.Time
	inForce  []shape.Site

	holdings []*holding
	// pools is empty unless this host is a dealer.
	pools map[capID]*pool
	// forgot is when it last lost what it knew of some cap's hosts.
	forgot mono.Time
}

// terms is the cap from one group to another, as it now stands.
type terms struct {
	id   capID
	site shape.Site
	// rate is 0 while no schedule has it in force.
	rate           float64
	hosts, dealers int
}

// share is one host's.
func (t *terms) share() float64 { return t.rate / float64(t.hosts) }

// New returns a Node with no caps.
func New(o Options, now mono.Time) *Node {
	return &Node{Options: o, started: now, forgot: now, pools: map[capID]*pool{}}
}

// Reload gives it the fleet's caps, and this host's addresses and groups. Tick must follow.
func (n *Node) Reload(rules config.SiteCaps, own []netip.Addr, groups []string, now mono.Time) {
	n.rules, n.own, n.groups = rules, own, groups
	n.review(now)
}

// currentTerms returns those of each pair of groups, in the order of the rules. A pair has the rate of its first rule that is in force.
func (n *Node) currentTerms() (all []terms) {
	wall := n.Wall()
	for _, c := range n.rules.Caps {
		site := shape.Site{From: c.From, To: c.To}
		i := slices.IndexFunc(all, func(t terms) bool { return t.site == site })
		if i < 0 {
			i, all = len(all), append(all, terms{id: idOf(site), site: site, hosts: max(1, n.rules.Hosts[c.From]), dealers: len(n.rules.Dealers)})
		}
		if all[i].rate == 0 && c.Schedule.Covers(wall) {
			all[i].rate = c.Rate
		}
	}
	return all
}

func (n *Node) review(now mono.Time) {
	all := n.currentTerms()
	n.reviewed = now
	n.reviewHoldings(all, now)
	if !slices.ContainsFunc(n.rules.Dealers, n.isOwn) {
		all = nil
	}
	pools := map[capID]*pool{}
	for _, t := range all {
		if pools[t.id] = n.pools[t.id]; pools[t.id] == nil {
			pools[t.id] = newPool(n.Run, n.forgot)
		}
		pools[t.id].terms = t
		delete(n.pools, t.id)
	}
	if len(n.pools) > 0 {
		n.forgot = now
	}
	n.pools = pools
}

func (n *Node) isOwn(addr netip.Addr) bool { return slices.Contains(n.own, addr) }

func (n *Node) reviewHoldings(all []terms, now mono.Time) {
	var holdings []*holding
	var inForce []shape.Site
	for _, t := range all {
		if !slices.Contains(n.groups, t.site.From) {
			continue
		}
		h := n.holdingOf(t.id)
		if h == nil {
			h = &holding{owns: n.started.Add(longestLoan)} // an earlier run's loans end by then
		}
		h.setTerms(t, n.rules.Dealers, now)
		if holdings = append(holdings, h); t.rate > 0 {
			inForce = append(inForce, t.site)
		}
	}
	for _, h := range n.holdings {
		if h.limit != nil && !slices.Contains(inForce, h.site) { // what waits there holds up its flows until it has left
			h.limit.SetRate(unlimited, now)
		}
	}
	if n.holdings = holdings; slices.Equal(inForce, n.inForce) {
		return
	}
	limits := n.Limits(inForce)
	for _, h := range holdings {
		if h.limit = nil; h.rate > 0 {
			h.limit, limits = limits[0], limits[1:]
		}
	}
	n.inForce = inForce
}

func (n *Node) holdingOf(id capID) *holding {
	if i := slices.IndexFunc(n.holdings, func(h *holding) bool { return h.id == id }); i >= 0 {
		return n.holdings[i]
	}
	return nil
}

// Tick does what is due, and returns when to call it again.
func (n *Node) Tick(now mono.Time) mono.Time {
	if len(n.rules.Caps) == 0 {
		return mono.Never
	}
	if now.Sub(n.reviewed) >= time.Second {
		n.review(now)
	}
	next := n.reviewed.Add(time.Second)
	if len(n.inForce) > 0 { // the next request's wake-up will do
		next = mono.Never
	}
	for _, h := range n.holdings {
		if h.limit == nil {
			continue
		}
		if now >= h.due {
			h.ask(func(to netip.Addr, r request) { n.send(to, encode(kindRequest, r), now) }, now)
		}
		next = min(next, h.apply(now))
	}
	return next
}

// Hurry says that some packet has had to wait. Tick must follow.
func (n *Node) Hurry(now mono.Time) {
	for _, h := range n.holdings {
		h.hurry(now)
	}
}

func (n *Node) send(to netip.Addr, body []byte, now mono.Time) {
	if n.isOwn(to) {
		n.Handle(to, n.groups, body, now)
	} else {
		n.Send(to, body)
	}
}

// Handle takes a message from a peer that has some groups. Tick must follow.
func (n *Node) Handle(from netip.Addr, groups []string, body []byte, now mono.Time) {
	if r, ok := decode[request](kindRequest, body); ok {
		if p := n.pools[r.Cap]; p != nil && p.rate > 0 && slices.Contains(groups, p.site.From) {
			p.answer(from, r, func(g grant) { n.send(from, encode(kindGrant, g), now) }, now)
		}
	}
	if g, ok := decode[grant](kindGrant, body); ok {
		if h := n.holdingOf(g.Cap); h != nil {
			h.take(from, g, now)
		}
	}
}

// Status describes a cap that is in force on this host.
type Status struct {
	shape.Site
	// Rate is for all its Hosts together. This one may send Allowed, and has lately sent Used.
	Rate, Allowed, Used float64
	Hosts               int
	// Full says that it has more to send.
	Full bool
	// Silent has those of the Dealers that have not answered.
	Dealers int
	Silent  []netip.Addr
}

// Status lists the caps in the order of the rules.
func (n *Node) Status(now mono.Time) (all []Status) {
	for _, h := range n.holdings {
		if h.limit != nil {
			all = append(all, h.status(now))
		}
	}
	return all
}
