// Package firewall decides which inner packets may cross a tunnel, with the
// meaning that Nebula 1.11 gives to certificates and rules.
//
// A packet passes if both certificates vouch for its addresses, and either a
// rule allows it or it belongs to a flow that a rule allowed. For a known flow
// that costs one hash lookup, which takes no lock and writes no memory.
package firewall

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slackhq/nebula/cert"
	"golang.org/x/time/rate"

	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/packet"
)

// Direction is the way a packet crosses the tunnel.
type Direction uint8

// Inbound packets come from a peer, and outbound ones go to it.
const (
	Inbound Direction = iota
	Outbound
)

func (d Direction) String() string { return [...]string{"inbound", "outbound"}[d] }

func (d Direction) opposite() Direction { return Outbound - d }

// Verdict is Allow, or the reason why a packet is refused.
type Verdict uint8

// The verdicts.
const (
	Allow         Verdict = iota
	BadLocalAddr          // our certificate does not cover the local address
	BadRemoteAddr         // the peer's certificate does not cover the remote address
	NoRule                // no rule allows the packet, and its flow is not known
)

func (v Verdict) String() string {
	return [...]string{"allow", "bad_local_addr", "bad_remote_addr", "no_rule"}[v]
}

// Firewall filters the packets of all tunnels. It is safe for concurrent use.
type Firewall struct {
	policy    atomic.Pointer[policy]
	classes   atomic.Pointer[classRules] // nil until there has been a rule
	flows     conntrack
	refusals  refusals
	departed  departed
	reloadMu  sync.Mutex
	sockets   Sockets
	served    *Served
	questions *rate.Limiter
	carries   func(peer []netip.Addr) bool // or nil
}

// New returns the firewall of the host that holds the certificate own, and trusts cas.
func New(cfg config.Firewall, own cert.Certificate, cas []cert.Certificate) (*Firewall, error) {
	p, err := newPolicy(cfg, own, cas)
	if err != nil {
		return nil, err
	}
	f := new(Firewall)
	f.flows.init()
	f.policy.Store(p)
	return f, nil
}

// Reload puts new rules and certificates in force, or on error changes
// nothing. A known flow lasts if the new rules would let it be opened again.
func (f *Firewall) Reload(cfg config.Firewall, own cert.Certificate, cas []cert.Certificate) error {
	p, err := newPolicy(cfg, own, cas)
	if err != nil {
		return err
	}
	f.reloadMu.Lock()
	defer f.reloadMu.Unlock()
	if old := f.policy.Load(); p.digest != old.digest {
		p.version = old.version + 1
		f.policy.Store(p)
	}
	return nil
}

// Confine has carries asked about a peer before the rules are, for each packet of a flow that is not known. It must come before the first Check.
func (f *Firewall) Confine(carries func(peer []netip.Addr) bool) { f.carries = carries }

