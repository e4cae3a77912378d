package lanes

import (
	"net/netip"

	"laneway/internal/mesh/ration"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// peer is the far end of a tunnel: where it is, what it has declared, and how it answers.
type peer struct {
	host    *host
	tunnel  *plane.Tunnel
	name    string
	removed bool

	home   plane.Path
	base   *lane
	cursor int        // the last pool slot used
	hello  wire.Hello // its latest
	roundTrip
	share ration.Share
}

func (p *peer) relayed() bool { return p.home.Relay != nil }

// agreed returns how many lanes the tunnel should have when it has any.
func (p *peer) agreed() int { return min(p.host.Count, int(p.hello.Lanes)) }

// ready reports whether both ends have installed l.
func (p *peer) ready(l *lane) bool {
	return p.tunnel.Initiator() || l.attempt <= p.hello.Opened
}

// delivering reports whether the peer has just reported progress on l.
func (p *peer) delivering(l *lane, now mono.Time) bool { return now.Sub(l.reportedAt) < 2*beat+p.rtt }

// send returns when the message left. It is padded to fill a datagram as an inner packet of size bytes would.
func (p *peer) send(path plane.Path, msg wire.LaneMessage, size int, now mono.Time) mono.Time {
	b := msg.Append(p.host.buf[:0])
	b = append(b, make([]byte, max(0, size-plane.ControlOverhead-len(b)))...)
	p.host.buf = b
	return p.tunnel.SendControl(path, b, now)
}

// tell sends on the base's port pair.
func (p *peer) tell(msg wire.LaneMessage, now mono.Time) { p.send(p.base.pair.path, msg, 0, now) }

// retell sends a message that has gone unanswered on another pair too, as the
// base's may be overrun by the very flows that are waiting for lanes.
func (p *peer) retell(msg wire.LaneMessage, again bool, now mono.Time) {
	p.tell(msg, now)
	if again && !p.relayed() {
		p.send(p.nextPoolPath(), msg, 0, now)
	}
}

// reply also sends back the way that a request came, in case the base's pair is dead.
func (p *peer) reply(from plane.Path, msg wire.LaneMessage, now mono.Time) {
	p.tell(msg, now)
	if from != p.base.pair.path {
		p.send(from, msg, 0, now)
	}
}

// nextPoolPath returns the next pair from our pool. The peer's home is its
// listen.port as we see it, unless it answered from another port; so if that
// differs from what it declares, both are tried.
func (p *peer) nextPoolPath() plane.Path {
	p.cursor++
	path := plane.Path{Port: p.cursor % len(p.host.Ports), Addr: p.home.Addr}
	if port := p.hello.Port; port != 0 && (p.cursor+p.cursor/len(p.host.Ports))%4 == 0 {
		path.Addr = netip.AddrPortFrom(p.home.Addr.Addr(), port)
	}
	return path
}
