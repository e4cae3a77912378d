package firewall

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/packet"
)

// Sockets reports whether the kernel knows a TCP connection, and if so whether the remote end opened it.
// listened says that the local end is known to have had a listener.
type Sockets func(local, remote netip.AddrPort, listened bool) (accepted, found bool)

// Service is a server, on this host or behind it, that has accepted a peer's TCP connection.
type Service struct {
	Peer   netip.Addr     `json:"peer"`
	Server netip.AddrPort `json:"server"`
}

// Served outlasts the flows, since an idle connection does too.
type Served = bound.Memo[Service, struct{}]

func serviceOf(c *conn, peer *Peer) Service {
	return Service{peer.addrs[0], netip.AddrPortFrom(c.local, c.localPort)}
}

// UseSockets gives the firewall the ways to tell who opened a connection that is first seen midway. It must be called before Check, which adds to served.
func (f *Firewall) UseSockets(sockets Sockets, served *Served) {
	f.sockets, f.served, f.questions = sockets, served, rate.NewLimiter(questionRate, questionBurst)
}

// These bound the questions that peers' packets put to the kernel, at about 50 µs each.
const questionRate, questionBurst = 200, 4096

// isOpenConnection reports whether a segment that has no live entry, and no rule, is on a connection that the kernel has, and that the other end
// was allowed to open. That may have been before this firewall began, or longer ago than the timeout: Linux sends no keepalive for two hours.
func (f *Firewall) isOpenConnection(dir Direction, info *packet.Info, c *conn, peer *Peer, p *policy, now mono.Time) bool {
	if f.sockets == nil || !c.isConnection() || opens(info) || !p.allows(dir.opposite(), c, peer) {
		return false
	}
	if !f.questions.AllowN(time.Unix(0, int64(now)), 1) {
		return false
	}
	accepted, found := f.ask(c, f.hasServed(c, peer))
	return found && accepted == (dir == Outbound)
}

func (f *Firewall) hasServed(c *conn, peer *Peer) (served bool) {
	if f.served != nil {
		_, served = f.served.Get(serviceOf(c, peer))
	}
	return served
}

func (f *Firewall) ask(c *conn, served bool) (accepted, found bool) {
	if f.sockets == nil {
		return false, false
	}
	return f.sockets(netip.AddrPortFrom(c.local, c.localPort), netip.AddrPortFrom(c.remote, c.remotePort), served)
}

func (c *conn) isConnection() bool { return c.proto == config.ProtoTCP && !c.fragment }

// peerOpened reports whether a connection whose SYN was not seen must count as the peer's from now on, though the
// rules would let us open it. s is its entry, if live. Asking the kernel takes system calls, so a peer's new flows never ask.
func (f *Firewall) peerOpened(s state, live bool, dir Direction, info *packet.Info, c *conn, peer *Peer, p *policy) bool {
	weSpeakFirst := !live && dir == Outbound && !opens(info)
	rejudged := live && s.guessed && s.grant != newGrant(p, peer)
	if !weSpeakFirst && !rejudged || !c.isConnection() || !p.allows(Outbound, c, peer) {
		return false
	}
	served := f.hasServed(c, peer)
	admitted, hadRule := p.allows(Inbound, c, peer), served || rejudged && (s.contested || s.opener == Inbound)
	// While the peer has a rule it matters only at first sight, as the listener may close.
	// Our replies may rightly leave by a gateway that never had one.
	if admitted && rejudged || !admitted && !hadRule && !slices.Contains(peer.addrs, c.remote) {
		return false
	}
	if accepted, found := f.ask(c, served); found {
		return accepted
	}
	// The kernel does not know. A peer that has called a server behind this host, and may no longer, loses the connection.
	// With this host's own address it may be a masqueraded call, which can have any port.
	if served && !admitted && !slices.ContainsFunc(p.networks, func(n netip.Prefix) bool { return n.Addr() == c.local }) {
		return true
	}
	// So does a peer whose new certificate has lost the rule.
	return rejudged && s.contested && !s.grant.isFor(peer, p)
}
