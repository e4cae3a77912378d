package candidates

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Only the host behind a NAT or firewall can open a path in it. A sender that lacks paths asks it to, with Request, and it obeys with Grant.
// Both take ports from the start of a fixed order, so a request states a total, and a repeat costs no more sessions.

const (
	// maxNamed bounds the ports that one request names.
	maxNamed = 64
	// A request that leaves paths lacking is repeated at gaps that double up to lastRequestGap.
	lastRequestGap = 10 * time.Second
	// A peer's requests are obeyed once in openGap, after a burst of openBurst.
	openGap   = 250 * time.Millisecond
	openBurst = 8
	// TrustedLife is how long a NAT is trusted to keep an idle session. Linux keeps one for 30 s, and RFC 8445 expects 15 of any.
	TrustedLife = 14 * time.Second
)

// requests spaces out the requests in both directions.
type requests struct {
	// total is how many paths our last one was for.
	total int
	retry path.Backoff
	// obeyed is the time up to which the peer's have been paid for.
	obeyed mono.Time
	// named is the most ports that one of them has named.
	named int
}

// Requested returns the total of the last Request.
func (ps *Set) Requested() int { return ps.requests.total }

// Repeating reports whether the last Request was for no more than the one before.
func (ps *Set) Repeating() bool { return ps.requests.retry.Tries > 1 }

// Request returns what has the peer hold so many paths open, and the routes that must first be sent on to open our own side.
// It is nil if they are open, or if as many have been asked for too lately. The first repeat waits for gap.
func (ps *Set) Request(total int, gap time.Duration, now mono.Time) (msg *wire.OpenPaths, own []underlay.Path) {
	r := &ps.requests
	if total <= r.total && now < r.retry.At {
		return nil, nil
	}
	open, fromListen := ps.opened(now)
	if open >= total {
		return nil, nil
	}
	r.retry.Forgive(lastRequestGap, now)
	if total > r.total {
		r.retry = path.Backoff{}
	}
	pool := max(0, total*poolPerFlow/pathsPerFlow-1)
	// A NAT or firewall of our own admits the peer's pool only if our listen port is forwarded. The first requests go by the kinds of NAT, and later ones by what came.
	poolKeptOut := ps.OwnNAT == wire.KeepsPorts && ps.Peer.NAT == wire.KeepsPorts
	if r.retry.Tries > 2 {
		poolKeptOut = fromListen == 0
	}
	if poolKeptOut && total <= maxNamed {
		pool = 0
	}
	r.total = total
	r.retry.Fail(nil, gap, lastRequestGap, now)
	msg = &wire.OpenPaths{Pool: uint8(min(pool, len(ps.host.Pool), 255))}
	// Our own searches begin at the other end of the order. The probes that the NAT has kept out there would count against those paths.
	for place := len(ps.host.Pool) - 1; place >= 0 && len(own) < min(total-1-max(pool, fromListen), maxNamed); place-- {
		if route := ps.Pairs[0].poolRoute(place, len(ps.host.Pool), 0); route.Port != 0 {
			msg.Ports, own = append(msg.Ports, ps.host.Pool[route.Port]), append(own, ps.drawn(route))
		}
	}
	return msg, own
}

// opened counts the paths to the peer that are known to be open and lose no probes, and those of them, beside the primary, that leave our listen port.
func (ps *Set) opened(now mono.Time) (all, fromListen int) {
	all = 1
	for _, l := range ps.Pairs[0].learnt {
		heard := l.shown
		if p := ps.known.find(ps.drawn(l.route)); p != nil {
			heard = max(heard, p.Answered)
		}
		if l.route.SameEnds(ps.Primary) || ps.losing(l.route) || now.Sub(heard) > TrustedLife {
			continue
		}
		if all++; l.route.Port == 0 {
			fromListen++
		}
	}
	return all, fromListen
}

// Enough returns how many paths the peer should hold open for n to work, if as large a share of them lose probes as of those that it has opened.
func (ps *Set) Enough(n int) int {
	learnt, sound := ps.Pairs[0].learnt, 0
	for _, l := range learnt {
		if !ps.losing(l.route) {
			sound++
		}
	}
	return n * (len(learnt) + 1) / (sound + 1)
}

// Grant returns the routes to send a probe on for the peer's request, as far as the host can afford them.
func (ps *Set) Grant(msg *wire.OpenPaths, now mono.Time) (routes []underlay.Path) {
	r, pr := &ps.requests, ps.Pairs[0]
	if ps.Primary.Fixed() || r.obeyed > now {
		return nil
	}
	r.obeyed = max(r.obeyed, now.Add(-(openBurst-1)*openGap)).Add(openGap)
	r.named = max(r.named, min(len(msg.Ports), maxNamed)) // a later request names only those that the peer still lacks
	room := ps.room(now)
	open := func(route underlay.Path) bool {
		if !msg.Urgent && !ps.host.Sessions.holds(route) {
			if room == 0 {
				return false
			}
			room--
		}
		routes = append(routes, route)
		return true
	}
	for place := 0; place < min(int(msg.Pool), len(ps.host.Pool)) && open(ps.drawn(ps.poolRoute(place))); place++ {
		pr.reach = max(pr.reach, place+1)
	}
	for _, port := range msg.Ports[:min(len(msg.Ports), maxNamed)] {
		// The peer has opened its own side, so our lanes can take these too.
		if route := ps.ToPort(port); open(route) && pr.presumed {
			pr.learn(route, ps.learntLimit(), now)
		}
	}
	return routes
}
