// Package gossip spreads a fleet's policy through the tunnels between Laneway hosts, so that a host
// which cannot reach the authority still gets it. It also decides when a host knows enough to admit peers.
//
// Hosts compare policies as they meet, ask each peer until it shows the same one, and ask their lighthouses now
// and then. A Node belongs to one goroutine, and owns no socket or clock.
package gossip

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/fleet/policy"
)

const (
	// MaxHold is how long a starting host gives the authority, and how long a host refuses peers for want of a policy
	// that no lighthouse has. Any other peer could announce one and withhold it, to keep the host's peers out.
	MaxHold = 10 * time.Second
	// lighthouseHold runs from each announcement by a lighthouse, and outlasts the loss of the next two.
	lighthouseHold = 3*askGap + MaxHold

	askGap     = 10 * time.Second
	waitingGap = time.Second
	retryGap   = 250 * time.Millisecond
	// maxSilent is the number of unanswered requests that end a fetch, or the asking of a peer that has never announced.
	maxSilent = 12
	// maxFetches bounds the fetches from peers that are not lighthouses.
	maxFetches = 2

	// blockRate bounds the blocks served in a second, to all peers together.
	blockRate = 20_000
)

// Output is what a call leaves to do.
type Output struct {
	Send []Message
	// Fetched is a newer policy. The caller answers with Adopt or Refuse.
	Fetched *policy.Signed
	// Rival is another policy with the same serial, which only two copies of the authority's database can have signed.
	Rival *policy.Signed
	// Unreadable says why a newer policy with a good signature cannot be used.
	Unreadable error
}

// Node is one host's part in the gossip.
type Node struct {
	current *policy.Signed
	role    Role

	freshness Freshness
	startEnds time.Time
	// These have an entry for each host that has been a lighthouse, at most.
	answers   map[netip.Addr]answer
	pings     map[netip.Addr]pings
	witnesses witnesses
	// knownBefore is nil until a host that Listens has had a policy from a peer that is no lighthouse, and then has the lighthouses
	// of before. One that has been added and revoked meanwhile could otherwise bring the policy that names it, and vouch for that.
	knownBefore []netip.Addr

	heard     uint64    // the highest serial seen with a good signature
	heardHold time.Time // until when peers are refused for want of that policy
	fetchDue  time.Time // MaxHold after the host first lacked one that it had heard of, or zero
	overdue   bool      // fetchDue has passed
	refused   uint64    // the highest serial that has proved unusable
	// rivals has the other policies with the serial of current that have been fetched.
	rivals []policy.Header

	fetches []*fetch
	spread  spread
	nextAsk time.Time
	budget  *rate.Limiter
}

// New returns a Node whose first Tick is due at once. peers lists those that can be sent gossip.
func New(current *policy.Signed, freshness Freshness, peers func() []netip.Addr, now time.Time) *Node {
	return &Node{
		current: current, freshness: freshness, startEnds: now.Add(MaxHold),
		answers: map[netip.Addr]answer{}, pings: map[netip.Addr]pings{},
		spread:  spread{peers: peers, known: map[netip.Addr]progress{}, gap: announceDelay, next: now.Add(announceDelay)},
		nextAsk: now, budget: rate.NewLimiter(blockRate, blockRate/10),
	}
}

// Serial is that of the policy in force.
func (n *Node) Serial() uint64 { return n.current.Serial }

// settled is the highest serial that the host no longer seeks.
func (n *Node) settled() uint64 { return max(n.current.Serial, n.refused) }

// seeks reports whether a policy may have a revocation that the host lacks.
func (n *Node) seeks(h policy.Header) bool {
	return h.Serial > n.settled() || h.Serial == n.current.Serial && h.Serial > n.refused && h != n.current.Header && !slices.Contains(n.rivals, h)
}

// Adopt notes that a newer policy is in force, of which peers are to be told.
func (n *Node) Adopt(p *policy.Signed, now time.Time) {
	n.current, n.rivals, n.witnesses = p, nil, witnesses{}
	n.spread.restart(now)
	n.settle(p.Serial)
}

// Refuse notes that a fetched policy cannot be put in force, so that it is not fetched again.
func (n *Node) Refuse(serial uint64) {
	n.refused = max(n.refused, serial)
	n.settle(serial)
}

// settle stops seeking the policies up to a serial.
func (n *Node) settle(serial uint64) {
	n.fetches = slices.DeleteFunc(n.fetches, func(f *fetch) bool { return f.header.Serial <= serial })
	if n.heard <= serial {
		n.heardHold, n.fetchDue, n.overdue = time.Time{}, time.Time{}, false
	}
}

// Met is for a new tunnel.
func (n *Node) Met(peer netip.Addr) Output {
	delete(n.spread.known, peer) // it may have started again, with less
	return Output{Send: []Message{n.announce(peer, slices.Contains(n.role.Lighthouses, peer))}}
}

func (n *Node) announce(to netip.Addr, ask bool) Message {
	return Message{Peer: to, Body: append(encode(kindAnnounce, announce{ask, n.claim(), n.current.Header}), claimsChecked)}
}

