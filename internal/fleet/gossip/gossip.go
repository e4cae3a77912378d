// Package gossip spreads a fleet's policy through the tunnels between Laneway hosts, so that a host
// which cannot reach the authority still gets it. It also decides when a host knows enough to admit peers.
//
// Hosts compare policies as they meet, announce a new one to their peers, and ask their lighthouses now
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
	// MaxHold is the longest that a host refuses peers while it seeks the newest policy, unless a lighthouse has that.
	// Any other peer could announce a policy and withhold it, to keep the host's peers out.
	MaxHold = 10 * time.Second
	// lighthouseHold runs from each announcement by a lighthouse, and outlasts the loss of the next two.
	lighthouseHold = 3*askGap + MaxHold
	// secondOpinion is how long a starting host waits after one lighthouse's answer, in case another's is newer.
	secondOpinion = 500 * time.Millisecond

	askGap   = 10 * time.Second
	retryGap = 250 * time.Millisecond
	// maxSilent is the number of unanswered requests that end a fetch.
	maxSilent = 12
	// maxFetches bounds the fetches from peers that are not lighthouses.
	maxFetches = 2

	// announceDelay lets the peers hear of a new policy from the authority first, as most will.
	announceDelay = 500 * time.Millisecond
	// A lighthouse tells 10,000 peers in 2 s.
	announceBatch, announceGap = 100, 20 * time.Millisecond
	// blockRate bounds the blocks served in a second, to all peers together.
	blockRate = 20_000
)

// Freshness says what a host knows of its policy's age.
type Freshness uint8

const (
	// Starting hosts are still asking.
	Starting Freshness = iota
	// Unconfirmed hosts have had no answer within MaxHold, nor since, or have failed to fetch a newer policy.
	Unconfirmed
	// Confirmed hosts have heard from the authority or a lighthouse since they started.
	Confirmed
)

// Output is what a call leaves to do.
type Output struct {
	Send []Message
	// Fetched is a newer policy. The caller answers with Adopt or Refuse.
	Fetched *policy.Signed
	// Unreadable says why a newer policy with a good signature cannot be used.
	Unreadable error
}

// Node is one host's part in the gossip.
type Node struct {
	current     *policy.Signed
	lighthouses []netip.Addr

	freshness Freshness
	startEnds time.Time // while Starting
	afterward Freshness // what follows Starting

	heard     uint64    // the highest serial seen with a good signature
	heardHold time.Time // until when peers are refused for want of that policy
	fetchDue  time.Time // MaxHold after the host first lacked one that it had heard of, or zero
	overdue   bool      // fetchDue has passed
	refused   uint64    // the highest serial that has proved unusable

	fetches      []*fetch
	untold       []netip.Addr
	nextAnnounce time.Time
	nextAsk      time.Time
	budget       *rate.Limiter
}

// New returns a Node whose first Tick is due at once.
func New(current *policy.Signed, freshness Freshness, now time.Time) *Node {
	return &Node{
		current: current, freshness: freshness, startEnds: now.Add(MaxHold), afterward: Unconfirmed,
		nextAsk: now, budget: rate.NewLimiter(blockRate, blockRate/10),
	}
}

// SetLighthouses names the hosts whose word on the newest policy counts.
func (n *Node) SetLighthouses(addrs []netip.Addr) { n.lighthouses = addrs }

// Freshness returns what the host knows of its policy's age.
func (n *Node) Freshness() Freshness {
	if n.freshness == Confirmed && n.overdue {
		return Unconfirmed
	}
	return n.freshness
}

// Serial is that of the policy in force.
func (n *Node) Serial() uint64 { return n.current.Serial }

// Holds reports whether the host should refuse new tunnels with all but its lighthouses.
func (n *Node) Holds() bool { return n.freshness == Starting || !n.heardHold.IsZero() }

// Confirm notes that the authority has no newer policy.
func (n *Node) Confirm() { n.freshness = Confirmed }

// Adopt notes that a newer policy is in force, of which peers are to be told.
func (n *Node) Adopt(p *policy.Signed, peers []netip.Addr, now time.Time) {
	if len(n.untold) == 0 {
		n.nextAnnounce = now.Add(announceDelay)
	}
	n.current, n.untold = p, peers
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
	return Output{Send: []Message{n.announce(peer, slices.Contains(n.lighthouses, peer))}}
}

func (n *Node) announce(to netip.Addr, ask bool) Message {
	return Message{Peer: to, Call: ask, Body: encode(kindAnnounce, announce{ask, n.freshness == Starting, n.current.Header})}
}

// Handle takes a peer's message, and ignores one that it cannot read.
func (n *Node) Handle(m Message, now time.Time) Output {
	if len(m.Body) == 0 {
		return Output{}
	}
	switch m.Body[0] {
	case kindAnnounce:
		if a, _, ok := decode[announce](m.Body); ok {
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
	h, lighthouse := a.Header, slices.Contains(n.lighthouses, peer)
	if h.Key != n.current.Key {
		return nil
	}
	if h.Serial > max(n.current.Serial, n.refused) {
		if h.Size > policy.MaxSize || !h.SignedBy(n.current.Key) {
			return nil
		}
		if h.Serial > n.heard {
			n.heard, n.heardHold = h.Serial, now.Add(max(MaxHold, n.heardHold.Sub(now)))
		}
		if n.fetchDue.IsZero() {
			n.fetchDue = now.Add(MaxHold)
		}
		if lighthouse {
			n.heardHold = now.Add(lighthouseHold)
		}
		send = n.startFetch(peer, h, lighthouse, now)
	}
	if lighthouse && !a.Starting {
		n.answered(now)
	}
	if a.Ask || h.Serial < n.current.Serial {
		send = append(send, n.announce(peer, false))
	}
	return send
}

func (n *Node) answered(now time.Time) {
	if n.freshness == Starting {
		n.afterward, n.startEnds = Confirmed, earlier(n.startEnds, now.Add(secondOpinion))
	} else {
		n.freshness = Confirmed
	}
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
	if err != nil && !errors.Is(err, policy.ErrForged) {
		n.Refuse(f.header.Serial)
		return Output{Unreadable: err}
	}
	return Output{Fetched: p}
}

// Tick does whatever is due.
func (n *Node) Tick(now time.Time) (out Output) {
	due := func(t time.Time) bool { return !now.Before(t) }
	if n.freshness == Starting && due(n.startEnds) {
		n.freshness = n.afterward
	}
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
		n.nextAsk = now.Add(askGap)
		if n.freshness == Starting {
			n.nextAsk = now.Add(retryGap)
		}
		for _, addr := range n.lighthouses {
			out.Send = append(out.Send, n.announce(addr, true))
		}
	}
	if batch := min(len(n.untold), announceBatch); batch > 0 && due(n.nextAnnounce) {
		for _, addr := range n.untold[:batch] {
			out.Send = append(out.Send, n.announce(addr, false))
		}
		n.untold, n.nextAnnounce = n.untold[batch:], now.Add(announceGap)
	}
	return out
}

// Deadline is when Tick is next due. Any other call may change it.
func (n *Node) Deadline() time.Time {
	at := n.nextAsk
	if n.freshness == Starting {
		at = earlier(at, n.startEnds)
	}
	if !n.heardHold.IsZero() {
		at = earlier(at, n.heardHold)
	}
	if len(n.untold) > 0 {
		at = earlier(at, n.nextAnnounce)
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
