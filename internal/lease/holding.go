package lease

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

const (
	// A host asks for headroom times what it has used, or burstRoom times if packets have waited, or growth times if it has also made fullUse of its part.
	headroom, burstRoom, growth, fullUse = 1.5, 2, 4, 0.8
	// It adds what would send its backlog in drainTime.
	drainTime = 100 * time.Millisecond
	// It asks again after quickPeriod if its backlog has come or gone, or its lease has fallen below deepCut of the last.
	quickPeriod, deepCut = 50 * time.Millisecond, 0.5
	// What is moved from one dealer to another is of no use to either for about a second. So a request moves only shift of the share.
	shift = 0.01
	// It is busy for busyFor after it was short of rate, and hurries no request to within leastGap of the last.
	busyFor, leastGap = time.Second, 20 * time.Millisecond
)

// holding is a host's share of one cap, with its loans and leases.
type holding struct {
	terms
	// limit is nil while the cap is not in force.
	limit    Limit
	accounts []*account
	// Until owns it has only the kept part.
	owns mono.Time

	// The last requests left at asked, and the next are due at due, or at once if they were hurried since.
	asked, due, hurried mono.Time
	// late is by how much the last were.
	late time.Duration
	// waited is when it was last short of rate, and class the highest of the packets that waited.
	waited mono.Time
	class  qos.Class
	// backlogged says that some still did at the last requests. That last changed at turned.
	backlogged bool
	turned     mono.Time
	used       float64
	peers      uint16
}

// account is a host's dealings with one dealer.
type account struct {
	dealer netip.Addr
	// loans has those that may not have ended.
	loans []term
	// lends is the rate of the last, or 0 if the last request made none.
	lends float64
	lease term
	// The last grant that was taken came at heard, for a request that left at answered.
	holds           stamp
	heard, answered mono.Time
	// lag is the longest that a renewal has lately taken, from when it was due until its answer.
	lag time.Duration
	// The host has all of this dealer's slice from whole, until an Absence after answered. whole is 0 before any answer.
	whole mono.Time
}

// leased returns what the dealer allows. So much of a lease as the host has itself lent outlasts the term, so that a late answer costs it no more than others' shares.
func (a *account) leased(now mono.Time) float64 {
	return max(a.lease.at(now), min(a.lease.rate, highest(a.loans, now)))
}

// leeway returns by how much to lengthen a loan, so that the dealer can count on it until the next has come.
func (a *account) leeway() time.Duration { return min(2*max(0, a.lag-usualTrip), longestLoan-loanTerm) }

func (h *holding) setTerms(t terms, dealers []netip.Addr, now mono.Time) {
	var accounts []*account
	for _, dealer := range dealers {
		a := h.accountOf(dealer)
		if a == nil {
			a = &account{dealer: dealer}
		}
		accounts = append(accounts, a)
	}
	for _, a := range h.accounts {
		if !slices.Contains(accounts, a) { // its loans are forgotten
			h.owns = now.Add(longestLoan)
		}
	}
	h.terms, h.accounts = t, accounts
}

func (h *holding) accountOf(dealer netip.Addr) *account {
	if i := slices.IndexFunc(h.accounts, func(a *account) bool { return a.dealer == dealer }); i >= 0 {
		return h.accounts[i]
	}
	return nil
}

// owned returns what the host has of its share throughout a span, lent or not.
func (h *holding) owned(from, to mono.Time) float64 {
	if from < h.owns {
		return kept * h.share()
	}
	if len(h.accounts) == 0 {
		return h.share()
	}
	var slices float64
	for _, a := range h.accounts {
		if a.whole != 0 && from >= a.whole && to < a.answered.Add(Absence) {
			slices++
		} else {
			slices += lasting
		}
	}
	return slices / float64(len(h.accounts)) * h.share()
}

func (h *holding) lent(now mono.Time) (sum float64) {
	for _, a := range h.accounts {
		sum += highest(a.loans, now)
	}
	return sum
}

// allowed returns what the host may send. After a cut of the cap its loans may be more than it owns, but its dealers cut their leases too.
func (h *holding) allowed(now mono.Time) float64 {
	rate := max(h.owned(now, now)-h.lent(now), kept*h.share())
	for _, a := range h.accounts {
		rate += a.leased(now)
	}
	return min(rate, h.rate)
}

// apply sets the limit, and returns when that may next change.
func (h *holding) apply(now mono.Time) mono.Time {
	h.limit.SetRate(h.allowed(now), now)
	next := h.due
	for _, a := range h.accounts {
		for _, change := range [...]mono.Time{a.lease.until, a.answered.Add(Absence)} {
			if change > now {
				next = min(next, change)
			}
		}
	}
	return next
}

func (h *holding) busy(now mono.Time) bool { return h.waited != 0 && now.Sub(h.waited) < busyFor }

func (h *holding) hurry(now mono.Time) {
	if !h.busy(now) {
		h.hurried, h.due = now, min(h.due, h.asked.Add(leastGap))
	}
}