// Handle takes a peer's message, and ignores one that it cannot read.
func (n *Node) Handle(m Message, now time.Time) Output {
	if len(m.Body) == 0 {
		return Output{}
	}
	switch m.Body[0] {
	case kindAnnounce:
		if a, rest, ok := decode[announce](m.Body); ok {
			if len(rest) == 0 {
				a.Claim = claimUnconfirmed
			}
			return Output{Send: n.compare(m.Peer, a, now)}
		}
	case kindRequest:
		if r, _, ok := decode[request](m.Body); ok {
			return Output{Send: n.serve(m.Peer, r, now)}
		}
	case kindBlock:
		if b, data, ok := decode[block](m.Body); ok {
			return n.receive(m.Peer, b, data, now)
		}
	}
	return Output{}
}

func (n *Node) compare(peer netip.Addr, a announce, now time.Time) (send []Message) {
	h, lighthouse := a.Header, slices.Contains(n.role.Lighthouses, peer)
	if h.Key != n.current.Key {
		return nil
	}
	if n.seeks(h) {
		if h.Size > policy.MaxSize || !h.SignedBy(n.current.Key) {
			return nil
		}
		send = n.startFetch(peer, h, lighthouse, now)
	}
	if h.Serial > n.settled() {
		if h.Serial > n.heard {
			n.heard, n.heardHold = h.Serial, now.Add(max(MaxHold, n.heardHold.Sub(now)))
		}
		if n.fetchDue.IsZero() {
			n.fetchDue = now.Add(MaxHold)
		}
		if lighthouse {
			n.heardHold = now.Add(lighthouseHold)
		}
	}
	n.spread.known[peer] = progress{serial: h.Serial}
	if lighthouse {
		n.noteAnswer(peer, a, now)
	} else if n.Listens() && a.Claim == claimConfirmed && h == n.current.Header {
		n.witnesses.add(peer, now)
	}
	if a.Ask || h.Serial < n.current.Serial {
		send = append(send, n.announce(peer, false))
	}
	return send
}

func (n *Node) fetchFrom(peer netip.Addr) int {
	return slices.IndexFunc(n.fetches, func(f *fetch) bool { return f.peer == peer })
}

func (n *Node) startFetch(peer netip.Addr, h policy.Header, lighthouse bool, now time.Time) []Message {
	n.fetches = slices.DeleteFunc(n.fetches, func(f *fetch) bool { return f.peer == peer && f.header.Serial < h.Serial })
	if n.fetchFrom(peer) >= 0 || !lighthouse && len(n.fetches) >= maxFetches {
		return nil
	}
	f := newFetch(peer, h)
	n.fetches = append(n.fetches, f)
	return []Message{f.ask(now)}
}

func (n *Node) serve(peer netip.Addr, r request, now time.Time) (send []Message) {
	if r.Serial != n.current.Serial {
		return []Message{n.announce(peer, false)}
	}
	for i := range uint32(window) {
		data := blockOf(n.current.Bytes[policy.HeaderLen:], uint64(r.First)+uint64(i))
		if r.Wanted&(1<<i) != 0 && len(data) > 0 && n.budget.AllowN(now, 1) {
			send = append(send, Message{Peer: peer, Body: append(encode(kindBlock, block{r.Serial, r.First + i}), data...)})
		}
	}
	return send
}

func (n *Node) receive(peer netip.Addr, b block, data []byte, now time.Time) Output {
	i := n.fetchFrom(peer)
	if i < 0 || !n.fetches[i].take(b, data) {
		return Output{}
	}
	f := n.fetches[i]
	if !f.done() {
		return Output{Send: []Message{f.ask(now)}}
	}
	n.fetches = slices.Delete(n.fetches, i, i+1)
	p, err := policy.Open(f.bytes, n.current.Key)
	switch {
	case errors.Is(err, policy.ErrForged), !n.seeks(f.header): // another peer may have been quicker
		return Output{}
	case f.header.Serial == n.current.Serial:
		n.rivals = append(n.rivals, f.header)
		return Output{Rival: p, Unreadable: err}
	case err != nil:
		n.Refuse(f.header.Serial)
		return Output{Unreadable: err}
	}
	if n.Listens() && n.knownBefore == nil && !slices.Contains(n.role.Lighthouses, peer) {
		n.knownBefore = slices.Clone(n.role.Lighthouses)
	}
	return Output{Fetched: p}
}

// Tick does whatever is due.
func (n *Node) Tick(now time.Time) (out Output) {
	due := func(t time.Time) bool { return !now.Before(t) }
	n.updateFreshness(now)
	n.overdue = !n.fetchDue.IsZero() && due(n.fetchDue)
	if due(n.heardHold) {
		n.heardHold = time.Time{}
	}
	n.fetches = slices.DeleteFunc(n.fetches, func(f *fetch) bool { return due(f.retry) && f.silent >= maxSilent })
	for _, f := range n.fetches {
		if due(f.retry) {
			out.Send = append(out.Send, f.ask(now))
		}
	}
	if due(n.nextAsk) {
		out.Send = append(out.Send, n.askLighthouses(now)...)
	}
	for _, addr := range n.spread.due(n.current.Serial, n.settled(), now) {
		out.Send = append(out.Send, n.announce(addr, true))
	}
	return out
}

// Deadline is when Tick is next due. Any other call may change it.
func (n *Node) Deadline() time.Time {
	at := earlier(n.nextAsk, n.spread.next)
	if n.freshness == Starting {
		at = earlier(at, n.startEnds)
	}
	if !n.heardHold.IsZero() {
		at = earlier(at, n.heardHold)
	}
	for _, f := range n.fetches {
		at = earlier(at, f.retry)
	}
	return at
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
