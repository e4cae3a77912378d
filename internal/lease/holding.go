package lease

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

const (
	// A host asks for headroom times what it has used, or burstRoom times if packets have waited, or growth times if it has also made fullUse of its part.
	headroom, burstRoom, growth, fullUse = 1.5, 2, 4, 0.7
	// It adds what would send its backlog in drainTime.
	drainTime = 100 * time.Millisecond
	// It is busy for busyFor after packets have waited, and hurries no request to within leastGap of the last.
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
	// waited is when packets were last found to have, and class the highest of theirs.
	waited mono.Time
	class  qos.Class
	used   float64
}

// account is a host's dealings with one dealer.
type account struct {
	dealer netip.Addr
	// loans has those that may not have ended.
	loans []term
	lease term
	// The last grant that was taken came at heard, for a request that left at answered.
	holds           stamp
	heard, answered mono.Time
	// lag is the longest that a renewal has lately taken, from when it was due until its answer.
	lag time.Duration
	// The host has all of this dealer's slice from whole, until an Absence after answered. whole is 0 before any answer.
	whole mono.Time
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
		rate += a.lease.at(now)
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

// wants measures the time since the last request, and returns what to ask of all the dealers together.
// A burst that has waited is no proof of a transfer, and what a host is given and does not use is lost to the others.
func (h *holding) wants(now mono.Time) (rate float64, waits bool) {
	usage := h.limit.Usage(!h.busy(now))
	if h.asked != 0 {
		h.used = 8 * float64(usage.Bytes) / max(now.Sub(h.asked), leastGap).Seconds()
	}
	if !usage.Waited {
		return headroom * h.used, false
	}
	h.waited, h.class = now, usage.Class
	rate = burstRoom * h.used
	if h.used > fullUse*h.allowed(now) || h.class == qos.Interactive {
		rate = growth * h.used
	}
	return rate + 8*float64(usage.Backlog)/drainTime.Seconds(), true
}

// ask sends each dealer a request. Those that have answered the last are lent equal parts of the share.
func (h *holding) ask(send func(netip.Addr, request), now mono.Time) {
	wants, waits := h.wants(now)
	if h.asked != 0 {
		h.late = now.Sub(max(h.due, h.hurried))
	}
	// On a long path an answer may take longer than a busy host's period.
	answers := func(a *account) bool {
		return a.heard != 0 && (a.heard >= h.asked || now.Sub(a.heard) < idlePeriod+a.leeway())
	}
	var answering float64
	for _, a := range h.accounts {
		if a.loans = slices.DeleteFunc(a.loans, func(t term) bool { return t.until <= now }); answers(a) {
			answering++
		}
	}
	spare, requests := h.owned(now, now.Add(longestLoan))-kept*h.share(), make([]request, len(h.accounts))
	if !h.busy(now) { // a little traffic goes on the host's own share, and so needs no lease to come on time
		own := min(wants*burstRoom, max(0, spare)/2)
		spare, wants = spare-own, max(0, wants-own)
	}
	for i, a := range h.accounts {
		r := request{Cap: h.id, Sent: now, Holds: a.holds, Wants: uint64(wants / max(1, answering)), Waits: waits, Class: h.class}
		if free := spare - h.lent(now) + highest(a.loans, now); answers(a) && free > 0 {
			until := now.Add(loanTerm + a.leeway())
			r.Lends, r.For = uint64(min(free, spare/answering)), until.Sub(a.heard)
			a.loans = append(a.loans, term{float64(r.Lends), until})
		}
		requests[i] = r
	}
	if h.asked, h.due = now, now.Add(idlePeriod); h.busy(now) {
		h.due = now.Add(busyPeriod)
	}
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
