package lease

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

const (
	// A pool is counted at most every countGap.
	countGap = 50 * time.Millisecond
	// The reserve of a full pool is left for hosts that have just begun to send.
	reserve = 0.01
	// Of what is far from being used, a part is spread equally, so that small bursts do not wait. The rest is for whoever asks first.
	spread = 0.3
	// A lease grows to a share for each peer at once, and from there by ramp. Otherwise the first few of a crowd would take all.
	ramp = 8
	// maxLeases bounds those that a host has not confirmed, and maxBorrowers the hosts.
	maxLeases, maxBorrowers = 16, 1 << 16
)

// pool is what a dealer has of one cap.
type pool struct {
	terms
	run uint32
	// Of the time before began it knows nothing.
	began     mono.Time
	borrowers map[netip.Addr]*borrower

	// These are as of counted. All of size lasts as long as any lease that is made before the next count.
	counted mono.Time
	size    float64
	// level is the most of what it wants that a host gets, for each unit of weight. Each gets a bonus too.
	level, bonus float64
	// mix counts the peers of those that wait.
	mix qos.Mix
	// leased is the sum of the borrowers' held.
	leased float64
}

// borrower is a host, as its dealer knows it.
type borrower struct {
	heard       mono.Time
	loan        term
	uses, wants float64
	waits       bool
	class       qos.Class
	// It weighs as much as peers hosts that have one each. With one host's part, a server could not even acknowledge a crowd.
	peers int
	// lent is what the last count took its loan for.
	lent float64
	// leases has those that it may be using, and lapsed stands for those that have ended with no word of a later one: see account.leased.
	leases []term
	lapsed term
	// held is the most that it has by them, as of when they were last looked at.
	held float64
}

func newPool(run uint32, began mono.Time) *pool {
	return &pool{run: run, began: began, borrowers: map[netip.Addr]*borrower{}}
}

// answer takes a request.
func (p *pool) answer(from netip.Addr, r request, send func(grant), now mono.Time) {
	b := p.borrowers[from]
	if b == nil && len(p.borrowers) < maxBorrowers {
		b = new(borrower)
		p.borrowers[from], p.size = b, max(0, p.size-p.reclaimed(now))
	}
	if b == nil || r.Class >= qos.Count {
		return
	}
	b.heard, b.wants, b.waits, b.class = now, float64(r.Wants), r.Waits, r.Class
	b.uses, b.peers = float64(r.Uses), max(1, int(r.Peers))
	if r.Holds.Run == p.run && r.Holds.At > p.began && r.Holds.At <= now {
		if b.lapsed.until < endOfLease(r.Holds.At) {
			b.lapsed = term{}
		}
		b.leases = slices.DeleteFunc(b.leases, func(t term) bool { return t.until < endOfLease(r.Holds.At) })
		if loan := (term{min(float64(r.Lends), p.share()), min(r.Holds.At.Add(r.For), now.Add(longestLoan)).Add(-margin)}); loan.rate > 0 && loan.until > b.loan.until {
			b.loan = loan
		}
	}
	if now.Sub(p.counted) >= countGap {
		p.count(now)
	}
	if p.settle(b, now); len(b.leases) == maxLeases {
		return
	}
	rate := uint64(max(0, min(p.due(b), p.size-p.leased+b.held)))
	b.leases = append(b.leases, term{float64(rate), endOfLease(now)})
	p.settle(b, now)
	send(grant{Cap: p.id, Sent: r.Sent, Made: stamp{p.run, now}, Rate: rate})
}

func endOfLease(made mono.Time) mono.Time { return made.Add(leaseTerm + margin) }

// settle brings what b holds up to date.
func (p *pool) settle(b *borrower, now mono.Time) {
	for len(b.leases) > 0 && b.leases[0].until <= now {
		b.lapsed, b.leases = term{max(b.lapsed.rate, b.leases[0].rate), b.leases[0].until}, b.leases[1:]
	}
	held := max(highest(b.leases, now), min(b.lapsed.rate, b.lent))
	p.leased, b.held = p.leased+held-b.held, held
}

// reclaimed returns what the dealer has of each host that it has not heard. A host may have heard an earlier run.
func (p *pool) reclaimed(now mono.Time) float64 {
	if now.Sub(p.began) < Absence+absenceMargin {
		return 0
	}
	return (1 - lasting) * p.share() / float64(p.dealers)
}

// count finds the pool's size, and how to deal it.
func (p *pool) count(now mono.Time) {
	p.counted, p.size, p.leased, p.mix = now, 0, 0, qos.Mix{}
	var asking []*borrower
	for addr, b := range p.borrowers {
		if now.Sub(b.heard) >= Absence+absenceMargin {
			delete(p.borrowers, addr)
			continue
		}
		b.held, b.lent = 0, min(b.loan.at(endOfLease(now.Add(countGap))), p.share())
		p.settle(b, now)
		p.size += b.lent
		if now.Sub(b.heard) < leaseTerm {
			asking = append(asking, b)
		}
		if now.Sub(b.heard) < leaseTerm && b.waits {
			p.mix.Add(b.class, b.peers)
		}
	}
	p.size += p.reclaimed(now) * float64(max(0, p.hosts-len(p.borrowers)))
	if now < endOfLease(p.began) { // an earlier run's leases may rest on the same loans
		p.size = 0
	}
	p.fill(asking)
}

// fill gives each host its bonus, and what it wants or else its weight's worth, whichever is less.
func (p *pool) fill(asking []*borrower) {
	need := func(b *borrower) float64 { return b.wants / p.weight(b) }
	slices.SortFunc(asking, func(a, b *borrower) int { return cmp.Compare(need(a), need(b)) })
	left, weight, used := (1-reserve)*p.size, 0.0, 0.0
	for _, b := range asking {
		weight, used = weight+p.weight(b), used+b.uses
	}
	ahead := spread * max(0, left-used/fullUse)
	p.level, p.bonus, left = math.Inf(1), ahead/float64(max(1, len(asking))), left-ahead
	for _, b := range asking {
		if need(b) >= left/weight {
			p.level = left / weight
			return
		}
		left, weight = left-b.wants, weight-p.weight(b)
	}
}

func (p *pool) weight(b *borrower) float64 { return p.mix.Weight(b.class) * float64(b.peers) }

func (p *pool) due(b *borrower) float64 {
	most := max(ramp*b.held, float64(b.peers)*p.size/float64(p.hosts))
	return min(b.wants, p.level*p.weight(b), most) + p.bonus
}
