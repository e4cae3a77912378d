package dial

import (
	"net/netip"
	"slices"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
)

// search counts the queries for a tunnel's peer since it stopped answering. The last was at queried.
type search struct {
	queries int
	queried mono.Time
}

func searchOf(t *hostmap.Tunnel) *search { return hostmap.StateOf[search](t) }

// Relocate looks for a peer that has stopped answering, and dials it once it may be somewhere else.
func (d *Dialer) Relocate(t *hostmap.Tunnel, now mono.Time) {
	if len(d.elsewhere(t))+len(d.RelaysTo(t.Peer.Addr))+len(d.Self.Config.Relay.TCPRemotes[t.Peer.Addr]) > 0 {
		d.start(t.Peer.Addr, ForSilence, t.Own.Cert.Version(), now)
	} else if s := searchOf(t); s.queries == 0 || now.Sub(s.queried) >= relocateGap {
		s.queries, s.queried = s.queries+1, now
		d.mesh.Query(t.Peer.Addr, now)
	}
}

// elsewhere returns a peer's addresses but for the one that a tunnel uses.
func (d *Dialer) elsewhere(t *hostmap.Tunnel) []netip.AddrPort {
	return slices.DeleteFunc(d.discovery.Candidates(t.Peer.Addr), func(remote netip.AddrPort) bool { return remote == t.Path().Addr || len(d.Self.Routes(remote, 1)) == 0 })
}