// period returns the time until the next requests. It is short while the host's needs may be changing fast.
func (h *holding) period(now mono.Time) time.Duration {
	if !h.busy(now) && h.used < h.share() { // its own loans then stand for a late lease
		return idlePeriod
	}
	return min(max(now.Sub(h.turned), quickPeriod), busyPeriod)
}

// wants measures the time since the last request, and returns what to ask of all the dealers together.
// A burst that has waited is no proof of a transfer, and what a host is given and does not use is lost to the others.
func (h *holding) wants(now mono.Time) float64 {
	usage := h.limit.Usage(!h.busy(now))
	if h.asked != 0 {
		h.used = 8 * float64(usage.Bytes) / max(now.Sub(h.asked), leastGap).Seconds()
	}
	h.peers = uint16(min(usage.Peers, math.MaxUint16))
	allowed, drain := h.allowed(now), 8*float64(usage.Backlog)/drainTime.Seconds()
	full := h.used > fullUse*allowed || usage.Class == qos.Interactive
	short := usage.Waited && (full || drain > allowed)
	if backlogged := short && drain > 0; backlogged != h.backlogged {
		h.backlogged, h.turned = backlogged, now
	}
	if short {
		h.waited, h.class = now, usage.Class
	}
	switch {
	case !usage.Waited:
		return headroom * h.used
	case full:
		return growth*h.used + drain
	}
	return burstRoom*h.used + drain
}

// ask sends each dealer a request. Those that have answered the last come to be lent equal parts of the share.
func (h *holding) ask(send func(netip.Addr, request), now mono.Time) {
	wants := h.wants(now)
	if h.asked != 0 {
		h.late = now.Sub(max(h.due, h.hurried))
	}
	// On a long path an answer may take longer than a busy host's period.
	answers := func(a *account) bool {
		return a.heard != 0 && (a.heard >= h.asked || now.Sub(a.heard) < idlePeriod+a.leeway())
	}
	var answering, lends float64
	for _, a := range h.accounts {
		if a.loans = slices.DeleteFunc(a.loans, func(t term) bool { return t.until <= now }); answers(a) {
			answering++
		}
	}
	spare, requests := h.owned(now, now.Add(longestLoan))-kept*h.share(), make([]request, len(h.accounts))
	for i, a := range h.accounts {
		r := request{Cap: h.id, Sent: now, Holds: a.holds, Waits: h.waited == now, Class: h.class, Peers: h.peers}
		if free := spare - h.lent(now) + highest(a.loans, now); answers(a) && free > 0 {
			until := now.Add(loanTerm + a.leeway())
			r.Lends, r.For = uint64(min(free, max(spare/answering, a.lends-shift*h.share()))), until.Sub(a.heard)
			a.loans = append(a.loans, term{float64(r.Lends), until})
		}
		requests[i], a.lends, lends = r, float64(r.Lends), lends+float64(r.Lends)
	}
	for i, a := range h.accounts { // the other hosts' loans are divided much as its own
		part := (a.lends + kept*h.share()) / (lends + max(1, answering)*kept*h.share())
		requests[i].Uses, requests[i].Wants = uint64(part*h.used), uint64(part*wants)
	}
	h.asked, h.due = now, now.Add(h.period(now))
	h.limit.SetRate(h.allowed(now), now) // before anybody can use the loans
	for i, a := range h.accounts {
		send(a.dealer, requests[i])
	}
}

// take takes a grant, unless a later one has come.
func (h *holding) take(from netip.Addr, g grant, now mono.Time) {
	a := h.accountOf(from)
	if a == nil || g.Sent <= a.answered || g.Sent > h.asked {
		return
	}
	// The dealer now counts the host in, and what it has leased of the host's slice ends within a term.
	if a.whole == 0 || now >= a.answered.Add(Absence) {
		a.whole = now.Add(leaseTerm + margin)
	}
	if float64(g.Rate) < deepCut*a.lease.at(now)-kept*h.share() && h.busy(now) { // nobody else can have the rest until the dealer hears that
		h.due = min(h.due, max(now, h.asked.Add(quickPeriod)))
	}
	a.lag = max(now.Sub(g.Sent)+h.late, time.Duration(lagFade*float64(a.lag)))
	a.holds, a.heard, a.answered, a.lease = g.Made, now, g.Sent, term{float64(g.Rate), g.Sent.Add(leaseTerm)}
}

func (h *holding) status(now mono.Time) Status {
	s := Status{Site: h.site, Rate: h.rate, Allowed: h.allowed(now), Used: h.used, Hosts: h.hosts, Full: h.busy(now), Dealers: len(h.accounts)}
	for _, a := range h.accounts {
		if a.heard == 0 || now.Sub(a.heard) > 2*loanTerm {
			s.Silent = append(s.Silent, a.dealer)
		}
	}
	return s
}