// Check judges a packet that comes from peer or goes to it, and tracks its flow
// if it passes. It allocates only when a table grows, or to ask who opened a connection.
func (f *Firewall) Check(dir Direction, info *packet.Info, peer *Peer, now mono.Time) Verdict {
	p := f.policy.Load()
	var k key
	k.set(dir, info, peer)
	hash := f.flows.hash(&k)
	timeout := p.timeout(info.Proto)
	grant := newGrant(p, peer)

	// An entry with this grant proves that these very addresses and ports have
	// passed every check below, under these rules and both certificates.
	s, known := f.flows.peek(hash, &k)
	if known && info.TCPFlags&edgeFlags == 0 && !info.Query && s.covers(grant, dir, now.Add(timeout)) {
		return Allow
	}

	c := newConn(dir, info)
	if !peer.owns(c.remote, p.networks) {
		return f.refusals.note(BadRemoteAddr, dir, info, peer, now)
	}
	if !p.local.Contains(c.local) {
		return f.refusals.note(BadLocalAddr, dir, info, peer, now)
	}
	if f.carries != nil && !f.carries(peer.addrs) {
		return f.refusals.note(NoRule, dir, info, peer, now)
	}

	// The shared entry is in another shard, so it is used outside this one's lock. Only a flow that has no grant of its own needs it.
	granted := known && s.grant == grant && s.expires > now
	forwarded := !slices.Contains(peer.addrs, c.remote)
	reply := forwarded && !granted && !info.Query && f.flows.openedAtAnyGateway(k, dir.opposite(), p, now)

	shard := f.flows.shard(hash)
	shard.Lock()
	s, known = f.flows.peek(hash, &k)
	live, pass := known && s.expires > now, true
	if f.peerOpened(s, live, dir, info, &c, peer, p) {
		s, live = state{opener: Inbound, answered: true, expires: now.Add(timeout)}, true
		f.flows.put(hash, &k, s, now) // or each packet that is refused would ask again
	}
	switch {
	case live && (s.grant == grant || p.allows(s.opener, &c, peer)):
		pass = dir == s.opener || !info.Query || p.allows(dir, &c, peer)
		s.grant, s.answered = grant, s.answered || dir != s.opener
	// The flow has lost its rule, but its replies have one. The entry stays, with its old grant, or they would open the flow again.
	case live && !s.guessed && (dir == s.opener || !opens(info)) && p.allows(s.opener.opposite(), &c, peer):
		pass, forwarded = dir != s.opener, false
	case p.allows(dir, &c, peer):
		s = state{grant: grant, opener: dir, guessed: info.LaterFragment || info.Proto == packet.TCP && !opens(info)}
	case reply && p.allows(dir.opposite(), &c, peer):
		s = state{grant: grant, opener: dir.opposite(), answered: true, guessed: info.LaterFragment}
	case !live && f.isOpenConnection(dir, info, &c, peer, p, now):
		s = state{grant: grant, opener: dir.opposite(), answered: true, guessed: true}
	default:
		pass = false
		if known {
			f.flows.remove(hash, &k)
		}
	}
	if !pass {
		shard.Unlock()
		return f.refusals.note(NoRule, dir, info, peer, now)
	}
	s.expires = now.Add(timeout + slack(timeout))
	s.contested = s.guessed && c.isConnection() && p.allows(Inbound, &c, peer)
	s.follow(dir, info.TCPFlags)
	f.flows.put(hash, &k, s, now)
	shard.Unlock()
	if f.served != nil && s.opener == Inbound && !s.guessed && dir == Outbound && info.TCPFlags&synACK == synACK {
		f.served.Put(serviceOf(&c, peer), struct{}{})
	}
	if forwarded {
		f.flows.shareWithGateways(k, s, p, now)
	}
	return Allow
}

const synACK = packet.SYN | packet.ACK

// opens reports whether a packet cannot be a reply.
func opens(info *packet.Info) bool {
	return info.Query || info.TCPFlags&synACK == packet.SYN
}

// Rejects reports whether a packet refused in this direction is to be answered
// with packet.AppendReject.
func (f *Firewall) Rejects(dir Direction) bool { return f.policy.Load().reject[dir] }

// Sweep frees the memory of expired flows. Verdicts do not depend on it. It is
// cheap enough to call every second.
func (f *Firewall) Sweep(now mono.Time) {
	f.flows.sweep(now)
	f.departed.sweep(f.policy.Load().timeouts, now)
}

// Stats describes a firewall for monitoring.
type Stats struct {
	Conntrack    int    // flows held, counting expired ones that await Sweep
	Evicted      uint64 // live flows that were forgotten to make room
	RulesVersion uint64 // reloads that changed something
	RulesHash    uint32 // equal on hosts whose rules are equal
}

// Stats returns the current figures.
func (f *Firewall) Stats() Stats {
	p := f.policy.Load()
	return Stats{Conntrack: f.flows.size(), Evicted: f.Overflows().Of(bound.Conntrack), RulesVersion: p.version, RulesHash: p.rulesHash}
}

// Overflows counts the live flows that were forgotten to make room.
func (f *Firewall) Overflows() *bound.Counts { return &f.flows.overflows }
