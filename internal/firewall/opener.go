package firewall

import (
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/packet"
)

// Sockets reports whether the kernel knows a TCP connection, and if so whether the remote end opened it.
type Sockets func(local, remote netip.AddrPort) (accepted, found bool)

// UseSockets gives the firewall a way to tell who opened a connection that is first seen midway. It must be called before Check.
func (f *Firewall) UseSockets(sockets Sockets) { f.sockets = sockets }

func (c *conn) isConnection() bool { return c.proto == config.ProtoTCP && !c.fragment }

// peerOpened reports whether a connection whose SYN was not seen must count as the peer's from now on, though the
// rules would let us open it. s is its entry, if live. Asking the kernel takes system calls, so a peer's new flows never ask.
func (f *Firewall) peerOpened(s state, live bool, dir Direction, info *packet.Info, c *conn, peer *Peer, p *policy) bool {
	weSpeakFirst := !live && dir == Outbound && !opens(info)
	rejudged := live && s.guessed && s.grant != newGrant(p, peer)
	if !weSpeakFirst && !rejudged || !c.isConnection() || !p.allows(Outbound, c, peer) {
		return false
	}
	admitted, hadRule := p.allows(Inbound, c, peer), rejudged && (s.contested || s.opener == Inbound)
	// While the peer has a rule it matters only at first sight, as the listener may close.
	// Our replies may rightly leave by a gateway that never had one.
	if admitted && rejudged || !admitted && !hadRule && !slices.Contains(peer.addrs, c.remote) {
		return false
	}
	if f.sockets != nil {
		if accepted, found := f.sockets(netip.AddrPortFrom(c.local, c.localPort), netip.AddrPortFrom(c.remote, c.remotePort)); found {
			return accepted
		}
	}
	// Nobody knows who opened it. A peer whose new certificate has lost the rule loses it.
	return rejudged && s.contested && !s.grant.isFor(peer, p)
}
