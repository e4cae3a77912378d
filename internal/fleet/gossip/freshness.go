package gossip

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/fleet/policy"
)

const (
	// secondOpinion is how long a host waits after one lighthouse's answer, in case another's is newer.
	secondOpinion = 500 * time.Millisecond
	// outsiderPings is how many pings a lighthouse must answer, and no gossip, before it is taken to follow no fleet.
	outsiderPings = 20
)

// Freshness says what a host knows of its policy's age. An upgrade hands the number over.
type Freshness uint8

const (
	// Starting hosts admit only lighthouses, and have asked for less than MaxHold.
	Starting Freshness = iota
	// Waiting hosts have asked for longer, and still admit only lighthouses.
	Waiting
	// Unconfirmed hosts admit peers, though they may lack the newest policy.
	Unconfirmed
	// Confirmed hosts have had the policy of the authority, of a confirmed lighthouse or of enough lighthouses since they started.
	Confirmed
)

// Role is what a host's configuration and policy say of its part.
type Role struct {
	Own []netip.Addr
	// Lighthouses are the other hosts whose word on the newest policy counts.
	Lighthouses []netip.Addr
	// Required are those of them that must all answer, if none is confirmed and the policy has no quorum.
	Required     []netip.Addr
	IsLighthouse bool
	// Blank says that the host began with an empty disk, so that its own policy proves nothing.
	Blank bool
	// ShutOut says that the authority refuses this host, which so hears of no more policies.
	ShutOut bool
	// AdmitUnconfirmed ends the wait after MaxHold. A lighthouse passes that on to those that ask it.
	AdmitUnconfirmed bool
}

// answer is what a lighthouse last announced.
type answer struct {
	header policy.Header
	claim  claim
	since  time.Time // when it first made that claim
}

// pings counts those that a lighthouse has answered.
type pings struct {
	count int
	last  time.Time
}

// SetRole may be called at any time.
func (n *Node) SetRole(r Role) { n.role = r }

// Freshness returns what the host knows of its policy's age.
func (n *Node) Freshness() Freshness {
	if n.freshness == Confirmed && n.overdue {
		return Unconfirmed
	}
	return n.freshness
}

// Holds reports whether the host should refuse new tunnels with all but its lighthouses.
func (n *Node) Holds() bool { return n.freshness <= Waiting || !n.heardHold.IsZero() }

// Confirm notes that the host has the blocklist of the authority's newest policy.
func (n *Node) Confirm() { n.freshness = Confirmed }

// Awaited lists the lighthouses whose policies a host that waits has yet to compare with its own.
func (n *Node) Awaited() []netip.Addr {
	if n.freshness > Waiting {
		return nil
	}
	return n.uncompared()
}

// Pinged notes that a lighthouse has answered the ping that a Message asked for.
func (n *Node) Pinged(lighthouse netip.Addr, now time.Time) {
	// One that was paused answers many at once, and perhaps before its gossip does.
	if p := n.pings[lighthouse]; now.Sub(p.last) >= retryGap/2 {
		n.pings[lighthouse] = pings{p.count + 1, now}
	}
}

func (n *Node) hasAnswered(lighthouse netip.Addr) bool {
	_, ok := n.answers[lighthouse]
	return ok
}

// remembers reports whether a lighthouse has shown the policy that it had stored.
func (n *Node) remembers(lighthouse netip.Addr) bool {
	return n.hasAnswered(lighthouse) && n.answers[lighthouse].claim != claimBlank
}

// compared reports whether a lighthouse is known to have no policy that this host still seeks.
func (n *Node) compared(lighthouse netip.Addr) bool {
	if a, ok := n.answers[lighthouse]; ok {
		return !n.seeks(a.header)
	}
	return n.pings[lighthouse].count >= outsiderPings
}

func (n *Node) noteAnswer(lighthouse netip.Addr, a announce, now time.Time) {
	last, ok := n.answers[lighthouse]
	if !ok || last.claim != a.Claim {
		last.since = now
		if n.freshness != Confirmed {
			n.nextAsk = earlier(n.nextAsk, now.Add(secondOpinion))
		}
	}
	n.answers[lighthouse] = answer{a.Header, a.Claim, last.since}
	n.updateFreshness(now)
}

func (n *Node) updateFreshness(now time.Time) {
	told := func(c claim) bool {
		return slices.ContainsFunc(n.believed(), func(addr netip.Addr) bool {
			a, ok := n.answers[addr]
			return ok && a.claim == c && n.compared(addr) && now.Sub(a.since) >= secondOpinion
		})
	}
	next := Waiting
	switch {
	case told(claimConfirmed):
		next = Confirmed
	case n.freshness == Starting && now.Before(n.startEnds): // the authority may be starting too
		next = Starting
	case n.comparedEnough():
		next = Confirmed
	case n.role.AdmitUnconfirmed, told(claimWaived):
		next = Unconfirmed
	case n.witnesses.suffice(now) && n.heard <= n.current.Serial: // which is too little to vouch to others
		next = Unconfirmed
	}
	n.freshness = max(n.freshness, next)
}

func (n *Node) claim() claim {
	switch {
	case n.role.ShutOut:
	case n.freshness == Confirmed && max(n.heard, n.refused) <= n.current.Serial:
		return claimConfirmed
	case n.freshness > Waiting && n.role.AdmitUnconfirmed:
		return claimWaived
	case n.role.Blank:
		return claimBlank
	}
	return claimUnconfirmed
}

func (n *Node) askLighthouses(now time.Time) (send []Message) {
	switch {
	case n.freshness > Waiting:
		n.nextAsk = now.Add(askGap)
	case now.Before(n.startEnds):
		n.nextAsk = now.Add(retryGap)
	default:
		n.nextAsk = now.Add(waitingGap)
	}
	for _, addr := range n.role.Lighthouses {
		m := n.announce(addr, true)
		m.Call, m.Ping = true, n.freshness <= Waiting && !n.hasAnswered(addr) && !n.compared(addr)
		send = append(send, m)
	}
	return send
}
